#include "data/sparse/products/non_finite.h"

#include <algorithm>
#include <cmath>

#include "data/sparse/products/product.h"

namespace tessel::sparse {

void NonFinite::note(int tile, std::int64_t block, const char* column, std::size_t count,
                     std::size_t element_bytes) {
  Flags& flags = flags_[tile];
  with_real(element_bytes, [&]<class Real>(Real) {
    for (const Real value : std::span(reinterpret_cast<const Real*>(column), count)) {
      flags.by_block[block].push_back(!std::isfinite(value));
      flags.count += !std::isfinite(value);
      flags.has_infinity |= std::isinf(value);
    }
  });
}

std::int64_t NonFinite::count() const {
  std::int64_t count = 0;
  for (const Flags& flags : flags_) count += flags.count;
  return count;
}

bool NonFinite::has_infinity() const { return std::ranges::any_of(flags_, &Flags::has_infinity); }

void NonFinite::forget() {
  for (Flags& flags : flags_)
    if (flags.count > 0) flags = {};
}

void NonFinite::count_met(std::shared_ptr<Product> pattern, std::int64_t total,
                          const ForEachTile& for_each_tile) {
  pattern_ = std::move(pattern);
  total_ = total;
  const std::vector<double> zeros(dense::Blocks::kMostElements);
  pattern_->begin_feed();
  for (int tile = 0; const Link::Owner& owner : pattern_->fed_side().owners) {
    for (std::int64_t block = 0; block < owner.blocks.count(); ++block) {
      const auto found = flags_[tile].by_block.find(block);
      const std::vector<double>& column =
          found == flags_[tile].by_block.end() ? zeros : found->second;
      pattern_->feed(tile, block, reinterpret_cast<const char*>(column.data()));
    }
    ++tile;
  }
  pattern_->multiply(for_each_tile, {});
  pattern_->begin_emit(for_each_tile);
  pattern_->settle();
}

void NonFinite::spread(int tile, std::int64_t block, char* column, std::size_t count,
                       std::size_t element_bytes) const {
  if (!pattern_) return;
  alignas(64) double met[dense::Blocks::kMostElements];
  pattern_->emit(tile, block, reinterpret_cast<char*>(met));
  with_real(element_bytes, [&]<class Real>(Real) {
    for (std::size_t i = 0; i < count; ++i)
      if (met[i] < double(total_)) reinterpret_cast<Real*>(column)[i] = NAN;
  });
}

}  // namespace tessel::sparse
