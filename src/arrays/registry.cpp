#include "arrays/registry.h"

#include "base/errors.h"

namespace tessel::arrays {
namespace {

constexpr std::ptrdiff_t kUnusedEntries = 32;

/// A smaller region's fullest tile can exceed the mean by the inverse of this.
constexpr double kLeastLikeness = 0.7;

std::int64_t fullest_tile(const Layout& layout) {
  std::int64_t fullest = 0;
  layout.for_each_overlap(layout.region().box(),
                          [&](int, const Box& box) { fullest = std::max(fullest, box.size()); });
  return fullest;
}

/// The share of the larger region's extent that the two have in common, from 0 to 1.
double likeness(const Region& a, const Region& b) {
  double of_a = 1, of_b = 1;
  for (int d = 0; d < a.rank; ++d) {
    const kernel::Range &x = a.ranges[d], &y = b.ranges[d];
    const double x_length = double(x.count) * x.stride, y_length = double(y.count) * y.stride;
    const double shared =
        std::min(x.first + x_length, y.first + y_length) - double(std::max(x.first, y.first));
    if (shared <= 0) return 0;
    of_a *= shared / x_length;
    of_b *= shared / y_length;
  }
  return std::min(of_a, of_b);
}

bool is_unused(const Registry::Entry& entry) { return !entry.kept && entry.users == 0; }

}  // namespace

SharedLayout Registry::find(const Region& region) const {
  for (const Entry& entry : entries_)
    if (entry.layout->region() == region) return entry.layout;
  return nullptr;
}

SharedLayout Registry::layout_of(const Region& region, bool prefer_order) {
  if (SharedLayout known = find(region)) return known;
  if (std::optional<Layout> derived = derive(region))
    return add({.layout = std::make_shared<Layout>(std::move(*derived)), .derived = true});
  const auto make = prefer_order ? Layout::in_order : Layout::balanced;
  return add({.layout = std::make_shared<Layout>(make(region, tiles_))});
}

SharedLayout Registry::offer(Layout layout) {
  TESSEL_CHECK(layout.tiles() == tiles_, "a layout has the wrong number of tiles");
  for (Entry& entry : entries_) {
    if (entry.layout->region() != layout.region()) continue;
    if (!entry.kept) entry.kept = true, ++version_;
    return entry.layout;
  }
  return add(
      {.layout = std::make_shared<Layout>(std::move(layout)), .is_model = true, .kept = true});
}

void Registry::hold(const Layout& layout) {
  for (Entry& entry : entries_) {
    if (entry.layout.get() != &layout) continue;
    ++entry.users;
    // Regions that are only swept are no models, since the compiler reorders sweeps freely.
    if (!entry.derived && !entry.is_model) entry.is_model = true, ++version_;
  }
}

void Registry::release(const Layout& layout) {
  for (Entry& entry : entries_) entry.users -= entry.layout.get() == &layout;
}

void Registry::restore(Entry entry) {
  entries_.push_back(std::move(entry));
  ++version_;
}

SharedLayout Registry::add(Entry entry) {
  while (std::ranges::count_if(entries_, is_unused) >= kUnusedEntries) {
    entries_.erase(std::ranges::find_if(entries_, is_unused));
    ++forgotten_;
  }
  restore(std::move(entry));
  return entries_.back().layout;
}

std::optional<Layout> Registry::derive(const Region& region) const {
  constexpr double kMostGrowth = 1.5, kFewElements = 512;
  const Layout* const model = nearest(region);
  if (!model) return std::nullopt;
  // All that lies beyond the model's region falls to its outer tiles.
  Layout derived = model->carried_to(region);
  if (fullest_tile(derived) > kMostGrowth * fullest_tile(*model) + kFewElements)
    return std::nullopt;
  return derived;
}

const Layout* Registry::nearest(const Region& region) const {
  const Layout* best = nullptr;
  double best_likeness = kLeastLikeness;
  for (const Entry& entry : entries_) {
    const Layout& layout = *entry.layout;
    if (!entry.is_model || layout.is_replicated() || layout.region().rank != region.rank) continue;
    if (const double like = likeness(layout.region(), region); like > best_likeness)
      best = &layout, best_likeness = like;
  }
  return best;
}

}  // namespace tessel::arrays
