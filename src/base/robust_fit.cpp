#include "base/robust_fit.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/processor.h"

namespace tessel {
namespace {

using Column = RobustFit::Column;

constexpr double kRounding = 0x1p-50;

TESSEL_WIDEST_VECTORS double dot(const Column& a, const Column& b) {
  constexpr std::size_t kLanes = 16;
  double sums[kLanes] = {};
  std::size_t row = 0;
  for (; row + kLanes <= a.size(); row += kLanes)
    for (std::size_t k = 0; k < kLanes; ++k) sums[k] += a[row + k] * b[row + k];
  for (; row < a.size(); ++row) sums[0] += a[row] * b[row];
  return std::reduce(sums, sums + kLanes);
}

TESSEL_WIDEST_VECTORS void subtract(Column& from, double factor, const Column& column) {
  for (std::size_t row = 0; row < from.size(); ++row) from[row] -= factor * column[row];
}

struct Solution {
  std::vector<double> coefficients;
  Column leverages;  // By row: how far it alone can pull the fit its way, from 0 to 1.
};

/// By modified Gram-Schmidt, since the normal equations would lose half of the digits. The last
/// column is the target. One that depends on those before it gets the coefficient 0.
Solution least_squares(std::vector<Column> columns) {
  constexpr double kDependent = 1e-26;  // Of its squared length.
  const std::size_t count = columns.size() - 1;
  std::vector<double> lengths(count);
  for (std::size_t i = 0; i < count; ++i) lengths[i] = dot(columns[i], columns[i]);
  std::vector<Column> triangle(count, Column(count + 1));
  Column leverages(columns.back().size());
  for (std::size_t i = 0; i < count; ++i) {
    const double length = dot(columns[i], columns[i]);
    if (!(length > kDependent * lengths[i])) continue;
    const double inverse = 1 / length;
    for (std::size_t row = 0; row < leverages.size(); ++row)
      leverages[row] += columns[i][row] * columns[i][row] * inverse;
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
  return {std::move(solution), std::move(leverages)};
}

/// The miss that a third of the rows stay within.
double usual_miss(Column misses) {
  const auto third = misses.begin() + std::ssize(misses) / 3;
  std::ranges::nth_element(misses, third);
  return *third;
}

/// Outliers tend to be extreme in the columns too, and would then draw the fit to themselves. So
/// each row is scaled to the same leverage, before those that still miss by much are weighted down.
void weigh_again(Column& weights, Column misses, const Column& leverages) {
  for (std::size_t row = 0; row < weights.size(); ++row) {
    const double scale = weights[row] / std::sqrt(leverages[row]);
    weights[row] = std::isnormal(scale) ? scale : 1;
    misses[row] = std::max(misses[row], kRounding) * weights[row];
  }
  const double usual = usual_miss(misses);
  for (std::size_t row = 0; row < weights.size(); ++row)
    weights[row] *= misses[row] > 2 * usual ? 2 * usual / misses[row] : 1;
  const double heaviest = std::ranges::max(weights);
  for (double& weight : weights) weight /= heaviest;
}

}  // namespace

std::vector<double> RobustFit::coefficients(std::span<const Column> columns, const Column& target) {
  constexpr int kMostRounds = 20;
  constexpr double kClose = 0x1p-24;
  weights_.resize(target.size(), 1);
  double last_miss = misses_.empty() ? 1 : usual_miss(misses_);
  for (int round = 1;; ++round) {
    std::vector<Column> weighted(columns.begin(), columns.end());
    weighted.push_back(target);
    for (Column& column : weighted)
      std::ranges::transform(column, weights_, column.begin(), std::multiplies());
    auto [solution, leverages] = least_squares(std::move(weighted));

    misses_ = target;
    for (std::size_t i = 0; i < columns.size(); ++i) subtract(misses_, solution[i], columns[i]);
    for (double& miss : misses_) miss = std::abs(miss) < 1 ? std::abs(miss) : 1;
    const double usual = std::max(usual_miss(misses_), kRounding);
    weigh_again(weights_, misses_, leverages);
    if (round == kMostRounds || (usual < kClose && usual > last_miss / 4)) return solution;
    last_miss = usual;
  }
}

}  // namespace tessel
