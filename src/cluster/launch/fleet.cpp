#include "cluster/launch/fleet.h"

#include <fcntl.h>

#include <algorithm>
#include <csignal>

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

void Fleet::start(std::vector<NodeCommand> commands) {
  for (NodeCommand& each : commands) {
    each.command.life = Command::Life::detached;
    const std::string name = each.name + ".log";
    if (logs_.has(name)) logs_.rename(name, name + ".old");
    running_.emplace_back(each, logs_.open(name, O_WRONLY | O_CREAT | O_APPEND));
  }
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
