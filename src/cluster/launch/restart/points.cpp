#include "cluster/launch/restart/points.h"

#include <fmt/format.h>
#include <unistd.h>

#include "base/files/fingerprint.h"
#include "base/files/publishing/replacing.h"
#include "base/job/kinship.h"
#include "base/sealed.h"
#include "cluster/checkpoint/gathering.h"
#include "cluster/launch/identity.h"
#include "cluster/launch/job_files.h"
#include "cluster/launch/restart/tiles.h"
#include "cluster/life/changes.h"
#include "cluster/node/moves.h"

namespace tessel::launch {
namespace {

constexpr char kRecord[] = "point", kLast[] = "last", kShortcut[] = "shortcut", kLines[] = "lines";
constexpr char kEnded[] = "restart.ended";
/// However short the period, a job computes for so many times as long as a point took.
constexpr int kLeastWorkPerPoint = 10;

checkpoint::CopyName copy_of(const RestartPoint& point, int rank, int tiles) {
  return {point.id.epoch, tiles_of_worker(rank, point.processes, tiles)};
}

void expect_intact(bool is_intact, const std::string& path) {
  if (!is_intact) throw UserError(path + " is damaged");
}

template <class Record>
Record read_record(const OwnFolder& folder, const char* name, std::uint64_t terms) {
  const auto record =
      decode_sealed<std::pair<std::uint64_t, std::string>>(folder.read(name).value_or(""));
  expect_intact(record.has_value(), folder.path(kRecord));
  if (record->first != terms)
    throw Refusal(
        fmt::format("the restart point in {} is of another program, build, parameter or option. "
                    "Undo that to go on from it, or choose another --job",
                    folder.path()));
  return encoding::decode<Record>(record->second).value();
}

RestartPoint with_present_paths(RestartPoint point, const OwnFolder& job_folder) {
  const files::Relocation moved = node::relocation_in(job_folder);
  point.inputs = moved(point.inputs);
  for (auto& [name, kept] : point.kept) kept.file.path = moved(kept.file.path);
  return point;
}

RestartPoint read_point(const OwnFolder& job_folder, std::uint64_t terms) {
  const OwnFolder folder = job_folder.make_folder(RestartPoints::kFolder);
  return with_present_paths(
      read_record<RestartPoint>(folder, folder.has(kRecord) ? kRecord : kLast, terms), job_folder);
}

std::string lines_of(const RestartPoint& point, const OwnFolder& folder) {
  std::string lines = folder.read(kLines).value_or("").substr(0, point.line_bytes);
  expect_intact(hash_text(lines) == point.hash_of_lines, folder.path(kLines));
  return lines;
}

/// Throws a UserError that says why the job cannot go on from it, if it cannot.
void check(const RestartPoint& point, const Request& request) {
  if (const job::Inputs changed = changed_among(point.inputs, request); !changed.empty())
    throw UserError(changed.begin()->second.description() + " has changed");
  const job::Changes changes = life::changes_in(node::book_in(request.job_folder));
  if (job::kinship(point.changes, point.id.iteration, changes) != job::Kinship::own)
    throw UserError("it has other changes to the tunables than the job's directory");
  const OwnFolder own = request.job_folder->make_folder(RestartPoints::kFolder);
  for (int rank = 0; rank < point.processes; ++rank) {
    const std::string file = own.path(copy_of(point, rank, request.job.tiles).file_name());
    const auto at_once = [](const auto& step) { step(); };
    expect_intact(checkpoint::find_intact(file, point.id, at_once).has_value(), file);
  }
  for (const auto& [name, kept] : point.kept)
    expect_intact(files::hash_of(own.path(name)) == kept.hash, own.path(name));
  lines_of(point, own);
}

void remove_folder(const OwnFolder& job_folder) {
  const std::optional<OwnFolder> own = job_folder.find_folder(RestartPoints::kFolder);
  if (!own) return;
  own->remove(kRecord);  // Or a kill could leave what passes for a damaged point.
  job_folder.remove(RestartPoints::kFolder);
  job_folder.sync();
}

}  // namespace

RestartPoints::RestartPoints(const Request& request, const job::Job& job, LocalOutputs& outputs,
                             Display& display)
    : request_(request),
      job_folder_(request.job_folder),
      job_(job),
      outputs_(outputs),
      display_(display),
      terms_(portable_terms_hash(request)),
      period_(request.save_period),
      board_(job.processes) {
  const bool resumes = is_one_in(*job_folder_);
  if (resumes) {
    latest_ = read_point(*job_folder_, terms_);
    find_shortcut();
  }
  epoch_ = {latest().epoch.number + 1};
  if (!request.tunables.empty()) place_changes();
  if (resumes && !shortcut_) folder().remove(kShortcut);
  if (resumes) resume(shortcut_ ? shortcut_->point : latest_);
  inputs_.merge(node::InputList(job_folder_).read());
  due_ = Clock::now() + period_;
}

bool RestartPoints::is_one_in(const OwnFolder& job_folder) {
  const std::optional<OwnFolder> found = job_folder.find_folder(kFolder);
  return found && found->has(kRecord);
}

bool RestartPoints::is_any_in(const OwnFolder& job_folder) {
  const std::optional<OwnFolder> found = job_folder.find_folder(kFolder);
  return found && (found->has(kRecord) || found->has(kLast));
}

bool RestartPoints::has_had_one(const OwnFolder& job_folder) {
  return is_any_in(job_folder) || job_folder.has(kEnded);
}

void RestartPoints::require_use(const Request& request) try {
  check(read_point(*request.job_folder, portable_terms_hash(request)), request);
} catch (const Untrusted&) {
  throw;
} catch (const UserError& reason) {
  throw Refusal(
      fmt::format("the job cannot go on from its restart point, because {}. Undo that, or start "
                  "a new job with another --job",
                  reason.what()));
}

void RestartPoints::forget(const OwnFolder& job_folder) {
  remove_folder(job_folder);
  job_folder.remove(kEnded);
}

void RestartPoints::retire(const Request& request) {
  const OwnFolder& job_folder = *request.job_folder;
  const std::optional<OwnFolder> own = job_folder.find_folder(kFolder);
  if (!own) return;
  if (own->has(kRecord)) job_folder.replace(kEnded, "");
  if (!request.tunables.empty() && own->has(kRecord)) own->rename(kRecord, kLast);
  if (!own->has(kLast)) remove_folder(job_folder);
}

std::optional<life::LastSave> RestartPoints::last_of(const Request& request) {
  if (!has_had_one(*request.job_folder)) return life::LastSave{};
  if (!is_any_in(*request.job_folder)) return std::nullopt;
  const RestartPoint point = read_point(*request.job_folder, portable_terms_hash(request));
  life::LastSave save{point.id.point()};
  // A staged file's name begins with its write's number.
  for (const auto& [name, kept] : point.kept) save.kept_writes.insert(std::stoll(name));
  return save;
}

void RestartPoints::recall_last(const OwnFolder& job_folder) {
  const std::optional<OwnFolder> own = job_folder.find_folder(kFolder);
  if (!own || !own->has(kLast)) return;
  own->rename(kLast, kRecord);
  own->sync();
}

void RestartPoints::find_shortcut() try {
  if (!folder().has(kShortcut)) return;
  auto found = read_record<RestartShortcut>(folder(), kShortcut, terms_);
  found.point = with_present_paths(std::move(found.point), *job_folder_);
  if (found.base != latest_.id) return;
  check(found.point, request_);
  shortcut_ = std::move(found);
} catch (const std::runtime_error&) {
  return;  // Its base leads there too, unless an input has been mended.
}

void RestartPoints::place_changes() {
  const job::Place shown = life::beyond_all_shown(Frontier(job_folder_), outputs_.publisher());
  changes_ = life::place_changes(node::book_in(job_folder_), shown.from(latest().point()));
  if (!shortcut_) return;
  const std::size_t next = shortcut_->point.changes.size();
  if (next < changes_.size() && changes_[next].is_due_at(shortcut_->trip_start)) shortcut_.reset();
}

job::ClosingLines RestartPoints::lines_since_iteration() const {
  return shortcut_ ? shortcut_->since_iteration : job::ClosingLines{};
}

void RestartPoints::resume(RestartPoint& point) {
  earlier_lines_ = lines_of(point, folder());
  changes_made_ = point.changes.size();
  inputs_ = point.inputs;
  const job::Inputs listed = node::InputList(job_folder_).read();
  for (const auto& [name, input] : inputs_)
    if (!listed.contains(name)) node::InputList(job_folder_).add(input);
  last_line_ = point.last_line;
  written_bytes_ = point.line_bytes;
  hash_of_lines_.add(earlier_lines_);

  for (auto& [name, kept] : point.kept) {
    job::StagedFile& file = kept.file;
    file.stage = files::stage_name(job_.name, job_.secret, file.path);
    const files::Stage stage = files::Stage::make(file);
    outputs_.note_folder(directory_of(stage.target()));
    files::link_or_copy(folder().open(name, O_RDONLY), stage.folder().descriptor(), name);
  }
}

bool RestartPoints::note_applied(std::size_t change, std::int64_t iteration) {
  changes_made_ = std::max(changes_made_, change + 1);
  if (std::exchange(changes_.at(change).applied, iteration)) return false;
  life::record_change(node::book_in(job_folder_), change, changes_[change]);
  return true;
}

job::ClosingLines RestartPoints::later_lines() const {
  return {last_line_ - latest_.last_line,
          written_bytes_ + std::ssize(unwritten_lines_) - latest_.line_bytes, last_line_ + 1};
}

void RestartPoints::note_input(const job::Input& input) { inputs_.emplace(input.name(), input); }

void RestartPoints::forget_published() try {
  RestartPoint point = latest_;
  const auto is_published = [&](const auto& one) { return !outputs_.is_staged(one.second.file); };
  if (std::erase_if(point.kept, is_published) > 0) record(std::move(point));
} catch (const WorldError&) {
  return;  // The next point leaves them out.
}

void RestartPoints::note_line(const node::says::Line& line) {
  constexpr std::size_t kMostInMemory = 1 << 20;
  last_line_ = line.number;
  hash_of_lines_.add(line.text + "\n");
  unwritten_lines_ += line.text + "\n";
  try {
    if (unwritten_lines_.size() > kMostInMemory) write_lines();
  } catch (const WorldError&) {
    return;  // The next point tries again, and reports it.
  }
}

void RestartPoints::write_lines() {
  folder()
      .open(kLines, O_WRONLY | O_CREAT)
      .write_at(written_bytes_, std::as_bytes(std::span(unwritten_lines_)));
  written_bytes_ += std::ssize(std::exchange(unwritten_lines_, {}));
}

bool RestartPoints::order() {
  if (next_) {
    board_.urge();
    return true;
  }
  if (!board_.is_heeded() && latest().is_start() && !is_due()) return false;
  try {
    remove_the_rest();
  } catch (const WorldError& error) {
    give_up_for_now(error.what());
    return false;
  }
  order_patiently();
  board_.urge();
  return true;
}

void RestartPoints::order_patiently() {
  next_ = {.point = {.id = board_.order(epoch_), .processes = job_.processes}};
}

bool RestartPoints::hear(int rank, const node::says::Stored& stored) {
  const Clock::time_point began = Clock::now();
  Attempt& next = next_.value();
  if (next.error.empty()) next.error = stored.error;
  if (rank == 0) {
    next.point.id = board_.made();
    next.by_rank_0 = stored;
  }
  const bool is_last = ++next.answers == job_.processes;
  try {
    if (rank == 0 && next.error.empty()) add_files_and_lines(next.point);
    if (is_last && next.error.empty()) {
      if (next.point.id.point().is_shortcut())
        record_shortcut(next);
      else
        record(std::move(next.point));
    }
  } catch (const std::runtime_error& error) {
    next.error = error.what();
  }
  next.took = std::max(next.took, std::chrono::nanoseconds(stored.took_ns) + Clock::now() - began);
  if (!is_last) return false;
  due_ = Clock::now() + std::max(period_, kLeastWorkPerPoint * next.took);
  if (!next.error.empty()) give_up_for_now(next.error);
  const bool is_shortcut = next.error.empty() && shortcut_;
  next_.reset();
  if (is_shortcut) order_patiently();  // The outputs wait for an ordinary point.
  return true;
}

/// Rank 0's messages come in order, so these are as they were at its snapshot.
void RestartPoints::add_files_and_lines(RestartPoint& point) {
  const OwnFolder own = folder();
  write_lines();
  own.open(kLines, O_RDONLY).sync();
  point.last_line = last_line_;
  point.line_bytes = written_bytes_;
  point.hash_of_lines = hash_of_lines_.value();
  point.inputs = inputs_;
  point.changes = changes_;
  point.changes.resize(changes_made_);

  outputs_.note_snapshot();
  for (const job::StagedFile& file : outputs_.needed_files()) {
    const auto& kept = latest_.kept.contains(file.name) ? latest_.kept : newest().kept;
    if (const auto earlier = kept.find(file.name); earlier != kept.end()) {
      point.kept.insert(*earlier);
      continue;
    }
    files::link_or_copy(files::Stage::make(file).folder().open(file.name, O_RDONLY),
                        own.descriptor(), file.name);
    own.open(file.name, O_RDONLY).sync();
    point.kept[file.name] = {file, files::hash_of(own.path(file.name))};
  }
}

void RestartPoints::record(RestartPoint point) {
  const OwnFolder own = folder();
  own.sync();
  if (latest_.id.is_start()) sync_ancestors(own.path());
  own.replace(kRecord, encode_sealed(std::pair(terms_, encoding::encode(point))));
  latest_ = std::move(point);
  shortcut_.reset();
  remove_the_rest();
}

void RestartPoints::record_shortcut(Attempt& attempt) {
  const OwnFolder own = folder();
  if (!own.has(kRecord)) record_start();
  const job::Place earlier_start = shortcut_ ? shortcut_->trip_start : job::Place{};
  RestartShortcut shortcut{std::move(attempt.point), latest_.id,
                           attempt.by_rank_0.trip_start.value_or(earlier_start),
                           attempt.by_rank_0.since_iteration};
  own.sync();
  own.replace(kShortcut, encode_sealed(std::pair(terms_, encoding::encode(shortcut))));
  shortcut_ = std::move(shortcut);
  // A copy has room for two points, so the next would overwrite the base.
  if (epoch_ == latest_.id.epoch) ++epoch_.number;
  remove_the_rest();
}

/// The base of a shortcut that comes before any other point.
void RestartPoints::record_start() {
  const OwnFolder own = folder();
  sync_ancestors(own.path());
  latest_.hash_of_lines = hash_text("");
  own.replace(kRecord, encode_sealed(std::pair(terms_, encoding::encode(latest_))));
}

/// Workers that did write their tiles would take them for recorded, so all begin new files.
void RestartPoints::give_up_for_now(const std::string& error) {
  ++epoch_.number;
  due_ = std::max(due_, Clock::now() + period_);
  if (std::exchange(complained_at_, latest_.id.iteration) != latest_.id.iteration)
    display_.say("going on without a new restart point: " + error);
  try {
    remove_the_rest();
  } catch (const WorldError&) {
    return;  // It is tried again before the next point.
  }
}

void RestartPoints::remove_the_rest() const {
  std::set<std::string> needed{kRecord, kLines};
  if (shortcut_) needed.insert(kShortcut);
  for (const RestartPoint* point : {&latest_, &newest()}) {
    for (int rank = 0; rank < point->processes; ++rank)
      needed.insert(copy_of(*point, rank, job_.tiles).file_name());
    for (const auto& [name, kept] : point->kept) needed.insert(name);
  }
  const OwnFolder own = folder();
  for (const std::string& name : own.names())
    if (!needed.contains(name)) own.remove(name);
}

void RestartPoints::finish() {
  if (std::exchange(shortcut_, std::nullopt)) remove_the_rest();
  retire(request_);
  latest_ = {};
}

}  // namespace tessel::launch
