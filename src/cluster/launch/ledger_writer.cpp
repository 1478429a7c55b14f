#include "cluster/launch/ledger_writer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <numeric>
#include <sstream>

#include "base/address.h"
#include "base/encoding.h"
#include "base/hash.h"
#include "cluster/node/mesh.h"

namespace tessel::launch {
namespace {

constexpr std::chrono::milliseconds kStatePeriod{200};

JobState state_after(const Outcome& outcome, bool saves) {
  if (outcome.status == ExitStatus::done) return JobState::finished;
  if (outcome.stopped) return JobState::stopped;
  return outcome.status == ExitStatus::try_later && saves ? JobState::paused : JobState::failed;
}

}  // namespace

LedgerWriter::LedgerWriter(const Request& request)
    : request_(request), public_events_(request.events) {
  if (request.job_folder) open_ledger();
}

void LedgerWriter::open_ledger() {
  ledger_.emplace(request_.job_folder);
  const OwnFolder& folder = *request_.job_folder;
  all_events_ = AppendedFile(folder.open(Ledger::kEvents, O_RDWR | O_CREAT | O_APPEND));
  std::byte last{'\n'};
  if (const std::int64_t size = all_events_.file().size())
    all_events_.file().read_at(size - 1, {&last, 1});
  if (last != std::byte{'\n'}) all_events_.append("\n");  // Ends a line that was torn.

  // Lines past the synced length may be torn, and the job still has them.
  written_ = ledger_->log_length();
  log_.emplace(request_.job_folder, written_);
  if (written_.bytes > log_->written_bytes()) {
    // Nothing says which lines are left, so the machines are asked for all of them.
    folder.remove(Ledger::kLogLength);
    folder.sync();
    written_ = {};
  }
  received_ = written_;
  logged_ = written_.text();
  if (request_.can_resume() && !request_.tunables.empty()) frontier_.emplace(request_.job_folder);
  lock_ = folder.open("lock", O_RDONLY);

  const RunState earlier = ledger_->state().value_or(RunState{});
  const std::string boot = read_file("/proc/sys/kernel/random/boot_id");
  state_ = {.iteration = earlier.saved,
            .saved = earlier.saved,
            .at_stake = earlier.at_stake,
            .first_event = all_events_.file().size(),
            .events = request_.events,
            .life = earlier.life.empty() ? unique_suffix() : earlier.life,
            .host = net::host_name(),
            .boot = boot,
            .pid = ::getpid(),
            .has_interim_save = earlier.has_interim_save};
  ledger_->set_state(state_);
  begin();
}

void LedgerWriter::begin() {
  const Machines& machines = request_.machines;
  const bool chooses_host = machines.launcher != Launcher::none &&
                            machines.launcher != Launcher::simulated && machines.interface.empty();
  const life::Book book =
      request_.saves() ? node::JobDirectory(request_.job_folder).book() : ledger_->book();
  begun_.keeper = hash_text(unique_suffix());
  found_ = book.begin(request_.run, begun_.keeper,
                      chooses_host && !node::is_loopback(net::own_host("")));
  begun_.turn = found_.turn + 1;
  was_finished_ = found_.finish.has_value();
}

bool LedgerWriter::has_lost_directory() const {
  try {
    const node::JobFolder& folder = request_.job_folder;
    if (!folder) return false;
    // The mount may have come back since the first look.
    const bool has_left =
        !folder->is_at_its_path() && !node::is_unmounted(*folder) && !folder->is_at_its_path();
    return has_left || !is_named(*folder, "lock", lock_) || !folder->has("job.json") ||
           is_superseded();
  } catch (const WorldError&) {
    return false;
  }
}

bool LedgerWriter::is_superseded() const {
  const auto facts = ledger_ ? ledger_->book().state_if_readable() : std::nullopt;
  if (facts && facts->is_superseded(begun_)) is_superseded_ = true;
  return is_superseded_;
}

/// A lock is given away only after many seconds of silence, so not every line needs a look.
bool LedgerWriter::may_write_log() {
  const auto now = std::chrono::steady_clock::now();
  if (now - turn_checked_ < kStatePeriod) return !is_superseded_;
  turn_checked_ = now;
  return !is_superseded();
}

void LedgerWriter::event(const Json& event) {
  if (!may_write_log()) return;
  const std::string line = to_line(event);
  if (is_public(event)) public_events_.append(line);
  all_events_.append(line);
  if (event["event"] == "saved" && event["iteration"] == 0) state_.has_interim_save = true;
  if (event["event"] == "saved") progress(state_.iteration, event["iteration"]);
}

void LedgerWriter::note_stake(const protocol::Event& event) {
  using enum protocol::Event::Kind;
  if (event.kind == resumed) state_.saved = std::min(state_.saved, event.iteration);
  if (event.kind == resumed) speedometer_ = {};
  const bool goes_on = event.kind == started || event.kind == resumed || event.kind == saved;
  const std::int64_t at_stake = goes_on ? -1 : event.at_stake.value_or(state_.at_stake);
  if (std::exchange(state_.at_stake, at_stake) != at_stake) write_state();
}

void LedgerWriter::lines(const std::vector<std::string>& lines) {
  std::string text;
  for (const std::string& line : lines) text.append(line).push_back('\n');
  constexpr std::size_t kMostSizes = 1 << 20;
  for (const std::string& line : frontier_ ? std::span(lines) : std::span<const std::string>()) {
    last_sizes_.push_back(std::ssize(line) + 1);
    if (last_sizes_.size() > kMostSizes) last_sizes_.pop_front();
  }
  this->lines(std::ssize(lines), text);
}

void LedgerWriter::lines(std::int64_t count, std::string_view text) {
  received_.lines += count;
  received_.bytes += std::ssize(text);
  unshown_ += text;
  if (std::chrono::steady_clock::now() >= next_showing_) show_lines();
}

void LedgerWriter::show_lines() {
  if (!may_write_log()) return;
  if (frontier_ && !unshown_.empty()) {
    constexpr int kWaitsPerSync = 10;
    const auto began = std::chrono::steady_clock::now();
    try {
      frontier_->raise({.lines = received_.lines});
    } catch (const WorldError&) {
      return;  // The log is on the same disk.
    }
    next_showing_ = began + kWaitsPerSync * (std::chrono::steady_clock::now() - began);
  }
  const std::string text = std::exchange(unshown_, {});
  const bool is_written = !log_ || log_->append(text);
  if (log_) received_.hash = log_->hash();
  if (is_written) written_ = received_;
  if (show_ && !text.empty()) show_(text);
}

/// A printed line may have several rows, and the log does not show where it begins.
std::string LedgerWriter::last_rows(std::int64_t count) {
  const std::int64_t shown = received_.bytes - std::ssize(unshown_);
  for (std::int64_t reach = 1 << 16;; reach *= 4) {
    const std::string text = log_->text_from(std::max<std::int64_t>(shown - reach, 0)) + unshown_;
    std::int64_t ends = 0;
    for (std::size_t at = text.size(); at > 0; --at)
      if (text[at - 1] == '\n' && ++ends > count) return text.substr(at);
    if (reach >= shown) return text;
  }
}

std::optional<std::string> LedgerWriter::compare_replay(std::int64_t first,
                                                        const std::vector<std::string>& lines) try {
  if (has_lost_directory()) return std::nullopt;
  std::int64_t rows = received_.lines - first;
  for (const std::string& line : lines) rows += std::ranges::count(line, '\n');
  const std::string logged = last_rows(first == 0 ? received_.bytes : rows);
  std::string_view rest = logged;
  auto line = lines.begin();
  for (; line != lines.end() && rest.starts_with(*line + '\n'); ++line)
    rest.remove_prefix(line->size() + 1);
  if (rest.empty() && line == lines.end()) return std::nullopt;
  sound_ = {first + (line - lines.begin()), received_.bytes - std::ssize(rest)};
  return fmt::format(
      "printed lines {} to {} cannot be trusted, since the job did not print them again as before. "
      "Some machine's memory is faulty, or an `extern fn` is not pure. The checkpoint and the "
      "files are sound. The same command resumes the job, and replaces those lines",
      sound_->lines + 1, received_.lines);
} catch (const WorldError&) {
  return std::nullopt;  // The log is out of reach, and the job does not wait for that.
}

void LedgerWriter::give_up_wrong_lines() try {
  const std::scoped_lock lock(syncing_);
  sound_->hash = log_->hash_of_first(sound_->bytes);
  ledger_->folder()->replace(Ledger::kLogLength, sound_->text());
  const std::scoped_lock copying(logged_mutex_);
  logged_ = sound_->text();
} catch (const WorldError&) {
  // The next run finds them wrong again.
}

void LedgerWriter::lost_lines(std::int64_t count) {
  event(
      notice_event(fmt::format("the printed lines {} to {} are missing here: they were written to "
                               "the log in an earlier copy of the job's directory",
                               received_.lines + 1, received_.lines + count)));
  last_sizes_.clear();
  received_.lines += count;  // The job goes by their numbers.
}

void LedgerWriter::progress(std::int64_t iteration, std::int64_t saved) {
  const bool was_starting = std::exchange(state_.state, JobState::running) == JobState::starting;
  state_.saved = std::max(state_.saved, saved);
  state_.iteration = std::max(iteration, state_.saved);
  const double time_s =
      std::chrono::duration<double>(std::chrono::steady_clock::now() - request_.start).count();
  if (iteration > 0) speedometer_.note(time_s, state_.iteration);
  state_.rate = speedometer_.rate(time_s);
  if (was_starting || std::chrono::steady_clock::now() - state_written_ >= kStatePeriod) {
    write_state();
  }
}

void LedgerWriter::running_at(job::SourceSpot spot, job::MembersProgress members) {
  state_.members = std::move(members);
  state_.spot = spot;
  progress(state_.iteration, 0);
}

void LedgerWriter::workers(std::vector<int> pids) {
  state_.workers = std::move(pids);
  state_.state = JobState::running;
  write_state();
}

void LedgerWriter::stalls(const std::vector<protocol::Stall>& stalls) {
  if (std::exchange(state_.stalls, stalls) != stalls) write_state();
}

/// The last workers of a job that keeps crashing may have got less far than the log, or further.
std::optional<life::Lasting> LedgerWriter::before(const job::ClosingLines& closing) const {
  const auto bytes_before = [&](std::int64_t line) -> std::optional<std::int64_t> {
    const std::int64_t later = received_.lines - line;
    if (later < 0 || later > std::ssize(last_sizes_)) return std::nullopt;
    return received_.bytes - std::reduce(last_sizes_.end() - later, last_sizes_.end());
  };
  const std::int64_t first = closing.end == 0 ? received_.lines : closing.end - closing.count;
  if (const auto bytes = bytes_before(first)) return life::Lasting{begun_.turn, first, *bytes};
  if (const auto bytes = bytes_before(closing.end))
    return life::Lasting{begun_.turn, first, *bytes - closing.bytes};
  return std::nullopt;
}

void LedgerWriter::add_end(const Outcome& outcome, Durability durability) const {
  const life::Book& book = ledger_->book();
  if (const auto& closing = outcome.summary.closing_lines;
      closing && outcome.status != ExitStatus::try_later) {
    if (closing->trip != job::LastTrip{})
      book.add(request_.run, life::Trip{begun_.turn, closing->trip}, durability);
    if (const std::optional<life::Lasting> lasting = before(*closing))
      book.add(request_.run, *lasting, durability);
  }
  if (outcome.status != ExitStatus::done) {
    const JobState state =
        was_finished_ ? JobState::finished : state_after(outcome, request_.saves());
    return book.add(request_.run,
                    life::Ended{begun_.turn, state, state_.iteration, state_.at_stake}, durability,
                    outcome.message);
  }
  const job::Summary& summary = outcome.summary;
  ledger_->inputs().sync();
  ledger_->set_summary(summary, durability);
  const bool has_list = request_.can_resume() && !summary.contents.empty();
  book.add(request_.run, life::Finished{begun_.turn, summary.iterations, has_list}, durability,
           has_list ? encoding::encode(summary.contents) : "");
}

bool LedgerWriter::settle_log() {
  if (has_lost_directory()) return false;
  write_state();
  // A file server reports an old refusal only now. The second attempt writes the lines again.
  return written_.lines == received_.lines && (sync_log(written_) || sync_log(written_));
}

bool LedgerWriter::record_end(const Outcome& outcome) try {
  write_state();
  if (request_.can_resume()) add_end(outcome, Durability::synced);
  is_end_recorded_ = request_.can_resume();
  return true;
} catch (const WorldError&) {
  return false;
}

std::vector<Json> LedgerWriter::end(const Outcome& outcome) {
  std::vector<Json> events;

  // Nobody will print these lines again, so a power cut must not take them.
  show_lines();
  const bool is_logged = !log_ || received_.lines == 0 || settle_log();
  if (log_ && is_logged && !has_lost_directory()) log_->settle_copy();
  if (sound_ && is_logged && !has_lost_directory()) give_up_wrong_lines();
  if (!is_logged && outcome.status == ExitStatus::done) {
    return end({ExitStatus::try_later,
                "the job has finished, but its log cannot be written; free some space in its "
                "directory and run the same command again"});
  }
  write_state();
  try {
    if (ledger_ && !is_end_recorded_ && !has_lost_directory()) add_end(outcome, Durability::cached);
  } catch (const WorldError&) {
    if (outcome.status == ExitStatus::done) throw;
  }
  is_end_recorded_ = true;
  if (outcome.status == ExitStatus::done) {
    events.push_back(
        finished_event(outcome.summary, std::chrono::steady_clock::now() - request_.start));
  }
  events.push_back(ended_event(outcome));
  events.back()["log_bytes"] = received_.bytes;
  // A viewer may read this when a later run has begun, and the facts have changed.
  if (const auto facts = frontier_ ? ledger_->book().state_if_readable() : std::nullopt;
      facts && facts->lasting) {
    events.back()["lasting_bytes"] = facts->lasting->bytes;
    events.back()["changes_made"] = facts->changes_made();
  }
  if (outcome.status != ExitStatus::done && !outcome.summary.steps.empty())
    events.back()["profile"] = nlohmann::json(outcome.summary);
  for (const Json& last : events) event(last);
  return events;
}

bool LedgerWriter::sync_log(Length length) {
  const std::scoped_lock lock(syncing_);
  if (length.lines <= synced_lines_) return true;
  try {
    ledger_->inputs().sync();  // The lines may depend on them.
    log_->sync(length.bytes);
    if (has_lost_directory()) return false;
    ledger_->folder()->replace(Ledger::kLogLength, length.text());
    synced_lines_ = length.lines;
    const std::scoped_lock copying(logged_mutex_);
    logged_ = length.text();
    return true;
  } catch (const WorldError&) {
    return false;
  } catch (const Untrusted&) {
    return false;
  }
}

bool LedgerWriter::write_state() {
  state_written_ = std::chrono::steady_clock::now();
  public_events_.append();
  all_events_.append();
  if (has_lost_directory()) return false;
  if (log_) log_->mend();
  show_lines();
  if (is_end_recorded_) return true;
  ++state_.beat;
  {
    const std::scoped_lock copying(logged_mutex_);
    state_.logged = logged_;
  }
  try {
    if (was_finished_ && state_.state == JobState::running) {
      ledger_->reopen(request_.run, begun_.turn);
      was_finished_ = false;
    }
    if (ledger_) ledger_->set_state(state_);
    return true;
  } catch (const WorldError&) {
    return false;  // A full disk is no reason to end a job. This is written again soon.
  }
}

}  // namespace tessel::launch
