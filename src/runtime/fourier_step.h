#pragma once

#include <memory>

#include "base/fourier/transform.h"
#include "runtime/worker.h"

namespace tessel::runtime {

/// Runs one plan::Fourier, and keeps its tables from one time to the next.
///
/// Each line is transformed whole by one worker, so no bit depends on the layout. If the source's
/// layout cuts the lines, it is first transposed into pencils, and the result back out of them.
class FourierStep {
 public:
  void run(Worker& worker, const plan::Fourier& step);

 private:
  void transform_tiles(Threads& threads, const dense::Array& source, dense::Array& target,
                       int dimension) const;

  std::unique_ptr<fourier::Transform> transform_;
  std::int64_t length_ = 0;
};

}  // namespace tessel::runtime
