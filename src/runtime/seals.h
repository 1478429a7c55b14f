// Notices bits that flip in memory, in the arrays that last through many iterations.
//
// A **seal** is the hash of one version of an array: of its elements, its sorted entries and its
// operator. A **check** hashes that data again. There are three rules.
//
//   1. A lasting array is sealed when an iteration ends. If a loop keeps rebuilding it, the hashing
//      must fit in a hundredth of the time between two versions.
//   2. Every snapshot waits for a check of what has been read since the last, so no save rests on
//      damage. A job without saves makes such checks at some iterations, in a hundredth of its
//      time.
//   3. All of an array is checked before it is overwritten or released, and when the outermost
//      loop is left, so before the last outputs are written.
//
// What workers derive and keep (base/derived_seal.h) is hashed and checked at the same moments.
//
// The clock takes part, which is safe because a check changes no value. Workers check at the same
// steps, since each one holds up the others. See journal/checking-memory.md.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/job/host.h"
#include "runtime/damage.h"
#include "runtime/hashed_blocks.h"
#include "runtime/instances.h"
#include "runtime/lent_seals.h"

namespace tessel::runtime {

struct Worker;

/// What a check throws. It may be a member's, so only `Seals::report` knows what follows from it.
struct BrokenSeal {
  std::string array;
};

/// As a seal hashes entries or an operator. `flatten` is given each of this worker's tiles, from 0.
std::uint64_t hash_flat(Worker& worker, const std::function<void(int tile, Flat&)>& flatten);

/// Stores that wait are sorted in without a new version.
bool has_settled_entries(const Instance& instance);

/// All workers make the same calls in the same order, but for the two checks.
class Seals {
 public:
  using Seconds = std::chrono::duration<double>;
  /// Of an operator, entries or ghosts.
  struct FlatHash {
    std::uint64_t version = 0, hash = 0;
  };
  /// All workers have one for the same arrays. It is empty on those that could not afford it.
  struct Seal {
    Instance* instance = nullptr;
    std::uint64_t version = 0;
    bool is_made = false;
    std::uint64_t version_of_elements = 0;
    std::optional<HashedBlocks> elements;
    std::optional<FlatHash> entries, matrix, ghosts;
    Seconds cost{};  // The least so far, since other programs may have interrupted the rest.
  };

  explicit Seals(Worker& worker);
  ~Seals();
  Seals(const Seals&) = delete;
  Seals& operator=(const Seals&) = delete;

  /// Before each step.
  void come_to(plan::StepId step) {
    throw_if_broken();
    if (!is_in_loop_[step.value]) pass_outside_loops();
  }
  void end_iteration(const plan::Iteration& iteration);
  /// Seals what has just been restored, which would otherwise be unguarded for an iteration.
  void resume_after(const plan::Iteration& iteration) {
    if (!is_member()) look_at(iteration);
  }
  /// Makes the save wait for a check. That comes after the host has copied the pieces, so that it
  /// vouches for those too.
  void cover(job::Snapshot& snapshot, const plan::Iteration& iteration);

  /// For an array that is kept, but has no name when an iteration ends.
  void seal_now(Instance& instance);

  /// In a member's own worker, whose copies of outer arrays outlast it.
  void begin_member();
  void end_member() { tick(); }
  /// Before anything that may be saved leaves its thread. `lent` must outlast this.
  void check_or_lend(LentSeals& lent);
  /// In the worker that runs an `each`.
  void note_members();

  /// Comes before a line is printed. Rank 0 may be ahead of a worker that is still checking.
  void await_checks();
  void note_write(const std::string& path);

  /// These send nothing.
  void check_reads();
  void check_all();
  /// For an error that all workers have met, before the program is blamed for it. Collective.
  void rule_out_damage();
  /// Throws the `Damage`.
  [[noreturn]] void report(const BrokenSeal& broken) const;
  Damage damage_of(const BrokenSeal& broken) const;
  /// Hands its seal over unchecked, if it has one. For when the run has ended (retained.h).
  std::optional<Seal> remove(Instance& instance);

 private:
  using Clock = std::chrono::steady_clock;

  /// The versions that one of the plan's arrays has had at the ends of iterations.
  struct History {
    std::uint64_t version = 0;
    std::int64_t age = 0, last_life = 0, seen_at = -1;  // In iterations.
    bool is_first = true;
    /// When the latest lasting version was first noticed, and the one before it.
    Clock::time_point noticed_at, last_noticed_at;
  };
  /// What has left this worker since the last check.
  struct Unchecked {
    std::int64_t iteration = 0, first_line = 0;
    std::vector<std::string> files;  // The first few.
    bool has_more_files = false;
  };

  bool is_member() const;
  void throw_if_broken() const {
    if (broken_) throw *broken_;
  }
  void look_at(const plan::Iteration& iteration);
  void consider(Instance& instance, History& history, bool is_rebuilt);
  Seal& seal_for(Instance& instance);
  void complete(Seal& seal);
  void verify(Seal& seal);
  void verify_derived();
  void unseal(Instance& instance);
  std::uint64_t hash_entries(const Instance& instance) const;
  std::uint64_t hash_operator(const sparse::Operator& matrix) const;

  void tick();
  void pace();
  Seconds cost() const;
  void pass_outside_loops();
  bool has_unchecked_lines() const;
  std::string describe_outputs() const;

  Worker& worker_;
  std::vector<bool> is_in_loop_;         // By step.
  std::vector<History> histories_;       // By ArrayId.
  std::map<std::uint64_t, Seal> seals_;  // By serial.
  std::optional<BrokenSeal> broken_;
  LentSeals* lent_ = nullptr;
  Unchecked unchecked_;
  bool awaits_members_ = false, may_be_checking_ = false, has_new_seals_ = false;
  bool rank_0_may_have_printed_ = false;  // Since the damage, and unknown to this worker.
  Clock::time_point checked_at_ = Clock::now();

  /// A tick is the end of an iteration or a member. These are the same on all workers.
  std::int64_t ticks_ = 0, ticks_in_loop_ = 0, due_ = 0, stride_ = 0, paced_checks_ = 0;
  std::int64_t ticks_when_paced_ = 0;
  Clock::time_point paced_at_ = Clock::now();
};

}  // namespace tessel::runtime
