// What the protocol asks of the world. A node does these things with sockets, disks and processes,
// and the simulator pretends to. No call blocks, and none calls back into the protocol before it
// has returned.
#pragma once

#include <functional>

#include "cluster/protocol/messages.h"

namespace tessel::protocol {

class Messenger {
 public:
  virtual ~Messenger() = default;
  /// `to` may be the sender itself.
  virtual void send(const Peer& to, Message message) = 0;
  /// A few addresses from the job's directory, the client's among them.
  virtual std::vector<Peer> look_up() = 0;
  /// The node that this one should ask first, if the job is large. That one has no usher itself.
  virtual Peer usher() { return {}; }
  /// Closes the connection, if there is one. No message is lost, and the next makes another.
  virtual void hang_up(const Peer& /*peer*/) {}
};

/// A machine's store. Operations take effect in the order of the calls. A failure is given as a
/// sentence, and is otherwise empty.
class Disk {
 public:
  virtual ~Disk() = default;

  struct Written {
    std::string error;
    std::vector<Holding> holdings;  // After `write_hard_state`.
  };
  using OnWritten = std::function<void(Written)>;

  /// These two call back once what they wrote is synced.
  virtual void write_hard_state(const checkpoint::HardState& hard_state, OnWritten then) = 0;
  /// Makes the record name `checkpoint`.
  virtual void write_commit(const CheckpointId& checkpoint, OnWritten then) = 0;
  struct Watch {
    std::function<void()> on_progress;  // As long as it gets on.
    /// If this is given, and there is memory to spare beside the workers', it takes the tiles into
    /// memory and calls this. The store's copy may then be overwritten.
    std::function<void()> on_set_aside;
    std::uint64_t workers_bytes = 0;
  };
  /// Copies these tiles to the job's shared directory, and leaves `kept` there. It may never call
  /// back, and holds up no other operation. A call without `on_set_aside` ends those that had one.
  virtual void archive(const JobTerms& job, const CheckpointId& checkpoint, TileRun tiles,
                       const CheckpointId& kept, Watch watch, OnWritten then) = 0;
  /// Sooner or later removes the copies of the epochs first <= e < end.
  virtual void prune(Epoch first, Epoch end) = 0;
};

/// What a client uses of the submitter's disks. Failures are given as by `Disk`.
class ClientDisk {
 public:
  virtual ~ClientDisk() = default;

  /// Calls back once it is synced. One call at a time.
  virtual void remember(const Memory& memory, std::function<void(std::string error)> then) = 0;
  /// What coordinators and `tessel status` have noted there by now. This one waits for the disk,
  /// and throws a WorldError if that fails.
  virtual Unheard notes() = 0;
  /// Gives the checkpoints that seem whole in the archive. It may never call back.
  virtual void list_archive(
      std::function<void(std::vector<CheckpointId>, std::string error)> then) = 0;
};

/// A machine's workers, and the copying of their tiles. What they do comes back through the
/// `Member`'s methods, and nothing more comes after `close`.
class Crew {
 public:
  virtual ~Crew() = default;

  /// From now on, takes copies from its ward.
  virtual void open(const Roster& roster, int seat, const JobTerms& job) = 0;
  /// The epoch has begun, and it saves. Every holder hears so, and one with workers before `start`.
  virtual void begin_copies(const CheckpointId& /*from*/, const Begin& /*begin*/) {}
  virtual void start(const CheckpointId& from, const Begin& begin) = 0;
  /// Comes at most once for each seat, asked for or not, and for a seat with workers after `start`.
  virtual void introduce(const Listing& listing) = 0;
  virtual void release(const Gate& gate) = 0;
  /// Makes a spare take copies, which it stores after `begin_copies`.
  virtual void guard(const Guard& guard) = 0;
  /// These two come between two saves, and hold from the next on.
  virtual void send_copies_to(const Seat& partner) = 0;
  virtual void stop_guarding() = 0;
  /// Closes the gate until the next `release`. Returns an iteration that no worker can then pass.
  virtual std::int64_t hold() = 0;
  virtual void forget_lines(std::int64_t logged) = 0;
  /// So many printed lines have reached the coordinator.
  virtual void note_lines_out(std::int64_t /*count*/) {}
  /// As `JobTerms::reception`, which changes with each client.
  virtual void note_reception(const Recipient& /*recipient*/) {}
  /// The workers leave the epoch. They may stand by for the next, with what does not change.
  virtual void close() = 0;
  /// Kills them, since no other epoch is coming. Only after `close`.
  virtual void dismiss() {}

  /// The iteration that all its workers have completed.
  virtual std::int64_t iteration() = 0;
  /// Whether workers and disk have done nothing but wait for other machines since the last call.
  virtual bool was_idle() = 0;
  /// Some of the ranks that its workers are waiting for, or have lost contact with.
  virtual std::vector<int> awaited_ranks() = 0;
  /// For how long some worker has waited in vain, but not for another worker.
  virtual int blocked_s() = 0;
  /// Whether a file of its copies was removed and is not written anew yet, as of its last look.
  virtual bool lacks_copies() = 0;
  virtual std::vector<Stall> stalls() { return {}; }
  virtual Needs needs() { return {}; }
  /// The scratch and memory that the machine has for the job, if that is known. In any phase.
  virtual std::optional<Needs> room() = 0;
  /// Where rank 0 is in the program, if it is on this machine.
  virtual job::SourceSpot spot() { return {}; }
  virtual job::MembersProgress members() { return {}; }
  /// Nothing in the first seconds of an epoch.
  virtual std::optional<Health> health() = 0;
};

struct World {
  Messenger& messenger;
  Disk& disk;
  Crew& crew;
};

}  // namespace tessel::protocol
