// Linear predictive coding of one array of `f64` from others, for checkpoints.
//
// A solver's vectors are noise to any compressor, each by itself. But they are related: a residual
// is b - A x, and where A is a stencil and b is zero or at hand, that equation gives each element
// of x from the two planes before it and from the residual, to within a few units in the last
// place.
//
//   plane i - 2        o
//   plane i - 1      o o o      the star of each array, of which one point is the target
//   plane i            ?
//
// The coefficients are fitted to a sample of the tile, so nothing need be known of the program.
// What is stored is the difference between the bits of an element and those of its prediction,
// which is exact whatever the prediction is. See journal/related-arrays.md.
#pragma once

#include <optional>
#include <vector>

#include "base/fields.h"
#include "base/robust_fit.h"
#include "data/dense/patch.h"

namespace tessel::dense {

/// Predicts the first of some arrays, wherever the whole star lies in their box. A prediction is
/// the sum of the terms in their order, from 0, with each product and sum rounded to nearest and
/// with subnormals kept; or 0, if that is not finite. So it is the same on every processor.
struct Relation {
  struct Term {
    std::uint32_t array = 0;
    std::vector<std::int64_t> offset;  // From the element that is predicted.
    double coefficient = 0;
    TESSEL_FIELDS(array, offset, coefficient)
  };
  std::vector<Term> terms;
  TESSEL_FIELDS(terms)

  /// Gives `sink` the first array's box in row-major order, with each predicted element replaced by
  /// its difference from the prediction, zigzag coded. Returns the hash of the true elements.
  std::uint64_t write_differences(std::span<const Patch> arrays, const Box& box,
                                  const ByteSink& sink) const;
  /// The mean width of those differences in a few rows, which are the same for each box. It takes
  /// some microseconds.
  double sampled_bits(std::span<const Patch> arrays, const Box& box) const;
  /// With all the terms of one array times the factor that suits those rows best. A solver that
  /// puts an update off has the same relation at each save but for its step, which is such a
  /// factor.
  Relation rescaled(std::uint32_t array, std::span<const Patch> arrays, const Box& box) const;
  /// Turns such words, in the first array, back into its elements.
  void add_predictions(std::span<const Patch> arrays, const Box& box) const;
};

/// Whether a relation would cover most of the box.
bool suits_relations(const Box& box);

/// Nothing unless the sample shows that it pays. A `fit` that has found one for these arrays before
/// takes about 0.1 ms, and a new one up to 20 times as long.
std::optional<Relation> find_relation(std::span<const Patch> arrays, const Box& box,
                                      RobustFit& fit);

}  // namespace tessel::dense
