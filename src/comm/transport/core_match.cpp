#include "comm/transport/core_match.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>
#include <utility>

namespace tessel::transport {
namespace {

/// A move costs its worker the contents of its caches, so it must promise this share of its time.
constexpr double kLeastGain = 0.04;
/// How much of a surprise is believed at once. Weights seldom change, so they settle to the less.
constexpr double kTrust = 0.6, kLeastTrust = 0.25;

}  // namespace

CoreMatch::CoreMatch(std::vector<int> groups)
    : groups_(std::move(groups)),
      cores_(groups_.size()),
      weights_(groups_.size()),
      slowness_(groups_.size()),
      moves_(groups_.size()),
      partners_(groups_.size(), -1) {
  std::iota(cores_.begin(), cores_.end(), 0);
}

void CoreMatch::learn(std::span<const double> busy) {
  const int count = int(busy.size());
  std::vector<double> surprises(count);
  for (int i = 0; i < count; ++i) surprises[i] = std::log(busy[i]) - time_of(i, cores_[i]);
  const double common = std::reduce(surprises.begin(), surprises.end()) / count;
  for (int i = 0; i < count; ++i) {
    const double surprise = surprises[i] - common;
    // If two have traded, a mistake in their weights shows as surprises of opposite signs.
    double own = has_measured_ ? 0 : surprise / 2;
    if (const int other = partners_[i]; other >= 0) {
      const double doubt = 1.0 / moves_[i], both = doubt + 1.0 / moves_[other];
      own = (surprises[i] - surprises[other]) / 2 * doubt / both * std::clamp(both, kLeastTrust, 1.0);
    }
    weights_[i] += own;
    slowness_[cores_[i]] += (surprise - own) * (has_measured_ && partners_[i] < 0 ? kTrust : 1);
  }
  has_measured_ = true;
}

/// Trades its core for the one that leaves the slower of the two workers fastest.
bool CoreMatch::relieve(int worker) {
  int best = -1;
  double least = time_of(worker, cores_[worker]) - kLeastGain;
  for (int other = 0; other < std::ssize(cores_); ++other) {
    if (partners_[other] >= 0 || groups_[cores_[other]] != groups_[cores_[worker]]) continue;
    const double time = std::max(time_of(worker, cores_[other]), time_of(other, cores_[worker]));
    if (time < least) std::tie(least, best) = std::pair(time, other);
  }
  if (best < 0) return false;
  std::swap(cores_[worker], cores_[best]);
  partners_[worker] = best;
  partners_[best] = worker;
  ++moves_[worker];
  ++moves_[best];
  return true;
}

bool CoreMatch::improve(std::span<const double> busy) {
  learn(busy);
  std::ranges::fill(partners_, -1);
  std::vector<int> busiest(cores_.size());
  std::iota(busiest.begin(), busiest.end(), 0);
  std::ranges::sort(busiest, std::greater(), [&](int i) { return time_of(i, cores_[i]); });
  // All wait for the busiest, so nothing is gained beyond the first that cannot be helped.
  for (const int worker : busiest)
    if (partners_[worker] < 0 && !relieve(worker)) break;
  return partners_[busiest[0]] >= 0;
}

}  // namespace tessel::transport
