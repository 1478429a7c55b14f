// Measures what protocol/health.h asks for. All of it costs about a millisecond a second.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <deque>
#include <map>
#include <vector>

#include "cluster/node/activity.h"
#include "cluster/node/workers/board.h"
#include "cluster/protocol/health.h"

namespace tessel::node {

/// How long after the tick at that time its round trips are timed. On the ticks themselves they
/// could fall into step with the iterations, and never meet the queue that those cause. It is the
/// same on all machines, for the reason that `Loop::in_step` gives.
std::chrono::microseconds delay_of_pings(std::chrono::system_clock::time_point tick);

/// For one epoch.
class Gauges {
 public:
  /// `threads` are those of each worker.
  Gauges(const Activity& disk, int threads)
      : disk_(disk), bytes_before_(disk.bytes), threads_(threads) {}

  void add_worker(pid_t pid, const Board::Vitals& vitals) { workers_.push_back({pid, &vitals}); }
  /// To be called every `protocol::kTickLength`. `held` says that the workers wait for a save.
  void tick(bool held);
  /// To be called once a second.
  void take_sample();
  void note_round_trip(const std::string& other, std::chrono::duration<double> time);
  /// How many round trips to time at this tick. A few a second show that all is well, but cannot
  /// tell 5% of late ones from 20%. So each late one is followed by some seconds of many.
  int round_trips_due() const;
  const std::optional<protocol::Health>& health() const { return health_; }

 private:
  /// Running totals at the end of one second, and what was timed within it.
  struct Sample {
    double time_s = 0, sent = 0, lost = 0;  // The latter are of TCP.
    // Of the node's processors: in use, in use by the job, and taken by other virtual machines.
    double used_s = 0, own_s = 0, stolen_s = 0;
    double node_queued_s = 0, node_turns = 0;  // Of the node's own thread.
    struct Worker {
      double queued_s = 0;  // While it was ready to run.
      double iterated_s = 0, waited_s = 0;
    };
    std::vector<Worker> workers;
    int ticks = 0, held_ticks = 0;
    Activity::Reading disk;
    std::uint64_t disk_bytes = 0;
    float loop_s = 0;
    struct Trips {
      int all = 0, late = 0;
      double total_s = 0;
    };
    std::map<std::string, Trips> trips;  // Within it, by the machine at the other end.
    bool has_stopped_worker = false;
  };

  struct Worker {
    pid_t pid;
    const Board::Vitals* vitals;
  };

  void sample_processors(Sample& sample) const;
  double starvation_between(const Sample& first, const Sample& last) const;
  static double wake_between(const Sample& first, const Sample& last);
  float work_between(const Sample& first, const Sample& last) const;
  void add_round_trips(protocol::Health& health) const;
  protocol::Health health_between(const Sample& first, const Sample& last) const;

  const Activity& disk_;
  std::uint64_t bytes_before_;
  int threads_;
  std::vector<Worker> workers_;
  std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
  int close_look_until_ = 0;  // In ticks.
  Sample running_;
  std::deque<Sample> samples_;
  std::optional<protocol::Health> health_;
};

}  // namespace tessel::node
