#include "data/dense/relation.h"

#include <bit>
#include <cfenv>
#include <cmath>
#include <cstring>
#include <random>

#include "base/processor.h"
#include "base/thresholds.h"
#include "base/zigzag.h"

namespace tessel::dense {
namespace {

using Word = std::uint64_t;

/// A program may flush subnormals, and a library that it calls may round in another way.
class DefaultArithmetic {
 public:
  DefaultArithmetic() {
    std::fegetenv(&before_);
    std::fesetenv(FE_DFL_ENV);
  }
  DefaultArithmetic(const DefaultArithmetic&) = delete;
  ~DefaultArithmetic() { std::fesetenv(&before_); }

 private:
  std::fenv_t before_{};
};

Box predicted_part(Box box) {
  box.low[0] += 2;
  for (int d = 1; d < box.rank; ++d) {
    ++box.low[d];
    --box.high[d];
  }
  return box;
}

/// The stars of so many arrays, without the target. The first term is the centre of its star.
std::vector<Relation::Term> star_terms(std::size_t arrays, int rank) {
  std::vector<Relation::Term> terms;
  for (std::uint32_t array = 0; array < arrays; ++array) {
    std::vector<std::int64_t> centre(rank);
    centre.at(0) = -1;
    terms.push_back({array, centre});
    for (int d = 0; d < rank; ++d) {
      for (const int side : {-1, 1}) {
        if (array == 0 && d == 0 && side == 1) continue;
        terms.push_back({array, centre});
        terms.back().offset[d] += side;
      }
    }
  }
  return terms;
}

const double* operand(const Relation::Term& term, std::span<const Patch> arrays,
                      const Point& position) {
  const Patch& array = arrays[term.array];
  std::int64_t shift = 0;
  for (std::size_t d = 0; d < term.offset.size(); ++d) shift += term.offset[d] * array.step[d];
  return reinterpret_cast<const double*>(array.at(position)) + shift;
}

/// A term, with its operands for one row.
struct RowTerm {
  double coefficient;
  const double* values;
};

/// Keeps so many `Lanes` of sums in registers. Each takes the terms in order, so that changes no
/// bit. The row must be at least as long, and its last step overlaps the one before.
template <class Lanes, std::size_t kAbreast>
[[gnu::always_inline]] inline void sum_in_steps(std::span<const RowTerm> terms,
                                                std::span<double> row) {
  constexpr std::size_t kLanes = sizeof(Lanes) / sizeof(double), kStep = kAbreast * kLanes;
  for (std::size_t at = 0; at < row.size(); at += kStep) {
    const std::size_t first = std::min(at, row.size() - kStep);
    Lanes sums[kAbreast] = {};
    for (const auto [coefficient, values] : terms) {
#pragma GCC unroll 8
      for (std::size_t k = 0; k < kAbreast; ++k) {
        Lanes operands;
        std::memcpy(&operands, values + first + k * kLanes, sizeof operands);
        sums[k] += coefficient * operands;
      }
    }
#pragma GCC unroll 8
    for (std::size_t k = 0; k < kAbreast; ++k) {
      const Lanes finite = sums[k] * 0 == 0 ? sums[k] : Lanes{};
      std::memcpy(&row[first + k * kLanes], &finite, sizeof finite);
    }
  }
}

/// A sum that is not finite counts as 0.
TESSEL_WIDEST_VECTORS void sum_terms(std::span<const RowTerm> terms, std::span<double> row) {
  using Four [[gnu::vector_size(4 * sizeof(double))]] = double;
  if (row.size() >= 32) return sum_in_steps<Four, 8>(terms, row);
  if (row.size() >= 4) return sum_in_steps<Four, 1>(terms, row);
  sum_in_steps<double, 1>(terms, row);
}

/// For the elements of a row, from `first` on. No term reads the first array in their plane.
void predict(const Relation& relation, std::span<const Patch> arrays, const Point& first,
             std::span<double> sums) {
  thread_local std::vector<RowTerm> terms;
  terms.resize(relation.terms.size());
  std::ranges::transform(relation.terms, terms.begin(), [&](const Relation::Term& term) {
    return RowTerm{term.coefficient, operand(term, arrays, first)};
  });
  sum_terms(terms, sums);
}

/// As checkpoint/packing.h would store differences of `factor` times these shares of their
/// elements.
double mean_bits(std::span<const double> misses, double factor) {
  constexpr int kMantissaBits = 52, kWidestNarrow = 32, kOverhead = 4;
  double bits = 0;
  for (const double miss : misses) {
    const int width = std::bit_width(Word(std::ldexp(std::fmin(miss * factor, 1), kMantissaBits)));
    bits += kOverhead + (width < kWidestNarrow ? width : 64);
  }
  return bits / double(misses.size());
}

}  // namespace

void Relation::write_differences(std::span<const Patch> arrays, const Box& box,
                                 const ByteSink& sink) const {
  const DefaultArithmetic arithmetic;
  const Box predicted = predicted_part(box);
  const int last = box.rank - 1;
  std::vector<Word> row(box.extent(last));
  std::vector<double> predictions(predicted.extent(last));
  for_each_row(box, [&](Point position) {
    std::memcpy(row.data(), arrays[0].at(position), row.size() * sizeof(Word));
    ++position[last];
    if (predicted.contains(position)) {
      predict(*this, arrays, position, predictions);
      for (std::size_t i = 0; i < predictions.size(); ++i)
        row[i + 1] = zigzag(row[i + 1] - std::bit_cast<Word>(predictions[i]));
    }
    sink(std::as_bytes(std::span(row)));
  });
}

void Relation::add_predictions(std::span<const Patch> arrays, const Box& box) const {
  const DefaultArithmetic arithmetic;
  const Box predicted = predicted_part(box);
  std::vector<Word> row(predicted.extent(box.rank - 1));
  std::vector<double> predictions(row.size());
  for_each_row(predicted, [&](const Point& position) {
    predict(*this, arrays, position, predictions);
    std::memcpy(row.data(), arrays[0].at(position), row.size() * sizeof(Word));
    for (std::size_t i = 0; i < row.size(); ++i)
      row[i] = unzigzag(row[i]) + std::bit_cast<Word>(predictions[i]);
    std::memcpy(arrays[0].at(position), row.data(), row.size() * sizeof(Word));
  });
}

bool suits_relations(const Box& box) {
  return box.rank >= 2 && 2 * predicted_part(box).size() > threshold<std::int64_t>(box.size(), 0);
}

std::optional<Relation> find_relation(std::span<const Patch> arrays, const Box& box,
                                      RobustFit& fit) {
  constexpr std::size_t kSamples = 256;
  const double most_bits = threshold(48, 99);  // Packing takes 57 without a prediction.
  const DefaultArithmetic arithmetic;
  const Box predicted = predicted_part(box);
  Relation relation{star_terms(arrays.size(), box.rank)};
  std::vector<RobustFit::Column> columns(relation.terms.size(), RobustFit::Column(kSamples));
  RobustFit::Column target(kSamples);
  std::minstd_rand random;  // NOLINT(cert-*): `fit` remembers which of these samples were outliers.
  for (std::size_t row = 0; row < kSamples; ++row) {
    const Point position = predicted.position_at(std::int64_t(random()) % predicted.size());
    target[row] = *operand({}, arrays, position);
    double scale = std::abs(target[row]), total = scale;
    for (std::size_t i = 0; i < columns.size(); ++i) {
      columns[i][row] = *operand(relation.terms[i], arrays, position);
      total += std::abs(columns[i][row]);
      if (relation.terms[i].array == 0) scale = std::max(scale, std::abs(columns[i][row]));
    }
    // Nothing is to be gained among zeros or NaNs, so such a row is made one that cannot fit.
    const double factor = 1 / scale;
    const bool is_of_use = std::isfinite(total * factor);
    for (RobustFit::Column& column : columns) column[row] = is_of_use ? column[row] * factor : 0;
    target[row] = is_of_use ? target[row] * factor : 1;
  }
  // The fit finds its way far more often if it solves for the centre, which weighs most in a
  // stencil.
  std::swap(columns.front(), target);
  const std::vector<double> coefficients = fit.coefficients(columns, target);
  const double factor = 1 / coefficients.front();
  if (mean_bits(fit.misses(), std::abs(factor)) > most_bits) return std::nullopt;
  for (std::size_t i = 0; i < columns.size(); ++i)
    relation.terms[i].coefficient = i == 0 ? factor : -coefficients[i] * factor;
  return relation;
}

}  // namespace tessel::dense
