#include "cluster/launch/ledger.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <sstream>

#include <thread>
#include "base/address.h"
#include "base/files/file_server.h"
#include "base/files/own_names.h"
#include "base/hash.h"
#include "base/stored_format.h"
#include "base/version.h"
#include "cluster/launch/frontier.h"
#include "cluster/launch/log_file.h"
#include "cluster/net/keys.h"
#include "cluster/node/moves.h"

namespace tessel::protocol {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Stall, first_rank, end_rank, line, seconds, waits)

}  // namespace tessel::protocol

namespace tessel::launch {
namespace {

namespace fs = std::filesystem;

// A keeper locks as many bytes as its run's number, so the lock itself says which run that is.
constexpr off_t kViewerByte = 0, kDoorByte = 1, kKeeperByte = 2;

constexpr char kSources[] = "program.sources";

/// By its path, since opening a folder for a job already changes who may write to it.
bool is_present(const fs::path& path) {
  struct stat status;
  if (::lstat(path.c_str(), &status) == 0) return true;
  if (errno != ENOENT && errno != ENOTDIR) throw_errno("cannot examine " + path.string());
  return false;
}

template <class Value>
std::optional<Value> read_json(const OwnFolder& folder, const char* name) {
  try {
    return nlohmann::json::parse(folder.read(name).value_or("")).get<Value>();
  } catch (const Json::exception&) {
    return std::nullopt;  // It is not synced, so a power cut may leave it empty.
  }
}

std::string checksum_of(Json description) {
  description.erase("checksum");
  return fmt::format("{:016x}", hash_text(to_line(description)));
}

/// That of another build is only ever shown, and never gone on from.
bool is_intact(const Json& description) {
  return description.contains("checkpoints") &&
         (description.value("version", Json()) != version() ||
          description.value("checksum", Json()) == checksum_of(description));
}

Json record_of_end(const OwnFolder& folder) {
  const Json record =
      Json::parse(folder.read("summary.json").value_or(""), nullptr, /*allow_exceptions=*/false);
  return record.is_object() ? record : Json::object();
}

FileDescriptor lock(const OwnFolder& folder, short type, off_t byte, off_t length = 1) {
  FileDescriptor file = folder.open("lock", O_RDWR | O_CREAT);
  const struct flock range = {.l_type = type, .l_start = byte, .l_len = length};
  if (::fcntl(file.get(), F_OFD_SETLK, &range) == 0) return file;
  if (errno != EAGAIN && errno != EACCES) throw_errno("cannot lock " + file.name());
  return {};
}

/// Of the lock on that byte, if there is one.
std::optional<off_t> locked_length(const OwnFolder& folder, off_t byte) {
  const auto file = folder.open_if_present("lock", O_RDONLY);
  struct flock range = {.l_type = F_WRLCK, .l_start = byte, .l_len = 1};
  if (file && ::fcntl(file->get(), F_OFD_GETLK, &range) < 0)
    throw_errno("cannot test " + file->name());
  return file && range.l_type != F_UNLCK ? std::optional(range.l_len) : std::nullopt;
}

bool is_running_here(const RunState& keeper) {
  std::error_code ignored;
  return keeper.boot == read_or_nothing("/proc/sys/kernel/random/boot_id") &&
         !fs::read_symlink(fmt::format("/proc/{}/exe", keeper.pid), ignored).empty();
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunState, state, iteration, saved, at_stake, first_event, events,
                                   life, host, boot, pid, workers, stalls, spot, members, rate,
                                   has_interim_save, logged, beat)

std::string LogLength::text() const {
  const std::string numbers = fmt::format("{} {} {}", lines, bytes, hash);
  return fmt::format("{} {}\n", numbers, hash_text(numbers));
}

std::optional<LogLength> LogLength::parse(const std::string& text) {
  LogLength length;
  std::istringstream(text) >> length.lines >> length.bytes >> length.hash;
  return length.text() == text ? std::optional(length) : std::nullopt;
}

bool is_named(const OwnFolder& folder, const char* name, const FileDescriptor& file) {
  struct stat named, open;
  if (::fstatat(folder.descriptor().get(), name, &named, AT_SYMLINK_NOFOLLOW) < 0) {
    if (errno == ENOENT) return false;
    throw_errno("cannot examine " + folder.path(name));
  }
  if (::fstat(file.get(), &open) < 0) throw_errno("cannot examine " + file.name());
  return named.st_dev == open.st_dev && named.st_ino == open.st_ino;
}

Ledger Ledger::make(const fs::path& directory) {
  // `rm DIR/*` leaves a job's folders, and a job that still ran may have added to them. But a log
  // or a program cannot be made again.
  const bool was_a_jobs = is_present(directory / "keys" / net::kCertificateFile);
  const auto taken = std::ranges::find_if(files::kJobsFiles, [&](std::string_view name) {
    return (!was_a_jobs || name == kLog || name == "program.tsl") && is_present(directory / name);
  });
  // A job writes job.json first, so this looks for it last.
  if (taken != std::end(files::kJobsFiles) && !is_in(directory)) {
    throw UserError(fmt::format(
        "{} has no job.json, so it is not a job's directory, and a job would overwrite the `{}` in "
        "it. Choose another --job directory, such as {}",
        directory.string(), *taken, (directory / "job").string()));
  }
  Ledger ledger(std::make_shared<const OwnFolder>(OwnFolder::make(directory)));
  ledger.require_format();
  return ledger;
}

bool Ledger::is_in(const fs::path& directory) { return is_present(directory / "job.json"); }

Ledger Ledger::find(const fs::path& directory) {
  if (!is_in(directory) && !is_present(directory / "addresses"))
    throw UserError(fmt::format("{} holds no job; give the directory that was named by --job",
                                directory.string()));
  Ledger ledger(node::open_job_folder(directory));
  ledger.require_format();
  return ledger;
}

void Ledger::require_format() const {
  const Json job =
      Json::parse(folder_->read("job.json").value_or(""), nullptr, /*allow_exceptions=*/false);
  const bool is_numbered = job.contains("format") && job["format"].is_number_unsigned();
  if (is_numbered && job["format"] == kDirectoryFormat) return;
  // Whoever needs one that is damaged will say so.
  if (is_numbered || job.contains("program_hash"))
    require_stored_format(is_numbered ? job["format"].get<std::uint64_t>() : 0,
                          "the job in " + folder_->path());
}

std::optional<Json> Ledger::description() const {
  const auto text = folder_->read("job.json");
  if (!text) return std::nullopt;
  Json description = Json::parse(*text, nullptr, /*allow_exceptions=*/false);
  if (!description.contains("program_hash")) {
    throw UserError(folder_->path("job.json") +
                    " is damaged or not Tessel's; put it back, or choose another --job directory");
  }
  if (!is_intact(description))
    throw Refusal(folder_->path("job.json") +
                  " has been edited or damaged; put it back, or choose another --job directory");
  return description;
}

void Ledger::sync() const {
  for (const char* inner : {"keys", kSources}) {
    const OwnFolder folder = folder_->make_folder(inner);
    for (const std::string& name : folder.names()) folder.open(name, O_RDONLY).sync();
    folder.sync();
  }
  if (folder_->has(kVariables)) folder_->open(kVariables, O_RDONLY).sync();
  book_.sync();
  folder_->sync();
  sync_ancestors(folder_->path());
}

void Ledger::keep_sources(const Request& request) const {
  const OwnFolder sources = folder_->make_folder(kSources);
  std::vector<std::string> stale = sources.names();
  for (std::size_t i = 0; i < request.sources.size(); ++i) {
    const std::string name = request.name_of_source(i);
    const std::string& text = request.sources[i].text;
    if (sources.read(name) != text) sources.replace(name, text, Durability::cached);
    std::erase(stale, name);
  }
  for (const std::string& name : stale) sources.remove(name);
  folder_->replace("program.tsl", request.sources.front().text, Durability::cached);
  if (const std::string& table = request.variable_table;
      !table.empty() && folder_->read(kVariables) != table)
    folder_->replace(kVariables, table, Durability::cached);
}

std::vector<SourceFile> Ledger::kept_sources(const Json& description) const {
  const std::optional<OwnFolder> folder = folder_->find_folder(kSources);
  std::vector<SourceFile> sources;
  std::uint64_t hash = 0;
  for (const auto& [name, origin] : description.at("sources").items()) {
    sources.push_back({origin, folder ? folder->read(name).value_or("") : ""});
    hash = hash_text(sources.back().text, hash);
  }
  if (description.at("program_hash") != fmt::format("{:016x}", hash))
    throw Refusal(fmt::format("the files in {} are not those that the job ran. Put them back",
                              folder_->path(kSources)));
  return sources;
}

void Ledger::describe(Json description) const {
  description["checksum"] = checksum_of(description);
  const std::string text = description.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
  if (folder_->read("job.json") != text) folder_->replace("job.json", text);
}

std::optional<RunState> Ledger::progress() const try {
  // An earlier build wrote fewer fields.
  nlohmann::json fields = RunState{};
  fields.update(nlohmann::json::parse(folder_->read("state.json").value_or("")));
  return fields.get<RunState>();
} catch (const Json::exception&) {
  return std::nullopt;  // As in `read_json`.
}

std::optional<RunState> Ledger::state() const {
  const std::optional<life::Fact> end = book_.state().end;
  if (!end) return progress();
  RunState run = progress().value_or(RunState{});
  run.ended = true;
  run.workers.clear();
  if (const auto* ended = end->as<life::Ended>()) {
    run.state = ended->state;
    run.iteration = ended->iteration;
    run.at_stake = ended->at_stake;
    run.reason = book_.text_of(*end).value_or("");
  } else {
    run.state = JobState::finished;
    run.iteration = end->as<life::Finished>()->iterations;
  }
  return run;
}

void Ledger::set_state(const RunState& state) const {
  folder_->replace("state.json", to_line(nlohmann::json(state)), Durability::cached);
}

std::optional<job::Summary> Ledger::summary() const {
  std::optional<job::Summary> summary = read_json<job::Summary>(*folder_, "summary.json");
  if (!summary) return std::nullopt;
  const files::Relocation moved = node::relocation_in(*folder_);
  for (std::string& path : summary->outputs) path = moved(path);
  for (job::Output& write : summary->contents) write.file.path = moved(write.file.path);
  return summary;
}

std::optional<Json> Ledger::finished_as() const {
  const Json record = record_of_end(*folder_);
  return record.contains("job") && book_.state().finish ? std::optional(record["job"])
                                                        : std::nullopt;
}

void Ledger::require_one_state() const {
  const Json record = record_of_end(*folder_);
  const life::JobState facts = book_.state();
  if (record.value("changes", facts.changes_made()) >= facts.changes_made()) return;
  // A power cut may bring the summary of an earlier end back, but not its lines.
  const bool has_closing_lines = record.value("closing_lines", 0) > 0 &&
                                 folder_->read(kLogLength) == record.value("log_length", "");
  if (!facts.finish && !has_closing_lines) return;
  throw Refusal(
      fmt::format("{} has parts of two states of its job, as if a backup had been unpacked over "
                  "it. Remove it, and restore it from one backup",
                  folder_->path()));
}

void Ledger::set_summary(const job::Summary& summary, Durability durability) const {
  Json record = nlohmann::json(summary);
  record["log_length"] = folder_->read(kLogLength).value_or("");
  record["changes"] = book_.state().changes_made();
  record["closing_lines"] = summary.closing_lines.value_or(job::ClosingLines{}).count;
  record["job"] = description().value_or(Json::object());
  folder_->replace("summary.json", to_line(record), durability);
}

void Ledger::reopen(life::Run run, life::Turn turn) const {
  book_.add(run, life::Reopened{turn}, Durability::synced);
  folder_->remove("summary.json");
}

std::int64_t Ledger::last_told_save() const {
  const auto file = folder_->open_if_present(kEvents, O_RDONLY);
  if (!file) return 0;
  const std::int64_t size = file->size();
  std::string tail(std::min<std::int64_t>(size, 1 << 17), 0);
  file->read_at(size - std::ssize(tail), std::as_writable_bytes(std::span(tail)));
  std::int64_t iteration = 0;
  std::istringstream lines(tail);
  for (std::string line; std::getline(lines, line);) {
    const Json event = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (event.contains("event") && (event["event"] == "saved" || event["event"] == "resumed"))
      iteration = event.value("iteration", iteration);
  }
  return iteration;
}

LogLength Ledger::log_length() const {
  const std::optional<std::string> text = folder_->read(kLogLength);
  if (const auto length = LogLength::parse(text.value_or(""))) return *length;
  if (const auto copy = LogLength::parse(progress().value_or(RunState{}).logged)) return *copy;
  if (!text) return {};
  throw Refusal(fmt::format(
      "{} is damaged, so it is not known how much of the log stands. Put it back, or copy the log "
      "elsewhere and remove that file",
      folder_->path(kLogLength)));
}

bool Ledger::has_whole_log() const {
  const std::string at_end = record_of_end(*folder_).value("log_length", "");
  const LogLength length = LogLength::parse(at_end).value_or(LogLength{});
  if (!LogFile::is_whole(*folder_, length)) return false;
  // A keeper that was cut off may have put an older one back.
  if (!at_end.empty() && folder_->read(kLogLength) != at_end) folder_->replace(kLogLength, at_end);
  return true;
}

void Ledger::clear() const {
  if (const life::JobState now = book_.state(); now.finish) reopen(now.run, now.turn + 1);
  book_.forget_tuning();
  inputs().clear();
  node::forget_moves(*folder_);
  clear_log();
  for (const char* name :
       {"summary.json", "outputs.earlier", "inputs.doubted", "inputs.last", "inputs.lengthened",
        kEvents, "outputs.kept", "results.earlier", "published.before", Frontier::kName})
    folder_->remove(name);
}

void Ledger::clear_log() const {
  for (const char* name : {"state.json", kLogLength, kPrinted, kEarlierPrinted, kLog})
    folder_->remove(name);
}

FileDescriptor Ledger::lock_door() const { return lock(*folder_, F_WRLCK, kDoorByte); }

FileDescriptor Ledger::lock_as_keeper(life::Run run) const {
  FileDescriptor held = lock(*folder_, F_WRLCK, kKeeperByte, run);
  if (held && has_beat()) held.close();
  return held;
}

FileDescriptor Ledger::lock_as_viewer() const { return lock(*folder_, F_RDLCK, kViewerByte); }

std::optional<life::Run> Ledger::kept_run() const {
  if (const std::optional<life::Run> run = locked_length(*folder_, kKeeperByte)) return run;
  return has_beat() ? std::optional(book_.state().run) : std::nullopt;
}

bool Ledger::has_beat() const {
  using namespace std::chrono_literals;
  const std::optional<RunState> first = state();
  if (!first || first->ended) return false;
  if (first->host == net::host_name() && !is_running_here(*first)) return false;
  for (int looks = 0; looks < 60; ++looks) {
    std::this_thread::sleep_for(50ms);
    files::look_afresh(folder_->path("state.json"));
    const std::optional<RunState> now = state();
    if (now && now->ended) return false;
    if (now && (now->beat != first->beat || now->pid != first->pid)) return true;
  }
  return false;
}

bool Ledger::has_viewers() const { return locked_length(*folder_, kViewerByte).has_value(); }

}  // namespace tessel::launch
