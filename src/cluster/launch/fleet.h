#pragma once

#include <list>

#include "cluster/launch/launchers.h"
#include "cluster/net/loop.h"

namespace tessel::launch {

/// The running commands that started a job's nodes. They outlive this process.
class Fleet {
 public:
  /// `last_words` is the end of what the command wrote.
  using OnExit =
      std::function<void(const std::string& name, ProcessEnd end, const std::string& last_words)>;

  Fleet(net::Loop& loop, OwnFolder logs, OnExit on_exit);

  void start(std::vector<NodeCommand> commands);
  /// Signals each command's process group.
  void signal(int number);
  /// Kills that command, if it runs. Its end is not reported.
  void dismiss(const std::string& name);
  /// Forgets them all, and lets them run on.
  void let_go() { running_.clear(); }

 private:
  struct Running {
    Running(const NodeCommand& started, const FileDescriptor& log);
    std::string name;
    Process process;
  };
  void reap();

  OwnFolder logs_;
  OnExit on_exit_;
  std::list<Running> running_;
  net::Wait child_ended_;
};

}  // namespace tessel::launch
