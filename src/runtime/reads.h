#pragma once

#include <span>
#include <vector>

#include "data/dense/box.h"

namespace tessel::runtime {

/// The positions of an array that may have been read since it was last checked (seals.h). Listing
/// too many only costs time. It starts as all, so nothing is listed for an array without a seal.
class Reads {
 public:
  bool is_all() const { return is_all_; }
  bool empty() const { return !is_all_ && boxes_.empty(); }
  /// Unless it `is_all`.
  std::span<const dense::Box> boxes() const { return boxes_; }

  void add_all() { is_all_ = true; }
  /// The box lies in the array's region.
  void add(const dense::Box& box);
  void clear();

 private:
  bool is_all_ = true;
  std::vector<dense::Box> boxes_;
};

}  // namespace tessel::runtime
