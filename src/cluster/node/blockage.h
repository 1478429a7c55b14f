#pragma once

#include <sys/types.h>

#include <map>
#include <span>
#include <string>

namespace tessel::node {

/// Tells workers that hang on a disk or a file server from those in a long kernel: some thread
/// sleeps uninterruptibly, and uses no processor time.
class Blockage {
 public:
  /// For how many looks in a row one thread of these processes, or of their children, has been so.
  int look(std::span<const int> pids);

 private:
  struct Sleeper {
    long processor_ticks = 0;
    int looks = 0;
  };
  void add_sleepers(pid_t pid, std::map<std::string, Sleeper>& sleepers) const;

  std::map<std::string, Sleeper> sleepers_;  // By a thread's folder in /proc.
};

}  // namespace tessel::node
