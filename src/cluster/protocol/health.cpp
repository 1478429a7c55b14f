#include "cluster/protocol/health.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

namespace tessel::protocol {
namespace {

constexpr double kGreatestCost = 0.95;
/// Healthy machines differ too, so a gauge must read this many times the median.
constexpr double kOutlier = 4;
/// An iteration waits for about so many round trips to each machine: for a halo, and for a sum.
constexpr double kTripsEach = 2;

/// The lower median, so that of two machines the better one is the measure.
float median_of(std::span<const Health> machines, float Health::*gauge) {
  std::vector<float> values;
  for (const Health& machine : machines) values.push_back(machine.*gauge);
  const auto middle = values.begin() + (values.size() - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace

const char* name_of(Resource resource) {
  return resource == Resource::processor ? "processor"
         : resource == Resource::disk    ? "disk"
                                         : "network";
}

double unavoidable_cost(std::vector<double> costs, std::size_t spares) {
  constexpr std::size_t kFewMachines = 4;  // The user may well find spares for so many.
  const std::size_t replaced = std::max(spares, kFewMachines);
  std::ranges::sort(costs, std::greater{});
  return replaced < costs.size() ? costs[replaced] : 0;
}

Baseline::Baseline(std::span<const Health> machines, double iterations_per_s, double slowdown)
    : iterations_per_s_(iterations_per_s), slowdown_(slowdown) {
  for (auto gauge :
       {&Health::starved, &Health::loop_s, &Health::disk_busy, &Health::held,
        &Health::written_bytes, &Health::round_trip_s, &Health::wake_s, &Health::lost_per_s,
        &Health::lost_share, &Health::still, &Health::late, &Health::working, &Health::stuck_s})
    median_.*gauge = median_of(machines, gauge);
  for (std::set<std::uint64_t> seen; const Health& machine : machines) {
    if (!seen.insert(machine.processors).second) shared_processors_.insert(machine.processors);
    longest_round_trip_s_ = std::max(longest_round_trip_s_, machine.round_trip_s);
  }
}

std::optional<Slowness> Baseline::judge(const Health& machine) const {
  std::optional<Slowness> worst;
  for (auto found : {judge_processor(machine), judge_stillness(machine), judge_lateness(machine),
                     judge_disk(machine), judge_delay(machine), judge_loss(machine)}) {
    if (found && found->cost >= (worst ? worst->cost : kLeastCost)) worst = std::move(found);
  }
  if (worst) worst->cost = std::min(worst->cost, kGreatestCost);
  return worst;
}

Slowness Baseline::lag_of(const Health& machine) const {
  return {Resource::processor, median_.working > 0 ? machine.working - median_.working : 0,
          fmt::format("its workers are busy {:.0f}% of the time, and the others' {:.0f}%",
                      100 * machine.working, 100 * median_.working),
          /*is_guess=*/true};
}

bool Baseline::has_hung_disk(const Health& machine) const {
  constexpr double kLongestHiccupS = 3.3;
  return machine.stuck_s > std::max(kLongestHiccupS, kOutlier * median_.stuck_s) &&
         !is_crowded(machine);
}

std::optional<Slowness> Baseline::judge_processor(const Health& machine) const {
  constexpr double kLeastStarved = 0.25, kLeastThrottling = 2;
  if (is_crowded(machine)) return std::nullopt;
  if (const double excess = machine.starved - median_.starved; excess >= kLeastStarved) {
    return Slowness{
        Resource::processor, excess,
        fmt::format("other programs keep a worker from its processor {:.0f}% of the time",
                    100 * machine.starved)};
  }
  if (median_.loop_s <= 0 || machine.loop_s < kLeastThrottling * median_.loop_s)
    return std::nullopt;
  return Slowness{Resource::processor, 1 - median_.loop_s / machine.loop_s,
                  fmt::format("its processor is {:.1f} times as slow as the others'",
                              machine.loop_s / median_.loop_s)};
}

std::optional<Slowness> Baseline::judge_stillness(const Health& machine) const {
  constexpr double kLeastStill = 0.25;
  if (machine.still - median_.still < kLeastStill) return std::nullopt;
  return Slowness{Resource::processor, machine.still - median_.still,
                  fmt::format("it stands still {:.0f}% of the time", 100 * machine.still)};
}

/// Whatever delays these small messages, such as packets lost on the way in or a stutter too quick
/// to be seen otherwise, keeps the workers waiting too. A busy link seldom does.
std::optional<Slowness> Baseline::judge_lateness(const Health& machine) const {
  constexpr double kLeastLate = 0.1;
  if (machine.late < std::max(kLeastLate, kOutlier * median_.late) ||
      machine.wake_s > kLongestWakeS || judge_stillness(machine))
    return std::nullopt;
  return Slowness{Resource::network, kTripsEach * (machine.late - median_.late),
                  fmt::format("{:.0f}% of its round trips are late, and {:.0f}% of the others'",
                              100 * machine.late, 100 * median_.late)};
}

/// Where the disks set the pace, the others are busy for half of the time beside one of half the
/// speed. The job loses the time in which only that one writes, if the workers wait meanwhile.
std::optional<Slowness> Baseline::judge_disk(const Health& machine) const {
  constexpr double kLeastBusy = 0.3, kLeastSlowness = 1.5;
  const double load =
      std::max(1.0, machine.written_bytes / std::max<double>(median_.written_bytes, 1));
  const double expected = load * median_.disk_busy;
  if (machine.disk_busy < std::max(kLeastBusy, kLeastSlowness * expected)) return std::nullopt;
  return Slowness{Resource::disk, std::min<double>(median_.held, machine.disk_busy - expected),
                  fmt::format("its disk is busy {:.0f}% of the time, and the others' {:.0f}%",
                              100 * machine.disk_busy, 100 * median_.disk_busy)};
}

/// A narrow link shows here too, by its queue. A round trip includes the waking of both nodes,
/// which on crowded processors takes longer than any network.
std::optional<Slowness> Baseline::judge_delay(const Health& machine) const {
  constexpr double kNoise = 0.002;
  const double excess = machine.round_trip_s - median_.round_trip_s;
  if (median_.round_trip_s <= 0 || excess < kNoise + machine.wake_s + median_.wake_s ||
      machine.round_trip_s < kOutlier * median_.round_trip_s || judge_stillness(machine))
    return std::nullopt;
  // A ping meets only what is left of a burst, and often none. So the worst machine also answers
  // for what the job is seen to lose, within reason.
  constexpr double kMostUnderstatement = 4;
  double cost = kTripsEach * excess * iterations_per_s_;
  if (machine.round_trip_s == longest_round_trip_s_)
    cost = std::max(cost, std::min(slowdown_, kMostUnderstatement * cost));
  return Slowness{Resource::network, cost,
                  fmt::format("a round trip from it takes {:.1f} ms, and from the others {:.1f} ms",
                              1e3 * machine.round_trip_s, 1e3 * median_.round_trip_s)};
}

std::optional<Slowness> Baseline::judge_loss(const Health& machine) const {
  // A loss costs from a few round trips to TCP's shortest timeout of 200 ms. The share seems small,
  // but what is sent is counted in segments, and what is lost in whole messages.
  constexpr double kLeastShare = 0.0001, kSecondsEach = 0.1;
  if (machine.lost_share < std::max(kLeastShare, kOutlier * median_.lost_share))
    return std::nullopt;
  return Slowness{Resource::network, (machine.lost_per_s - median_.lost_per_s) * kSecondsEach,
                  fmt::format("lost packets stall it {:.0f} times a second, and the others {:.0f}",
                              machine.lost_per_s, median_.lost_per_s)};
}

}  // namespace tessel::protocol
