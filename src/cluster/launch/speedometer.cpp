#include "cluster/launch/speedometer.h"

#include <algorithm>
#include <utility>

namespace tessel::launch {

void Speedometer::note(double time_s, std::int64_t count) {
  constexpr double kWindowSeconds = 8;
  const std::int64_t before = std::exchange(count_, count);
  if (count < before) jumps_.clear();
  if (count <= before || before < 0) return;  // When the first count was reached is not known.
  jumps_.push_back({time_s, count});
  while (jumps_.size() > 2 && time_s - jumps_[1].time_s >= kWindowSeconds) jumps_.pop_front();
}

double Speedometer::rate(double time_s) const {
  if (jumps_.size() < 2) return 0;
  const Jump &first = jumps_.front(), &last = jumps_.back();
  const double usual_gap = (last.time_s - first.time_s) / (jumps_.size() - 1);
  return (last.count - first.count) / (std::max(last.time_s, time_s - usual_gap) - first.time_s);
}

}  // namespace tessel::launch
