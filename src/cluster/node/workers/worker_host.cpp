#include "cluster/node/workers/worker_host.h"

#include <fmt/format.h>

#include <thread>

#include "runtime/memory_limit.h"

namespace tessel::node {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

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
        line_to_submitter());
  return &*sender_;
}

files::Lender* WorkerHost::lender() {
  if (job_.submitter.addresses.empty()) return nullptr;
  if (!borrower_) borrower_.emplace(job_, line_to_submitter());
  return &*borrower_;
}

SubmitterLine WorkerHost::line_to_submitter() const {
  return {job_, directory(), [this] { return board_.reception(); }};
}

InputList WorkerHost::input_list() const {
  return InputList(directory().folder(), SharedList::Writer::worker);
}

void WorkerHost::read_inputs(const job::Inputs& inputs) {
  constexpr std::size_t kBatch = 256;
  says::Read batch;
  for (const auto& [name, input] : inputs) {
    if (!listed_.contains(name)) input_list().add(input);
    batch.inputs.push_back(input);
    if (batch.inputs.size() == kBatch) tell(std::exchange(batch, {}));
  }
  if (!batch.inputs.empty()) tell(batch);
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
  if (std::exchange(images_, std::nullopt)) {
    stager_.stage_loaded(*this);
    trickle_.note_recovery(Seconds(Clock::now() - born_).count());
  }
  for (const says::Line& line : std::exchange(saved_lines_, {})) print(line.number, line.text);
  tell(says::Running{});
  if (order_.saves) wait_until([&] { return board_.gate().next_save > iteration; }, nullptr);
  computing_since_ = Clock::now();
}

void WorkerHost::end_iteration(std::int64_t iteration,
                               const std::function<job::Snapshot()>& snapshot,
                               const std::function<void()>& progress) {
  vitals_.iteration = iteration;
  if (!order_.saves) return;
  auto may_go_on = [&] {
    protocol::Gate gate = board_.gate();
    if (gate.next_save == iteration && staged_ < iteration) {
      progress_ = progress;
      stage(iteration, snapshot);
    }
    return !gate.holds(iteration);
  };
  if (may_go_on()) return;
  Clock::time_point held = Clock::now();
  wait_until(may_go_on, progress);
  computing_since_ =
      computing_since_ > held ? Clock::now() : computing_since_ + (Clock::now() - held);
}

void WorkerHost::stage(std::int64_t iteration, const std::function<job::Snapshot()>& snapshot) {
  Clock::time_point began = Clock::now();
  job::Snapshot state = snapshot();
  if (rank_ == 0) unlogged_lines_.add_to(state.images.front(), board_.logged_lines());
  pace_ = {Seconds(began - computing_since_).count() / (iteration - staged_)};
  if (const auto before = std::exchange(last_snapshot_, began)) {
    const double save_s = Seconds(board_.gate_posted() - *before).count();
    const std::uint64_t bytes = staged_bytes_ + optional_bytes_;
    trickle_.note_save(bytes, optional_bytes_, save_s);
    pace_.save_s = save_s * staged_bytes_ / std::max<std::uint64_t>(1, bytes);
  }
  pace_.into_pass = iteration - state.passes.last_end;
  pace_.pass_length = state.passes.last_length;
  staged_bytes_ = optional_bytes_ = 0;
  required_since_ = began;
  stager_.stage(iteration, state, *this, trickle_.allowance(Seconds(began - born_).count()));
  staged_ = iteration;
  computing_since_ = Clock::now();
}

bool WorkerHost::has_room_for(std::uint64_t bytes) {
  return runtime::has_memory_to_spare(bytes, order_.workers_on_host);
}

void WorkerHost::post(checkpoint::Parcel parcel, const checkpoint::Shelf& shelf) {
  (parcel.is_optional() ? optional_bytes_ : staged_bytes_) += parcel.bytes;
  if (parcel.is_optional()) required_since_ = Clock::now();
  if (parcel.tiles > 0 && staged_bytes_ > 0) {
    (pace_.into_pass == 0 ? bytes_at_pass_end_ : bytes_elsewhere_) = staged_bytes_;
    if (bytes_elsewhere_ > 0) pace_.share_at_pass_end = bytes_at_pass_end_ / bytes_elsewhere_;
  }
  if (parcel.tiles > 0)
    vitals_.peak_memory_bytes = runtime::peak_memory_bytes() + stager_.memory_to_come();
  if (last_snapshot_) pace_.staging_s = Seconds(Clock::now() - required_since_).count();
  board_.post_parcel(index_, {std::move(parcel), shelf, pace_});
}

void WorkerHost::await_slot(int slot) {
  wait_until([&] { return (vitals_.lent_slots >> slot & 1) == 0; }, progress_);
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

void WorkerHost::finished(const job::Summary& summary) { tell(says::Finished{summary}); }

}  // namespace tessel::node
