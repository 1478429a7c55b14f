#include "cluster/launch/viewer.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <sstream>

#include "cluster/launch/log_file.h"
#include "cluster/net/frames.h"

namespace tessel::launch {
namespace {

constexpr int kPollMs = 100;
std::atomic<int> warnings = 0, interrupts = 0;

/// The whole lines that a file has beyond `offset`, which is moved past them. NFS shows zeros in
/// place of what a full server refused, and of what another machine wrote while this one was cut
/// off. So a zero byte of the log counts as printed only where the log's hash vouches for it.
std::string new_lines(const Ledger& ledger, const char* name, const FileDescriptor& file,
                      std::int64_t& offset) {
  // Only opening a file makes NFS look for news.
  FileDescriptor(::openat(ledger.folder()->descriptor().get(), name,
                          O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC))
      .close();
  if (!file || ::lseek(file.get(), offset, SEEK_SET) < 0) return "";
  std::string text = file.read_to_end();
  if (name == std::string_view(Ledger::kPrinted) && text.find('\0') != std::string::npos) {
    const std::string synced = read_or_nothing(ledger.folder()->path(Ledger::kLogLength));
    text = LogFile::intact_text(*ledger.folder(), LogLength::parse(synced).value_or(LogLength{}),
                                offset)
               .value_or(text.substr(0, text.find('\0')));
  }
  text.resize(text.rfind('\n') + 1);
  offset += text.size();
  return text;
}

}  // namespace

Viewer::Viewer(const Request& request, std::int64_t shown_bytes)
    : request_(request),
      ledger_(request.job_folder),
      lock_(ledger_.lock_as_viewer()),
      display_(request),
      log_read_(shown_bytes) {
  std::signal(SIGINT, [](int) { ++interrupts; });
  std::signal(SIGUSR1, [](int) { ++warnings; });
  if (request.is_unnamed) std::signal(SIGTERM, [](int) { ++warnings; });
}

// The job has ended or been left, and the command is about to say which.
Viewer::~Viewer() {
  for (const int number : {SIGINT, SIGUSR1}) std::signal(number, SIG_IGN);
}

void Viewer::open() {
  first_ = ledger_.state().value_or(RunState{});
  run_ = ledger_.book().state().run;
  log_file_ = ledger_.folder()->open(Ledger::kPrinted, O_RDONLY);
  events_file_ = ledger_.folder()->open(Ledger::kEvents, O_RDONLY | O_CREAT);
  events_ = AppendedFile(first_.events == request_.events ? "" : request_.events);
  events_read_ = first_.first_event;
  signals_seen_ = 0;  // This may be another run than the one that was told.
  has_asked_stop_ = false;
}

bool Viewer::is_same_job() const {
  const auto state = ledger_.state();
  return ledger_.folder()->is_at_its_path() && ledger_.description() &&
         (state ? state->life == first_.life
                : ledger_.folder()->has("state.json"));  // A full disk may leave it empty.
}

/// By the keeper whose files are open.
bool Viewer::is_kept(const std::optional<RunState>& now) const {
  return (!now || (now->pid == first_.pid && now->host == first_.host)) && ledger_.has_keeper();
}

std::optional<Outcome> Viewer::follow(int keeper) {
  if (keeper < 0) {
    display_.say("attached to the running job");
    read_events(/*catching_up=*/true);
  }
  std::optional<RunState> state;
  for (bool kept = true; kept;) {
    pass_on_signals();
    const bool gone = net::readable(keeper, kPollMs);
    try {
      state = ledger_.state();
      kept = keeper < 0 ? is_kept(state) && !outcome_ : !gone;
    } catch (const WorldError&) {
      kept = !gone && !outcome_;  // The next look may succeed.
    }
    read_events(/*catching_up=*/false);
    if (state && !state->ended) display_.progress(state->iteration, state->saved);
    if (kept) look_for_full_disk();
  }
  if (keeper >= 0) ::wait(nullptr);
  if (outcome_) {
    if (outcome_->status == ExitStatus::done && request_.job.profile && is_same_job())
      outcome_->summary = ledger_.summary().value_or(job::Summary{});
    return outcome_;
  }
  return std::nullopt;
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

void Viewer::read_log() {
  display_.print(new_lines(ledger_, Ledger::kPrinted, log_file_, log_read_));
}

std::optional<std::int64_t> Viewer::ended_before(std::int64_t changes) const {
  if (end_.value("changes_made", changes) >= changes) return std::nullopt;
  return std::min<std::int64_t>(log_read_, end_.at("lasting_bytes"));
}

/// Of what happened before it attached, it shows the notices, and a pause that still holds.
void Viewer::read_events(bool catching_up) {
  std::istringstream lines(
      outcome_ ? "" : new_lines(ledger_, Ledger::kEvents, events_file_, events_read_));
  read_log();  // Afterwards, so that it has every line that came before the end.
  const auto show = [&](const Json& event) {
    if (is_public(event)) events_.append(to_line(event));
    display_.event(event);
  };
  std::optional<Json> pause;
  for (std::string line; !outcome_ && std::getline(lines, line);) {
    const Json event = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!event.contains("event")) continue;  // Torn by a power cut.
    const std::string name = event["event"];
    has_seen_start_ |= name == "started";
    if (name == "ended") {
      end_ = event;
      outcome_ = outcome_of(event);
    }
    if (outcome_ && event.contains("profile"))
      nlohmann::json(event["profile"]).get_to(outcome_->summary);
    if (outcome_ && outcome_->status == ExitStatus::done && event["log_bytes"] != log_read_) {
      outcome_ = {
          ExitStatus::try_later,
          fmt::format("the job has finished, but not all its lines are in {}", log_file_.name())};
    }
    if (name == "started" || name == "resumed" || name == "saved") pause.reset();
    if (catching_up && name == "paused") pause = event;
    if (!catching_up || name == "started" || name == "finished" || name == "notice") show(event);
  }
  if (pause && !outcome_) show(*pause);
}

void Viewer::pass_on_signals() {
  const int signals = interrupts + warnings;
  try {
    if (signals > 0 && !has_asked_stop_ && is_same_job()) {
      ledger_.book().add(run_, life::StopAsked{}, Durability::cached);
      has_asked_stop_ = true;
    }
  } catch (const WorldError&) {
    // It asks until the directory takes that.
  }
  if (std::exchange(signals_seen_, signals) == signals) return;
  if (interrupts > 1) {
    throw WorldError("detached while the job is stopping; `tessel status` tells how far it is");
  }
  display_.say(request_.saves() ? "saving and stopping; press Ctrl-C again not to wait for that"
                                : "stopping");
}

}  // namespace tessel::launch
