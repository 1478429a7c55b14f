#pragma once

#include <filesystem>

#include "cluster/checkpoint/bulk.h"
#include "cluster/net/loop.h"
#include "cluster/node/copy_links.h"
#include "cluster/node/held_copy.h"
#include "cluster/node/workers/board.h"
#include "cluster/protocol/messages.h"

namespace tessel::node {

/// Makes a machine's copies during one epoch. Its own workers' parcels go to its disk and to its
/// partner at the same time, and the writes that come from its ward go to its disk too.
///
/// Workers move in step, so whatever interrupts one holds up all. The work is therefore cut into
/// lanes, each with a thread that a worker wakes to send its parcel, and one that receives: all
/// workers are then interrupted at the same moment, and briefly. See journal/checkpoint-speed.md.
///
/// Destroying it does not wait for the threads, which may be stuck in a slow disk or a file server.
/// They begin no further write.
class Copier {
 public:
  struct Setting {
    std::shared_ptr<CopyStore> store;
    checkpoint::CopyName own, guarded;
    protocol::BulkAddress partner, ward;
    /// To the partner, from the last epoch. The copier takes them, and leaves its own at its end.
    std::shared_ptr<std::vector<FileDescriptor>> idle_links;
  };
  /// Where the checkpoint is from which an epoch begins.
  struct Whereabouts {
    checkpoint::CheckpointId from;
    std::vector<protocol::CopySource> sources;  // Other machines.
    std::string archive;                        // The job's directory there, or empty.
    int all_tiles = 0;
    bool is_archived = false;  // It has been seen there.
  };
  /// These are called on the loop, and not after the copier is destroyed.
  struct Handlers {
    std::function<void(checkpoint::TileRun, job::Point, protocol::Pace)> on_synced;
    std::function<void(protocol::Fault::Kind, std::string)> on_failure;
  };

  Copier(net::Loop& loop, Setting setting, Handlers handlers);
  ~Copier();

  /// The epoch has begun. Comes by both copies of that checkpoint. Until then nothing is written.
  void begin(Whereabouts whereabouts);
  /// Tells the workers on `board` when they can load, and saves the parcels that they post.
  void serve(std::shared_ptr<Board> board);
  /// From the next save on, its workers' parcels go there, and not to the partner. Once at most.
  void send_to(const protocol::BulkAddress& stand_in);
  /// No more come from its ward. That copy is removed after the next `note_saved` but one.
  void stop_guarding();
  void note_saved(job::Point point);
  /// Whether it is still coming by the copy that its workers wait for.
  bool is_restoring() const;
  std::uint64_t scratch_bytes() const;
  /// Rises while that is read from the archive, and is else 0.
  std::uint64_t archive_reads() const;
  /// Takes a connection that delivers `copy`, unless that is not the one it guards.
  void receive(const checkpoint::CopyName& copy, FileDescriptor socket, KeepLink keep);
  /// Has a thread write anew any file of the two copies that was removed. See CopyWriter::mend.
  void look_at_copies();
  /// Whether one was, and is not mended yet.
  bool lacks_copies() const;

 private:
  class Shared;
  std::shared_ptr<Shared> shared_;
};

}  // namespace tessel::node
