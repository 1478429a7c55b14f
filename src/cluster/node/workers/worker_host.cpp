#include "cluster/node/workers/worker_host.h"

#include <fmt/format.h>

#include <thread>

#include "cluster/checkpoint/receive_window.h"
#include "runtime/memory_limit.h"

#include "cluster/checkpoint/trace.h"
namespace tessel::node {
namespace {

using namespace std::chrono_literals;

double seconds(std::chrono::steady_clock::time_point time = std::chrono::steady_clock::now()) {
  return std::chrono::duration<double>(time.time_since_epoch()).count();
}

}  // namespace

WorkerHost::WorkerHost(const job::Job& job, const WorkerOrder& order, const WorkerStart& start,
                       Board& board)
    : job_(job),
      order_(order),
      index_(start.index),
      rank_(order.first_rank + index_),
      board_(board),
      vitals_(board.vitals(index_)),
      channel_(start.channel.get()),
      stager_(order.epoch, board.descriptor(), Board::staging_offset(index_)),
      staged_(order.from.iteration),
      last_line_(*start.last_line) {}

std::string WorkerHost::address_of(int rank) {
  std::optional<std::string> address = board_.address_of(rank);
  if (address) return *address;
  tell(says::Seeking{rank});
  wait_until([&] { return (address = board_.address_of(rank)).has_value(); }, nullptr);
  return *address;
}

void WorkerHost::load_checkpoint() {
  if (order_.from.iteration == 0) return;
  tessel::TileRun own = collectives::Ownership(job_.tiles, job_.processes).tiles_of(Rank(rank_));
  wait_until([&] { return board_.copy_is_ready(); }, nullptr);
  images_ = stager_.load(checkpoint::read_copy(order_.copy), order_.from, {own.begin, own.end});
  if (rank_ == 0) saved_lines_ = unlogged_lines_.take_from(images_->front());
}

const JobDirectory& WorkerHost::directory() const {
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
        job_, directory(), [this] { return directory().has_ended(order_.earlier_end_mark); },
        [this] { return board_.reception(); });
  return &*sender_;
}

InputList WorkerHost::input_list() const {
  return InputList(directory().folder(), SharedList::Writer::worker);
}

void WorkerHost::read_input(const job::Input& input) {
  if (!listed_.contains(input.name())) input_list().add(input);
  tell(says::Read{input});
}

job::Inputs WorkerHost::known_inputs() {
  listed_ = input_list().read();
  job::Inputs inputs = job_.inputs;
  inputs.insert(listed_.begin(), listed_.end());
  return inputs;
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
  if (std::exchange(images_, std::nullopt)) stager_.stage_loaded(*this);
  for (const says::Line& line : std::exchange(saved_lines_, {})) print(line.number, line.text);
  trace("running");
  tell(says::Running{});
  if (order_.saves) wait_until([&] { return board_.gate().next_save > iteration; }, nullptr);
  meter_.begin_iteration(seconds());
}

void WorkerHost::end_iteration(std::int64_t iteration,
                               const std::function<job::Snapshot()>& snapshot,
                               const std::function<void()>& progress) {
  vitals_.iteration = iteration;
  if (!order_.saves) return;
  meter_.end_iteration(seconds());
  auto may_go_on = [&] {
    protocol::Gate gate = board_.gate();
    if (gate.names(iteration) && staged_ < iteration) {
      progress_ = progress;
      stage(iteration, snapshot);
    }
    return !gate.holds(iteration);
  };
  if (rank_ == 0) trace("end", iteration);
  if (!may_go_on()) wait_until(may_go_on, progress);
  if (rank_ == 0) trace("go", iteration);
  note_gate();
  meter_.begin_iteration(seconds());
}

void WorkerHost::note_gate() {
  const std::int64_t saved = board_.gate().saved;
  meter_.note_saved(saved, seconds(board_.gate_posted()));
}

void WorkerHost::stage(std::int64_t iteration, const std::function<job::Snapshot()>& snapshot) {
  trace("stage", iteration);
  const double began_s = seconds();
  job::Snapshot state = snapshot();
  if (rank_ == 0) unlogged_lines_.add_to(state.images.front(), board_.logged_lines());
  staging_ = {iteration, iteration - state.passes.last_end, state.passes.last_length, 0, began_s};
  stager_.stage(iteration, state, *this);
  staged_ = iteration;
  trace("staged", iteration);
}

bool WorkerHost::has_room_for(std::uint64_t bytes) {
  return runtime::has_memory_to_spare(bytes, order_.workers_on_host);
}

void WorkerHost::post(checkpoint::Parcel parcel, const checkpoint::Shelf& shelf) {
  protocol::Pace pace;
  if (staging_) staging_->bytes += parcel.bytes;
  if (parcel.tiles > 0) vitals_.peak_memory_bytes = runtime::peak_memory_bytes();
  if (parcel.tiles > 0 && staging_) {
    trace("bytes", -long(staging_->bytes));
    note_gate();
    pace = meter_.end_staging(*staging_, seconds());
  }
  board_.post_parcel(index_, {std::move(parcel), shelf, pace});
}

void WorkerHost::await_slot(int slot) {
  wait_until([&] { return (vitals_.lent_slots >> slot & 1) == 0; }, progress_);
}

/// The partner keeps such parcels in its window, which must still have room for those of the last.
bool WorkerHost::overlaps_last(std::uint64_t bytes) {
  const auto is_saved = [this] { return board_.gate().saved >= staged_; };
  if (is_saved()) return false;
  if (bytes * board_.workers() <= checkpoint::ReceiveWindow::kBytes / 2) return true;
  wait_until(is_saved, progress_);
  staging_->began_s = seconds();
  return false;
}

void WorkerHost::wait_until(const std::function<bool()>& done,
                            const std::function<void()>& progress) {
  const Clock::time_point began = Clock::now();
  // A core that has gone idle is slow to wake, above all a virtual one.
  while (board_.pinned() && Clock::now() - began < 50ms) {
    if (done()) return;
    if (progress) progress();
    std::this_thread::yield();
  }
  for (std::chrono::microseconds patience = 500us;; patience = std::min(4 * patience, 50'000us)) {
    std::uint32_t posts = board_.posts();
    if (done()) return;
    if (progress) progress();
    if (Clock::now() - began > 300ms) vitals_.note_waiting();
    board_.wait(posts, patience);
  }
}

void WorkerHost::print(std::int64_t number, const std::string& text) {
  if (number < next_line_) return;
  next_line_ = number + 1;
  says::Line line{number, text};
  if (order_.saves) unlogged_lines_.note_line(line);
  tell(std::move(line));
}

void WorkerHost::finished(const job::Summary& summary) { trace("finished"); tell(says::Finished{summary}); }

}  // namespace tessel::node
