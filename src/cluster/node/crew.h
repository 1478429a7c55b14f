#pragma once

#include <optional>

#include "cluster/net/background.h"
#include "cluster/node/blockage.h"
#include "cluster/node/copier.h"
#include "cluster/node/gauges.h"
#include "cluster/node/node.h"
#include "cluster/node/spawning/cores.h"
#include "cluster/node/spawning/worker_pool.h"
#include "cluster/node/stall_watch.h"
#include "cluster/node/workers/board.h"
#include "cluster/protocol/member.h"

namespace tessel::node {

/// A node's real workers: starts and watches them, and has their parcels copied.
class Crew final : public protocol::Crew {
 public:
  struct Setting {
    NodeOptions options;
    std::string job_name, machine;
    std::filesystem::path store;
    std::shared_ptr<Activity> activity;
    std::int64_t closings = 0;
    std::string job_key;
  };

  Crew(net::Loop& loop, Zygote& zygote, Setting setting, std::shared_ptr<CopyStore> copies)
      : loop_(loop),
        zygote_(zygote),
        setting_(std::move(setting)),
        copy_store_(std::move(copies)) {}

  void report_to(protocol::Member& member) { member_ = &member; }
  /// To be called every `protocol::kTickLength`.
  void tick();
  /// The machines to time a round trip to at this tick: each of a few in turn.
  std::set<protocol::Peer> next_to_time();
  void note_round_trip(const protocol::Peer& other, std::chrono::nanoseconds time);
  void note_room(std::optional<protocol::Needs> room) { room_ = room; }
  void take_delivery(const checkpoint::CopyName& copy, FileDescriptor socket, KeepLink keep);
  /// For when the job is over. Workers that were frozen may have woken and begun an output since
  /// the client cleared such files away, so this kills them and does it again.
  void disband(const protocol::JobTerms& job);

  void open(const protocol::Roster& roster, int seat, const protocol::JobTerms& job) override;
  void begin_copies(const checkpoint::CheckpointId& from, const protocol::Begin& begin) override;
  void start(const checkpoint::CheckpointId& from, const protocol::Begin& begin) override;
  void introduce(const protocol::Listing& listing) override;
  void release(const protocol::Gate& gate) override;
  void guard(const protocol::Guard& guard) override;
  void send_copies_to(const protocol::Seat& partner) override;
  void stop_guarding() override { epoch_->copier->stop_guarding(); }
  std::int64_t hold() override;
  void forget_lines(std::int64_t logged) override;
  void note_lines_out(std::int64_t count) override;
  void note_reception(const protocol::Recipient& recipient) override;
  void close() override;
  void dismiss() override { workers_.reset(); }
  std::int64_t iteration() override;
  job::SourceSpot spot() override;
  job::MembersProgress members() override;
  protocol::Needs needs() override;
  std::optional<protocol::Needs> room() override { return room_; }
  bool was_idle() override;
  std::vector<int> awaited_ranks() override;
  std::vector<protocol::Stall> stalls() override { return epoch_->stalls; }
  int blocked_s() override { return epoch_->blocked_s; }
  bool lacks_copies() override { return epoch_->copier && epoch_->copier->lacks_copies(); }
  std::optional<protocol::Health> health() override;

 private:
  /// All that lasts for one epoch.
  struct EpochState {
    const protocol::Roster& roster;
    int seat;
    const protocol::JobTerms& job;
    Gauges gauges;
    CoreClaim cores;
    std::unique_ptr<Copier> copier;
    std::shared_ptr<Board> board;
    bool has_workers = false;
    std::vector<protocol::WorkerContact> listening;
    int running = 0;
    protocol::PrintedLines lines;
    std::optional<says::Failed> mistake;  // It waits for the lines that come before it.
    net::Wait coming_failure;
    std::uint64_t archive_reads = 0;  // At the last tick.
    int archive_silence = 0;
    Blockage blockage{Blockage::Spins::count_as_sleep};
    StallWatch stall_watch;
    std::vector<protocol::Stall> stalls;
    net::Wait next_look;
    std::int64_t looks = 0, iteration_at_look = 0;
    int blocked_s = 0;
    std::chrono::steady_clock::time_point last_tick = std::chrono::steady_clock::now();
    int ticks_to_wake = 0;
  };

  WorkerOrder order_for(const checkpoint::CheckpointId& from, const protocol::Begin& begin) const;
  void start_workers(const checkpoint::CheckpointId& from, const protocol::Begin& begin);
  void open_copier(const protocol::Guard& guard, const protocol::BulkAddress& partner);
  void stand_by();
  void keep_or_renew_workers(job::Point origin);
  void hear(int index, WorkerMessage message);
  void take_line(says::Line line);
  void flush_lines();
  void fail(protocol::Fault::Kind kind, std::string text);
  void check_keys();
  void renew_lease();
  void look_around_each_second();
  void watch_workers();
  void watch_for_stalls();
  void watch_disk();
  void watch_archive();
  collectives::Run ranks() const { return epoch_->roster.ranks_of(epoch_->seat); }
  int count() const { return epoch_->has_workers ? ranks().size() : 0; }  // Of workers that run.
  int rank_of(int index) const { return ranks().begin + index; }

  net::Loop& loop_;
  Zygote& zygote_;
  std::optional<protocol::Needs> room_;
  Setting setting_;
  std::shared_ptr<CopyStore> copy_store_;
  std::string draft_mark_ = setting_.job_name + unique_suffix();
  protocol::Member* member_ = nullptr;
  std::optional<EpochState> epoch_;
  /// They lead to the partner with this token.
  std::shared_ptr<std::vector<FileDescriptor>> idle_links_;
  std::string last_partner_;
  std::optional<WorkerPool> workers_;
  std::optional<net::BackgroundThread> key_checker_;
  job::Point last_origin_;
  int epochs_from_there_ = 0;  // That these workers have been called to.
  protocol::Recipient reception_;
  std::map<protocol::Epoch, std::string> piece_folders_;  // Where each may have left drafts.
  std::uint64_t operations_at_heartbeat_ = 0, operations_at_tick_ = 0;
  int disk_silence_ = 0;
  std::size_t round_trips_ = 0;
};

}  // namespace tessel::node
