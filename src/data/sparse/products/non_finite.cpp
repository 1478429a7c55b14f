#include "data/sparse/products/non_finite.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "base/processor.h"
#include "comm/collectives/setup.h"

namespace tessel::sparse {
namespace {

/// Adds 1 to each number's exponent. That carries into the sign bit only for a NaN or an infinity.
template <class Real>
TESSEL_WIDEST_VECTORS bool all_finite(std::span<const Real> reals) {
  using Bits = std::conditional_t<sizeof(Real) == 8, std::uint64_t, std::uint32_t>;
  constexpr Bits kSign = Bits{1} << (8 * sizeof(Real) - 1),
                 kUnit = std::bit_cast<Bits>(std::numeric_limits<Real>::min());
  const auto carry_of = [](Real real) { return (std::bit_cast<Bits>(real) & ~kSign) + kUnit; };
  // At -O2, GCC vectorises only loops whose lengths it knows.
  constexpr std::size_t kWidth = 128 / sizeof(Real);
  Bits carries[kWidth] = {}, any = 0;
  for (; reals.size() >= kWidth; reals = reals.subspan(kWidth))
#pragma GCC unroll 4
    for (std::size_t i = 0; i < kWidth; ++i) carries[i] |= carry_of(reals[i]);
  for (const Real real : reals) any |= carry_of(real);
  for (const Bits carry : carries) any |= carry;
  return !(any & kSign);
}

template <kernel::Direction kDirection>
void add_elements(const kernel::Context*, const kernel::ProductCall* call) {
  const auto steps = kernel::product_steps<char, double, double>(
      [](double& total) { total = 0; }, [](double& total, double right) { total += right; },
      [](double& total, char, double element, std::size_t) { total += element; });
  kernel::multiply_panels<kDirection>(steps, *call);
}

/// A product that ignores the matrix's values, ready to emit. `fill` gets each block of zeros.
std::unique_ptr<Product> add_up(const std::shared_ptr<const Operator>& matrix, bool transposed,
                                const ForEachTile& for_each_tile, const auto& fill) {
  auto sums = std::make_unique<Product>(
      matrix, transposed,
      Arithmetic{.along = add_elements<kernel::Direction::along>,
                 .across = add_elements<kernel::Direction::across>,
                 .vector_bytes = sizeof(double),
                 .result_bytes = sizeof(double),
                 .states = scatter::Combiner::sum(sizeof(double), sizeof(double))});
  sums->begin_feed();
  for (int tile = 0; const SidePlan::Owner& owner : sums->fed_side().owners) {
    for (std::int64_t block = 0; block < owner.blocks.count(); ++block) {
      std::vector<double> terms(owner.sizes[block]);
      fill(tile, block, terms);
      sums->feed(tile, block, reinterpret_cast<const char*>(terms.data()));
    }
    ++tile;
  }
  sums->multiply(for_each_tile, {});
  sums->begin_emit(for_each_tile);
  return sums;
}

}  // namespace

NonFinite::NonFinite(const Product& product, bool transposed, const Type& number, int lanes,
                     int factors)
    : product_(product),
      transposed_(transposed),
      lane_count_(lanes),
      parts_(number.is_complex() ? 2 : 1),
      fed_parts_(parts_ * factors),
      real_bytes_(size_of(number) / parts_),
      tiles_(product.matrix()->shards().size()) {}

void NonFinite::forget() { std::ranges::fill(tiles_, Tile{}); }

template <class Real>
void NonFinite::inspect(Tile& own, std::int64_t block, std::span<const Real> reals) const {
  if (all_finite(reals)) return;
  std::vector<char>& flags = own.flags[block];
  flags.resize(reals.size() / fed_parts_);
  for (std::size_t i = 0; i < reals.size(); ++i) flags[i / fed_parts_] |= !std::isfinite(reals[i]);
}

void NonFinite::inspect(int tile, std::int64_t block, const char* column) {
  const std::size_t count =
      product_.fed_side().owners[tile].sizes[block] * lane_count_ * fed_parts_;
  if (real_bytes_ == sizeof(float))
    inspect(tiles_[tile], block, std::span(reinterpret_cast<const float*>(column), count));
  else
    inspect(tiles_[tile], block, std::span(reinterpret_cast<const double*>(column), count));
}

void NonFinite::find_full(const ForEachTile& for_each_tile) {
  const auto counts =
      add_up(product_.matrix(), !transposed_, for_each_tile,
             [](int, std::int64_t, std::span<double> ones) { std::ranges::fill(ones, 1); });
  const auto results = double(product_.result_side().layout->region().size());
  full_.emplace();
  for (int tile = 0; const SidePlan::Owner& owner : product_.fed_side().owners) {
    for (std::int64_t block = 0; block < owner.blocks.count(); ++block) {
      std::vector<double> entries(owner.sizes[block]);
      counts->emit(tile, block, reinterpret_cast<char*>(entries.data()));
      for (std::int64_t i = 0; i < std::ssize(entries); ++i)
        if (entries[i] == results) full_->insert({tile, block, i});
    }
    ++tile;
  }
  counts->settle();
}

bool NonFinite::has_found_any(const ForEachTile& for_each_tile) {
  if (!full_) find_full(for_each_tile);
  for (std::int64_t tile = 0; tile < std::ssize(tiles_); ++tile)
    for (const auto& [block, flags] : tiles_[tile].flags)
      for (std::int64_t i = 0; i < std::ssize(flags); ++i)
        if (flags[i] && !full_->contains({tile, block, i / lane_count_})) return true;
  return false;
}

bool NonFinite::prepare(collectives::Team& team, const ForEachTile& for_each_tile) {
  std::vector<std::int64_t> counts(lane_count_);
  if (!product_.fed_side().plan->is_replicated() || team.rank() == 0)
    for (const Tile& own : tiles_)
      for (const auto& [block, flags] : own.flags)
        for (std::size_t i = 0; i < flags.size(); ++i) counts[i % lane_count_] += flags[i];
  collectives::combine_each(team, std::span(counts), std::plus{});
  lanes_.clear();
  if (std::ranges::max(counts) == 0) return false;
  for (int lane = 0; lane < lane_count_; ++lane)
    lanes_.push_back({counts[lane], count_met(lane, for_each_tile)});
  return true;
}

std::unique_ptr<Product> NonFinite::count_met(int lane, const ForEachTile& for_each_tile) const {
  return add_up(product_.matrix(), transposed_, for_each_tile,
                [&](int tile, std::int64_t block, std::span<double> ones) {
                  if (const auto found = tiles_[tile].flags.find(block);
                      found != tiles_[tile].flags.end())
                    for (std::size_t i = 0; i < ones.size(); ++i)
                      ones[i] = found->second[i * lane_count_ + lane];
                });
}

void NonFinite::spread(int tile, std::int64_t block, char* column) const {
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
    std::vector<double> met(product_.result_side().owners[tile].sizes[block]);
    lanes_[lane].met->emit(tile, block, reinterpret_cast<char*>(met.data()));
    for (std::size_t i = 0; i < met.size(); ++i) {
      if (met[i] == double(lanes_[lane].count)) continue;
      const std::size_t first = (i * lane_count_ + lane) * parts_;
      if (real_bytes_ == sizeof(float))
        std::fill_n(reinterpret_cast<float*>(column) + first, parts_, NAN);
      else
        std::fill_n(reinterpret_cast<double*>(column) + first, parts_, NAN);
    }
  }
}

}  // namespace tessel::sparse
