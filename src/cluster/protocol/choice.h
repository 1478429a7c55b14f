// Whether a new epoch may begin with the machines that have promised it, and from where.
//
// A checkpoint is announced only once its record is on a majority of its epoch's machines (see
// replicator.h). A new epoch needs promises from a majority of the machines of the latest record
// that they know. So no earlier epoch can announce anything more, and a later one that announced
// anything is known to one of them. Half of them are enough beside a client, which then votes in
// both phases as they do (`Vote` in memory.h).
//
// An epoch that begins without a record's voters founds a new generation, and the client must
// accept it. It needs the client's proof that nothing later was saved, or else the user's consent.
//
// One that needs the votes of restarted nodes may have a rival that an old disk has forgotten. Its
// number leaps past the rival's, so that all who see both know which one the client chose. No epoch
// leaps without a client.
#pragma once

#include <set>
#include <span>
#include <variant>

#include "cluster/protocol/messages.h"

namespace tessel::protocol {

struct Candidate {
  const NodeProfile* profile = nullptr;
  const Promise* promise = nullptr;
  /// Why it must be left out, if it must. It may still serve its copies.
  std::string unfit;
  /// That it is slow, or cut off from the workers' network. The most suspect are kept as spares.
  int suspicion = 0;
};

struct Circumstances {
  Epoch epoch;
  Peer coordinator;
  /// A client is attached, so `witnessed` is up to date.
  bool watched = false;
  Witness witnessed;
  Epoch accepted_by_client;
  std::optional<CheckpointId> ceiling;  // As in `Memory`.
  Consent consent;
  /// Machines that were just started have had time to show up.
  bool all_have_arrived = false;
  /// They have had much longer, so those that are missing are not merely late.
  bool absentees_are_overdue = false;
  std::set<CheckpointId> damaged;
  /// Nodes within reach still follow another coordinator, and may know what old disks do not.
  bool is_contested = false;
  /// A machine that is missing may have a save of which the client could not hear.
  bool has_missed_saves = false;
  /// The job has had all its machines, and may do with fewer processes.
  bool may_shrink = false;
  std::set<Peer> last_resorts;  // As in `Accounts`.
};

struct Voter {
  StoreId store = 0;
  bool current = false;  // As in `Promise`.
};

struct Choice {
  Roster roster;
  std::vector<Voter> voters;  // By seat.
  Record record;
  job::Changes changes;  // To tunables. `choose` gives those that the epoch inherits.
  std::vector<CopySource> sources;
  bool accept_older = false;
  bool resumes = false;  // It is not the job's first epoch.
  std::string caveat;    // Something that the user should be told.
  /// If the epoch's number is less, it must not begin, and this one is to be prepared.
  std::uint32_t least_number = 0;
};

/// A sentence that says what is lacking and what to do.
struct Shortage {
  std::string reason;
  bool minority = false;  // So the job may well be running elsewhere.
  /// The iteration that cannot be resumed from, if that is what is lacking, and how to give it up.
  std::optional<std::int64_t> at_stake;
  std::string way_out;
  bool final = false;  // No machine is missing, so waiting will hardly help.
};

std::variant<Choice, Shortage> choose(const JobTerms& job, std::span<const Candidate> candidates,
                                      const Circumstances& circumstances);

}  // namespace tessel::protocol
