// Everything that nodes and clients say to one another.
//
// Messages from one peer to another arrive in order. If one is lost, its sender is told that the
// peer was lost, and the receiver may be told too.
#pragma once

#include <optional>
#include <variant>

#include "cluster/protocol/pacing.h"
#include "cluster/protocol/reports.h"
#include "cluster/protocol/roster.h"

namespace tessel::protocol {

// Finding a coordinator. Nothing here is durable, and no promise rests on it.

/// Of two coordinators that meet, the one with the lesser claim gives way.
struct Claim {
  bool working = false;    // It has begun an epoch, so it had a majority.
  bool ready = false;      // It could begin one beside a client, so clients should go to it.
  std::int64_t saved = 0;  // If it works: after an even split, the side that got further wins.
  std::uint32_t term = 0;  // Grows with the epochs, so a successor outranks those of the past.
  Peer coordinator;
  std::uint64_t terms = 0;  // The hash of its JobTerms.
  auto operator<=>(const Claim&) const = default;
  TESSEL_FIELDS(working, ready, saved, term, coordinator, terms)
};

/// Asks who coordinates. A coordinator answers with `Invitation`, and anyone else with `Redirect`.
struct FindCoordinator {
  bool wants_job = false;  // The sender is a node that has not been given the job.
  TESSEL_FIELDS(wants_job)
};
/// The sender does not coordinate, or no longer does. It names the one that it knows of, if any.
struct Redirect {
  Peer coordinator;
  bool from_client = false;
  bool has_job = true;   // The sender has been given the job.
  bool resigns = false;  // It is slow, so an heir is to take over, although nothing has failed.
  TESSEL_FIELDS(coordinator, from_client, has_job, resigns)
};
/// A client that knows of no coordinator hands the job to a node, which becomes one.
struct SubmitJob {
  JobTerms job;
  TESSEL_FIELDS(job)
};
/// A coordinator offers itself. Nodes answer with `Join`, and clients with `Attach`.
struct Invitation {
  Claim claim;
  TESSEL_FIELDS(claim)
};
struct Join {
  NodeProfile profile;
  Epoch promised;
  TESSEL_FIELDS(profile, promised)
};

// Heartbeats.

struct Heartbeat {
  Claim claim;
  std::int64_t iteration = 0, saved = 0, logged_lines = 0, printed_lines = 0;
  bool probe = false;  // All workers are waiting, so test the links between machines.
  bool computing = false;
  int followers = 0;            // So that a successor knows how many to wait for.
  std::vector<Peer> newcomers;  // For the heirs: whom to call besides those in the roster.
  TESSEL_FIELDS(claim, iteration, saved, logged_lines, printed_lines, probe, computing, followers,
                newcomers)
};
/// A node's answer to a heartbeat.
struct HeartbeatReply {
  Epoch epoch;
  std::int64_t iteration = 0;  // That all its workers have completed.
  bool idle = false;           // They have done nothing but wait since the last heartbeat.
  std::vector<int> awaited;    // Some of the ranks that they wait for.
  std::optional<Health> health;
  TESSEL_FIELDS(epoch, iteration, idle, awaited, health)
};
/// Tests a link. The receiver sends it back as an answer.
struct Ping {
  bool answer = false;
  std::int64_t sent_ns = 0;  // If the node is timing the round trip. The protocol has no clock.
  TESSEL_FIELDS(answer, sent_ns)
};

// Preparing an epoch: the first phase of Paxos.

/// End any earlier epoch for good, and say what you have.
struct Prepare {
  Epoch epoch;
  StoreId store = 0;  // Your name, if you have none yet.
  TESSEL_FIELDS(epoch, store)
};
struct Promise {
  Epoch epoch;
  std::optional<Record> record;
  std::vector<Holding> holdings;
  /// Its disk cannot be an old copy: it was empty when the node started, or has had a record since.
  bool current = false;
  bool holder = false;  // It is current and was a holder, so it knows of all that epoch's saves.
  StoreId store = 0;
  Epoch halted;  // In which it answered `Halt`, if it has since the node started.
  TESSEL_FIELDS(epoch, record, holdings, current, holder, store, halted)
};

// An epoch. Orders go down its tree, and reports come up, one from each child.

struct CopySource {
  Peer peer;
  DockAddress dock;
  TileRun tiles;
  TESSEL_FIELDS(peer, dock, tiles)
};
struct WorkerContact {
  int rank = 0, pid = 0;
  std::string address;
  TESSEL_FIELDS(rank, pid, address)
};

/// Write this record, and make ready to hold copies. Answered by `Milestone::accepted`.
struct Adopt {
  Roster roster;
  Record record;
  JobTerms job;
  TESSEL_FIELDS(roster, record, job)
};
/// Write this later version of the record. Answered by `Milestone::accepted`. It is all that a
/// spare hears of saves; holders get it only when the configuration changes.
struct Accept {
  Record record;
  Epoch kept;  // Of the earliest copies that may still be needed.
  TESSEL_FIELDS(record, kept)
};
/// Start workers from the record's checkpoint. They save it again before they compute.
struct Begin {
  Gate gate;
  std::vector<CopySource> sources;
  bool accept_older = false;  // If this checkpoint is of no use, an older one will be tried.
  std::uint32_t generation = 0;
  TESSEL_FIELDS(gate, sources, accept_older, generation)
};
/// How to reach a seat's node and workers.
struct Listing {
  int number = 0;
  Seat seat;
  std::vector<std::string> addresses;  // By rank.
  TESSEL_FIELDS(number, seat, addresses)
};
/// From the root, all listings; from any other parent, one that was asked for. It is not passed on.
struct Introduce {
  std::vector<Listing> listings;
  TESSEL_FIELDS(listings)
};
/// Every tile of this iteration is on two machines: record that. Answered by `Milestone::recorded`.
struct Commit {
  std::int64_t iteration = 0;
  bool archive = false;  // And copy it to the shared directory.
  TESSEL_FIELDS(iteration, archive)
};
/// Every holder has recorded it, and so has a majority, so it is saved.
struct Release {
  Gate gate;
  TESSEL_FIELDS(gate)
};
/// Close the gate, so that the save planned for `iteration` can be brought forward. Answered by
/// `Milestone::held`. The next `Retime` or `Release` opens it.
struct Hold {
  std::int64_t iteration = 0;
  TESSEL_FIELDS(iteration)
};
/// Save at `next_save`, which no worker has passed, in place of what was planned.
struct Retime {
  std::int64_t next_save = 0;
  TESSEL_FIELDS(next_save)
};
struct Order {
  Epoch epoch;
  std::variant<Adopt, Accept, Begin, Introduce, Commit, Release, Hold, Retime> what;
  TESSEL_FIELDS(epoch, what)
};

/// To a seat's parent, who answers with `Introduce`.
struct Locate {
  Epoch epoch;
  int seat = 0;
  TESSEL_FIELDS(epoch, seat)
};

enum class Milestone : std::uint8_t { accepted, listening, running, stored, recorded, held };

/// The sender and all below it have reached `stage`.
struct Report {
  Epoch epoch;
  Milestone stage = Milestone::accepted;
  std::int64_t iteration = 0;          // For `stored`, `recorded` and `held`.
  std::vector<WorkerContact> workers;  // For `listening`.
  Pace pace;                           // For `stored`.
  std::string archive_error;           // For `recorded`.
  std::int64_t furthest = 0;           // For `held`: no worker will end a later iteration.
  RecordVersion version;               // For `accepted`.
  bool to_root = false;                // A coordinator's node also has a seat, with children.
  TESSEL_FIELDS(epoch, stage, iteration, workers, pace, archive_error, furthest, version, to_root)
};

/// Something ended the epoch on the sender's machine.
struct Fault {
  enum class Kind : std::uint8_t {
    mistake,      // The program's own error.
    refusal,      // An input has changed since the checkpoint.
    bug,          // A worker crashed.
    killed,       // A worker was killed or frozen from outside.
    trouble,      // A connection broke, a file could not be written, or the like.
    disk,         // The store cannot be written.
    unreachable,  // `other` does not answer.
    unreadable,   // Every copy of some tile is damaged.
  };
  Epoch epoch;
  Kind kind = Kind::trouble;
  std::string text;
  Peer other;
  std::int64_t iteration = 0;
  std::vector<int> awaited;  // Ranks that its workers were waiting for, or had lost contact with.

  std::string describe(const std::string& machine) const {
    return "on machine " + machine + ", " + text;
  }
  TESSEL_FIELDS(epoch, kind, text, other, iteration, awaited)
};
/// Printed lines, from rank 0's machine to the coordinator and on to clients.
struct PrintedLines {
  std::int64_t first = 0;
  std::vector<std::string> lines;
  TESSEL_FIELDS(first, lines)
};
struct Finished {
  Epoch epoch;
  job::Summary summary;
  TESSEL_FIELDS(epoch, summary)
};
/// End your workers. If you are in `epoch`, the job ends with it: answer with `Halted`.
struct Halt {
  Epoch epoch;
  TESSEL_FIELDS(epoch)
};
struct Halted {
  TESSEL_NO_FIELDS
};
/// The job is over.
struct End {
  Outcome outcome;
  bool dismissal = false;  // For nodes and for `tessel stop`. A client needs the lines first.
  TESSEL_FIELDS(outcome, dismissal)
};

// Clients.

/// Where the machines cannot decide alone, the client is one more acceptor, and this is its hard
/// state. It is also its answer to `RequestVote`.
struct Vote {
  Epoch promised;                // It accepts no earlier one.
  Epoch accepted;                // It helps no machines that know nothing of this one.
  std::uint32_t generation = 0;  // The latest that it has accepted. See base/job/tenure.h.
  bool operator==(const Vote&) const = default;
  TESSEL_FIELDS(promised, accepted, generation)
};
struct Attach {
  Witness witnessed;
  std::int64_t logged_lines = 0;
  Consent consent;
  Vote vote;
  std::uint64_t serial = 0;
  TESSEL_FIELDS(witnessed, logged_lines, consent, vote, serial)
};
/// From here on the client misses no line. It may have missed some while it followed another.
struct Attached {
  std::uint64_t serial = 0;
  TESSEL_FIELDS(serial)
};
/// A client's answer to a heartbeat.
struct Logged {
  std::int64_t lines = 0;
  TESSEL_FIELDS(lines)
};
/// Asks a client to promise an epoch that needs it, and once the machines have adopted that, to
/// accept it. So of the two halves of an even split, at most one ever starts workers.
struct RequestVote {
  Epoch epoch;
  bool adopted = false;
  std::uint32_t generation = 0;  // Once it is adopted.
  TESSEL_FIELDS(epoch, adopted, generation)
};
/// A client's answer to `End`.
struct EndHeard {
  TESSEL_NO_FIELDS
};
struct Stop {
  TESSEL_NO_FIELDS
};
/// Answered by a `Status` or by `Redirect`.
struct StatusRequest {
  TESSEL_NO_FIELDS
};

using Message = std::variant<FindCoordinator, Redirect, SubmitJob, Invitation, Join, Heartbeat,
                             HeartbeatReply, Ping, Prepare, Promise, Order, Locate, Report, Fault,
                             PrintedLines, Finished, Halt, Halted, End, Attach, Attached, Logged,
                             RequestVote, Vote, Event, EndHeard, Stop, StatusRequest, Status>;

std::string encode(const Message& message);
/// Nothing if the bytes are not a message.
std::optional<Message> decode(std::string_view bytes);

}  // namespace tessel::protocol
