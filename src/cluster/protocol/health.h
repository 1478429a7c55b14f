// What share of the job's time each machine is wasting. accounts.h adds that up.
//
// How long the others wait for a machine cannot tell a slow one from one that has more to do. So
// each node also measures its processor, disk and network in ways that do not depend on its share
// of the work, and is compared with the median machine. What these miss is left to trials.h.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/fields.h"

namespace tessel::protocol {

/// What a node has measured in the last two seconds. Shares are of that time.
struct Health {
  std::uint64_t processors = 0;  // Nodes that run on the same ones have the same number.
  float starved = 0;  // The share in which a worker was kept from a processor by other programs.
  float loop_s = 0;   // The best time of a fixed computation.
  float disk_busy = 0, held = 0;  // The latter is the share in which workers waited for a save.
  float written_bytes = 0;        // In the whole epoch.
  float round_trip_s = 0;         // The mean on its typical link, or 0 if none answered.
  float wake_s = 0;               // How long the node waits for a processor, on average.
  float lost_per_s = 0, lost_share = 0;  // Stalls of TCP; the share is of the segments sent.
  float still = 0;  // The share in which the node or a worker was stopped or suspended.
  /// The share of round trips to and from it that were late. Its worst link is left out, since that
  /// may be the other end's fault.
  float late = 0;
  /// The share in which its busiest worker did not wait, in the last iterations that have ended.
  float working = 0;
  float age_s = 0;           // Of the epoch, when this was read.
  float stuck_s = 0;         // For so long, until now, its disk has had work and finished none.
  bool has_written = false;  // In the last second.
  TESSEL_FIELDS(processors, starved, loop_s, disk_busy, held, written_bytes, round_trip_s, wake_s,
                lost_per_s, lost_share, still, late, working, age_s, stuck_s, has_written)
};

enum class Resource : std::uint8_t { processor, disk, network };
const char* name_of(Resource resource);

struct Slowness {
  Resource resource = Resource::processor;
  double cost = 0;        // Roughly the share of the job's time that it wastes.
  std::string evidence;   // Such as "its disk is busy 98% of the time, against 4% for the others".
  bool is_guess = false;  // No gauge shows it, so the machine's tiles may be to blame.
  TESSEL_FIELDS(resource, cost, evidence, is_guess)
};

/// Anything that costs less is not worth a word.
inline constexpr double kLeastCost = 0.1;

/// A node that waits longer for a processor makes its own round trips late.
inline constexpr double kLongestWakeS = 0.005;

/// All wait for the slowest machine, so replacing it gains only its lead over those that must stay.
/// This is the cost of the worst of those, given the `costs` of all that are slow.
double unavoidable_cost(std::vector<double> costs, std::size_t spares);

/// What is usual among the machines that work.
class Baseline {
 public:
  /// `slowdown` is the share by which that rate is below the epoch's best.
  Baseline(std::span<const Health> machines, double iterations_per_s, double slowdown = 0);

  /// The worst that ails a machine, if that costs at least `kLeastCost`.
  std::optional<Slowness> judge(const Health& machine) const;
  /// How long the others wait for its workers, whatever the reason.
  Slowness lag_of(const Health& machine) const;
  /// Whether its disk alone has stood for longer than a healthy one does.
  bool has_hung_disk(const Health& machine) const;
  double slowdown() const { return slowdown_; }
  /// Nodes on the same processors hinder one another, and would wherever their ranks went.
  bool is_crowded(const Health& machine) const {
    return shared_processors_.contains(machine.processors);
  }

 private:
  std::optional<Slowness> judge_processor(const Health& machine) const;
  std::optional<Slowness> judge_stillness(const Health& machine) const;
  std::optional<Slowness> judge_lateness(const Health& machine) const;
  std::optional<Slowness> judge_disk(const Health& machine) const;
  std::optional<Slowness> judge_delay(const Health& machine) const;
  std::optional<Slowness> judge_loss(const Health& machine) const;

  Health median_;
  std::set<std::uint64_t> shared_processors_;
  double iterations_per_s_, slowdown_;
  float longest_round_trip_s_ = 0;
};

}  // namespace tessel::protocol
