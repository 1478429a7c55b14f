// A machine's store for one job, SCRATCH/job-NAME:
//
//   pledge.0, pledge.1   its name, its promise and its record; written up to thrice an epoch
//   commit.0, commit.1   the checkpoint that the record names now; written at each save
//   job                  where the job's directory is, for node/litter.h
//   stop                 the node's own note of an `UnheardStop`
//   epoch-*.copy         see copy.h
#pragma once

#include <filesystem>
#include <span>

#include "base/own_folder.h"
#include "cluster/checkpoint/copy.h"
#include "cluster/checkpoint/slot_pair.h"

namespace tessel::checkpoint {

/// For one thread at a time. Writes are synced when they return, or throw a WorldError.
class Store {
 public:
  /// Reads what is there, and changes nothing. A store without an intact hard state is a new one.
  explicit Store(std::filesystem::path directory);

  static std::filesystem::path directory_of(const std::filesystem::path& scratch,
                                            const std::string& job_name);
  /// Makes the directory, and keeps other nodes out of it for as long as the result is open.
  /// Throws a UserError if that cannot be done.
  [[nodiscard]] static OwnFolder occupy(const std::filesystem::path& directory);

  const std::filesystem::path& directory() const { return directory_; }
  /// As it was found.
  const HardState& hard_state() const { return hard_state_; }
  /// Its hard state is intact, but in the format of another build.
  bool is_foreign() const;
  std::vector<Holding> holdings() const;

  void write(const HardState& hard_state);
  void commit(const CheckpointId& checkpoint);
  /// Writes anew whichever of those two a cleaner of old files has removed.
  void mend();
  bool needs_mending() const { return hard_states_.is_removed() || commits_.is_removed(); }

 private:
  void put(SlotPair& pair, const std::string& value);

  std::filesystem::path directory_;
  SlotPair hard_states_, commits_;
  HardState hard_state_;
  std::optional<OwnFolder> synced_folder_;  // It stays open, so that no other can have its inode.
};

/// It follows no link, which in a store that has been copied may lead to the original's stripes.
void remove_copy(const std::filesystem::path& file,
                 std::span<const std::filesystem::path> other_disks);
/// Removes the copies of the epochs first <= e < end. Any thread may call it.
void prune(const std::filesystem::path& directory,
           std::span<const std::filesystem::path> other_disks, Epoch first, Epoch end);

}  // namespace tessel::checkpoint
