#include "cluster/protocol/pacing.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

namespace tessel::protocol {
namespace {

constexpr std::size_t kRemembered = 15;
constexpr double kLeastShare = 0.3;  // However small a save is, it waits for the disk twice.
/// Copying also takes memory's bandwidth, and interrupts workers that move in step.
constexpr double kSlowingPerCopying = 2;

std::int64_t ceil_div(std::int64_t whole, std::int64_t part) { return (whole + part - 1) / part; }

}  // namespace

bool Gate::holds(std::int64_t iteration) const {
  if (closed) return true;
  return iteration >= limit;
}

void Pace::merge(const Pace& other) {
  for (auto field : {&Pace::iteration_s, &Pace::save_s, &Pace::staging_s, &Pace::copying_s,
                     &Pace::share_at_pass_end})
    this->*field = std::max(this->*field, other.*field);
  into_pass = std::max(into_pass, other.into_pass);
  pass_length = std::max(pass_length, other.pass_length);
}

void Pacer::Recent::add(double value) {
  if (!(value > 0 && std::isfinite(value))) return;
  values.push_back(value);
  if (values.size() > kRemembered) values.pop_front();
}

double Pacer::Recent::median() const {
  if (values.empty()) return 0;
  std::vector<double> sorted(values.begin(), values.end());
  std::ranges::sort(sorted);
  return sorted[(sorted.size() - 1) / 2];
}

void Pacer::note_failure(double now_s) {
  failures_s_.push_back(now_s);
  if (failures_s_.size() > kRemembered) failures_s_.pop_front();
  ramp_ = 1;
}

Gate Pacer::first_gate() {
  return gate_for(0, std::min(ramp_, kShortestInterval), kMaxUnsavedIterations);
}

Gate Pacer::next_gate(const Gate& last, std::int64_t saved, const Pace& pace, double now_s) {
  const bool is_small = pace.into_pass == 0 && pace.pass_length > kMaxUnsavedIterations;
  iteration_s_.add(pace.iteration_s);
  if (!is_small) work_s_.add(pace.staging_s + kSlowingPerCopying * pace.copying_s);
  if (!std::exchange(last_was_small_, is_small)) save_s_.add(pace.save_s);  // Of the save before.

  const std::int64_t safe = longest_safe_interval(now_s);
  const std::int64_t interval = std::min({cheapest_interval(pace), safe, ramp_});
  return gate_for(saved, std::max(interval, last.limit - saved), safe);
}

Gate Pacer::gate_for(std::int64_t saved, std::int64_t interval, std::int64_t safe_interval) {
  // A step that would save less work than it costs is skipped.
  const double least = std::min<double>(cost(kMaxUnsavedIterations), kMaxUnsavedIterations);
  ramp_ = std::min(std::max<std::int64_t>(2 * ramp_, 2 * least), kMaxUnsavedIterations);
  const std::int64_t lead = std::min(ramp_, safe_interval);
  return {saved, saved + interval, saved + std::min(interval + lead, kMaxUnsavedIterations)};
}

double Pacer::cost(std::int64_t interval, double share) const {
  const double iteration_s = iteration_s_.median();
  if (iteration_s == 0 || save_s_.values.empty()) return 0;
  const double work = share * work_s_.median() / iteration_s;
  // Disks stall now and then, and a lead hides that too. So each recent save counts.
  double sum = 0;
  for (const double save_s : save_s_.values) {
    const double length = share * save_s / iteration_s;
    sum += std::max(std::min(work, length), length - (kMaxUnsavedIterations - interval));
  }
  return sum / save_s_.values.size();
}

std::int64_t Pacer::cheapest_interval(const Pace& pace) const {
  if (cost(kMaxUnsavedIterations) == 0) return kShortestInterval;
  // More saves wear the disk, so they must gain this share of the time.
  constexpr double kLeastGain = 0.002;
  std::int64_t best = kMaxUnsavedIterations;
  double least = cost(best) / best - kLeastGain;
  const auto consider = [&](std::int64_t interval, double cost_of_iteration) {
    if (cost_of_iteration >= least) return;
    least = cost_of_iteration;
    best = interval;
  };
  for (std::int64_t interval = best - 1; interval >= kShortestInterval; --interval)
    consider(interval, cost(interval) / interval);
  if (pace.pass_length <= 0) return best;

  // The latest end of a pass that one interval can reach, or else the next, in even steps.
  const std::int64_t into = pace.into_pass % pace.pass_length;
  const std::int64_t way =
      std::max<std::int64_t>((into + kMaxUnsavedIterations) / pace.pass_length, 1) *
          pace.pass_length -
      into;
  const double share = std::max(kLeastShare, pace.share_at_pass_end);
  if (best == kMaxUnsavedIterations) least += kLeastGain;
  for (std::int64_t interval = std::min(way, kMaxUnsavedIterations);; --interval) {
    const std::int64_t saves = ceil_div(way, interval), step = ceil_div(way, saves);
    const double all = (saves - 1) * cost(step) + cost(step, share);
    consider(step, all / way + (saves > ceil_div(way, kMaxUnsavedIterations)) * kLeastGain);
    if (interval <= kShortestInterval) return best;
  }
}

/// Young's formula: failures lose half an interval each, and that is to equal the cost of saving.
/// It overshoots where saves are dear, as Daly showed, and most epochs would then save nothing.
/// The mean time between failures grows for as long as none comes.
std::int64_t Pacer::longest_safe_interval(double now_s) const {
  if (failures_s_.size() < 2 || cost(kMaxUnsavedIterations) == 0) return kMaxUnsavedIterations;
  const double between =
      (now_s - failures_s_.front()) / (failures_s_.size() - 1) / iteration_s_.median();
  const double interval = std::min(std::sqrt(2 * cost(kShortestInterval) * between), between / 2);
  return std::clamp<double>(interval, 1, kMaxUnsavedIterations);
}

}  // namespace tessel::protocol
