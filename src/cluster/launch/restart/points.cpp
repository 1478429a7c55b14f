#include "cluster/launch/restart/points.h"

#include <fmt/format.h>
#include <unistd.h>

#include "base/files/fingerprint.h"
#include "cluster/checkpoint/gathering.h"
#include "cluster/launch/identity.h"
#include "cluster/launch/restart/tiles.h"
#include "cluster/launch/tuning.h"

namespace tessel::launch {
namespace {

constexpr char kRecord[] = "point", kLines[] = "lines", kListings[] = "inputs";
/// However short the period, a job computes for so many times as long as a point took.
constexpr int kLeastWorkPerPoint = 10;

/// Comes before the encoded point.
struct Heading {
  std::uint64_t terms = 0, hash = 0;
  TESSEL_FIELDS(terms, hash)
};

void link_or_copy(const OwnFolder& from, const OwnFolder& to, const std::string& name) {
  const FileDescriptor file = from.open(name, O_RDONLY);
  to.remove(name);
  if (::linkat(from.descriptor().get(), name.c_str(), to.descriptor().get(), name.c_str(), 0) != 0)
    copy_range(file, 0, to.open(name, O_WRONLY | O_CREAT), 0, file.size());
}

checkpoint::CopyName copy_of(const RestartPoint& point, int rank, int tiles) {
  return {point.id.epoch, tiles_of_worker(rank, point.processes, tiles)};
}

void expect_intact(bool is_intact, const std::string& path) {
  if (!is_intact) throw UserError(path + " is damaged");
}

std::uint64_t terms_but_for_tunables(Request request) {
  for (const std::string& name : request.tunables) request.job.parameters.erase(name);
  return fixed_terms_hash(request);
}

}  // namespace

RestartPoints::RestartPoints(const Request& request, const job::Job& job, LocalOutputs& outputs,
                             Display& display)
    : job_folder_(request.job_folder),
      job_(job),
      outputs_(outputs),
      display_(display),
      terms_(terms_but_for_tunables(request) + job.pieces),
      period_(request.save_period),
      board_(job.processes) {
  try {
    if (std::optional<RestartPoint> point = read()) {
      earlier_lines_ = verify(*point);
      latest_ = std::move(*point);
    }
  } catch (const Untrusted&) {
    throw;
  } catch (const UserError& error) {
    has_unusable_ = true;
    display_.say(fmt::format("starting from the beginning, since {}", error.what()));
  }
  if (latest_.id.iteration > 0) resume();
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

std::optional<RestartPoint> RestartPoints::read() const {
  const std::optional<OwnFolder> found = job_folder_->find_folder(kFolder);
  const std::optional<std::string> bytes = found ? found->read(kRecord) : std::nullopt;
  if (!bytes) return std::nullopt;
  const auto record = encoding::decode<std::pair<Heading, std::string>>(*bytes);
  expect_intact(record && hash_text(record->second) == record->first.hash, found->path(kRecord));
  if (record->first.terms != terms_)
    throw UserError(
        "the restart point is of another program, build, tile count, directory or parameter");
  return encoding::decode<RestartPoint>(record->second).value();
}

std::string RestartPoints::verify(const RestartPoint& point) const {
  const OwnFolder own = folder();
  for (const auto& [name, input] : point.inputs) {
    try {
      files::expect_unchanged(input);
    } catch (const UserError&) {
      throw UserError(input.description() + " has changed");
    }
  }
  for (int rank = 0; rank < point.processes; ++rank) {
    const std::string file = own.path(copy_of(point, rank, job_.tiles).file_name());
    const auto at_once = [](const auto& step) { step(); };
    expect_intact(checkpoint::find_intact(file, point.id, at_once).has_value(), file);
  }
  for (const auto& [name, kept] : point.kept)
    expect_intact(files::hash_of(own.path(name)) == kept.hash, own.path(name));
  std::string lines = own.read(kLines).value_or("").substr(0, point.line_bytes);
  expect_intact(hash_text(lines) == point.hash_of_lines, own.path(kLines));
  return lines;
}

void RestartPoints::resume() {
  inputs_ = latest_.inputs;
  inputs_.merge(later_listings().read());
  for (const auto& [name, input] : inputs_) node::InputList(job_folder_).add(input);
  last_line_ = latest_.last_line;
  written_bytes_ = latest_.line_bytes;
  hash_of_lines_.add(earlier_lines_);
  outputs_.recall(latest_.published);
  for (const auto& [name, kept] : latest_.kept) {
    job::StagedFile file = kept.file;
    file.stage = files::stage_name(job_.name, job_.secret, file.path);
    const files::Stage stage = files::Stage::make(file);
    outputs_.note_folder(directory_of(stage.target()));
    link_or_copy(folder(), stage.folder(), name);
  }
  take_new_values();
}

/// They are recorded at once, so that they last even if this run makes no point of its own.
void RestartPoints::take_new_values() {
  parameters_ = latest_.parameters;
  changes_ = latest_.changes;
  const Values values = new_values(job_.parameters, parameters_, changes_);
  if (values.empty()) return;
  display_.say("changing to " + describe_values(values));
  changes_.push_back({.values = values, .is_placed = true, .place = {latest_.id.iteration}});
  record(latest_);
}

void RestartPoints::note_input(const job::Input& input) {
  const bool may_follow_a_point = latest_.id.iteration > 0 || next_;
  if (inputs_.emplace(input.name(), input).second && input.kind == job::Input::Kind::listing &&
      may_follow_a_point)
    unwritten_listings_.push_back(input.name());
}

void RestartPoints::prepare_for_write() {
  remove_unusable();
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
  remove_unusable();
  folder()
      .open(kLines, O_WRONLY | O_CREAT)
      .write_at(written_bytes_, std::as_bytes(std::span(unwritten_lines_)));
  written_bytes_ += std::ssize(std::exchange(unwritten_lines_, {}));
}

bool RestartPoints::order() {
  if (next_) return true;
  if (board_.furthest() == 0 || (has_unusable_ && !is_due())) return false;
  try {
    remove_unusable();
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
  point.published = outputs_.memory();
  for (const job::StagedFile& file : outputs_.needed_files()) {
    if (const auto earlier = latest_.kept.find(file.name); earlier != latest_.kept.end()) {
      point.kept.insert(*earlier);
      continue;
    }
    link_or_copy(files::Stage::make(file).folder(), own, file.name);
    own.open(file.name, O_RDONLY).sync();
    point.kept[file.name] = {file, files::hash_of(own.path(file.name))};
  }
}

void RestartPoints::record(RestartPoint point) {
  const OwnFolder own = folder();
  own.sync();
  if (latest_.id.iteration == 0) sync_ancestors(own.path());
  point.parameters = parameters_;
  point.changes = changes_;
  const std::string bytes = encoding::encode(point);
  own.replace(kRecord, encoding::encode(std::pair(Heading{terms_, hash_text(bytes)}, bytes)));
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
  if (latest_.id.iteration > 0) needed.insert(kListings);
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
  has_unusable_ = false;
}

}  // namespace tessel::launch
