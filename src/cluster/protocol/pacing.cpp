#include "cluster/protocol/pacing.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>
#include <vector>

namespace tessel::protocol {

bool Gate::holds(std::int64_t iteration) const {
  if (closed) return true;
  return iteration >= saved + kMaxUnsavedIterations;
}

void Pace::merge(const Pace& other) {
  iteration_s = std::max(iteration_s, other.iteration_s);
  save_s = std::max(save_s, other.save_s);
  period_s = std::max(period_s, other.period_s);
  into_pass = std::max(into_pass, other.into_pass);
  pass_length = std::max(pass_length, other.pass_length);
  share_at_pass_end = std::max(share_at_pass_end, other.share_at_pass_end);
}

void Pacer::Recent::add(double value) {
  constexpr std::size_t kMost = 7;
  if (!(value > 0 && std::isfinite(value))) return;
  values.push_back(value);
  if (values.size() > kMost) values.pop_front();
}

double Pacer::Recent::typical() const {
  if (values.empty()) return 0;
  std::vector<double> sorted(values.begin(), values.end());
  std::ranges::sort(sorted);
  sorted.resize(sorted.size() - (sorted.size() + 1) / 3);
  return std::reduce(sorted.begin(), sorted.end()) / sorted.size();
}

std::int64_t Pacer::next_interval(const Pace& pace) {
  // Workers may already be 50 iterations past the save before this one.
  const std::int64_t least =
      last_interval_ > 0 ? kMaxUnsavedIterations - last_interval_ : kShortestInterval;
  last_interval_ = std::max(least, interval_of_best_way(pace));
  if (pace.pass_length <= 0) return last_interval_;
  // The latest end of a pass that the limit allows, if passes go on being as long as the last.
  const std::int64_t to_pass_end =
      kMaxUnsavedIterations - (pace.into_pass + kMaxUnsavedIterations) % pace.pass_length;
  constexpr double kLeastShare = 0.3;  // However small a save is, it waits for the disk twice.
  const double share = std::max(kLeastShare, pace.share_at_pass_end);
  if (to_pass_end >= least && to_pass_end >= share * last_interval_) last_interval_ = to_pass_end;
  return last_interval_;
}

std::int64_t Pacer::interval_of_best_way(const Pace& pace) {
  // The period just past held the save before this one, which the interval before had placed. One
  // at the end of a long pass is unlike the rest, and would favour whichever way it fell to.
  const bool is_unusual = pace.into_pass == 0 && pace.pass_length > kMaxUnsavedIterations;
  if (!std::exchange(last_was_unusual_, is_unusual)) {
    if (last_way_ == way_before_) costs_[last_way_].add(pace.period_s / last_interval_);
    lengths_[way_before_].add(pace.save_s / pace.iteration_s);
  }

  // If a save lasts longer than the limit, most of it would show anyway. If it is over in a few
  // iterations, hiding it hardly adds to the number of saves.
  constexpr double kNegligible = 5, kMargin = 1.15;
  const double length = lengths_[way_before_].typical();
  const Way way = length > kMaxUnsavedIterations ? stopped
                  : length < kNegligible         ? hidden
                                                 : next_way();
  way_before_ = std::exchange(last_way_, way);
  if (way == stopped) return kMaxUnsavedIterations;
  const double overlap = length > 0 ? kMargin * std::max(length, lengths_[hidden].typical()) : 1e9;
  return std::max<double>(kShortestInterval, kMaxUnsavedIterations - overlap);
}

/// Takes the faster way, but gives the other a short trial: soon after a change of mind, which some
/// passing disturbance may have caused, and then ever more seldom.
Pacer::Way Pacer::next_way() {
  constexpr std::int64_t kTrialSaves = 3, kSecondThoughts = 8, kFirstGap = 32;
  const Way other = best_ == hidden ? stopped : hidden;
  if (trial_left_ > 0 && --trial_left_ > 0) return other;
  if (const double cost = costs_[other].typical(); cost > 0 && cost < costs_[best_].typical()) {
    trial_gap_ = 0;
    until_trial_ = kSecondThoughts;
    return best_ = other;
  }
  if (--until_trial_ > 0) return best_;
  until_trial_ = trial_gap_ = std::max(kFirstGap, 4 * trial_gap_);
  trial_left_ = kTrialSaves;
  costs_[other] = {};
  return other;
}

}  // namespace tessel::protocol
