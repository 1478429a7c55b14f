#include "cluster/launch/restart/points.h"

#include <fmt/format.h>
#include <unistd.h>

#include "base/files/fingerprint.h"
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

constexpr char kRecord[] = "point", kLast[] = "last", kLines[] = "lines", kListings[] = "inputs";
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
                    "Undo that to go on from it, or remove it to start from the beginning",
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
  if (is_one_in(*job_folder_))
    resume();
  else
    inputs_ = node::InputList(job_folder_).read();
  if (!request.tunables.empty()) {
    changes_ =
        life::place_changes(node::book_in(job_folder_), frontier_.place().from(latest_.id.point()));
    saved_outputs_.emplace(attic_, outputs_.publisher(), frontier_);
  }
  epoch_ = {latest_.id.epoch.number + 1};
  due_ = Clock::now() + period_;
}

bool RestartPoints::is_one_in(const OwnFolder& job_folder) {
  const std::optional<OwnFolder> found = job_folder.find_folder(kFolder);
  return found && found->has(kRecord);
}

node::InputList RestartPoints::later_listings() const {
  return node::InputList(std::make_shared<OwnFolder>(folder()));
}

void RestartPoints::require_use(const Request& request) try {
  checked_point(request);
} catch (const Untrusted&) {
  throw;
} catch (const UserError& reason) {
  throw refusal(*request.job_folder, reason.what());
}

job::Inputs RestartPoints::later_inputs(const Request& request) {
  const RestartPoint point = read_point(*request.job_folder, portable_terms_hash(request));
  job::Inputs inputs = node::InputList(request.job_folder).read();
  std::erase_if(inputs, [&](const auto& one) {
    return one.second.kind == job::Input::Kind::listing || point.inputs.contains(one.first);
  });
  return inputs;
}

Refusal RestartPoints::refusal(const OwnFolder& job_folder, const std::string& reason) {
  return Refusal{
      fmt::format("the job cannot go on from its restart point, because {}. Undo that, or remove "
                  "{} to start from the beginning",
                  reason, job_folder.path(kFolder))};
}

void RestartPoints::remove(const OwnFolder& job_folder) {
  const std::optional<OwnFolder> own = job_folder.find_folder(kFolder);
  if (!own) return;
  own->remove(kRecord);  // Or a kill could leave what passes for a damaged point.
  job_folder.remove(kFolder);
  job_folder.sync();
}

void RestartPoints::retire(const Request& request) {
  const OwnFolder& job_folder = *request.job_folder;
  const std::optional<OwnFolder> own = job_folder.find_folder(kFolder);
  if (!own) return;
  if (!request.tunables.empty() && own->has(kRecord)) own->rename(kRecord, kLast);
  if (!own->has(kLast)) remove(job_folder);
}

bool RestartPoints::can_repeat_end(const Request& request, std::int64_t iterations) try {
  return request.job_folder->has(kFolder) &&
         checked_point(request).id.point().next_end() <= iterations;
} catch (const std::runtime_error&) {
  return false;
}

void RestartPoints::recall_last(const OwnFolder& job_folder) {
  const OwnFolder own = job_folder.make_folder(kFolder);
  if (!own.has(kRecord)) own.rename(kLast, kRecord);
  own.sync();
}

void RestartPoints::resume() {
  latest_ = read_point(*job_folder_, terms_);
  earlier_lines_ = lines_of(latest_, folder());
  changes_made_ = latest_.changes.size();
  inputs_ = latest_.inputs;
  inputs_.merge(node::relocation_in(*job_folder_)(later_listings().read()));
  for (const auto& [name, input] : inputs_) node::InputList(job_folder_).add(input);
  last_line_ = latest_.last_line;
  written_bytes_ = latest_.line_bytes;
  hash_of_lines_.add(earlier_lines_);

  for (const auto& [name, kept] : latest_.kept) {
    job::StagedFile file = kept.file;
    file.stage = files::stage_name(job_.name, job_.secret, file.path);
    const files::Stage stage = files::Stage::make(file);
    outputs_.note_folder(directory_of(stage.target()));
    link_or_copy(folder().open(name, O_RDONLY), stage.folder().descriptor(), name);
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

void RestartPoints::record_outputs(bool has_failed) try {
  if (saved_outputs_ && (has_failed || !request_.tunables.empty()))
    saved_outputs_->record_end(
        has_failed ? std::optional(std::max(board_.furthest(), latest_.id.iteration))
                   : std::nullopt);
} catch (const WorldError&) {
  return;  // A change then follows all that is published, as after a kill.
}

void RestartPoints::note_input(const job::Input& input) {
  const bool may_follow_a_point = !latest_.id.is_start() || next_;
  if (!inputs_.emplace(input.name(), input).second || !may_follow_a_point) return;
  if (input.kind == job::Input::Kind::listing) return unwritten_listings_.push_back(input.name());
  // If the job fails, its user may mend this input.
  if (!saved_outputs_) saved_outputs_.emplace(attic_, outputs_.publisher(), frontier_);
  if (next_ && next_->has_lines && !next_->saved_outputs)
    next_->saved_outputs.emplace(attic_, outputs_.publisher(), frontier_);
}

void RestartPoints::keep_outputs_before(const job::Output& write) try {
  if (saved_outputs_) saved_outputs_->keep(write);
  if (next_ && next_->saved_outputs) next_->saved_outputs->keep(write);
  if (saved_outputs_ && !request_.tunables.empty()) saved_outputs_->let_stand(write, frontier_);
} catch (const WorldError&) {
  if (!request_.tunables.empty()) throw;
  // A healthy job must not end for want of room here. A bad input's files are then only named.
  saved_outputs_.reset();
  if (next_) next_->saved_outputs.reset();
}

void RestartPoints::prepare_for(const std::vector<job::Output>& writes) {
  for (const job::Output& write : writes) keep_outputs_before(write);
  if (unwritten_listings_.empty()) return;
  try {
    const node::InputList list = later_listings();
    const bool is_new = !folder().has(kListings);
    for (const std::string& name : std::exchange(unwritten_listings_, {}))
      if (!list.add(inputs_.at(name))) throw WorldError("cannot write " + folder().path(kListings));
    list.sync();
    if (is_new) folder().sync();
  } catch (const WorldError& error) {
    folder().remove(kRecord);
    latest_ = {};
    if (!next_) return give_up_for_now(error.what());
    next_->error = error.what();
  }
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
  std::vector<std::string> names;
  try {
    remove_the_rest();
    names = folder().names();
  } catch (const WorldError& error) {
    give_up_for_now(error.what());
    return false;
  }
  next_ = {.point = {.id = board_.order(epoch_), .processes = job_.processes},
           .earlier_names = std::move(names)};
  return true;
}

bool RestartPoints::hear(int rank, const node::says::Stored& stored) {
  const Clock::time_point began = Clock::now();
  Attempt& next = next_.value();
  if (next.error.empty()) next.error = stored.error;
  if (rank == 0) next.point.id = board_.made();
  next.has_lines |= rank == 0;
  const bool is_last = ++next.answers == job_.processes;
  try {
    if (rank == 0 && next.error.empty()) add_files_and_lines(next.point);
    if (rank == 0 && !request_.tunables.empty())
      next.saved_outputs.emplace(attic_, outputs_.publisher(), frontier_);
    if (is_last && next.error.empty()) {
      record(std::move(next.point));
      std::swap(saved_outputs_, next.saved_outputs);
      for (const std::string& name : next.earlier_names)
        if (name.starts_with(kReadBack)) folder().remove(name);
    }
    if (is_last && next.saved_outputs) next.saved_outputs->drop();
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

  for (const job::StagedFile& file : outputs_.needed_files()) {
    if (const auto earlier = latest_.kept.find(file.name); earlier != latest_.kept.end()) {
      point.kept.insert(*earlier);
      continue;
    }
    link_or_copy(files::Stage::make(file).folder().open(file.name, O_RDONLY), own.descriptor(),
                 file.name);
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
  if (!latest_.id.is_start()) needed.insert(kListings);
  for (int rank = 0; rank < latest_.processes; ++rank)
    needed.insert(copy_of(latest_, rank, job_.tiles).file_name());
  const OwnFolder own = folder();
  for (const std::string& name : own.names())
    if (!needed.contains(name) && !latest_.kept.contains(name) && !name.starts_with(kReadBack))
      own.remove(name);
}

void RestartPoints::finish() {
  retire(request_);
  latest_ = {};
  saved_outputs_.reset();
  attic_.clear();
}

}  // namespace tessel::launch
