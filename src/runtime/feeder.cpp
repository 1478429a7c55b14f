#include "runtime/feeder.h"

namespace tessel::runtime {
namespace {

/// They last until this thread's next call.
const char* second_factors(const char* pairs, std::int64_t count) {
  thread_local std::array<double, dense::Blocks::kMostElements> seconds;
  for (std::int64_t k = 0; k < count; ++k)
    seconds[k] = reinterpret_cast<const double*>(pairs)[2 * k + 1];
  return reinterpret_cast<const char*>(seconds.data());
}

}  // namespace

Feeder::Feeder(const plan::Sweep& sweep, const plan::Feed& feed, const plan::Plan& plan)
    : feed_(feed) {
  if (!feed.operands.empty())
    part_bytes_ = std::int64_t(
        size_of(plan.arrays[sweep.operands[feed.operands.front()].access.array].element));
}

dense::Patch Feeder::patch_of(const kernel::View& view) const {
  dense::Patch patch{.origin = std::uintptr_t(view.origin), .element_bytes = part_bytes_};
  std::ranges::copy(view.step, patch.step.begin());
  return patch;
}

void Feeder::begin(const Binding& binding, TileId first_tile) {
  if (feed_.operands.empty()) return;
  places_.resize(binding.boxes().size());
  for (const Binding::Share& share : binding.shares()) {
    const dense::Box largest = share.blocks[0];
    Places wanted{.step = patch_of(share.views[feed_.operands.front()]).step};
    for (int d = 0; d < largest.rank; ++d) wanted.extents[d] = largest.extent(d);
    Places& places = places_[share.tile - first_tile];
    if (places.step == wanted.step && places.extents == wanted.extents) continue;
    const dense::Patch offsets{.step = wanted.step, .element_bytes = 1};
    bool fit = true;
    for_each_row(dense::Box{largest.rank, {}, wanted.extents}, [&](const dense::Point& row) {
      const auto first = std::uintptr_t(offsets.at(row));
      for (std::int64_t k = 0; k < wanted.extents[largest.rank - 1]; ++k) {
        wanted.offsets.push_back(std::uint16_t(first + k));
        fit &= wanted.offsets.back() == first + k;
      }
    });
    if (!fit) wanted.offsets.clear();
    places = std::move(wanted);
  }
}

void Feeder::clear(const kernel::Block& block) const {
  if (feed_.doubt) *block.columns[feed_.doubt->value] = 0;
}

void Feeder::pack(const dense::Box& box, const kernel::Block& block) const {
  char* const column = block.columns[feed_.column.value];
  const dense::Patch first = patch_of(block.operands[feed_.operands.front()]),
                     last = patch_of(block.operands[feed_.operands.back()]);
  if (feed_.operands.size() == 1) return dense::pack(first, box, column);
  auto* pair = reinterpret_cast<double*>(column);
  const std::int64_t length = box.extent(box.rank - 1);
  for_each_row(box, [&](const dense::Point& row) {
    const auto *left = reinterpret_cast<const double*>(first.at(row)),
               *right = reinterpret_cast<const double*>(last.at(row));
    for (std::int64_t k = 0; k < length; ++k, pair += 2) {
      pair[0] = left[k];
      pair[1] = right[k];
    }
  });
}

void Feeder::feed(BoundProduct& product, int tile, std::int64_t number, const dense::Box& box,
                  const kernel::Block& block) const {
  const bool must_inspect =
      product.non_finite && (!feed_.doubt || *block.columns[feed_.doubt->value] != 0);
  const char* column = block.columns[feed_.column.value];
  if (!feed_.operands.empty()) {
    const Places& places = places_[tile];
    kernel::VectorInPlace vector{.places = places.offsets.data()};
    bool has_places = !places.offsets.empty();
    for (std::size_t i = 0; i < feed_.operands.size(); ++i) {
      const dense::Patch patch = patch_of(block.operands[feed_.operands[i]]);
      vector.parts[i] = patch.at(box.low);
      has_places &= patch.step == places.step;
    }
    if (has_places && feed_.operands.size() == 1 &&
        places.offsets[box.size() - 1] == box.size() - 1)
      column = vector.parts[0];
    else if (has_places && !must_inspect && product.product.feed_in_place(tile, number, vector))
      return;
    else
      pack(box, block);
  }
  if (product.is_weighted) column = second_factors(column, box.size());
  if (must_inspect) product.non_finite->inspect(tile, number, column);
  product.product.feed(tile, number, column);
}

}  // namespace tessel::runtime
