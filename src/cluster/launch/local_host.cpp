#include "cluster/launch/local_host.h"

#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/job/caller.h"
#include "cluster/checkpoint/shortcut.h"
#include "cluster/launch/ledger.h"
#include "cluster/node/workers/worker_messages.h"

namespace tessel::launch {

using namespace std::chrono_literals;
namespace says = node::says;

void give_rank_0_time(transport::Endpoint& endpoint) {
  const auto due = std::chrono::steady_clock::now() + node::kTimeForRankZero;
  for (; std::chrono::steady_clock::now() < due; std::this_thread::sleep_for(2ms))
    endpoint.progress();
}

LocalHost::LocalHost(const node::WorkerStart& start, job::Caller* caller,
                     std::filesystem::path directory, const job::Job& job,
                     const RestartPoints* points, job::Whereabouts& whereabouts)
    : rank_(start.index),
      channel_(start.channel.get()),
      last_line_(*start.last_line),
      caller_(caller),
      directory_(std::move(directory)),
      tiles_(tiles_of_worker(rank_, job.processes, job.tiles)),
      workers_(job.processes),
      may_go_on_(job.may_go_on),
      points_(points),
      whereabouts_(whereabouts),
      closing_(points ? points->lines_since_iteration() : job::ClosingLines{}),
      stored_(points ? points->latest().point() : job::Point()) {}

std::optional<std::vector<job::SavedImage>> LocalHost::restore() {
  if (!points_ || points_->latest().is_start()) return std::nullopt;
  return load_tiles(points_->path(), points_->latest(), tiles_);
}

std::span<const job::Change> LocalHost::changes() const {
  return points_ ? std::span(points_->changes()) : std::span<const job::Change>();
}

void LocalHost::applied(std::size_t change, std::int64_t iteration) {
  if (rank_ == 0) node::tell(channel_, says::Applied{change, iteration});
}

void LocalHost::running(std::int64_t /*iteration*/) {
  if (points_ && rank_ == 0) node::tell(channel_, says::Running{});
}

void LocalHost::note_trip(const job::LastTrip& trip) {
  if (std::exchange(closing_.trip, trip).saved_since != trip.saved_since && rank_ == 0)
    node::tell(channel_, says::Closing{{.trip = trip}});
}

void LocalHost::profiled(const job::Summary& so_far) {
  node::tell(channel_, says::Profiled{so_far});
}

job::Inputs LocalHost::known_inputs() {
  return points_ ? points_->inputs() : Ledger::find(directory_).inputs().read();
}

void LocalHost::read_input(const job::Input& input) try {
  if (points_) node::tell(channel_, says::Read{{input}});
  Ledger::find(directory_).inputs().add(input);
} catch (const std::runtime_error&) {
  // The command attends to trouble with its directory.
}

void LocalHost::drafts_in(const std::string& folder) {
  if (std::exchange(last_folder_, folder) != folder) node::tell(channel_, says::Drafting{folder});
}

void LocalHost::wrote(const std::vector<job::Output>& writes) {
  node::tell(channel_, says::Wrote{writes});
  const auto answer = encoding::decode<node::Published>(net::read_frame(channel_).value_or(""));
  if (!answer) throw WorldError("the command has gone");
  if (answer->is_mistake) throw UserError(answer->error);
  if (!answer->error.empty()) throw WorldError(answer->error);
}

void LocalHost::print(std::int64_t number, const std::string& line) {
  if (caller_) caller_->print(line);
  closing_ = {closing_.count + 1, closing_.bytes + std::ssize(line) + 1, number + 1, closing_.trip};
  node::tell(channel_, says::Line{number, caller_ ? "" : line});
}

void LocalHost::report(const UserError& error, transport::Endpoint& endpoint) const {
  give_rank_0_time(endpoint);
  node::tell(channel_, says::Failed{protocol::Fault::Kind::mistake, error.what(), last_line_});
  for (;; std::this_thread::sleep_for(2ms)) endpoint.progress();
}

void LocalHost::report(const runtime::Damage& damage) const {
  node::tell(channel_, node::says::Failed{protocol::Fault::Kind::trouble, damage.what()});
  while (true) ::pause();  // The command ends the run.
}

void LocalHost::end_iteration(std::int64_t iteration,
                              const std::function<job::Snapshot()>& snapshot,
                              const std::function<void()>&) {
  if (const auto point = points_ ? points_->board().end_iteration(rank_, iteration) : std::nullopt)
    store(*point, snapshot);
  if (rank_ != 0) return;
  closing_.count = closing_.bytes = 0;
  const auto now = std::chrono::steady_clock::now();
  if (now < next_report_) return;
  next_report_ = now + 200ms;
  node::tell(channel_, says::Reached{iteration});
}

void LocalHost::save_interim(job::Point point, const std::function<job::Snapshot()>& snapshot,
                             const std::function<void()>&) {
  store(points_->board().obey_at(rank_, point), snapshot);
}

std::optional<job::Point> LocalHost::next_shortcut(std::int64_t iteration) const {
  return checkpoint::next_shortcut(stored_, iteration);
}

bool LocalHost::is_save_overdue() const { return points_ && points_->board().is_overdue(rank_); }

void LocalHost::finished(const job::Summary& summary) {
  says::Finished message{summary};
  if (may_go_on_) message.summary.closing_lines = closing_;
  node::tell(channel_, message);
}

void LocalHost::store(const checkpoint::CheckpointId& point,
                      const std::function<job::Snapshot()>& snapshot) {
  const auto began = std::chrono::steady_clock::now();
  const auto on_large_file = std::signal(SIGXFSZ, SIG_IGN);
  stored_ = point.point();
  says::Stored stored{.since_iteration = closing_};
  try {
    if (!tile_writer_ || tile_writer_->epoch() != point.epoch)
      tile_writer_.emplace(points_->path(), checkpoint::CopyName{point.epoch, tiles_}, workers_);
    const job::Snapshot state = snapshot();
    stored.trip_start = state.trip_start;
    tile_writer_->write(stored_, state);
  } catch (const WorldError& trouble) {
    stored.error = trouble.what();
    tile_writer_.reset();
  }
  std::signal(SIGXFSZ, on_large_file);
  stored.took_ns = (std::chrono::steady_clock::now() - began) / 1ns;
  node::tell(channel_, stored);
}

}  // namespace tessel::launch
