#include "cluster/launch/fleet.h"

#include <fcntl.h>

#include <algorithm>
#include <csignal>
#include <future>

namespace tessel::launch {
namespace {

std::string last_words(const OwnFolder& logs, const std::string& name) {
  constexpr std::size_t kMostBytes = 1500;
  std::string text;
  try {
    text = logs.read(name + ".log").value_or("");
  } catch (const WorldError& error) {
    return error.what();
  }
  if (text.size() > kMostBytes) text.erase(0, text.find('\n', text.size() - kMostBytes) + 1);
  return text;
}

}  // namespace

Fleet::Running::Running(const NodeCommand& started, const FileDescriptor& log)
    : name(started.name), process(started.command, log.get()) {}

Fleet::Fleet(net::Loop& loop, OwnFolder logs, OnExit on_exit)
    : logs_(std::move(logs)),
      on_exit_(std::move(on_exit)),
      child_ended_(loop.on_signal(SIGCHLD, [this] { reap(); })) {}

/// Each start waits for its child to get a core, and for the file server, so several go at once.
void Fleet::start(std::vector<NodeCommand> commands) {
  constexpr std::size_t kMostThreads = 64, kCommandsEach = 8;
  const std::size_t threads = std::min(kMostThreads, 1 + commands.size() / kCommandsEach);
  std::vector<std::list<Running>> started(threads);
  const auto start_share = [&](std::size_t share) {
    for (std::size_t i = share; i < commands.size(); i += threads) {
      commands[i].command.life = Command::Life::detached;
      const std::string name = commands[i].name + ".log";
      if (logs_.has(name)) logs_.rename(name, name + ".old");
      started[share].emplace_back(commands[i], logs_.open(name, O_WRONLY | O_CREAT | O_APPEND));
    }
  };
  std::vector<std::future<void>> shares;
  shares.reserve(threads);
  for (std::size_t share = 0; share < threads; ++share)
    shares.push_back(std::async(std::launch::async, start_share, share));
  for (std::size_t share = 0; share < threads; ++share) {
    shares[share].wait();
    running_.splice(running_.end(), started[share]);
  }
  for (std::future<void>& share : shares) share.get();
}

void Fleet::signal(int number) {
  for (const Running& each : running_) ::kill(-each.process.pid(), number);
}

void Fleet::dismiss(const std::string& name) {
  const auto found = std::ranges::find(running_, name, &Running::name);
  if (found == running_.end()) return;
  ::kill(-found->process.pid(), SIGKILL);
  found->process.wait();
  running_.erase(found);
}

void Fleet::reap() {
  for (auto each = running_.begin(); each != running_.end();) {
    const auto end = each->process.poll();
    if (!end) {
      ++each;
      continue;
    }
    const std::string name = each->name, words = end->succeeded() ? "" : last_words(logs_, name);
    each = running_.erase(each);
    on_exit_(name, *end, words);
    if (running_.empty()) return;  // It may have let them go.
  }
}

}  // namespace tessel::launch
