#pragma once

#include <limits>
#include <optional>

#include "base/errors.h"
#include "comm/collectives/team.h"
#include "compiler/plan/plan.h"
#include "data/dense/box.h"

namespace tessel::runtime {

/// A failed check, and where it comes in the program's order. Plain bytes.
struct Trap {
  static constexpr std::int64_t kNever = std::numeric_limits<std::int64_t>::max();

  std::int64_t moment = kNever;  // How many steps had been run.
  std::int64_t stage = 0;
  kernel::Trap details{};
  dense::Region region;  // Of the sweep; of rank 0 if the trap has no index.

  explicit operator bool() const { return moment != kNever; }
  /// Becomes `other` if that comes first: by moment, then stage, then index.
  void keep_first(const Trap& other);
};

/// The error of a failed check.
struct Trapped : UserError {
  explicit Trapped(const std::string& message, bool is_about_a_file = false)
      : UserError(message), is_about_a_file(is_about_a_file) {}
  bool is_about_a_file;  // That a member could not read.
};

/// The note that says at which index of a sweep something failed. There is none for 0..1, which is
/// the region of a statement on a single element.
std::vector<std::string> index_note(const dense::Region& region, const dense::Point& position);

/// Makes all workers report the same first trap, before anything that follows it has an effect.
///
/// A worker that finds one only notes it and carries on, so that it keeps step with the others. A
/// flag rides in the next round, and costs no message of its own.
class Traps {
 public:
  Traps(collectives::Team& team, const plan::Plan& plan) : team_(team), plan_(plan) {}

  /// The test says whether a sweep's indices may not be the program's own. Until there is one, as
  /// when a checkpoint is opened for export, none is shown.
  void hide_indices_if(std::function<bool()> test) { hides_indices_ = std::move(test); }
  bool hides_indices() const { return hides_indices_(); }

  /// This worker's alone.
  void note(const Trap& trap);
  const Trap& first_noted() const { return first_; }
  /// Forgets what was noted since that was the first, in work that will be done again.
  void go_back_to(const Trap& first) { any_here_ = bool(first_ = first); }

  // All the rest are collective, and throw the first trap as a UserError if they learn of one.

  /// Says that some worker may just have noted a trap.
  void suspect();
  /// Looks at what the latest round brought. Sends nothing.
  void poll() {
    if (ticket_ && team_.has_result(*ticket_)) read_flag();
  }
  /// Comes before an effect. It communicates only if there is a suspicion that no round has
  /// cleared.
  void settle();
  /// The same, suspicion or no.
  void check_now();
  /// Like `settle`, before a snapshot. Its round is not the program's, and so is not counted.
  void settle_for_save();
  /// Ends the job with an error that every worker has found alike, unless a trap came earlier.
  [[noreturn]] void raise(const Diagnostic& diagnostic);
  /// Ends the job with the first trap, when every worker knows that there is one.
  [[noreturn]] void report() { report(first_anywhere()); }
  [[noreturn]] void report(const Trap& first) const;
  /// Never throws.
  Trap first_anywhere();

 private:
  std::string rendered(Diagnostic diagnostic) const;
  void read_flag();

  collectives::Team& team_;
  const plan::Plan& plan_;
  std::function<bool()> hides_indices_ = [] { return true; };
  Trap first_;
  bool suspected_ = false;
  std::int64_t any_here_ = 0, any_anywhere_ = 0;
  std::optional<collectives::Team::Ticket> ticket_;
};

}  // namespace tessel::runtime
