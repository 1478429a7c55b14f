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

constexpr char kRecord[] = "point", kLast[] = "last", kLines[] = "lines";
constexpr char kEnded[] = "restart.ended";
/// However short the period, a job computes for so many times as long as a point took.
constexpr int kLeastWorkPerPoint = 10;

checkpoint::CopyName copy_of(const RestartPoint& point, int rank, int tiles) {
  return {point.id.epoch, tiles_of_worker(rank, point.processes, tiles)};
}

void expect_intact(bool is_intact, const std::string& path) {
  if (!is_intact) throw UserError(path + " is damaged");
}

/// With its paths as they are now.
RestartPoint read_point(const OwnFolder& job_folder, std::uint64_t terms) {
  const OwnFolder folder = job_folder.make_folder(RestartPoints::kFolder);
  const auto record = decode_sealed<std::pair<std::uint64_t, std::string>>(
      folder.read(folder.has(kRecord) ? kRecord : kLast).value_or(""));
  expect_intact(record.has_value(), folder.path(kRecord));
  if (record->first != terms)
    throw Refusal(
        fmt::format("the restart point in {} is of another program, build, parameter or option. "
                    "Undo that to go on from it, or choose another --job",
                    folder.path()));
  RestartPoint point = encoding::decode<RestartPoint>(record->second).value();
  const files::Relocation moved = node::relocation_in(job_folder);
  point.inputs = moved(point.inputs);
  for (auto& [name, kept] : point.kept) kept.file.path = moved(kept.file.path);
  return point;
}

std::string lines_of(const RestartPoint& point, const OwnFolder& folder) {
  std::string lines = folder.read(kLines).value_or("").substr(0, point.line_bytes);
  expect_intact(hash_text(lines) == point.hash_of_lines, folder.path(kLines));
  return lines;
}

/// Throws a UserError that says why the job cannot go on from it, if it cannot.
RestartPoint checked_point(const Request& request) {
  RestartPoint point = read_point(*request.job_folder, portable_terms_hash(request));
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
  return point;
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
  if (is_one_in(*job_folder_)) resume();
  inputs_.merge(node::InputList(job_folder_).read());
  if (!request.tunables.empty()) {
    const job::Place shown = life::beyond_all_shown(Frontier(job_folder_), outputs_.publisher());
    changes_ = life::place_changes(node::book_in(job_folder_), shown.from(latest_.id.point()));
  }
  epoch_ = {latest_.id.epoch.number + 1};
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
  checked_point(request);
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

void RestartPoints::resume() {
  latest_ = read_point(*job_folder_, terms_);
  earlier_lines_ = lines_of(latest_, folder());
  changes_made_ = latest_.changes.size();
  inputs_ = latest_.inputs;
  const job::Inputs listed = node::InputList(job_folder_).read();
  for (const auto& [name, input] : inputs_)
    if (!listed.contains(name)) node::InputList(job_folder_).add(input);
  last_line_ = latest_.last_line;
  written_bytes_ = latest_.line_bytes;
  hash_of_lines_.add(earlier_lines_);

  for (auto& [name, kept] : latest_.kept) {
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
  if (next_) return true;
  if (!board_.is_heeded() && latest_.id.is_start() && !is_due()) return false;
  try {
    remove_the_rest();
  } catch (const WorldError& error) {
    give_up_for_now(error.what());
    return false;
  }
  next_ = {.point = {.id = board_.order(epoch_), .processes = job_.processes}};
  return true;
}

bool RestartPoints::hear(int rank, const node::says::Stored& stored) {
  const Clock::time_point began = Clock::now();
  Attempt& next = next_.value();
  if (next.error.empty()) next.error = stored.error;
  if (rank == 0) next.point.id = board_.made();
  const bool is_last = ++next.answers == job_.processes;
  try {
    if (rank == 0 && next.error.empty()) add_files_and_lines(next.point);
    if (is_last && next.error.empty()) record(std::move(next.point));
  } catch (const std::runtime_error& error) {
    next.error = error.what();
  }
  next.took = std::max(next.took, std::chrono::nanoseconds(stored.took_ns) + Clock::now() - began);
  if (!is_last) return false;
  due_ = Clock::now() + std::max(period_, kLeastWorkPerPoint * next.took);
  if (!next.error.empty()) give_up_for_now(next.error);
  next_.reset();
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
    if (const auto earlier = latest_.kept.find(file.name); earlier != latest_.kept.end()) {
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
  remove_the_rest();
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
  for (int rank = 0; rank < latest_.processes; ++rank)
    needed.insert(copy_of(latest_, rank, job_.tiles).file_name());
  const OwnFolder own = folder();
  for (const std::string& name : own.names())
    if (!needed.contains(name) && !latest_.kept.contains(name)) own.remove(name);
}

void RestartPoints::finish() {
  retire(request_);
  latest_ = {};
}

}  // namespace tessel::launch
