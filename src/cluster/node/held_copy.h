#pragma once

#include <shared_mutex>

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
  /// An epoch that adopts a copy takes over what that is still owed.
  std::map<checkpoint::CopyName, std::shared_ptr<checkpoint::Backlog>> backlogs;
  std::mutex backlogs_mutex;
};

/// What is free on the store's disks, with what its old copies take. It may block.
std::uint64_t room_for_copies(const CopyStore& store);

/// One of a holder's two copies, during one epoch. Any thread may call it. Most calls block.
///
/// It takes optional parts only while the disks have ample room, and gives them all up if either
/// copy finds a disk full.
class HeldCopy {
 public:
  using Use = checkpoint::CopyWriter::Use;

  HeldCopy(std::shared_ptr<CopyStore> store, checkpoint::CopyName name);
  /// The holder's other copy, which must last as long.
  void share_disks_with(HeldCopy& other) { other_ = &other; }

  const checkpoint::CopyName& name() const { return name_; }
  checkpoint::CopyWriter& writer() { return *writer_; }

  /// What it has claimed of the disks at the last save, apart from optional parts.
  std::uint64_t claimed_bytes() const { return claimed_bytes_; }

  /// Adopts or gathers the checkpoint from which the epoch begins, unless that is the job's start.
  /// `origins` are tried after this machine's own files. Optional parts are left for
  /// `fetch_the_rest`.
  void begin(const checkpoint::CheckpointId& from, checkpoint::Origins origins, Use use,
             const std::function<void()>& after_each_part);
  /// True once.
  bool is_first_save() { return !has_saved_.exchange(true); }
  /// To be called after that save.
  void fetch_the_rest();
  /// Queues a parcel for the disk, once `begin` has returned.
  void add(const checkpoint::Parcel& parcel, std::span<const std::byte> bytes,
           const std::shared_ptr<const void>& owner);
  /// Writes from the queue until a checkpoint is synced, and gives its point. Nothing once it
  /// is closed. Throws `DiskTrouble`.
  std::optional<job::Point> write_until_synced();
  /// No write begins after this. It does not block.
  void close();
  /// Closes it, and removes its files.
  void discard();

 private:
  std::optional<checkpoint::Planner> adopt();
  std::shared_ptr<checkpoint::Backlog> take_over(std::shared_ptr<checkpoint::Backlog> gathered);
  void plan_the_rest(const std::shared_ptr<checkpoint::Backlog>& backlog,
                     std::vector<checkpoint::Origin> origins);
  void settle(const checkpoint::Owed& owed, std::span<const std::byte> bytes);
  bool write(std::span<const checkpoint::Write> run, Use use = Use::later);
  void reserve_for(const checkpoint::Write& last);
  std::uint64_t wanted_bytes() const;
  bool admit_optional(std::uint64_t bytes, job::Point point);
  void give_up_optional();
  bool holds_too_much() const;
  void give_up_unused();
  void reclaim(job::Point writing, checkpoint::CopyWriter::Need need);
  std::filesystem::path file() const { return store_->directory / name_.file_name(); }
  void expect_open() const;

  const std::shared_ptr<CopyStore> store_;
  const checkpoint::CopyName name_;
  checkpoint::CheckpointId from_;
  checkpoint::WriteQueue queue_;
  const std::shared_ptr<checkpoint::CopyWriter> writer_;  // Only this writes with it.
  std::atomic<bool> is_closed_ = false, is_beginning_ = true, has_saved_ = false;
  HeldCopy* other_ = nullptr;
  std::atomic<std::uint64_t> claimed_bytes_ = 0, gathered_bytes_ = 0, optional_bytes_ = 0;
  std::atomic<bool> takes_optional_ = true, has_holes_ = false;
  std::function<void()> the_rest_;

  std::mutex planning_;
  std::optional<checkpoint::Planner> planner_;
};

}  // namespace tessel::node
