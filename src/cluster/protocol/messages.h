// Everything that nodes and clients say to one another.
//
// Messages from one peer to another arrive in order. If one is lost, its sender is told that the
// peer was lost, and the receiver may be told too.
#pragma once

#include <optional>
#include <variant>

#include "base/job/held_writes.h"
#include "base/job/inputs.h"
#include "cluster/protocol/memory.h"
#include "cluster/protocol/pacing.h"
#include "cluster/protocol/reports.h"
#include "cluster/protocol/roster.h"

namespace tessel::protocol {

// Finding a coordinator. Nothing here is durable, and no promise rests on it.

/// Of two coordinators that meet, the one with the lesser claim gives way.
struct Claim {
  std::uint32_t generation = 0;  // The latest that it knows to have begun.
  bool working = false;          // It has begun an epoch, so it had a majority.
  bool ready = false;            // It could begin one beside a client, so clients should go to it.
  std::int64_t saved = 0;  // If it works: after an even split, the side that got further wins.
  std::uint32_t term = 0;  // Grows with the epochs, so a successor outranks those of the past.
  Peer coordinator;
  std::uint64_t terms = 0;  // The hash of its JobTerms.
  auto operator<=>(const Claim&) const = default;
  TESSEL_FIELDS(generation, working, ready, saved, term, coordinator, terms)
};

/// A stop that no client had recorded when a node left. The node keeps it on its disk.
struct UnheardStop {
  std::string client;  // The `Recipient::life` of the last that the job had.
  Outcome outcome;
  TESSEL_FIELDS(client, outcome)
};

/// Asks who coordinates. A coordinator answers with `Invitation`, and anyone else with `Redirect`.
struct FindCoordinator {
  bool wants_job = false;           // The sender is a node that has not been given the job.
  std::optional<UnheardStop> stop;  // That its machine's earlier node has left, however long ago.
  TESSEL_FIELDS(wants_job, stop)
};
/// A new node asks its usher to name it to the coordinator, and gets no answer from it. An usher
/// sends the same to the coordinator, which invites them all through that usher. See ushering.h.
struct Guests {
  std::vector<Peer> nodes;  // Empty for the sender itself.
  TESSEL_FIELDS(nodes)
};
/// The sender does not coordinate, or no longer does. It names the one that it knows of, if any.
struct Redirect {
  Peer coordinator;
  bool from_client = false;
  bool has_job = true;   // The sender has been given the job.
  bool resigns = false;  // It is slow, so a deputy is to take over, although nothing has failed.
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
  bool is_crowded = false;  // As in `Patience`.
  TESSEL_FIELDS(claim, is_crowded)
};
struct Join {
  NodeProfile profile;
  Epoch promised;
  TESSEL_FIELDS(profile, promised)
};

// Heartbeats.

/// What outlasts an epoch, and its coordinator, of the copying to the archive.
struct Archiving {
  std::int64_t age = 0;  // Ticks since it was last done.
  CheckpointId proven;   // The last that the job has put there, or begun from.
  TESSEL_FIELDS(age, proven)
};

/// What a machine needs for the job, as far as its last save shows. A recovery needs no more.
struct Needs {
  std::uint64_t scratch_bytes = 0, memory_bytes = 0;
  TESSEL_FIELDS(scratch_bytes, memory_bytes)
};

struct Heartbeat {
  Claim claim;
  std::int64_t iteration = 0, saved = 0, logged_lines = 0, printed_lines = 0;
  bool probe = false;  // All workers are waiting, so test the links between machines.
  bool computing = false;
  int followers = 0;            // So that a successor knows how many to wait for.
  std::vector<Peer> newcomers;  // For the deputies: whom to call besides those in the roster.
  Archiving archiving;
  Muster muster;           // Of the epoch that it leads, if any.
  Recipient reception;     // As in `JobTerms`.
  bool has_crash = false;  // It waits for the lines before that, so trouble must end no worker.
  bool is_stopping = false;
  Needs needs;
  std::vector<double> failures_s;  // For the deputies, from `Pacer::failures`.
  Accounts accounts;               // Likewise.
  int patience = 0;                // As in `Probe`, or 0 if no machine is to be given up so.
  bool is_crowded = false;         // As in `Patience`.
  TESSEL_FIELDS(claim, iteration, saved, logged_lines, printed_lines, probe, computing, followers,
                newcomers, archiving, muster, reception, has_crash, is_stopping, needs, failures_s,
                accounts, patience, is_crowded)
};
/// A node's answer to a heartbeat.
struct HeartbeatReply {
  Epoch epoch;
  std::int64_t iteration = 0;  // That all its workers have completed.
  bool idle = false;           // They have done nothing but wait since the last heartbeat.
  std::vector<int> awaited;    // Some of the ranks that they wait for.
  std::optional<Health> health;
  int blocked_s = 0;          // As in `Crew`.
  bool lacks_copies = false;  // Likewise.
  std::optional<Needs> room;  // What it could give the job. A holder does not say.
  std::vector<Stall> stalls;
  job::SourceSpot spot;
  job::MembersProgress members;
  /// No heartbeat has come for a while, and its `health` may show why. It says nothing else.
  bool is_unasked = false;
  TESSEL_FIELDS(epoch, iteration, idle, awaited, health, blocked_s, lacks_copies, room, stalls,
                spot, members, is_unasked)
};
/// The sender's machine is about to be taken away. The coordinator sends `End` when it may go.
struct Leaving {
  TESSEL_NO_FIELDS
};
/// Tests a link. The receiver sends it back as an answer.
struct Ping {
  bool answer = false;
  std::int64_t sent_ns = 0;  // If the node is timing the round trip. The protocol has no clock.
  TESSEL_FIELDS(answer, sent_ns)
};
/// The sender has not heard from a machine. Send that a `Ping`.
struct Probe {
  Peer silent;
  int patience = 0;  // In ticks.
  TESSEL_FIELDS(silent, patience)
};
/// The answer to a `Probe`, if the `Ping` got none and no iteration ended meanwhile.
struct Unanswered {
  Peer silent;
  TESSEL_FIELDS(silent)
};
/// The sender's `Ping` took so long. The receiver's gauges count it too.
struct RoundTrip {
  std::int64_t took_ns = 0;
  TESSEL_FIELDS(took_ns)
};
/// A long message between these two is moving, and heartbeats and pings wait behind it. The network
/// of the end that receives it says so to both, about once a second.
struct Underway {
  TESSEL_NO_FIELDS
};

// Relaying, which the rest of the protocol does not see. See relays.h.

struct Envelope {
  /// A relay gathers the answers to one question. With `loss` it says that it has lost `from`.
  enum class Topic : std::uint8_t { other, joining, heartbeat, promise, halt, loss };

  Peer from, to;
  std::uint64_t number = 0;  // How many messages `from` has sent in envelopes, with this one.
  std::uint64_t heard = 0;   // How many of the other's it has had.
  Peer answer_by;            // If `from` chooses the way: a relay, or `to` for none.
  Topic topic = Topic::other;
  std::string message;  // Encoded, or empty.
  TESSEL_FIELDS(from, to, number, heard, answer_by, topic, message)
};
struct Bundle {
  std::vector<Envelope> envelopes;
  TESSEL_FIELDS(envelopes)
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
  std::optional<job::Changes> changes;  // In its record's epoch, unless it has restarted since.
  TESSEL_FIELDS(epoch, record, holdings, current, holder, store, halted, changes)
};

// An epoch. Orders go down its tree, and reports come up, one from each child.

struct CopySource {
  Peer peer;
  BulkAddress server;
  TileRun tiles;
  TESSEL_FIELDS(peer, server, tiles)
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
  bool has_saved = false;  // So no copy of an earlier epoch is needed.
  TESSEL_FIELDS(record, has_saved)
};
/// Start workers from the record's checkpoint. It is saved again before they compute.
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
/// Every tile of this point is on two machines: record that. Answered by `Milestone::recorded`.
struct Commit {
  job::Point point;
  /// Whether to copy it to the archive too, which is answered by `Milestone::archived`.
  enum class Archive : std::uint8_t { no, beside_the_workers, at_once };
  Archive archive = Archive::no;
  CheckpointId kept;  // The archive must not lose this one for it.
  TESSEL_FIELDS(point, archive, kept)
};
/// To a spare: make ready to keep the second copy of these tiles. Answered by
/// `Milestone::guarding`.
struct Guard {
  Seat ward;
  TileRun tiles;
  TESSEL_FIELDS(ward, tiles)
};
/// From the next save on, the seat `stand_in` keeps the second copy of `ward`'s tiles, and the seat
/// `relieved` does not. See stand_ins.cpp.
struct Relief {
  int relieved = 0, ward = 0, stand_in = 0;
  Seat contact;  // The stand-in's.
  TESSEL_FIELDS(relieved, ward, stand_in, contact)
};
/// Every holder has recorded it, and so has a majority, so it is saved.
struct Release {
  Gate gate;
  std::optional<Relief> relief;  // Then the stand-in gets this order too.
  TESSEL_FIELDS(gate, relief)
};
/// Close the gate, so that the save that is to follow `saved` can be brought forward. Answered by
/// `Milestone::held`. The next `Retime` or `Release` opens it.
struct Hold {
  job::Point saved;
  TESSEL_FIELDS(saved)
};
/// Save at `next_save`, which no worker has passed, in place of what was planned.
struct Retime {
  std::int64_t next_save = 0, limit = 0;
  bool is_overdue = false;  // So an interim save would do.
  TESSEL_FIELDS(next_save, limit, is_overdue)
};
struct Order {
  Epoch epoch;
  std::variant<Adopt, Accept, Begin, Introduce, Commit, Release, Hold, Retime, Guard> what;
  TESSEL_FIELDS(epoch, what)
};

/// To a seat's parent, who answers with `Introduce`.
struct Locate {
  Epoch epoch;
  int seat = 0;
  TESSEL_FIELDS(epoch, seat)
};

enum class Milestone : std::uint8_t {
  accepted,
  listening,
  running,
  stored,
  recorded,
  held,
  archived,
  guarding
};

/// The sender and all below it have reached `stage`.
struct Report {
  Epoch epoch;
  Milestone stage = Milestone::accepted;
  job::Point point;                    // For `held`, as in the `Hold`.
  std::vector<WorkerContact> workers;  // For `listening`.
  Pace pace;                           // For `stored`.
  Needs needs;                         // For `stored`: the greatest.
  std::string archive_error;           // For `archived`.
  std::int64_t furthest = 0;           // For `held`: no worker will end a later iteration.
  RecordVersion version;               // For `accepted`.
  bool to_root = false;                // A coordinator's node also has a seat, with children.
  TESSEL_FIELDS(epoch, stage, point, workers, pace, needs, archive_error, furthest, version,
                to_root)
};

/// Something ended the epoch on the sender's machine.
struct Fault {
  enum class Kind : std::uint8_t {
    mistake,      // The program's own error.
    refusal,      // An input has changed since the checkpoint.
    bug,          // A worker crashed.
    killed,       // A worker was killed or frozen from outside.
    trouble,      // A connection broke, a file could not be written, or the like.
    disk,         // The store cannot be written. The workers live until the coordinator ends them.
    unreachable,  // `other` does not answer.
    unreadable,   // Every copy of some tile is damaged.
  };
  Epoch epoch;
  Kind kind = Kind::trouble;
  std::string text;
  Peer other;
  std::int64_t iteration = 0;
  std::vector<int> awaited;  // Ranks that its workers were waiting for, or had lost contact with.
  std::int64_t after_line = -1;  // Of a crash: the last printed line that comes before it.

  std::string describe(const std::string& machine) const {
    return "on machine " + machine + ", " + text;
  }
  TESSEL_FIELDS(epoch, kind, text, other, iteration, awaited, after_line)
};
/// Printed lines, from rank 0's machine to the coordinator and on to clients.
struct PrintedLines {
  std::int64_t first = 0;
  std::vector<std::string> lines;
  std::vector<job::Input> inputs;    // Newly read. These lines, and later ones, may rest on them.
  std::vector<job::Output> outputs;  // Newly written. They are for the client to publish.
  /// From a coordinator: how many inputs it has told this client of since that attached.
  std::uint64_t inputs_told = 0;
  job::Changes changes;  // All, or none if there is no news. Later lines may rest on their places.
  std::optional<job::ClosingLines> closing;  // To the coordinator, before the program's own error.
  std::optional<job::Summary> profile;       // To the coordinator, in case the job does not finish.
  job::Changes recalled;  // Those that the checkpoint holds, if the job's directory lacks any.
  std::optional<job::HeldWrites> held;  // A client is told once that point is saved.
  TESSEL_FIELDS(first, lines, inputs, outputs, inputs_told, changes, closing, profile, recalled,
                held)
};
/// The log lies on one disk, which may come back old. So the machines keep this much of its end.
inline constexpr std::size_t kKeptLogBytes = 4 << 20;
/// What a line counts for in that.
inline std::size_t kept_bytes(const std::string& line) { return line.size() + 16; }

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
/// After a halt: copy these tiles of the checkpoint to the archive. With none, say which you hold.
struct ArchiveRequest {
  std::string archive;
  int all_tiles = 0;
  CheckpointId checkpoint, kept;  // The latter is as in `Commit`.
  TileRun tiles;
  TESSEL_FIELDS(archive, all_tiles, checkpoint, kept, tiles)
};
struct ArchiveReply {
  std::vector<TileRun> held;
  bool is_archived = false;
  TESSEL_FIELDS(held, is_archived)
};
/// The job is over.
struct End {
  Outcome outcome;
  bool dismissal = false;  // For nodes and for `tessel stop`. A client needs the lines first.
  TESSEL_FIELDS(outcome, dismissal)
};
/// Not a message. A coordinator leaves it in the job's directory if no client has heard the end.
struct LastWord {
  Outcome outcome;
  PrintedLines lines;
  TESSEL_FIELDS(outcome, lines)
};

// Clients.

/// It is sent again when the consent, the archive or a tunable changes.
struct Attach {
  Memory memory;  // It may not be synced yet, so this is no vote.
  std::int64_t logged_lines = 0;
  Consent consent;
  std::optional<std::vector<CheckpointId>> archived;  // If the client has been able to look.
  std::uint64_t serial = 0;
  Recipient reception;  // As in `JobTerms`.
  job::Changes changes;
  bool may_shrink = false;  // As in `JobTerms`.
  TESSEL_FIELDS(memory, logged_lines, consent, archived, serial, reception, changes, may_shrink)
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
  std::int64_t origin = 0;       // Likewise: the iteration from which it begins.
  job::Changes changes;          // Likewise. The client syncs their places before it accepts.
  TESSEL_FIELDS(epoch, adopted, generation, origin, changes)
};
/// A client's answer to `End`.
struct EndHeard {
  bool is_recorded = false;  // With all the lines, and synced. If not, it has given up trying.
  TESSEL_FIELDS(is_recorded)
};
/// Whoever sends it repeats it to each new coordinator, until one says that the job is over.
struct Stop {
  TESSEL_NO_FIELDS
};
/// Answered by a `Status` or by `Redirect`.
struct StatusRequest {
  TESSEL_NO_FIELDS
};
/// From `tessel export`. The node answers it, and the protocol never sees either.
struct StoreRequest {
  TESSEL_NO_FIELDS
};
struct StoreListing {
  BulkAddress server;
  std::optional<checkpoint::Record> record;
  std::vector<checkpoint::Holding> holdings;
  TESSEL_FIELDS(server, record, holdings)
};

using Message =
    std::variant<FindCoordinator, Redirect, SubmitJob, Invitation, Join, Heartbeat, HeartbeatReply,
                 Ping, Prepare, Promise, Order, Locate, Report, Fault, PrintedLines, Finished, Halt,
                 Halted, End, Attach, Attached, Logged, RequestVote, Memory, Event, EndHeard, Stop,
                 StatusRequest, Status, Underway, Leaving, RoundTrip, StoreRequest, StoreListing,
                 ArchiveRequest, ArchiveReply, Probe, Unanswered, Bundle, Guests>;

template <class... Kinds>
bool is(const Message& message) {
  return (std::holds_alternative<Kinds>(message) || ...);
}

std::string encode(const Message& message);
/// Nothing if the bytes are not a message.
std::optional<Message> decode(std::string_view bytes);

}  // namespace tessel::protocol
