#pragma once

#include <sys/types.h>

#include <map>
#include <span>
#include <string>
#include <vector>

#include "cluster/node/spin_watch.h"

namespace tessel::node {

/// Tells workers that hang on a disk or a file server from those in a long kernel: some thread
/// sleeps uninterruptibly, and uses no processor time.
class Blockage {
 public:
  /// A thread that computes can pass for one that spins for some looks, so a hasty watch ignores
  /// those.
  enum class Spins : std::uint8_t { count_as_sleep, count_as_work };
  explicit Blockage(Spins spins = Spins::count_as_sleep) : spins_(spins) {}

  /// For how many looks in a row one thread of these processes, or of their children, has been so.
  int look(std::span<const int> pids);
  /// For how many looks in a row one of these processes has not woken at all, nor have its other
  /// threads and its children been at work. That is how a lock or a dead server's socket shows.
  /// A process may name threads of which the last does its work. Its main thread and the others
  /// only serve that one.
  int look_for_idlers(std::span<const int> pids,
                      const std::map<int, std::vector<int>>& working_threads = {});

 private:
  struct Thread {
    long long ran_ns = 0;
    SpinWatch spin;
  };
  struct Idler {
    std::map<std::string, Thread> family;  // By a thread's folder in /proc.
    int looks = 0;
  };
  bool has_idled(const std::vector<int>& chain, Idler& idler) const;
  Spins spins_;
  std::map<int, Idler> idlers_;

  struct Sleeper {
    long processor_ticks = 0;
    int looks = 0;
  };
  void add_sleepers(pid_t pid, std::map<std::string, Sleeper>& sleepers) const;

  std::map<std::string, Sleeper> sleepers_;  // By a thread's folder in /proc.
};

}  // namespace tessel::node
