#include "cluster/protocol/pacing.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <numeric>
#include <utility>
#include <vector>

namespace tessel::protocol {
namespace {

constexpr std::size_t kRemembered = 15;
constexpr double kLeastShare = 0.3;  // However small a save is, it waits for the disk twice.
/// Bounds on `save_speed_`.
constexpr double kLeastSpeed = 0.5, kMostSpeed = 1;
constexpr double kMostSlowing = 0.9;

bool is_time(double seconds) { return seconds > 0 && std::isfinite(seconds); }

void remember(auto& recent, const auto& value) {
  recent.push_back(value);
  if (recent.size() > kRemembered) recent.pop_front();
}

std::int64_t ceil_div(std::int64_t whole, std::int64_t part) { return (whole + part - 1) / part; }

/// Whether a pass can be cut into pairs of intervals that let every iteration run beside a save.
bool has_whole_pairs(const Pace& pace) {
  return pace.pass_length > kMaxUnsavedIterations && pace.pass_length % kMaxUnsavedIterations == 0;
}

}  // namespace

bool Gate::holds(std::int64_t iteration) const {
  if (closed) return true;
  return iteration >= limit;
}

void Pacer::Recent::add(double value) {
  remember(values, value);
  age = 0;
}

void Pacer::Recent::grow_older() {
  constexpr int kLongestLife = 250;
  if (++age > kLongestLife) *this = {};
}

double Pacer::Recent::median_with(std::vector<double> more) const {
  more.insert(more.end(), values.begin(), values.end());
  if (more.empty()) return 0;
  std::ranges::sort(more);
  return more[(more.size() - 1) / 2];
}

void Pacer::note_failure(double now_s) {
  remember(failures_s_, now_s);
  // Once Young's interval is known, and has let an epoch get on, earlier saves would only cost.
  constexpr int kEnoughSaves = 4;
  const int saves = std::exchange(saves_since_failure_, 0);
  if (saves >= kEnoughSaves && failures_s_.size() >= 3) return;
  // An epoch's first save is of what it loaded. If it made no other, any progress is worth its
  // cost.
  ramp_ = saves > 1 ? std::max<std::int64_t>(least_step(), 1) : 1;
}

std::vector<double> Pacer::failures(double now_s) const {
  std::vector<double> times_s(failures_s_.begin(), failures_s_.end());
  for (double& time_s : times_s) time_s -= now_s;
  return times_s;
}

void Pacer::note_swap() {
  saves_.clear();
  slowing_ = save_speed_ = stopped_s_ = {};
  estimate();
}

Gate Pacer::first_gate() {
  return gate_for(0, std::min(ramp_, kShortestInterval), kMaxUnsavedIterations);
}

Gate Pacer::next_gate(const Gate& last, std::int64_t saved, const Pace& pace, double now_s) {
  learn(pace);
  estimate();
  ++saves_since_failure_;
  const std::int64_t safe = longest_safe_interval(saved, now_s);
  const std::int64_t shortest = last.limit - saved;
  const std::int64_t interval =
      std::max(std::min({cheapest_interval(pace, shortest), safe, ramp_}), shortest);
  if (!has_whole_pairs(pace) || (pace.into_pass + interval) % pace.pass_length != 0)
    return gate_for(saved, interval, safe);
  // The limit must leave room for the next pass's first save.
  Pace at_end = pace;
  at_end.into_pass = 0;
  return gate_for(saved, interval, std::min(safe, cheapest_interval(at_end, 1)));
}

bool Pacer::is_cheap_to_save(double unsaved_s) const {
  constexpr double kLeastS = 0.5, kMostCost = 0.002, kMostTimeSaving = 0.1;
  const std::vector<double>& lengths_s = estimates_.lengths_s;
  if (lengths_s.empty() || estimates_.staging_s == 0) return false;
  const double save_s = std::reduce(lengths_s.begin(), lengths_s.end()) / double(lengths_s.size());
  const double cost_s = estimates_.staging_s + estimates_.slowing * save_s;
  return unsaved_s >= std::max({kLeastS, cost_s / kMostCost, save_s / kMostTimeSaving});
}

void Pacer::learn(const Pace& pace) {
  if (is_time(pace.iteration_s)) iteration_s_.add(pace.iteration_s);
  if (is_time(pace.alone_s)) alone_s_.add(pace.alone_s);
  if (is_time(pace.staging_s)) staging_s_.add(pace.staging_s);
  for (Recent* trials : {&slowing_, &save_speed_, &stopped_s_}) trials->grow_older();
  if (!is_time(pace.save_s) || !(pace.held_s <= pace.save_s)) return;
  remember(saves_, pace);
  const double hidden_s = pace.save_s - pace.held_s;
  if (hidden_s == 0) return stopped_s_.add(pace.save_s);
  if (is_time(pace.beside_s))
    slowing_.add(std::clamp(1 - iteration_alone_s() / pace.beside_s, 0.0, kMostSlowing));
  if (const double stopped_s = stopped_s_.median_from(0); stopped_s > 0)
    save_speed_.add(std::clamp((stopped_s - pace.held_s) / hidden_s, kLeastSpeed, kMostSpeed));
}

/// Where every iteration runs beside a save, those that ran alone may be long past.
double Pacer::iteration_alone_s() const {
  const double any_s = iteration_s_.median();
  return alone_s_.values.empty() ? any_s : std::min(any_s, alone_s_.median());
}

/// A shorter one would save less work than it costs.
std::int64_t Pacer::least_step() const {
  return std::int64_t(std::min<double>(kMaxUnsavedIterations, 2 * cost(kMaxUnsavedIterations)));
}

Gate Pacer::gate_for(std::int64_t saved, std::int64_t interval, std::int64_t longest_lead) {
  ramp_ = std::clamp(2 * ramp_, least_step(), kMaxUnsavedIterations);
  const std::int64_t lead = std::min(ramp_, longest_lead);
  return {saved, saved + interval, saved + std::min(interval + lead, kMaxUnsavedIterations)};
}

void Pacer::estimate() {
  double speed = save_speed_.values.size() < 3 ? 1 : save_speed_.median();
  if (stopped_s_.median_from(0) == 0) speed = kLeastSpeed;
  estimates_ = {iteration_alone_s(), staging_s_.median(), slowing_.median_from(0), speed};
  Recent lengths_s;
  for (const Pace& save : saves_) lengths_s.add(save.held_s + speed * (save.save_s - save.held_s));
  // Disks stall now and then, and a lead hides that too. So each save counts, as far as one could.
  const double longest_s = lengths_s.median() + kShortestInterval * estimates_.iteration_s;
  for (const double length_s : lengths_s.values)
    estimates_.lengths_s.push_back(std::min(length_s, longest_s));
}

double Pacer::cost(std::int64_t interval, double share) const {
  const auto& [iteration_s, staging_s, slowing, speed, lengths_s] = estimates_;
  if (iteration_s == 0 || lengths_s.empty()) return 0;
  const double lead_s = (kMaxUnsavedIterations - interval) * iteration_s / (1 - slowing);
  double sum_s = 0;
  for (const double whole_s : lengths_s) {
    const double length_s = share * whole_s;
    const double hidden_s = std::min(lead_s, length_s / speed);
    sum_s += std::max(0.0, length_s - (speed - slowing) * hidden_s);  // Rounding may go below 0.
  }
  return (share * staging_s + sum_s / lengths_s.size()) / iteration_s;
}

std::int64_t Pacer::cheapest_interval(const Pace& pace, std::int64_t shortest) const {
  if (cost(kMaxUnsavedIterations) == 0) return kShortestInterval;
  // More saves wear the disk, so they must gain a share of the time, and of what saves cost.
  const double least_gain = 0.002 + 0.04 * cost(kMaxUnsavedIterations) / kMaxUnsavedIterations;
  std::int64_t best = kMaxUnsavedIterations;
  double least = cost(best) / best - least_gain;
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
  if (best == kMaxUnsavedIterations) least += least_gain;
  for (std::int64_t interval = std::min(way, kMaxUnsavedIterations);; --interval) {
    const std::int64_t saves = ceil_div(way, interval), step = ceil_div(way, saves);
    const double all = (saves - 1) * cost(step) + cost(step, share);
    consider(step, all / way + (saves > ceil_div(way, kMaxUnsavedIterations)) * least_gain);
    if (interval <= kShortestInterval) break;
  }
  if (!has_whole_pairs(pace) || way < kMaxUnsavedIterations) return best;

  // Two intervals in a row must come to 50, so the small save can leave part of its lead to the
  // others only if all of a pass's alternate: 16, 34, ..., 16, 34.
  constexpr double kLeastGainOfAlternating = 0.002;
  const auto [pairs, odd] = std::div(way, kMaxUnsavedIterations);
  for (std::int64_t longer = kShortestInterval + 1; longer < kMaxUnsavedIterations; ++longer) {
    const std::int64_t shorter = kMaxUnsavedIterations - longer;
    const std::int64_t first = odd > 0 ? longer : shorter;
    if ((odd > 0 && odd != longer) || first < shortest) continue;
    const double all = double(pairs) * (cost(shorter) + cost(longer)) + cost(longer, share) -
                       (odd > 0 ? 0 : cost(longer));
    consider(first, all / double(way) + least_gain + kLeastGainOfAlternating);
  }
  return best;
}

/// Young's formula: failures lose half an interval each, and that is to equal the cost of saving.
/// It overshoots where saves are dear, as Daly showed, and most epochs would then save nothing.
/// The mean time between failures grows for as long as none comes.
std::int64_t Pacer::longest_safe_interval(std::int64_t saved, double now_s) const {
  if (failures_s_.empty() || cost(kMaxUnsavedIterations) == 0) return kMaxUnsavedIterations;
  if (failures_s_.size() == 1) {
    constexpr double kLeast = 10;  // One failure in the job's whole life says little of the next.
    return std::clamp<double>(std::sqrt(2 * cost(kShortestInterval) * saved), kLeast,
                              kMaxUnsavedIterations);
  }
  const double between =
      (now_s - failures_s_.front()) / (failures_s_.size() - 1) / iteration_s_.median();
  const double longest = std::clamp<double>(between / 2, 1, kMaxUnsavedIterations);
  auto interval =
      std::int64_t(std::clamp(std::sqrt(2 * cost(kShortestInterval) * between), 1.0, longest));
  // A short interval is a short lead too, which hides less of a save than the formula reckons.
  const auto loss = [&](std::int64_t length) {
    return cost(kMaxUnsavedIterations - length) / double(length) + double(length) / (2 * between);
  };
  while (interval < std::min(std::int64_t(longest), kShortestInterval) &&
         loss(interval + 1) < loss(interval))
    ++interval;
  return interval;
}

}  // namespace tessel::protocol
