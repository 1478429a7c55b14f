#include "cluster/launch/restart/points.h"

#include <fmt/format.h>
#include <unistd.h>

#include "base/files/fingerprint.h"
#include "base/sealed.h"
#include "cluster/checkpoint/gathering.h"
#include "cluster/launch/identity.h"
#include "cluster/launch/job_files.h"
#include "cluster/launch/restart/tiles.h"
#include "cluster/launch/tuning.h"
#include "cluster/node/moves.h"

namespace tessel::launch {
namespace {

constexpr char kRecord[] = "point", kLines[] = "lines", kListings[] = "inputs";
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
  const auto record =
      decode_sealed<std::pair<std::uint64_t, std::string>>(folder.read(kRecord).value_or(""));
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

}  // namespace

std::optional<History> History::in(const OwnFolder& job_folder) {
  return decode_sealed<History>(job_folder.read(kName).value_or(""));
}

RestartPoints::RestartPoints(const Request& request, const job::Job& job, LocalOutputs& outputs,
                             Display& display)
    : job_folder_(request.job_folder),
      job_(job),
      outputs_(outputs),
      display_(display),
      terms_(portable_terms_hash(request)),
      period_(request.save_period),
      board_(job.processes) {
  if (auto history = History::in(*job_folder_)) changes_ = std::move(history->changes);
  if (is_one_in(*job_folder_)) resume();
  if (!request.tunables.empty()) frontier_.emplace(job_folder_);
  if (frontier_) saved_outputs_.emplace(job_folder_, outputs_.publisher());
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

std::optional<std::string> RestartPoints::why_useless(const Request& request) try {
  const RestartPoint point = read_point(*request.job_folder, portable_terms_hash(request));
  if (const job::Inputs changed = changed_among(point.inputs, request); !changed.empty())
    return changed.begin()->second.description() + " has changed";
  const OwnFolder own = request.job_folder->make_folder(kFolder);
  for (int rank = 0; rank < point.processes; ++rank) {
    const std::string file = own.path(copy_of(point, rank, request.job.tiles).file_name());
    const auto at_once = [](const auto& step) { step(); };
    expect_intact(checkpoint::find_intact(file, point.id, at_once).has_value(), file);
  }
  for (const auto& [name, kept] : point.kept)
    expect_intact(files::hash_of(own.path(name)) == kept.hash, own.path(name));
  lines_of(point, own);
  return std::nullopt;
} catch (const Untrusted&) {
  throw;
} catch (const UserError& damage) {
  return damage.what();
}

std::string RestartPoints::set_aside(const OwnFolder& job_folder) {
  const std::string name = fmt::format("{}.unused-{}", kFolder, unique_suffix().substr(0, 8));
  job_folder.rename(kFolder, name);
  job_folder.sync();
  return job_folder.path(name);
}

void RestartPoints::resume() {
  latest_ = read_point(*job_folder_, terms_);
  earlier_lines_ = lines_of(latest_, folder());
  take_new_values();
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

/// They are recorded at once, so that they last even if this run makes no point of its own.
void RestartPoints::take_new_values() {
  parameters_ = latest_.parameters;
  changes_ = latest_.changes;
  const Values values = new_values(job_.parameters, parameters_, changes_);
  if (values.empty()) return;
  display_.say("changing to " + describe_values(values));
  const job::Place place = Frontier(job_folder_).place().after({latest_.id.point().next_end()});
  changes_.push_back({.values = values, .is_placed = true, .place = place});
  write_record(latest_);
}

bool RestartPoints::has_new_values(const Request& request) {
  const RestartPoint point = read_point(*request.job_folder, portable_terms_hash(request));
  return !new_values(request.job.parameters, point.parameters, point.changes).empty();
}

bool RestartPoints::note_applied(std::size_t change, std::int64_t iteration) {
  if (std::exchange(changes_.at(change).applied, iteration)) return false;
  try {
    if (!latest_.id.is_start()) write_record(latest_);
  } catch (const WorldError&) {
    // The next point has it.
  }
  return true;
}

bool RestartPoints::bring_changes_forward(std::int64_t iterations) {
  bool has_moved = false;
  for (job::Change& change : changes_)
    if (!change.applied)
      has_moved |= std::exchange(change.place, {iterations}) != job::Place{iterations};
  if (has_moved) write_record(latest_);
  return has_moved;
}

void RestartPoints::record_history() const {
  if (!changes_.empty())
    job_folder_->replace(History::kName, encode_sealed(History{parameters_, changes_}));
}

void RestartPoints::record_outputs() try {
  if (saved_outputs_) saved_outputs_->record(/*has_published=*/true);
} catch (const WorldError&) {
  return;  // A change then follows all that is published, as after a kill.
}

void RestartPoints::note_input(const job::Input& input) {
  const bool may_follow_a_point = !latest_.id.is_start() || next_;
  if (inputs_.emplace(input.name(), input).second && input.kind == job::Input::Kind::listing &&
      may_follow_a_point)
    unwritten_listings_.push_back(input.name());
}

void RestartPoints::prepare_for(const std::vector<job::Output>& writes) {
  for (const job::Output& write : writes) {
    if (!frontier_ || write.waits || outputs_.publisher().has_published(write)) continue;
    if (saved_outputs_) saved_outputs_->keep(write);
    if (next_ && next_->saved_outputs) next_->saved_outputs->keep(write);
    if (!latest_.id.is_start() || next_)
      frontier_->raise({write.iteration + 1}, Durability::synced);
  }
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
    if (frontier_) frontier_->raise({.lines = line.number + 1}, Durability::cached);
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
  if (board_.furthest() == 0 && latest_.id.is_start() && !is_due()) return false;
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
    if (rank == 0 && frontier_) next.saved_outputs.emplace(job_folder_, outputs_.publisher());
    if (is_last && next.error.empty()) {
      record(std::move(next.point));
      std::swap(saved_outputs_, next.saved_outputs);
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

void RestartPoints::write_record(RestartPoint& point) const {
  point.parameters = parameters_;
  point.changes = changes_;
  folder().replace(kRecord, encode_sealed(std::pair(terms_, encoding::encode(point))));
}

void RestartPoints::record(RestartPoint point) {
  const OwnFolder own = folder();
  own.sync();
  if (latest_.id.is_start()) sync_ancestors(own.path());
  write_record(point);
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
    if (!needed.contains(name) && !latest_.kept.contains(name)) own.remove(name);
}

void RestartPoints::remove() {
  if (job_folder_->has(kFolder)) {
    job_folder_->remove(kFolder);
    job_folder_->sync();
  }
  latest_ = {};
  saved_outputs_.reset();
  job_folder_->remove(SavedOutputs::kFolder);
}

}  // namespace tessel::launch
