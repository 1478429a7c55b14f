#pragma once

#include <chrono>
#include <filesystem>
#include <optional>

#include "base/job/host.h"
#include "cluster/launch/restart/points.h"
#include "cluster/launch/restart/tiles.h"
#include "cluster/node/spawning/zygote.h"
#include "comm/transport/endpoint.h"
#include "runtime/damage.h"

namespace tessel::launch {

/// The first failure that is reported ends all the workers. Rank 0 may have the same one, and
/// removes its drafts on the way to reporting it.
void give_rank_0_time(transport::Endpoint& endpoint);

/// One machine cannot save anything, so its workers' host passes reports on, and at most writes
/// restart points. `points` is the command's, as it was when the workers were forked.
class LocalHost final : public job::Host {
 public:
  LocalHost(const node::WorkerStart& start, job::Caller* caller, std::filesystem::path directory,
            const job::Job& job, const RestartPoints* points, job::Whereabouts& whereabouts);

  std::optional<std::vector<job::SavedImage>> restore() override;
  bool takes_snapshots() const override { return points_ != nullptr; }
  bool saves() const override { return false; }
  std::span<const job::Change> changes() const override;
  void applied(std::size_t change, std::int64_t iteration) override;
  void running(std::int64_t iteration) override;
  job::Whereabouts* whereabouts() override { return caller_ ? nullptr : &whereabouts_; }
  job::Caller* caller() override { return caller_; }
  void profiled(const job::Summary& so_far) override;
  bool lists_inputs() const override { return !directory_.empty() && !caller_; }
  job::Inputs known_inputs() override;
  void read_input(const job::Input& input) override;
  void drafts_in(const std::string& folder) override;
  void wrote(const std::vector<job::Output>& writes) override;
  void print(std::int64_t number, const std::string& line) override;
  void passed_line(std::int64_t number) override { last_line_ = number; }

  /// For a rank other than 0, which may still need this one's messages to get as far.
  [[noreturn]] void report(const UserError& error, transport::Endpoint& endpoint) const;
  [[noreturn]] void report(const runtime::Damage& damage) const;

  void end_iteration(std::int64_t iteration, const std::function<job::Snapshot()>& snapshot,
                     const std::function<void()>&) override;
  void save_interim(job::Point point, const std::function<job::Snapshot()>& snapshot,
                    const std::function<void()>&) override;
  std::optional<job::Point> next_shortcut(std::int64_t iteration) const override;
  bool is_save_overdue() const override;
  void note_trip(const job::LastTrip& trip) override;
  void finished(const job::Summary& summary) override;

 private:
  void store(const checkpoint::CheckpointId& point, const std::function<job::Snapshot()>& snapshot);

  int rank_, channel_;
  volatile std::int64_t& last_line_;
  job::Caller* caller_;
  std::filesystem::path directory_;  // The job's, if it has one.
  checkpoint::TileRun tiles_;
  int workers_;
  bool may_go_on_;  // As in job::Job.
  const RestartPoints* points_;
  job::Whereabouts& whereabouts_;
  job::ClosingLines closing_;  // Those since the last iteration ended.
  job::Point stored_;          // Where it last tried to make a restart point, or resumed.
  std::optional<TileWriter> tile_writer_;
  std::string last_folder_;
  std::chrono::steady_clock::time_point next_report_;
};

}  // namespace tessel::launch
