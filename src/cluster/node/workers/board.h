#pragma once

#include <atomic>
#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"
#include "cluster/checkpoint/stager.h"
#include "cluster/protocol/pacing.h"
#include "cluster/protocol/roster.h"

namespace tessel::node {

/// What a worker hands over at a snapshot, one after another.
struct Staged {
  checkpoint::Parcel parcel;
  checkpoint::Shelf shelf;
  protocol::Pace pace;  // With its last.
  TESSEL_FIELDS(parcel, shelf, pace)
};

/// The memory that a node shares with its workers for one epoch. It is a sparse memory file, with
/// one region for the notices below, one for the addresses of other ranks, and one for each worker
/// to stage its checkpoints in. A worker's iteration costs it one store and a few loads here.
class Board {
 public:
  /// Written by one worker, and read by the node.
  struct alignas(64) Vitals {
    std::atomic<std::int64_t> iteration;
    std::atomic<std::int64_t> last_waiting_ns;  // When it last found itself in a long wait.
    std::atomic<int> awaited_rank;
    /// From the end of its first iteration to that of its last: in all, and in waits.
    std::atomic<double> iterated_s, waited_s;
    job::Whereabouts whereabouts;
    std::atomic<std::uint64_t> peak_memory_bytes;  // At its last snapshot.
    std::atomic<std::uint32_t> parcels;  // That it has posted, and the node has not taken.
    std::atomic<std::uint32_t>
        lent_slots;                   // A bit for each of its ring's that the node still reads.
    std::atomic<std::uint32_t> bell;  // Of the lane with this worker's number.

    void note_waiting(int rank = -1);
    void note_end();  // It counts as waiting from now on. The node notes this of a dead one.
    bool is_waiting() const;
  };

  /// For the node. `workers` are its own, and `ranks` those of the whole job. `pinned` says that
  /// each worker has cores to itself.
  Board(int workers, int ranks, bool pinned);
  /// For a worker.
  Board(FileDescriptor file, int workers, int ranks);

  int workers() const { return workers_; }
  bool pinned() const;
  int descriptor() const { return file_.get(); }
  Vitals& vitals(int worker) const;
  /// Where in the file a worker packs its checkpoints, and how many bytes it has there.
  std::uint64_t staging_offset(int worker) const { return (2 + worker) * region_bytes_; }
  std::uint64_t staging_bytes() const { return region_bytes_ / 2; }

  void post_gate(const protocol::Gate& gate);
  protocol::Gate gate() const;
  /// As protocol::Crew::hold.
  std::int64_t close_gate();
  std::chrono::steady_clock::time_point gate_posted() const;

  /// Worker w's parcels are served by the node's lane w modulo this; see copier.h.
  int lanes() const;
  void post_parcel(int worker, const Staged& staged);
  /// Waits for a worker of this lane to post one. Nothing after `close_lanes`.
  std::optional<int> await_parcel(int lane) const;
  Staged take_parcel(int worker);
  void return_slot(int worker, int slot);
  void close_lanes();

  /// The node posts this while it is awake and up to date. Workers that thaw before it has read of
  /// a stop then begin no iteration.
  void post_lease(std::chrono::steady_clock::time_point end);
  std::chrono::steady_clock::time_point end_of_lease() const;

  /// Its workers leave the epoch at their next wait or iteration.
  void post_end();
  const std::atomic<bool>& is_over() const;

  /// The machine's store has the checkpoint from which its workers resume.
  void post_copy_is_ready();
  bool copy_is_ready() const;

  void post_logged_lines(std::int64_t count);
  std::int64_t logged_lines() const;

  void post_addresses(int first_rank, const std::vector<std::string>& addresses);
  /// Nothing until it has been posted.
  std::optional<std::string> address_of(int rank) const;

  /// Where the submitter takes outputs now. Empty if the node has not heard.
  void post_reception(const protocol::Recipient& recipient);
  protocol::Recipient reception() const;

  /// To wait for a post: read `posts`, test, and then `wait` with what was read.
  std::uint32_t posts() const;
  void wait(std::uint32_t posts, std::chrono::microseconds patience) const;

 private:
  struct Notices;
  struct Entry;
  Notices& notices() const;
  Entry& entry(int rank) const;
  void wake_workers();

  FileDescriptor file_;
  int workers_;
  /// The file is equal regions, mostly holes: one for the notices, one for the addresses, and one
  /// for each worker, whose second half lists its parcels.
  std::uint64_t region_bytes_;
  checkpoint::SharedMapping memory_;
  std::uint64_t addresses_end_;
  /// By worker: how many bytes of this checkpoint's `Staged` this process has posted, or taken.
  std::vector<std::uint64_t> parcels_end_;
};

}  // namespace tessel::node
