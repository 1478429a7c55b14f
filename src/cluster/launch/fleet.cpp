#include "cluster/launch/fleet.h"

#include <algorithm>
#include <csignal>

namespace tessel::launch {
namespace {

std::string last_words(const std::string& log) {
  constexpr std::size_t kMostBytes = 1500;
  std::error_code ignored;
  std::string text = std::filesystem::exists(log, ignored) ? read_file(log) : "";
  if (text.size() > kMostBytes) text.erase(0, text.find('\n', text.size() - kMostBytes) + 1);
  return text;
}

}  // namespace

Fleet::Running::Running(const NodeCommand& started)
    : name(started.name), log(started.command.log), process(started.command) {}

Fleet::Fleet(net::Loop& loop, std::filesystem::path logs, OnExit on_exit)
    : logs_(std::move(logs)),
      on_exit_(std::move(on_exit)),
      child_ended_(loop.on_signal(SIGCHLD, [this] { reap(); })) {}

void Fleet::start(std::vector<NodeCommand> commands) {
  std::filesystem::create_directories(logs_);
  for (NodeCommand& each : commands) {
    each.command.life = Command::Life::detached;
    each.command.log = logs_ / (each.name + ".log");
    std::error_code ignored;
    std::filesystem::rename(each.command.log, each.command.log + ".old", ignored);
    running_.emplace_back(each);
  }
}

bool Fleet::has(const std::string& name) const {
  return std::ranges::count(running_, name, &Running::name) > 0;
}

void Fleet::signal(int number) {
  for (const Running& each : running_) ::kill(-each.process.pid(), number);
}

void Fleet::reap() {
  for (auto next = running_.begin(); next != running_.end();) {
    const auto each = next++;
    const auto end = each->process.poll();
    if (!end) continue;
    const std::string name = each->name, words = end->succeeded() ? "" : last_words(each->log);
    running_.erase(each);
    on_exit_(name, *end, words);
  }
}

}  // namespace tessel::launch
