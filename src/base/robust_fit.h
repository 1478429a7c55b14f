#pragma once

#include <span>
#include <vector>

namespace tessel {

/// Finds the linear combination of some columns that equals a target but for rounding in many rows,
/// however far off it is in the others. This is iteratively reweighted least squares.
class RobustFit {
 public:
  using Column = std::vector<double>;

  /// All numbers are finite, and rows are scaled so that the target is about 1 or less. It starts
  /// from the weights of the last call, so it takes one round if the same rows fit again. A round
  /// costs 2 x rows x columns^2 operations.
  std::vector<double> coefficients(std::span<const Column> columns, const Column& target);
  /// By how much the last result missed each row.
  const Column& misses() const { return misses_; }

 private:
  Column weights_, misses_;
};

}  // namespace tessel
