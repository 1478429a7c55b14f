#pragma once

#include <cstdint>
#include <map>

namespace tessel::runtime {

/// Any number of times, kept to within about 2% in little memory.
class Durations {
 public:
  void add(double seconds);

  /// Both are 0 if there are none.
  double median() const;
  /// Of the slowest `share` of them, and of at least one.
  double mean_of_slowest(double share) const;

 private:
  struct Bucket {
    std::int64_t count = 0;
    double total = 0;
  };
  std::map<int, Bucket> buckets_;
  std::int64_t count_ = 0;
};

}  // namespace tessel::runtime
