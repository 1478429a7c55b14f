#pragma once

#include <condition_variable>
#include <shared_mutex>

#include "cluster/checkpoint/bulk.h"
#include "cluster/checkpoint/gathering.h"
#include "cluster/checkpoint/open_copies.h"
#include "cluster/checkpoint/write_queue.h"
#include "cluster/node/activity.h"

namespace tessel::node {

/// This machine's store cannot be written.
struct DiskTrouble : WorldError {
  using WorldError::WorldError;
};

/// What all the copies of a node share, in every epoch.
struct CopyStore {
  std::filesystem::path directory;
  std::vector<std::filesystem::path> other_disks;
  std::shared_ptr<Activity> activity;
  /// Shared by whoever writes. A thread of an epoch that has ended may still be in a slow write, so
  /// a later epoch takes this once before it adopts a file.
  std::shared_mutex writing;
  std::mutex reclaiming;  // No file is adopted while it is being trimmed.
  checkpoint::OpenCopies open;
};

/// One of a holder's two copies, during one epoch. Any thread may call it. Most calls block.
class HeldCopy {
 public:
  HeldCopy(std::shared_ptr<CopyStore> store, checkpoint::CopyName name);

  const checkpoint::CopyName& name() const { return name_; }
  checkpoint::CopyWriter& writer() { return *writer_; }

  /// What it has claimed of the disks at the last save.
  std::uint64_t claimed_bytes() const { return claimed_bytes_; }

  /// Adopts or gathers the checkpoint from which the epoch begins, unless that is the job's start.
  /// `origins` are tried after this machine's own files.
  void begin(const checkpoint::CheckpointId& from, checkpoint::Origins origins,
             const std::function<void()>& after_each_part);
  /// Queues a parcel for the disk, once `begin` has returned. A checkpoint overwrites the one
  /// before the last, so its parcels are kept in memory until `note_saved` has been called for the
  /// last.
  void add(const checkpoint::Parcel& parcel, std::span<const std::byte> bytes,
           const std::shared_ptr<const void>& owner);
  /// It does not wait for the disk.
  void note_saved(std::int64_t iteration);
  /// Writes from the queue until a checkpoint is synced, and gives its iteration. Nothing once it
  /// is closed. Throws `DiskTrouble`.
  std::optional<std::int64_t> write_until_synced();
  /// No write begins after this. It does not block.
  void close();

 private:
  std::optional<checkpoint::Planner> adopt();
  std::vector<checkpoint::Write> plan_waiting();
  bool write(std::span<const checkpoint::Write> run);
  void reserve_for(const checkpoint::Write& last);
  void reclaim(std::int64_t writing);
  void expect_open() const;

  const std::shared_ptr<CopyStore> store_;
  const checkpoint::CopyName name_;
  checkpoint::CheckpointId from_;
  checkpoint::WriteQueue queue_;
  const std::shared_ptr<checkpoint::CopyWriter> writer_;  // Only this writes with it.
  std::atomic<bool> is_closed_ = false;
  std::atomic<std::uint64_t> claimed_bytes_ = 0;

  std::mutex planning_;
  std::condition_variable begun_;
  std::optional<checkpoint::Planner> planner_;
  std::optional<std::int64_t> unsaved_;  // The iteration that is being written, until it is saved.
  std::vector<checkpoint::bulk::Delivery> waiting_;  // In the order of their coming.
};

}  // namespace tessel::node
