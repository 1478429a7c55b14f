// Many matrices repeat their values: graphs, rays sampled in equal steps, constant coefficients.
// Products run at the speed of memory and values are most of the bytes, so repeats are stored once.
#pragma once

#include <array>
#include <bit>
#include <span>
#include <type_traits>

#include "data/sparse/filing/draft.h"
#include "data/sparse/kernels/kernels.h"

namespace tessel::sparse {

/// Forgets the values if all are ones.
void drop_ones(Nonzeros& nonzeros);

/// Numbers the distinct pairs of a minor and a value, and makes those numbers the minors. The
/// nonzeros are then a pattern of ones, and the matrix is that pattern times the returned factors,
/// of which there is one for each new minor.
///
/// Returns none, and changes nothing, unless the pairs are far fewer than the nonzeros.
Nonzeros factor_out_values(Nonzeros& nonzeros, std::size_t minors);

/// Tells the two zeros apart, and finds a NaN equal to itself.
template <class Real>
std::uint64_t bits_of(Real value) {
  return std::bit_cast<std::conditional_t<sizeof value == 4, std::uint32_t, std::uint64_t>>(value);
}

/// The distinct values of a line.
template <class Real>
class Dictionary {
 public:
  /// Writes each value's place in the dictionary to `codes`, unless there are over kMostCodes.
  bool code(std::span<const Real> line, std::uint8_t* codes) {
    values_[0] = line[0];
    size_ = 1;
    for (const Real value : line) {
      std::uint8_t& code = guesses_[bits_of(value) * 0x9e3779b97f4a7c15 >> 56];
      if (code >= size_ || bits_of(values_[code]) != bits_of(value)) {
        for (code = 0; code < size_ && bits_of(values_[code]) != bits_of(value);) ++code;
        if (code == kMostCodes) return false;
        if (code == size_) values_[size_++] = value;
      }
      *codes++ = code;
    }
    return true;
  }
  std::span<const Real> values() const { return {values_.data(), size_}; }

 private:
  std::array<Real, kMostCodes> values_;
  std::size_t size_ = 0;
  std::array<std::uint8_t, 256> guesses_{};  // By a hash. They spare a search that mispredicts.
};

}  // namespace tessel::sparse
