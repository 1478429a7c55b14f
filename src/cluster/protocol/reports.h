// What a job on several machines tells its user.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/errors.h"
#include "base/fields.h"
#include "base/job/summary.h"
#include "cluster/checkpoint/record.h"
#include "cluster/protocol/health.h"

namespace tessel::protocol {

/// The latest of what clients have been told is saved.
struct Witness {
  std::int64_t iteration = 0;
  std::uint32_t epoch = 0;       // A resumed epoch saves the same iteration again.
  std::uint32_t generation = 0;  // What an earlier one saved has been given up.
  std::int64_t interim = 0;      // As in job::Point. Only those that are announced count.

  job::Point point() const { return {iteration, interim}; }
  void include(const Witness& other) {
    if (other.generation > generation) *this = other;
    if (other.generation < generation) return;
    if (other.point() > point()) *this = {other.iteration, epoch, generation, other.interim};
    epoch = std::max(epoch, other.epoch);
  }
  bool operator==(const Witness&) const = default;
  template <class Archive>
  void serialize(Archive& archive) {
    job::Point stored = point();
    archive(stored, epoch, generation);
    if (stored != point()) *this = {stored.iteration, epoch, generation, stored.interim};
  }
};

/// What `--accept-older` allows. It lasts until the job computes again.
struct Consent {
  /// To give up a checkpoint that none of the machines has, if no machine is missing.
  bool given = false;
  /// The iteration that a pause had named when the user agreed. That may be given up although
  /// machines are missing, once they have had time to come.
  std::optional<std::int64_t> named;
  TESSEL_FIELDS(given, named)
};

struct Event {
  enum class Kind : std::uint8_t {
    started,    // The workers are starting, for the first time since the job was submitted.
    saved,      // `iteration` is saved.
    failed,     // `text` failed. `iteration` is the furthest known to be complete.
    resumed,    // The workers compute again from `iteration`.
    paused,     // `text` is the reason, with what to do.
    straggler,  // The `resource` of `machine` holds the job back. `text` is the whole story.
    notice,     // `text` is worth a line on standard error.
  };
  Kind kind = Kind::notice;
  std::int64_t iteration = 0;
  std::string text;
  int processes = 0, machines = 0;       // For `started` and `resumed`.
  Witness saved;                         // What was saved by then, in case that news was missed.
  std::optional<std::int64_t> at_stake;  // For `paused`: the iteration that is out of reach.
  std::string machine;
  Resource resource{};
  bool is_interim = false;  // For `saved`: more is saved, although no more iterations have ended.
  /// Of one that may be sent again. It grows with each that one node tells. Otherwise 0.
  std::uint64_t serial = 0;
  TESSEL_FIELDS(serial, kind, iteration, text, processes, machines, saved, at_stake, machine,
                resource, is_interim)
};

/// How the message of a stop begins if machines that are out of reach may be going on.
inline constexpr char kUnconfirmedStop[] = "the job is perhaps not stopped yet";
/// And if no machine is known to be out of reach, but those that answer have lost their records.
inline constexpr char kForgetfulStop[] =
    "the job is perhaps not stopped yet: all its known machines have left, but their disks are "
    "erased or old, so they cannot tell if it has moved to others";
/// What a stop's message says of the last save.
inline std::string words_for_save(job::Point saved) {
  if (saved.iteration > 0) return " with iteration " + std::to_string(saved.iteration) + " saved";
  return saved.interim > 0 ? " with part of its first iteration saved" : "";
}
/// How a stop's message ends if other machines could not go on from the archive.
inline constexpr char kKeepMachines[] = ", but the archive may lack it, so keep these machines";

/// The reason of a pause in which the machines only keep the job's end for a client.
inline constexpr char kUnrecordedEnd[] =
    "the job has ended, and waits for the same `tessel run` to record that";

struct Outcome {
  ExitStatus status = ExitStatus::done;
  std::string message;   // A whole explanation, unless it is done.
  bool stopped = false;  // On request. The status is then `try_later`.
  job::Summary summary;  // If it is done.
  bool heard = false;    // For nodes: a client has recorded it.
  Witness saved;
  checkpoint::Epoch epoch;  // The last that its coordinator knew to be adopted.
  /// If enough machines have halted: no later iteration is saved, or can be without a client.
  std::optional<std::int64_t> ceiling;

  /// A coordinator that gave up in a pause may have been the minority of a job that runs on.
  bool is_final() const { return status != ExitStatus::try_later || stopped; }
  TESSEL_FIELDS(status, message, stopped, summary, heard, saved, epoch, ceiling)
};

enum class JobState : std::uint8_t {
  waiting,  // Its nodes have not been given the job.
  starting,
  running,
  recovering,
  paused,
  ending,
  finished,
  stopped,
  failed,
};

/// Some consecutive workers have been on one line of the program for a while.
struct Stall {
  int first_rank = 0, end_rank = 0;
  std::string line;
  int seconds = 0;
  bool waits = false;  // For other workers, or for a save.
  int asleep_s = 0;    // For how long one of them has not woken, unless the line may use a file.
  bool operator==(const Stall&) const = default;
  TESSEL_FIELDS(first_rank, end_rank, line, seconds, waits, asleep_s)
};

struct Status {
  struct Worker {
    int rank = 0, pid = 0;
    TESSEL_FIELDS(rank, pid)
  };
  struct Machine {
    std::string name, scratch, address;
    int pid = 0;
    bool coordinator = false;
    std::vector<Worker> workers;  // None on a spare.
    std::optional<Health> health;
    std::optional<Slowness> slowness;
    std::vector<Stall> stalls;
    double cost_s = 0;  // As in its `Account`.
    TESSEL_FIELDS(name, scratch, address, pid, coordinator, workers, health, slowness, stalls,
                  cost_s)
  };
  JobState state = JobState::starting;
  std::string reason;  // Why it is paused.
  std::int64_t iteration = 0, saved = 0;
  std::vector<Machine> machines;
  std::optional<std::int64_t> at_stake;  // As in `Event`.
  std::vector<std::string> joining;      // Machines that the job cannot count on yet.
  std::uint32_t generation = 0;          // That `saved` belongs to.
  std::uint64_t terms = 0;               // The hash of its JobTerms, if a coordinator answers.
  job::SourceSpot spot;                  // Of rank 0.
  job::MembersProgress members;
  TESSEL_FIELDS(state, reason, iteration, saved, machines, at_stake, joining, generation, terms,
                spot, members)
};

}  // namespace tessel::protocol
