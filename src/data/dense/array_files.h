// Distributed arrays to and from files. Each worker reads or writes only a slice.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "base/errors.h"
#include "base/files/location.h"
#include "base/files/writer.h"
#include "comm/collectives/setup.h"
#include "data/dense/array.h"

namespace tessel::dense {

/// Runs `action`, which must not communicate, on every worker. If it throws a UserError or a
/// WorldError anywhere, every worker throws that of the lowest such rank, as a `SharedMistake` or
/// by `blame`.
void together(collectives::Team& team, const std::function<void()>& action);

/// The two halves of `together`. A failure is empty if `action` has thrown nothing.
std::string failure_of(const std::function<void()>& action);
[[noreturn]] void share_failure(collectives::Team& team, Rank from, const std::string& failure);

/// As `together`, and in the same round it combines the values that `action` returns.
template <class Action, class Combine>
auto combine_together(collectives::Team& team, Action action, Combine combine) {
  struct Outcome {
    decltype(action()) value;
    Rank first_failed;
  } own{};
  const std::string failure = failure_of([&] { own.value = action(); });
  own.first_failed = failure.empty() ? Rank(team.size()) : team.rank();
  const Outcome all = collectives::combine_all(team, own, [&](const Outcome& a, const Outcome& b) {
    return Outcome{combine(a.value, b.value), std::min(a.first_failed, b.first_failed)};
  });
  if (all.first_failed < team.size()) share_failure(team, all.first_failed, failure);
  return all.value;
}

/// Trouble that another worker has met. It is for that one to report, since the machine that
/// reports trouble is taken to have it.
struct TroubleElsewhere : WorldError {
  using WorldError::WorldError;
};

/// Throws a WorldError, which is a TroubleElsewhere unless it is this worker's.
[[noreturn]] void blame(bool is_here, const std::string& trouble);

/// A mistake that every worker throws at the same point.
struct SharedMistake : UserError {
  SharedMistake(const std::string& message, Rank origin) : UserError(message), origin(origin) {}
  Rank origin;  // Who met it.
};

/// Collective. Whether the machine that met a mistake fails a test, which at least half of the
/// machines pass. To throw is to fail.
bool is_the_machines_own(collectives::Team& team, const SharedMistake& mistake,
                         const std::function<bool()>& is_able);

/// Runs `action` on one rank, and gives its result, or throws its error, on every worker.
std::string from_rank(collectives::Team& team, Rank rank,
                      const std::function<std::string()>& action);
inline std::string from_rank_0(collectives::Team& team,
                               const std::function<std::string()>& action) {
  return from_rank(team, Rank(0), action);
}

/// Collective. The lowest rank for which `condition` holds.
std::optional<Rank> first_rank_with(collectives::Team& team, bool condition);

/// The shape of a region, as files::Declared wants it.
files::Shape shape_of(const Region& region);

enum class Hashing : std::uint8_t { off, on };

/// A worker has one for the whole run. Every call is collective, and fails alike on all workers.
class ArrayFiles {
 public:
  explicit ArrayFiles(collectives::Team& team) : team_(team) {}

  /// As files::measure. Only the length of the declared shape is used.
  std::int64_t measure(const files::Location& location, const files::Declared& declared,
                       int dimension);

  /// Fills every tile, and marks the array written.
  files::Intake read(const files::Location& location, const files::Declared& declared,
                     Array& array);

  /// Tests the file's checksums. `read` calls this, and `measure` if it must; so must whatever else
  /// reads a file. It is cheap for a file that was seen before, and whose dates are the same.
  void test_checksums(const files::Location& location);
  /// For when files may have been changed on purpose, which their dates can miss.
  void forget_checksums() { tested_.clear(); }

  /// When this returns the file is whole. If `hashing` is on and the format allows, it gives each
  /// worker that wrote its part of the file's hash.
  std::optional<files::WrittenHash> write(const files::Location& location,
                                          const files::Declared& declared, const Array& array,
                                          files::DraftOptions options = {},
                                          Hashing hashing = Hashing::off);

  /// The same for a sparse array. `own_entries` visits this worker's nonzeros, tile by tile, and
  /// may be called twice. No entry may be on two workers.
  void write_entries(const files::Location& location, const files::Declared& declared,
                     const std::function<void(const files::EntryVisitor&)>& own_entries,
                     files::DraftOptions options = {});

 private:
  collectives::Team& team_;
  std::set<std::pair<std::string, std::uint64_t>> tested_;  // Paths and their stamps.
};

}  // namespace tessel::dense
