// What has happened in a job's life. Each fact is one file in the job's folder `job.facts`, and is
// never changed. All that `fold` needs is in the file's name:
//
//   RUN.KIND.N_N_N+SUM   the numbers are those of the kind's TESSEL_FIELDS, in decimal
//   3.stop.              `tessel stop` was given for run 3
//   3.published.4+SUM    the outputs that the fourth keeper saw finished are in place
//
// SUM is eight hexadecimal digits of the checksum of all before it. Format 1 had no checksums.
//
// So one listing reads them all, no fact can be torn, and a full disk still takes most. A few kinds
// have a **text** too, which is the file's contents, sealed as in base/sealed.h.
//
// A **run** begins when a user's command starts a keeper. A keeper that takes a dead one's place,
// unasked, goes on with the same run. Keepers are numbered through all runs, by their **turn**.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "cluster/protocol/memory.h"

namespace tessel::life {

using Run = std::int64_t;
using Turn = std::int64_t;
/// A directory may be given to another job, so what concerns saves says whose they are.
using JobId = std::uint64_t;

// Written by keepers.

struct Begun {
  static constexpr std::string_view kKind = "begun";
  Turn turn = 0;
  std::uint64_t keeper = 0;    // By which the machines know it.
  bool is_on_network = false;  // Then no later keeper may make do with 127.0.0.1.
  TESSEL_FIELDS(turn, keeper, is_on_network)
};
/// The client's memory: its votes, and the last save that it has heard of.
struct Voted {
  static constexpr std::string_view kKind = "voted";
  JobId job = 0;
  std::int64_t serial = 0;
  protocol::Memory memory;
  TESSEL_FIELDS(job, serial, memory)
};
/// The keeper's last fact, unless that is `Finished`. The text says why.
struct Ended {
  static constexpr std::string_view kKind = "ended";
  Turn turn = 0;
  protocol::JobState state{};
  std::int64_t iteration = 0;
  std::int64_t at_stake = -1;  // The iteration that the last pause named.
  TESSEL_FIELDS(turn, state, iteration, at_stake)
};
/// All is computed and logged. The text is the list of writes to publish, if it `has_list`.
struct Finished {
  static constexpr std::string_view kKind = "finished";
  Turn turn = 0;
  std::int64_t iterations = 0;
  bool has_list = false;
  TESSEL_FIELDS(turn, iterations, has_list)
};
/// All on the list of that turn is in place.
struct Published {
  static constexpr std::string_view kKind = "published";
  Turn turn = 0;
  TESSEL_FIELDS(turn)
};
/// Not all on it is, nor ever will be. It must be computed again.
struct Abandoned {
  static constexpr std::string_view kKind = "abandoned";
  Turn turn = 0;
  TESSEL_FIELDS(turn)
};
/// A job that had finished before this turn computes again.
struct Reopened {
  static constexpr std::string_view kKind = "reopened";
  Turn turn = 0;
  TESSEL_FIELDS(turn)
};
/// The keeper's answer to the `Wish::leave` with that serial number.
struct Stays {
  static constexpr std::string_view kKind = "stays";
  std::int64_t serial = 0;
  TESSEL_FIELDS(serial)
};

/// How much of the log of a job that ended in this turn stands, if a tunable is then changed.
struct Lasting {
  static constexpr std::string_view kKind = "lasting";
  Turn turn = 0;
  std::int64_t lines = 0, bytes = 0;
  TESSEL_FIELDS(turn, lines, bytes)
};

/// Comes before that `Lasting`, unless there is nothing to say of the trip.
struct Trip {
  static constexpr std::string_view kKind = "trip";
  Turn turn = 0;
  job::LastTrip last;
  TESSEL_FIELDS(turn, last)
};

// Written by other commands.

/// The job that finished in this turn computes a lost output again. Its log keeps that end until
/// more than so many changes have been made.
struct Repeated {
  static constexpr std::string_view kKind = "repeated";
  Turn turn = 0;
  std::int64_t iterations = 0, changes = 0;
  TESSEL_FIELDS(turn, iterations, changes)
};

/// A `job::Change`, whose encoded values are the text. Keepers add revisions as it goes on.
struct Tuned {
  static constexpr std::string_view kKind = "tuned";
  std::int64_t number = 0, revision = 0;
  bool is_placed = false;
  job::Place place;
  std::optional<std::int64_t> applied;
  TESSEL_FIELDS(number, revision, is_placed, place, applied)

  /// A list of changes that replaces the job's begins at the next multiple of this.
  static constexpr std::int64_t kRevisionsPerList = 1'000'000'000;
  std::int64_t list() const { return revision / kRevisionsPerList; }
};
/// From now on the job's changes are the `Tuned` of this list, and no longer of an earlier one.
struct Recalled {
  static constexpr std::string_view kKind = "recalled";
  std::int64_t list = 0;
  TESSEL_FIELDS(list)
};

/// It binds every keeper of its run and of earlier ones, and no keeper of a later run. It is not
/// synced: a power cut that takes it also ends every command that could go on with the run.
struct StopAsked {
  static constexpr std::string_view kKind = "stop";
  TESSEL_NO_FIELDS
};
enum class Wish : std::uint8_t {
  leave,         // The command finds no node. If the keeper finds none either, it makes way.
  revive,        // Start again any machine that a paused job has lost.
  accept_older,  // The same, but if they do not come, give up the checkpoint that they hold.
  allow_resize,  // From now on, go on with fewer processes rather than pause.
};
/// Of the keeper that is at work. Commands come one at a time, and so can number these.
struct Asked {
  static constexpr std::string_view kKind = "asked";
  std::int64_t serial = 0;
  Wish wish{};
  TESSEL_FIELDS(serial, wish)
};
/// The user has been told of an end, for the so-manieth time. Nodes that started before must leave.
struct Closed {
  static constexpr std::string_view kKind = "closed";
  std::int64_t count = 0;
  TESSEL_FIELDS(count)
};

// Written by coordinators, if they share the directory.

/// A save that no keeper may have heard of. `tessel status` and `stop` write these too.
struct Saved {
  static constexpr std::string_view kKind = "saved";
  JobId job = 0;
  protocol::Unheard news;
  TESSEL_FIELDS(job, news)
};
/// A coordinator has sent its nodes away. It may be one that the job has long left behind. The text
/// is the encoded outcome.
struct Dismissed {
  static constexpr std::string_view kKind = "dismissed";
  JobId job = 0;
  std::uint32_t nonce = 0;
  bool is_unheard_stop = false;
  protocol::Witness saved;
  checkpoint::Epoch epoch;
  std::optional<std::int64_t> ceiling;

  /// As much of it as a client's memory goes by.
  protocol::Outcome outcome() const { return {.saved = saved, .epoch = epoch, .ceiling = ceiling}; }
  TESSEL_FIELDS(job, nonce, is_unheard_stop, saved, epoch, ceiling)
};
/// No keeper has heard the end. The text is an encoded `protocol::LastWord`.
struct Unanswered {
  static constexpr std::string_view kKind = "unanswered";
  JobId job = 0;
  std::uint32_t nonce = 0;
  TESSEL_FIELDS(job, nonce)
};

/// Nobody writes this. It stands for a file whose name only begins like a fact's: a draft, or one
/// that has been damaged. Any other name counts as a damaged vote of run 0, and is never removed.
struct Garbled {
  static constexpr std::string_view kKind = "garbled";
  bool was_vote = false;
  bool was_change = false;  // And no draft. It is never removed either.
  TESSEL_NO_FIELDS
};

using Statement = std::variant<Begun, Voted, Ended, Finished, Published, Abandoned, Reopened, Stays,
                               Lasting, Trip, Repeated, Recalled, Tuned, StopAsked, Asked, Closed,
                               Saved, Dismissed, Unanswered, Garbled>;

struct Fact {
  std::string name;
  Run run = 0;
  Statement what;
  bool has_checksums = true;

  template <class Kind>
  const Kind* as() const {
    return std::get_if<Kind>(&what);
  }
};

Fact make_fact(Run run, Statement what);
/// Nothing for a hidden file, such as NFS makes.
std::optional<Fact> parse_fact(const std::string& name);

}  // namespace tessel::life
