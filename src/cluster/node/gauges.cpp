#include "cluster/node/gauges.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <ctime>
#include <fstream>
#include <map>
#include <numeric>
#include <sstream>

#include "base/file.h"
#include "base/hash.h"
#include "base/process.h"
#include "cluster/node/spawning/cores.h"
#include "cluster/protocol/timing.h"

namespace tessel::node {
namespace {

constexpr std::size_t kSeconds = 2;  // That a reading covers.

double seconds_on(clockid_t clock) {
  timespec now{};
  ::clock_gettime(clock, &now);
  return now.tv_sec + 1e-9 * now.tv_nsec;
}

/// The kernel's counts for TCP, by name. One that it does not keep reads as 0, which is healthy.
std::map<std::string, double> tcp_counts() {
  std::map<std::string, double> counts;
  for (const char* path : {"/proc/net/snmp", "/proc/net/netstat"}) {
    std::ifstream file(path);
    for (std::string heads, values; std::getline(file, heads) && std::getline(file, values);) {
      if (!heads.starts_with("Tcp")) continue;
      std::istringstream names(heads), numbers(values);
      for (std::string name, number; names >> name && numbers >> number;)
        counts[name] = std::atof(number.c_str());
    }
  }
  return counts;
}

/// Each step needs the one before, so this times the clock, whatever shares the core or the memory.
float time_a_loop() {
  const double began = seconds_on(CLOCK_MONOTONIC);
  std::uint64_t value = 1;
  for (int i = 0; i < 20'000; ++i) {
    value *= value + 1;
    asm volatile("" : "+r"(value));
  }
  return seconds_on(CLOCK_MONOTONIC) - began;
}

/// In seconds, and how many turns on a processor it has had.
std::pair<double, double> time_in_run_queue(const std::string& process) {
  double ran_ns = 0, queued_ns = 0, turns = 0;
  std::ifstream("/proc/" + process + "/schedstat") >> ran_ns >> queued_ns >> turns;
  return {1e-9 * queued_ns, turns};
}

std::uint64_t name_processors() {
  static const std::uint64_t kernel = hash_text(read_file("/proc/sys/kernel/random/boot_id"));
  const cpu_set_t allowed = allowed_threads();
  return kernel ^ hash_bytes(std::as_bytes(std::span(&allowed, 1)));
}

void keep_best(float& best, float time) {
  if (time > 0 && (best == 0 || time < best)) best = time;
}

}  // namespace

/// Multiples of the golden ratio spread more evenly than random numbers.
std::chrono::microseconds delay_of_pings(std::chrono::system_clock::time_point tick) {
  constexpr std::chrono::microseconds kLongest = protocol::kTickLength * 9 / 10;
  constexpr std::int64_t kStep = kLongest.count() * 618'034 / 1'000'000 | 1;
  const std::int64_t number =
      (tick.time_since_epoch() + protocol::kTickLength / 2) / protocol::kTickLength;
  return std::chrono::microseconds(number * kStep) % kLongest;
}

void Gauges::note_round_trip(const std::string& other, std::chrono::duration<double> time) {
  constexpr double kLateS = 0.05;
  Sample::Trips& trips = running_.trips[other];
  ++trips.all;
  trips.total_s += time.count();
  if (time.count() <= kLateS) return;
  ++trips.late;
  close_look_until_ = running_.ticks + 3 * protocol::ticks::second;
}

int Gauges::round_trips_due() const {
  constexpr int kInACloseLook = 4;
  // Then the lateness is not the network's, and more messages would only add to the crowd.
  const bool is_crowded =
      !samples_.empty() && wake_between(samples_.size() > 1 ? samples_.front() : Sample{},
                                        samples_.back()) > protocol::kLongestWakeS;
  return running_.ticks < close_look_until_ && !is_crowded ? kInACloseLook : running_.ticks % 2;
}

double Gauges::wake_between(const Sample& first, const Sample& last) {
  return (last.node_queued_s - first.node_queued_s) /
         std::max(1.0, last.node_turns - first.node_turns);
}

void Gauges::tick(bool held) {
  running_.held_ticks += held;
  ++running_.ticks;
}

void Gauges::take_sample() {
  Sample& sample = samples_.emplace_back(running_);
  running_.trips.clear();
  sample.has_stopped_worker = std::ranges::any_of(workers_, is_stopped, &Worker::pid);
  sample.time_s = seconds_on(CLOCK_MONOTONIC);
  sample.disk = disk_.read();
  sample.disk_bytes = disk_.bytes;
  sample_processors(sample);
  std::map<std::string, double> tcp = tcp_counts();
  sample.sent = tcp["OutSegs"];
  // Only losses that took a timer to notice, and were then mended. Healthy links resend much else:
  // segments that were merely late, bursts that overran a buffer, and all that goes to the dead.
  sample.lost = tcp["TCPLossProbeRecovery"];
  for (int i = 0; i < 2; ++i) keep_best(sample.loop_s, time_a_loop());

  // The workers may have started since the first sample.
  std::erase_if(samples_, [&](auto& old) { return old.workers.size() != workers_.size(); });
  if (samples_.size() < 2) return;
  health_ = health_between(samples_.front(), samples_.back());
  if (samples_.size() > kSeconds) samples_.pop_front();
}

void Gauges::sample_processors(Sample& sample) const {
  sample.own_s = seconds_on(CLOCK_PROCESS_CPUTIME_ID);
  std::tie(sample.node_queued_s, sample.node_turns) = time_in_run_queue("thread-self");
  for (const auto& [pid, vitals] : workers_) {
    sample.workers.push_back(
        {time_in_run_queue(std::to_string(pid)).first, vitals->iterated_s, vitals->waited_s});
    if (clockid_t clock; ::clock_getcpuclockid(pid, &clock) == 0) sample.own_s += seconds_on(clock);
  }
  const cpu_set_t allowed = allowed_threads();
  const double tick_s = 1.0 / ::sysconf(_SC_CLK_TCK);
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);  // The total of all.
  while (std::getline(file, line) && line.starts_with("cpu")) {
    unsigned core = 0;
    double user = 0, nice = 0, system = 0, stolen = 0;
    std::sscanf(line.c_str(), "cpu%u %lf %lf %lf %*f %*f %*f %*f %lf", &core, &user, &nice, &system,
                &stolen);
    if (core >= CPU_SETSIZE || !CPU_ISSET(core, &allowed)) continue;
    sample.used_s += tick_s * (user + nice + system);
    sample.stolen_s += tick_s * stolen;
  }
}

/// Workers also wait for one another and for their node, as they would on any machine. So a wait
/// counts only as far as other programs have run meanwhile.
double Gauges::starvation_between(const Sample& first, const Sample& last) const {
  double queued_s = 0;
  for (std::size_t i = 0; i < workers_.size(); ++i)
    queued_s = std::max(queued_s, last.workers[i].queued_s - first.workers[i].queued_s);
  const cpu_set_t allowed = allowed_threads();
  const int cores = std::max(1, CPU_COUNT(&allowed));
  const double seconds = last.time_s - first.time_s;
  const double used_s = last.used_s - first.used_s, stolen_s = last.stolen_s - first.stolen_s;
  double foreign_s = std::max(0.0, used_s - (last.own_s - first.own_s));
  // A worker with a core of its own bears it all, and workers that take turns share it.
  if (std::ssize(workers_) * threads_ > cores) foreign_s /= cores;
  return std::min(1.0, std::min(queued_s, foreign_s) / seconds +
                           stolen_s / std::max(seconds, used_s + stolen_s));
}

float Gauges::work_between(const Sample& first, const Sample& last) const {
  double most = 0;
  for (std::size_t i = 0; i < workers_.size(); ++i) {
    const double iterated_s = last.workers[i].iterated_s - first.workers[i].iterated_s;
    if (iterated_s <= 0) return health_ ? health_->working : 0;
    most = std::max(most, 1 - (last.workers[i].waited_s - first.workers[i].waited_s) / iterated_s);
  }
  return float(most);
}

void Gauges::add_round_trips(protocol::Health& health) const {
  std::map<std::string, Sample::Trips> links;
  for (auto sample = samples_.begin() + 1; sample != samples_.end(); ++sample) {
    for (const auto& [other, trips] : sample->trips) {
      links[other].all += trips.all;
      links[other].late += trips.late;
      links[other].total_s += trips.total_s;
    }
  }
  if (links.empty()) return;
  Sample::Trips sum, worst;
  std::vector<double> means_s;
  for (const auto& [other, trips] : links) {
    sum.all += trips.all;
    sum.late += trips.late;
    if (trips.late > worst.late) worst = trips;
    means_s.push_back(trips.total_s / trips.all);
  }
  health.late = float(sum.late - worst.late) / std::max(1, sum.all - worst.all);
  std::ranges::sort(means_s);
  // Few trips meet the queue of a narrow link, so the median of such small samples often has none.
  const std::size_t but_worst = std::max<std::size_t>(means_s.size() - 1, 1);
  const double mean_s =
      std::reduce(means_s.begin(), means_s.begin() + std::ptrdiff_t(but_worst)) / double(but_worst);
  health.round_trip_s = float(std::max(means_s[(means_s.size() - 1) / 2], mean_s));
}

protocol::Health Gauges::health_between(const Sample& first, const Sample& last) const {
  const auto gain = [&](auto total) { return double(last.*total - first.*total); };
  const double seconds = gain(&Sample::time_s);
  const Sample& a_second_ago = samples_.end()[-2];
  const std::chrono::duration<double> disk_busy = last.disk.busy - a_second_ago.disk.busy;
  const double lost = std::max(0.0, gain(&Sample::lost));
  protocol::Health health{.processors = name_processors(),
                          .starved = float(starvation_between(first, last)),
                          .disk_busy = float(disk_busy / (last.disk.time - a_second_ago.disk.time)),
                          .held = float(last.held_ticks - a_second_ago.held_ticks) /
                                  float(std::max(1, last.ticks - a_second_ago.ticks)),
                          .written_bytes = float(disk_.bytes - bytes_before_),
                          .wake_s = float(wake_between(first, last)),
                          .lost_per_s = float(lost / seconds),
                          .lost_share = float(lost / std::max(1.0, gain(&Sample::sent)))};
  health.has_written = last.disk_bytes > a_second_ago.disk_bytes;
  add_round_trips(health);
  health.working = work_between(first, last);
  health.age_s = std::chrono::duration<float>(std::chrono::steady_clock::now() - began_).count();
  // A node that is stopped misses its ticks. So does one that waits for a processor.
  const double awake_s =
      gain(&Sample::ticks) / protocol::ticks::second + gain(&Sample::node_queued_s);
  const double stopped = std::ranges::count(samples_, true, &Sample::has_stopped_worker);
  health.still = std::max(1 - awake_s / seconds, stopped / samples_.size());
  for (auto sample = samples_.begin() + 1; sample != samples_.end(); ++sample)
    keep_best(health.loop_s, sample->loop_s);
  return health;
}

}  // namespace tessel::node
