#include "cluster/checkpoint/trickle.h"

#include <algorithm>

namespace tessel::checkpoint {

void Trickle::note_save(std::uint64_t bytes, std::uint64_t optional_bytes, double seconds) {
  if (bytes == 0 || seconds <= 0) return;
  bytes_per_s_ = double(bytes) / seconds;
  spent_s_ += double(optional_bytes) / bytes_per_s_;
}

std::uint64_t Trickle::allowance(double age_s, double left_s) const {
  constexpr double kShare = 0.03, kShortJobSeconds = 8;
  constexpr double kShareAfterRecovery = 0.25;
  constexpr double kMostSeconds = 2;  // A stop may be waiting for the save.
  const double earned_s = kShare * std::max(0.0, age_s + left_s - kShortJobSeconds) +
                          std::min(kShareAfterRecovery * age_s, recovery_s_);
  return std::uint64_t(std::clamp(earned_s - spent_s_, 0.0, kMostSeconds) * bytes_per_s_);
}

}  // namespace tessel::checkpoint
