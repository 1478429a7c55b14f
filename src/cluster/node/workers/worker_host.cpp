#include "cluster/node/workers/worker_host.h"

#include <fmt/format.h>

#include <thread>

#include "base/files/fingerprint.h"
#include "base/files/mounts.h"
#include "base/job/kinship.h"
#include "cluster/checkpoint/bulk.h"
#include "runtime/memory_limit.h"

namespace tessel::node {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

double seconds(std::chrono::steady_clock::time_point time = std::chrono::steady_clock::now()) {
  return Seconds(time.time_since_epoch()).count();
}

}  // namespace

WorkerHost::WorkerHost(const job::Job& job, const WorkerOrder& order, const WorkerStart& start,
                       Board& board, const transport::Counters& traffic)
    : job_(job),
      order_(order),
      index_(start.index),
      rank_(order.first_rank + index_),
      board_(board),
      vitals_(board.vitals(index_)),
      traffic_(traffic),
      channel_(start.channel.get()),
      stager_(order.epoch, board.descriptor(), board.staging_offset(index_), board.staging_bytes()),
      staged_(order.from.point()),
      last_line_(*start.last_line) {}

std::string WorkerHost::address_of(int rank) {
  std::optional<std::string> address = board_.address_of(rank);
  if (address) return *address;
  tell(says::Seeking{rank});
  wait_until([&] { return (address = board_.address_of(rank)).has_value(); }, nullptr);
  return *address;
}

void WorkerHost::load_checkpoint() {
  if (order_.from.is_start()) return;
  tessel::TileRun own = collectives::Ownership(job_.tiles, job_.processes).tiles_of(Rank(rank_));
  wait_until([&] { return board_.copy_is_ready(); }, nullptr);
  std::vector<checkpoint::Origin> origins =
      checkpoint::origins_in(directory_of(order_.copy), order_.from.epoch);
  for (const protocol::CopySource& source : order_.sources)
    origins.push_back(
        checkpoint::bulk::origin_at(source.server, {order_.from.epoch, source.tiles}));
  copy_ = std::make_shared<checkpoint::OwedCopyReader>(checkpoint::read_copy(order_.copy),
                                                       order_.from, origins);
  images_ = stager_.load(copy_, order_.from, {own.begin, own.end});
  if (staged_.is_shortcut()) choose_state_of_shortcut();
  if (rank_ == 0) saved_lines_ = unlogged_lines_.take_from(images_->front());
  if (resumed_at_ == job::Point()) images_.reset();
}

/// Every tile says the same of a shortcut, so all workers choose alike.
void WorkerHost::choose_state_of_shortcut() {
  shortcut_ = checkpoint::shortcut_in(images_->front());
  const bool goes_on = shortcut_.is_on_the_way(order_.changes, job_.doubts);
  const auto narrow = goes_on ? checkpoint::narrow_to_later_state : checkpoint::narrow_to_base;
  for (job::SavedImage& image : *images_)
    for (const std::uint64_t key : narrow(image)) stager_.pass_over(image.tile, key);
  if (goes_on) return;
  resumed_at_ = shortcut_.base;
  shortcut_ = {resumed_at_};
}

std::optional<job::Point> WorkerHost::next_shortcut(std::int64_t iteration) const {
  return order_.saves ? checkpoint::next_shortcut(staged_, iteration) : std::nullopt;
}

void WorkerHost::add_shortcut(job::Snapshot& state) {
  shortcut_.trip_start = state.trip_start.value_or(shortcut_.trip_start);
  shortcut_.changes_made = state.changes_made;
  shortcut_.doubts = job_.doubts;
  shortcut_.since_base = lines_since(printed_by_snapshot_.at(staged_));
  shortcut_.since_iteration = lines_since(printed_by_iteration_);
  checkpoint::make_shortcut(state, shortcut_, stager_);
}

const JobDirectory& WorkerHost::directory() const {
  const std::lock_guard lock(directory_mutex_);
  try {
    if (!directory_) directory_.emplace(open_job_folder(order_.job_directory), order_.restarts);
  } catch (const UserError& error) {
    throw WorldError(error.what());  // It was there when the node started.
  }
  if (directory_->job_name() != order_.job_name) throw KeysReplaced();
  return *directory_;
}

job::Outlet* WorkerHost::outlet() {
  if (!sender_)
    sender_.emplace(
        job_, directory(),
        [this] {
          // The outputs may have gone with it, and would then be written under the mount point.
          files::await_mount(order_.job_directory);
          if (is_unmounted(*directory().folder()))
            throw WorldError("the file system of " + order_.job_directory + " is not mounted");
          return directory().has_ended(order_.closings);
        },
        line_to_submitter());
  return &*sender_;
}

files::Lender* WorkerHost::lender() {
  if (job_.submitter.addresses.empty()) return nullptr;
  if (!borrower_) borrower_.emplace(job_, line_to_submitter());
  return &*borrower_;
}

SubmitterLine WorkerHost::line_to_submitter() const {
  return {job_, std::bind_front(&WorkerHost::directory, this),
          [this] { return board_.reception(); }};
}

InputList WorkerHost::input_list() const {
  return InputList(directory().folder(), SharedList::Writer::worker);
}

void WorkerHost::read_inputs(const job::Inputs& inputs) {
  constexpr std::size_t kBatch = 256;
  says::Read batch;
  for (const auto& [name, input] : inputs) {
    // Rank 0 of a recovery comes to the list later, and then reports these again.
    if (listed_ ? !listed_->contains(name) : rank_ != 0) input_list().add(input);
    batch.inputs.push_back(input);
    if (batch.inputs.size() == kBatch) tell(std::exchange(batch, {}));
  }
  if (!batch.inputs.empty()) tell(batch);
}

job::Inputs WorkerHost::known_inputs() {
  listed_ = input_list().read();
  job::Inputs inputs = job_.inputs;
  inputs.insert(listed_->begin(), listed_->end());
  return inputs;
}

void WorkerHost::wrote(const std::vector<job::Output>& writes) {
  for (const job::Output& write : writes) {
    writes_ = std::max(writes_, write.number);
    beyond_writes_ = std::max(beyond_writes_, write.iteration + 1);
  }
  tell(says::Wrote{writes});
}

void WorkerHost::tell_held_writes(job::Point point) const {
  if (point.is_inside_a_trip() && point.iteration < beyond_writes_)
    tell(says::Holding{{point, writes_}});
}

void WorkerHost::lacks(const std::string& path) {
  if (!may_go_back()) return;
  tell(says::Failed{protocol::Fault::Kind::unreadable,
                    fmt::format("the checkpoint of iteration {} needs {} as it was then",
                                order_.from.iteration, path)});
  wait_until([] { return false; }, nullptr);  // The node ends this epoch.
}

void WorkerHost::running(std::int64_t iteration) {
  // Restoring is collective, so every tile has proved intact. Until now an older checkpoint might
  // have been needed, and this overwrites it.
  images_.reset();
  if (!order_.from.is_start()) {
    copy_->drop_origins();
    stager_.stage_loaded(*this);
    trickle_.note_recovery(Seconds(Clock::now() - born_).count());
  }
  for (const says::Line& line : std::exchange(saved_lines_, {})) print(line.number, line.text);
  printed_by_snapshot_[staged_] = lines_since(shortcut_.since_base);
  printed_by_iteration_ = lines_since(shortcut_.since_iteration);
  expect_crash();
  tell_held_writes(staged_);
  tell(says::Running{});
  if (order_.saves) wait_until([&] { return board_.gate().next_save > iteration; }, nullptr);
  meter_.begin_iteration(seconds());
}

void WorkerHost::end_iteration(std::int64_t iteration,
                               const std::function<job::Snapshot()>& snapshot,
                               const std::function<void()>& progress) {
  vitals_.iteration = std::max(iteration, order_.from.iteration);
  if (board_.is_over()) throw transport::EpochOver();
  if (const auto has_lease = [&] { return Clock::now() < board_.end_of_lease(); }; !has_lease())
    wait_until(has_lease, progress);
  if (!order_.saves) return;
  const double now_s = seconds();
  meter_.end_iteration(now_s);
  post_times(now_s);
  printed_by_iteration_ = printed_;
  auto may_go_on = [&] {
    protocol::Gate gate = board_.gate();
    if (is_saving(gate)) return !gate.holds(iteration);
    meter_.note_saved(gate.saved, seconds(board_.gate_posted()));
    if (gate.next_save == iteration && staged_ < iteration) {
      progress_ = progress;
      stage(iteration, snapshot);
    }
    return !gate.holds(iteration);
  };
  if (!may_go_on()) wait_until(may_go_on, progress);
  meter_.begin_iteration(seconds());
}

void WorkerHost::post_times(double now_s) {
  const double waited_s = traffic_.waited_s + waited_for_node_s_;
  if (!first_times_s_) first_times_s_ = {now_s, waited_s};
  vitals_.iterated_s.store(now_s - first_times_s_->first, std::memory_order_relaxed);
  vitals_.waited_s.store(waited_s - first_times_s_->second, std::memory_order_relaxed);
}

void WorkerHost::save_interim(job::Point point, const std::function<job::Snapshot()>& snapshot,
                              const std::function<void()>& progress) {
  if (point <= staged_) return;  // On the way from a shortcut's base.
  wait_until([&] { return !is_saving(board_.gate()); }, progress);
  meter_.note_saved(staged_.iteration, seconds(board_.gate_posted()));
  progress_ = progress;
  stage(point, snapshot);
}

bool WorkerHost::is_save_overdue() const {
  const protocol::Gate gate = board_.gate();
  return gate.is_overdue && !is_saving(gate);
}

void WorkerHost::stage(job::Point point, const std::function<job::Snapshot()>& snapshot) {
  if (staging_)
    trickle_.note_save(staging_->bytes + optional_bytes_, optional_bytes_,
                       seconds(board_.gate_posted()) - snapshot_s_);
  snapshot_s_ = seconds();
  job::Snapshot state = snapshot();
  tell_held_writes(point);
  if (rank_ == 0) unlogged_lines_.add_to(state.images.front(), board_.logged_lines());
  if (point.is_shortcut())
    add_shortcut(state);
  else
    shortcut_ = {point};
  staging_ = {point.iteration, point.iteration - state.passes.last_end, state.passes.last_length, 0,
              snapshot_s_};
  optional_bytes_ = 0;
  stager_.stage(point, state, *this,
                trickle_.allowance(snapshot_s_ - seconds(born_), seconds_left(point.iteration)));
  std::erase_if(printed_by_snapshot_, [&](const auto& one) { return one.first < staged_; });
  printed_by_snapshot_[point] = lines_since(shortcut_.since_base);
  tell_unsaved_lines();
  staged_ = point;
}

double WorkerHost::seconds_left(std::int64_t iteration) const {
  const std::int64_t timed = iteration - resumed_at_.iteration - 1;
  if (timed <= 0 || iteration >= order_.iterations) return 0;
  return vitals_.iterated_s / double(timed) * double(order_.iterations - iteration);
}

std::optional<job::Point> WorkerHost::last_saved() const {
  static_assert(job::kMostUnsavedIterations == protocol::kMaxUnsavedIterations);
  return order_.saves ? std::optional(board_.gate().saved_point()) : std::nullopt;
}

bool WorkerHost::has_room_for(std::uint64_t bytes) {
  return runtime::has_memory_to_spare(bytes, order_.workers_on_host);
}

void WorkerHost::post(checkpoint::Parcel parcel, const checkpoint::Shelf& shelf) {
  protocol::Pace pace;
  if (staging_) {
    (parcel.is_optional() ? optional_bytes_ : staging_->bytes) += parcel.bytes;
    // Optional pieces come first, and are no part of the pace.
    if (parcel.is_optional()) staging_->began_s = seconds();
    staging_->has_extras = optional_bytes_ > 0;
    if (parcel.tiles > 0) pace = meter_.end_staging(*staging_, seconds());
  }
  // The disks write while the worker packs. If they lag behind it, slower packing costs nothing.
  using checkpoint::packing::Effort;
  if (pace.save_s > 0 && pace.staging_s > 0)
    stager_.set_effort(2 * pace.held_s > pace.staging_s ? Effort::thorough : Effort::quick);
  if (parcel.tiles > 0)
    vitals_.peak_memory_bytes = runtime::peak_memory_bytes() + stager_.memory_to_come();
  board_.post_parcel(index_, {std::move(parcel), shelf, pace});
}

void WorkerHost::await_slot(int slot) {
  wait_until([&] { return (vitals_.lent_slots >> slot & 1) == 0; }, progress_);
}

void WorkerHost::wait_until(const std::function<bool()>& done,
                            const std::function<void()>& progress) {
  const Clock::time_point began = Clock::now();
  const auto has_ended = [&] {
    if (board_.is_over()) throw transport::EpochOver();
    if (!done()) return false;
    waited_for_node_s_ += Seconds(Clock::now() - began).count();
    return true;
  };
  // A core that has gone idle is slow to wake, above all a virtual one. But spinning slows a save.
  while (board_.pinned() && Clock::now() - began < 10ms) {
    if (has_ended()) return;
    if (progress) progress();
    std::this_thread::yield();
  }
  for (std::chrono::microseconds patience = 500us;; patience = std::min(4 * patience, 50'000us)) {
    std::uint32_t posts = board_.posts();
    if (has_ended()) return;
    if (progress) progress();
    if (Clock::now() - began > 300ms) vitals_.note_waiting();
    board_.wait(posts, patience);
  }
}

void WorkerHost::print(std::int64_t number, const std::string& text) {
  if (number < next_line_) return;
  next_line_ = number + 1;
  printed_ = {printed_.count + 1, printed_.bytes + std::ssize(text) + 1, next_line_};
  says::Line line{number, text};
  if (order_.saves) unlogged_lines_.note_line(line);
  tell(std::move(line));
  expect_crash();
}

job::ClosingLines WorkerHost::lines_since(const job::ClosingLines& earlier) const {
  return {printed_.count - earlier.count, printed_.bytes - earlier.bytes, printed_.end, trip_};
}

/// An old copy of the job's directory may lack some. Once the keeper has mended that, the epoch
/// ends.
void WorkerHost::expect_changes(const job::Changes& made, const std::function<void()>& progress) {
  const job::Kinship kinship = job::kinship(made, resumed_at_.iteration, order_.changes);
  if (kinship == job::Kinship::foreign) {
    lacks("the history of the tunables");
    throw files::Changed(
        fmt::format("the job cannot resume, because its checkpoint of iteration {} is of a history "
                    "with other changes to the tunables. Restore its directory and its scratch "
                    "from one backup, or add --accept-older",
                    order_.from.iteration));
  }
  if (kinship == job::Kinship::own) return;
  while (true) {
    if (rank_ == 0) tell(says::Recalled{made});
    const Clock::time_point again = Clock::now() + 2s;  // There may be another keeper by then.
    wait_until([&] { return Clock::now() >= again; }, progress);
  }
}

void WorkerHost::applied(std::size_t change, std::int64_t iteration) {
  if (rank_ == 0) tell(says::Applied{change, iteration});
}

void WorkerHost::note_trip(const job::LastTrip& trip) {
  if (std::exchange(trip_, trip).saved_since != trip.saved_since) tell_unsaved_lines();
}

void WorkerHost::finished(const job::Summary& summary) {
  says::Finished message{summary};
  if (job_.may_go_on) message.summary.closing_lines = lines_since(printed_by_iteration_);
  tell(message);
}

void WorkerHost::tell_unsaved_lines() const {
  if (rank_ != 0 || !job_.is_tunable) return;
  const auto saved = printed_by_snapshot_.find(board_.gate().saved_point());
  if (saved == printed_by_snapshot_.end()) return;
  // The last snapshot may yet be saved, and can give only so many lines back.
  const job::ClosingLines& last = printed_by_snapshot_.rbegin()->second;
  const std::size_t at_stake = last.bytes - saved->second.bytes +
                               (last.count - saved->second.count) * protocol::kept_bytes("");
  tell(says::Closing{lines_since(at_stake > protocol::kKeptLogBytes / 2 ? last : saved->second)});
}

/// A worker that crashes can tell nothing more. A job is given up only for crashes that keep coming
/// soon after it resumes.
void WorkerHost::expect_crash() const {
  if (vitals_.iteration <= order_.from.iteration + job::kMostUnsavedIterations)
    tell_unsaved_lines();
}

}  // namespace tessel::node
