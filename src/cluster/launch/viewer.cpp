#include "cluster/launch/viewer.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <sstream>

#include "cluster/net/frames.h"

namespace tessel::launch {
namespace {

constexpr int kPollMs = 100;
std::atomic<int> warnings = 0, interrupts = 0;

/// The whole lines that a file has beyond `offset`, which is moved past them. It is opened afresh,
/// because only that makes NFS look for news.
std::string new_lines(const Ledger& ledger, const char* name, std::int64_t& offset) {
  const auto file = ledger.folder()->open_if_present(name, O_RDONLY);
  if (!file || ::lseek(file->get(), offset, SEEK_SET) < 0) return "";
  std::string text = file->read_to_end();
  text.resize(text.rfind('\n') + 1);
  offset += text.size();
  return text;
}

}  // namespace

Viewer::Viewer(const Request& request)
    : request_(request),
      ledger_(request.job_folder),
      lock_(ledger_.lock_as_viewer()),
      display_(request) {
  std::signal(SIGINT, [](int) { ++interrupts; });
  std::signal(SIGUSR1, [](int) { ++warnings; });
}

// The job has ended or been left, and the command is about to say which.
Viewer::~Viewer() {
  for (const int number : {SIGINT, SIGUSR1}) std::signal(number, SIG_IGN);
}

std::optional<Outcome> Viewer::follow(int keeper) {
  const RunState first = ledger_.state().value_or(RunState{});
  events_ = AppendedFile(first.events == request_.events ? "" : request_.events);
  events_read_ = first.first_event;
  if (keeper < 0) {
    display_.say("attached to the running job");
    read_events(/*catching_up=*/true);
  }
  for (bool kept = true; kept;) {
    pass_on_signals();
    const bool gone = net::readable(keeper, kPollMs);
    kept = keeper < 0 ? ledger_.has_keeper() && !outcome_ : !gone;
    read_events(/*catching_up=*/false);
    const auto state = ledger_.state();
    if (state && !state->ended) display_.progress(state->iteration, state->saved);
    if (kept) look_for_full_disk();
  }
  if (keeper >= 0) ::wait(nullptr);
  if (outcome_ && outcome_->status == ExitStatus::done) {
    outcome_->summary = ledger_.summary().value_or(job::Summary{});
  }
  return outcome_;
}

/// The keeper tells all through files, so it cannot tell that it cannot write them.
void Viewer::look_for_full_disk() {
  const auto now = std::chrono::steady_clock::now();
  if (now < next_probe_) return;
  next_probe_ = now + kProbePeriod;
  const std::string probe = "probe." + unique_suffix();
  std::string trouble;
  try {
    ledger_.folder()->replace(probe, std::string(4096, ' '), Durability::cached);
    ledger_.folder()->remove(probe);
  } catch (const WorldError& error) {
    trouble = error.what();
  }
  if (std::exchange(is_disk_full_, !trouble.empty()) || trouble.empty()) return;
  display_.say(
      fmt::format("nothing can be written in {}{}. The job goes on and keeps its printed lines, "
                  "but shows nothing more until there is room",
                  ledger_.directory().string(), trouble.substr(trouble.rfind(':'))));
}

void Viewer::read_log() { display_.print(new_lines(ledger_, Ledger::kLog, log_read_)); }

void Viewer::read_events(bool catching_up) {
  std::istringstream lines(outcome_ ? "" : new_lines(ledger_, Ledger::kEvents, events_read_));
  read_log();  // Afterwards, so that it has every line that came before the end.
  for (std::string line; !outcome_ && std::getline(lines, line);) {
    const Json event = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!event.contains("event")) continue;  // Torn by a power cut.
    const std::string name = event["event"];
    if (name == "ended") outcome_ = outcome_of(event);
    if (catching_up && name != "started" && name != "finished") continue;
    if (is_public(event)) events_.append(line + "\n");
    display_.event(event);
  }
}

void Viewer::pass_on_signals() {
  const int signals = interrupts + warnings;
  if (std::exchange(signals_seen_, signals) == signals) return;
  ledger_.give(KeeperOrder::stop);
  if (interrupts > 1) {
    throw WorldError("detached while the job is stopping; `tessel status` tells how far it is");
  }
  display_.say(request_.saves() ? "saving and stopping; press Ctrl-C again not to wait for that"
                                : "stopping");
}

}  // namespace tessel::launch
