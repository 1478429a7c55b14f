#include "data/dense/registry.h"

#include <utility>

#include "base/errors.h"
#include "base/thresholds.h"

namespace tessel::dense {
namespace {

constexpr std::ptrdiff_t kUnusedLayouts = 32;

/// How much two regions must overlap (see `likeness`) for one to borrow the other's cuts. The
/// smaller one's fullest tile can then have 1 / 0.7 times the mean.
constexpr double kLeastLikeness = 0.7;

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

/// All that lies beyond the model's region falls to its outer tiles.
bool stays_balanced(const Layout& model, const Region& region) {
  const double kMostGrowth = 1.5, kFewElements = threshold<double>(512, 2);
  return model.carried_to(region).fullest() <= kMostGrowth * model.fullest() + kFewElements;
}

bool can_be_model(const Registry::Entry& entry) {
  return entry.model < 0 && !(entry.offered && entry.offered->is_replicated());
}

}  // namespace

bool Registry::is_settled(const Region& region) const {
  int of_its_rank = 0;
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.region.rank == region.rank &&
           (++of_its_rank == kMostEntries || entry.region == region);
  });
}

void Registry::settle(const Region& region, bool prefer_order) {
  if (!is_settled(region) && checked_size(region)) entries_.push_back(decide(region, prefer_order));
}

void Registry::settle_in_layers(const Region& region, int layer_rank) {
  constexpr double kMostImbalance = 2;
  if (is_settled(region) || !checked_size(region)) return;
  const int leading = region.rank - layer_rank;
  const Region layer = region.factor(leading, layer_rank);
  // A log of short rows is better cut between them: a checkpoint then finds one tile changed.
  const std::int64_t kLeastLayer = threshold<std::int64_t>(1024, 4);
  if (layer.size() < kLeastLayer) return;
  SharedLayout model = find(layer);
  if (!model) model = make(decide(layer, false));  // Not settled, since an operator may yet choose.
  if (double(model->fullest()) * tiles_ > kMostImbalance * layer.size()) return;
  Layout::Recipe recipe = model->recipe();
  recipe.replicated = false;
  offer({region, tiles_, std::move(recipe)});
}

void Registry::settle_in_members(const Region& region, int free_rank) {
  if (!is_settled(region) && checked_size(region) && decide(region, false).model < 0)
    offer(Layout::by_rule(region, tiles_, {CutRule::Kind::leading_first, free_rank}));
}

void Registry::settle_in_lines(const Region& region, int dimension) {
  constexpr double kMostImbalance = 1.25;
  if (is_settled(region) || !checked_size(region)) return;
  const SharedLayout usual = make(decide(region, false));
  Layout pencils = Layout::by_rule(region, tiles_, {CutRule::Kind::pencils, dimension});
  if (usual->cuts(dimension) && double(pencils.fullest()) <= kMostImbalance * usual->fullest())
    offer(std::move(pencils));
}

void Registry::settle_coarse_level(const Region& region) {
  // A stencil over so many cells takes about as long as a halo exchange.
  constexpr std::int64_t kCellsLikeOneHalo = 4096;
  // To change owners between two levels costs a transfer, which only a large step down repays.
  constexpr std::int64_t kLeastStep = 4;
  if (is_settled(region) || !checked_size(region)) return;
  std::int64_t finest = 0;
  for (const Entry& entry : entries_)
    if (entry.region.rank == region.rank) finest = std::max(finest, entry.region.size());
  const std::int64_t most = std::min(kCellsLikeOneHalo, finest / tiles_ / 2);
  if (region.size() <= most * std::max<std::int64_t>(1, tiles_ / kLeastStep))
    offer(Layout::by_rule(region, tiles_, {CutRule::Kind::coarse, std::int32_t(most)}));
}

SharedLayout Registry::layout_of(const Region& region) {
  settle(region);
  return find(region);
}

SharedLayout Registry::offer(Layout layout, std::int64_t nonzeros) {
  TESSEL_CHECK(layout.tiles() == tiles_, "a layout has the wrong number of tiles");
  const Region region = layout.region();
  if (ignores_offers_) return layout_of(region);
  if (!is_settled(region))
    entries_.push_back({.region = region,
                        .offered = std::make_shared<Layout>(std::move(layout)),
                        .tenure = {nonzeros}});
  return find(region);
}

SharedLayout Registry::find(const Region& region) {
  if (const auto made = std::ranges::find(made_, region, &Layout::region); made != made_.end())
    return *made;
  if (!is_settled(region)) return nullptr;
  const auto entry = std::ranges::find(entries_, region, &Entry::region);
  SharedLayout layout = make(entry == entries_.end() ? decide(region, false) : *entry);

  const auto is_unused = [](const SharedLayout& made) { return made.use_count() == 1; };
  while (std::ranges::count_if(made_, is_unused) >= kUnusedLayouts)
    made_.erase(std::ranges::find_if(made_, is_unused));
  return made_.emplace_back(std::move(layout));
}

/// The entry whose cuts the region has, or -1.
int Registry::lender_to(const Region& region) const {
  const auto entry = std::ranges::find(entries_, region, &Entry::region);
  if (entry == entries_.end()) return -1;
  return entry->model >= 0 ? entry->model : int(entry - entries_.begin());
}

std::optional<Registry::Tenure> Registry::tenure_of(const Region& region) const {
  const int lender = lender_to(region);
  return lender < 0 ? std::nullopt : std::optional(entries_[lender].tenure);
}

bool Registry::shares_cuts(const Region& region) const {
  const int lender = lender_to(region);
  return lender >= 0 && std::ranges::count(entries_, lender, &Entry::model) > 0;
}

void Registry::replace(const Layout& layout, std::int64_t nonzeros) {
  const int number = lender_to(layout.region());
  TESSEL_CHECK(number >= 0, "a layout that has no entry is replaced");
  Entry& lender = entries_[number];
  const Layout::Recipe old = make(lender)->recipe();
  lender.offered = std::make_shared<Layout>(layout.carried_to(lender.region));
  lender.tenure = {nonzeros, lender.tenure.replacements + 1};
  for (Entry& entry : entries_) {
    const bool is_in_layers =
        entry.offered && entry.region.rank > lender.region.rank && entry.offered->recipe() == old;
    if (is_in_layers && !layout.is_replicated())
      entry.offered = std::make_shared<Layout>(layout.carried_to(entry.region));
  }

  for (const SharedLayout& before : std::exchange(made_, {})) {
    const SharedLayout now = find(before->region());
    if (now->recipe() == before->recipe()) std::ranges::replace(made_, now, before);
  }
}

std::int64_t Registry::replacements() const {
  std::int64_t count = 0;
  for (const Entry& entry : entries_) count += entry.tenure.replacements;
  return count;
}

Registry::Entry Registry::decide(const Region& region, bool prefer_order) {
  int nearest = -1;
  double greatest = kLeastLikeness;
  for (int i = 0; i < std::ssize(entries_); ++i) {
    if (entries_[i].region.rank != region.rank || !can_be_model(entries_[i])) continue;
    if (const double like = likeness(entries_[i].region, region); like > greatest) {
      nearest = i;
      greatest = like;
    }
  }
  if (nearest >= 0 && stays_balanced(*find(entries_[nearest].region), region))
    return {.region = region, .model = nearest};
  return {.region = region, .in_order = prefer_order};
}

SharedLayout Registry::make(const Entry& entry) {
  if (entry.offered) return entry.offered;
  return std::make_shared<Layout>(entry.model >= 0
                                      ? find(entries_[entry.model].region)->carried_to(entry.region)
                                  : entry.in_order ? Layout::in_order(entry.region, tiles_)
                                                   : Layout::balanced(entry.region, tiles_));
}

}  // namespace tessel::dense
