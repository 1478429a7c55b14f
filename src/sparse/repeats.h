// Many matrices repeat their values: graphs, rays sampled in equal steps, constant coefficients.
// Products run at the speed of memory and values are most of the bytes, so repeats are stored once.
#pragma once

#include <bit>
#include <span>
#include <vector>

#include "sparse/large_vector.h"
#include "sparse/panels.h"

namespace tessel::sparse {

/// Numbers the distinct pairs of a minor and a value, in the order of first use, and makes those
/// numbers the minors. The nonzeros are then a pattern of ones, and the matrix is that pattern
/// times the returned factors, whose majors are the new minors.
///
/// Returns none, and changes nothing, unless the pairs are far fewer than the nonzeros.
LargeVector<Nonzero> factor_out_values(std::span<Nonzero> nonzeros, std::size_t minors);

/// A line's distinct values, or none if there are more than kMostCodes.
std::vector<double> dictionary_of(std::span<const Nonzero> line);

/// Tells the two zeros apart, and finds a NaN equal to itself.
inline bool same_bits(double a, double b) {
  return std::bit_cast<std::uint64_t>(a) == std::bit_cast<std::uint64_t>(b);
}

}  // namespace tessel::sparse
