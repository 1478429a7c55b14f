#include "data/dense/relation.h"

#include <bit>
#include <cfenv>
#include <cmath>
#include <cstring>
#include <numeric>
#include <random>
#include <utility>

#include "base/hash.h"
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

/// A term, with its operands for one row.
struct RowTerm {
  double coefficient;
  const double* values;
};

/// Finds the terms' operands. That is done for each row and each sample, so it must cost little.
class Operands {
 public:
  Operands(const Relation& relation, std::span<const Patch> arrays)
      : relation_(relation), arrays_(arrays), origins_(arrays.size()) {
    for (const Relation::Term& term : relation.terms) {
      const Point& step = arrays[term.array].step;
      shifts_.push_back(std::inner_product(term.offset.begin(), term.offset.end(), step.begin(),
                                           std::int64_t{0}));
      terms_.push_back({term.coefficient});
    }
  }

  /// For predicting the elements from `position` on. It is valid until the next call.
  std::span<const RowTerm> at(const Point& position) {
    for (std::size_t i = 0; i < arrays_.size(); ++i)
      origins_[i] = reinterpret_cast<const double*>(arrays_[i].at(position));
    for (std::size_t i = 0; i < terms_.size(); ++i)
      terms_[i].values = origins_[relation_.terms[i].array] + shifts_[i];
    return terms_;
  }

 private:
  const Relation& relation_;
  std::span<const Patch> arrays_;
  std::vector<const double*> origins_;
  std::vector<std::int64_t> shifts_;
  std::vector<RowTerm> terms_;
};

/// Keeps so many `Lanes` of sums in registers. Each takes the terms in order, so that changes no
/// bit. The row must be at least as long, and its last step overlaps the one before.
template <class Lanes, std::size_t kLanes, std::size_t kAbreast>
[[gnu::always_inline]] inline void sum_in_steps(std::span<const RowTerm> terms,
                                                std::span<double> row) {
  constexpr std::size_t kStep = kAbreast * kLanes;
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

/// A sum that is not finite counts as 0. No term reads the first array in the row's own plane.
TESSEL_WIDEST_VECTORS void sum_terms(std::span<const RowTerm> terms, std::span<double> row) {
  using Four [[gnu::vector_size(4 * sizeof(double))]] = double;
  if (row.size() >= 32) return sum_in_steps<Four, 4, 8>(terms, row);
  if (row.size() >= 4) return sum_in_steps<Four, 4, 1>(terms, row);
  sum_in_steps<double, 1, 1>(terms, row);
}

/// The sums of the terms in a few short rows, which are always the same for a box.
std::vector<double> sample(const Relation& relation, std::span<const Patch> arrays,
                           const Box& box) {
  constexpr std::size_t kRows = 12;
  constexpr std::int64_t kLongestRow = 32;
  const DefaultArithmetic arithmetic;
  Box starts = predicted_part(box);
  const auto length = std::size_t(std::min(kLongestRow, starts.extent(box.rank - 1)));
  starts.high[box.rank - 1] -= std::int64_t(length) - 1;
  Operands operands(relation, arrays);
  std::minstd_rand random;  // NOLINT(cert-*): samples are compared with one another.
  std::vector<double> sums(kRows * length);
  for (std::size_t row = 0; row < kRows; ++row)
    sum_terms(operands.at(starts.position_at(std::int64_t(random()) % starts.size())),
              std::span(sums).subspan(row * length, length));
  return sums;
}

/// The two ends of a row have no predictions.
TESSEL_WIDEST_VECTORS void subtract(const Word* __restrict row, std::span<const double> predictions,
                                    Word* __restrict differences) {
  differences[0] = row[0];
  for (std::size_t i = 0; i < predictions.size(); ++i)
    differences[i + 1] = zigzag(row[i + 1] - std::bit_cast<Word>(predictions[i]));
  differences[predictions.size() + 1] = row[predictions.size() + 1];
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

/// Most terms of the stars are in no real relation, and fit only its rounding errors. Such a term
/// is seldom larger than the miss.
bool is_noise(double coefficient, std::span<const double> column, std::span<const double> misses) {
  constexpr double kRounding = 0x1p-50;
  std::size_t larger = 0;
  for (std::size_t row = 0; row < column.size(); ++row)
    larger += std::abs(coefficient * column[row]) > std::max(misses[row], kRounding) ? 1 : 0;
  return 8 * larger < column.size();
}

}  // namespace

std::uint64_t Relation::write_differences(std::span<const Patch> arrays, const Box& box,
                                          const ByteSink& sink) const {
  const DefaultArithmetic arithmetic;
  const Box predicted = predicted_part(box);
  const int last = box.rank - 1;
  const auto length = std::size_t(box.extent(last));
  // Both the hash and the sink are far quicker on runs of some kB than on short rows.
  constexpr std::size_t kRunWords = 1 << 10;
  std::vector<Word> elements(kRunWords + length);
  std::vector<Word> words(elements.size());
  std::vector<double> predictions(predicted.extent(last));
  Operands operands(*this, arrays);
  Hasher hasher;
  std::size_t filled = 0;
  const auto flush = [&] {
    hasher.add(std::as_bytes(std::span(elements).first(filled)));
    sink(std::as_bytes(std::span(words).first(std::exchange(filled, 0))));
  };
  for_each_row(box, [&](Point position) {
    const char* const row = arrays[0].at(position);
    std::memcpy(&elements[filled], row, length * sizeof(Word));
    ++position[last];
    if (predicted.contains(position)) {
      sum_terms(operands.at(position), predictions);
      subtract(&elements[filled], predictions, &words[filled]);
    } else {
      std::memcpy(&words[filled], row, length * sizeof(Word));
    }
    if ((filled += length) >= kRunWords) flush();
  });
  flush();
  return hasher.value();
}

double Relation::sampled_bits(std::span<const Patch> arrays, const Box& box) const {
  const std::vector<double> elements = sample(Relation{{{0, {}, 1}}}, arrays, box);
  double bits = 0;
  for (auto element = elements.begin(); const double prediction : sample(*this, arrays, box))
    bits += double(
        std::bit_width(zigzag(std::bit_cast<Word>(*element++) - std::bit_cast<Word>(prediction))));
  return bits / double(elements.size());
}

/// Each sample that the relation covers gives the same factor, so the median is that.
Relation Relation::rescaled(std::uint32_t array, std::span<const Patch> arrays,
                            const Box& box) const {
  const DefaultArithmetic arithmetic;
  Relation scaled;
  Relation missing{{{0, {}, 1}}};  // What the other terms leave of an element.
  for (const Term& term : terms) {
    (term.array == array ? scaled : missing).terms.push_back(term);
    if (term.array != array) missing.terms.back().coefficient *= -1;
  }
  const std::vector<double> wanted = sample(missing, arrays, box);
  std::vector<double> factors;
  for (auto next = wanted.begin(); const double given : sample(scaled, arrays, box))
    if (const double factor = *next++ / given; std::isfinite(factor)) factors.push_back(factor);
  Relation result = *this;
  if (factors.empty()) return result;
  const auto median = factors.begin() + std::ssize(factors) / 2;
  std::ranges::nth_element(factors, median);
  for (Term& term : result.terms)
    if (term.array == array) term.coefficient *= *median;
  return result;
}

void Relation::add_predictions(std::span<const Patch> arrays, const Box& box) const {
  const DefaultArithmetic arithmetic;
  const Box predicted = predicted_part(box);
  std::vector<Word> row(predicted.extent(box.rank - 1));
  std::vector<double> predictions(row.size());
  Operands operands(*this, arrays);
  for_each_row(predicted, [&](const Point& position) {
    sum_terms(operands.at(position), predictions);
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
  Operands operands(relation, arrays);
  for (std::size_t row = 0; row < kSamples; ++row) {
    const Point position = predicted.position_at(std::int64_t(random()) % predicted.size());
    const double element = *reinterpret_cast<const double*>(arrays[0].at(position));
    const std::span<const RowTerm> terms = operands.at(position);
    double scale = std::abs(element), total = scale;
    for (std::size_t i = 0; i < terms.size(); ++i) {
      total += std::abs(*terms[i].values);
      if (relation.terms[i].array == 0) scale = std::max(scale, std::abs(*terms[i].values));
    }
    // Nothing is to be gained among zeros or NaNs, so such a row is made one that cannot fit.
    const double factor = 1 / scale;
    const bool is_of_use = std::isfinite(total * factor);
    for (std::size_t i = 0; i < terms.size(); ++i)
      columns[i][row] = is_of_use ? *terms[i].values * factor : 0;
    target[row] = is_of_use ? element * factor : 1;
  }
  // The fit finds its way far more often if it solves for the centre, which weighs most in a
  // stencil.
  std::swap(columns.front(), target);
  const std::vector<double> coefficients = fit.coefficients(columns, target);
  const double factor = 1 / coefficients.front();
  if (mean_bits(fit.misses(), std::abs(factor)) > most_bits) return std::nullopt;
  Relation needed;
  for (std::size_t i = 0; i < columns.size(); ++i) {
    if (i > 0 && is_noise(coefficients[i], columns[i], fit.misses())) continue;
    needed.terms.push_back(relation.terms[i]);
    needed.terms.back().coefficient = i == 0 ? factor : -coefficients[i] * factor;
  }
  return needed;
}

}  // namespace tessel::dense
