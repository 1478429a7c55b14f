#pragma once

#include <map>
#include <memory>

#include "base/fourier/transform.h"
#include "data/dense/transfer.h"
#include "runtime/worker.h"

namespace tessel::runtime {

/// Runs one plan::Fourier, and keeps its tables and its plans from one time to the next.
///
/// Each line is transformed whole by one worker, so no bit depends on the layout. If the source's
/// layout cuts the lines, it is first transposed into pencils, and the result back out of them. An
/// array that is one long line is taken as a matrix, so that all workers share it.
class FourierStep {
 public:
  FourierStep(Worker& worker, const plan::Fourier& step) : worker_(worker), step_(step) {}

  void run();

 private:
  struct Kept {
    std::unique_ptr<fourier::Transform> transform;
    DerivedSeal seal;
  };

  /// The pencils, and what they follow from.
  struct Pencils {
    dense::SharedLayout own, usual;     // Of the source's region.
    dense::SharedLayout before, after;  // Of its region, and of the target's.
  };

  void choose_pencils(const dense::Array& source, const dense::Region& target);
  template <class T>
  void run_as_matrix(const dense::Array& source, dense::Array& target, std::int64_t rows);
  void transform_lines(fourier::Kind kind, const dense::Tile& source, const dense::Patch& target,
                       int dimension, std::int64_t length);

  Worker& worker_;
  const plan::Fourier& step_;
  Pencils pencils_;
  dense::Redistribution there_, back_;
  std::int64_t length_ = 0;
  std::map<std::pair<fourier::Kind, std::int64_t>, Kept> transforms_;
};

}  // namespace tessel::runtime
