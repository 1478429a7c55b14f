#include "runtime/durations.h"

#include <algorithm>
#include <bit>

namespace tessel::runtime {

void Durations::add(double seconds) {
  constexpr int kUnusedBits = 47;  // The exponent and five bits more are left.
  Bucket& bucket = buckets_[std::bit_cast<std::int64_t>(seconds) >> kUnusedBits];
  ++bucket.count;
  bucket.total += seconds;
  ++count_;
}

double Durations::median() const {
  std::int64_t seen = 0;
  for (const auto& [key, bucket] : buckets_)
    if (2 * (seen += bucket.count) >= count_) return bucket.total / bucket.count;
  return 0;
}

double Durations::mean_of_slowest(double share) const {
  const std::int64_t wanted = std::max<std::int64_t>(1, share * count_);
  std::int64_t left = wanted;
  double total = 0;
  for (auto next = buckets_.rbegin(); next != buckets_.rend() && left > 0; ++next) {
    const Bucket& bucket = next->second;
    total += bucket.total / bucket.count * std::min(left, bucket.count);
    left -= bucket.count;
  }
  return total / wanted;
}

}  // namespace tessel::runtime
