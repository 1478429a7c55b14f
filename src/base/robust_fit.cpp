#include "base/robust_fit.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tessel {
namespace {

using Column = RobustFit::Column;

double dot(const Column& a, const Column& b) {
  return std::transform_reduce(a.begin(), a.end(), b.begin(), 0.0);
}

void subtract(Column& from, double factor, const Column& column) {
  for (std::size_t row = 0; row < from.size(); ++row) from[row] -= factor * column[row];
}

/// By modified Gram-Schmidt, since the normal equations would lose half of the digits. The last
/// column is the target. One that depends on those before it gets the coefficient 0.
std::vector<double> least_squares(std::vector<Column> columns) {
  constexpr double kDependent = 1e-26;  // Of its squared length.
  const std::size_t count = columns.size() - 1;
  std::vector<double> lengths(count);
  for (std::size_t i = 0; i < count; ++i) lengths[i] = dot(columns[i], columns[i]);
  std::vector<Column> triangle(count, Column(count + 1));
  for (std::size_t i = 0; i < count; ++i) {
    const double length = dot(columns[i], columns[i]);
    if (!(length > kDependent * lengths[i])) continue;
    for (std::size_t j = i + 1; j <= count; ++j) {
      triangle[i][j] = dot(columns[i], columns[j]) / length;
      subtract(columns[j], triangle[i][j], columns[i]);
    }
  }
  std::vector<double> solution(count);
  for (std::size_t i = count; i-- > 0;) {
    solution[i] = triangle[i][count];
    for (std::size_t j = i + 1; j < count; ++j) solution[i] -= triangle[i][j] * solution[j];
  }
  return solution;
}

/// The miss that a third of the rows stay within.
double usual_miss(Column misses) {
  const auto third = misses.begin() + std::ssize(misses) / 3;
  std::ranges::nth_element(misses, third);
  return *third;
}

}  // namespace

std::vector<double> RobustFit::coefficients(std::span<const Column> columns, const Column& target) {
  constexpr int kMostRounds = 16;
  constexpr double kRounding = 0x1p-50, kClose = 0x1p-24;
  weights_.resize(target.size(), 1);
  double last_miss = misses_.empty() ? 1 : usual_miss(misses_);
  for (int round = 1;; ++round) {
    std::vector<Column> weighted(columns.begin(), columns.end());
    weighted.push_back(target);
    for (Column& column : weighted)
      std::ranges::transform(column, weights_, column.begin(), std::multiplies());
    std::vector<double> solution = least_squares(std::move(weighted));

    misses_ = target;
    for (std::size_t i = 0; i < columns.size(); ++i) subtract(misses_, solution[i], columns[i]);
    for (double& miss : misses_) miss = std::abs(miss) < 1 ? std::abs(miss) : 1;
    const double usual = std::max(usual_miss(misses_), kRounding);
    for (std::size_t row = 0; row < target.size(); ++row)
      weights_[row] = usual / std::max(usual, misses_[row] / 2);
    if (round == kMostRounds || (usual < kClose && usual > last_miss / 4)) return solution;
    last_miss = usual;
  }
}

}  // namespace tessel
