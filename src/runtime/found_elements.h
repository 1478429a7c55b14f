// The elements of one table that a search has fetched, and how a kernel finds those and its own.
#pragma once

#include <memory>
#include <vector>

#include "base/derived_seal.h"
#include "data/sparse/queries/route.h"
#include "runtime/instances.h"

namespace tessel::runtime {

/// Those that this worker has asked for: any that others own, and all of a sparse array's. They are
/// named by their row-major positions in the array. Calls that are not const are collective.
class FoundElements {
 public:
  /// Brings their values up to date.
  void refresh(collectives::Team& team, const Instance& array);
  /// Adds these, which come with the next `refresh`. What is read may change from run to run, so at
  /// the `start` of a search it now and then forgets the others, and then returns true.
  bool ask_for(const std::vector<std::int64_t>& positions, bool is_start);
  void note_complete();

  std::int64_t size() const { return std::ssize(positions_); }
  /// Null if it has not been asked for.
  const char* find(std::int64_t position) const;

 private:
  struct Place {
    std::int64_t position = -1;
    std::size_t number = 0;
  };

  /// The entry of `places_` that has this position, or else the empty one where it would go.
  std::size_t entry_for(std::int64_t position) const;
  void fetch(collectives::Team& team, const dense::Array& array);
  void fetch(collectives::Team& team, const sparse::Sorted& array);

  std::vector<std::int64_t> positions_;  // Rising.
  std::vector<Place> places_{1};         // A hash table in one piece, so that it can be sealed.
  std::int64_t most_kept_ = 0;
  bool has_asked_ = false;
  std::unique_ptr<sparse::RouteToTables> route_;
  Buffer from_sparse_;
  const char* values_ = nullptr;
  std::size_t element_bytes_ = 0;
  std::uint64_t version_ = 0;
  DerivedSeal seal_of_places_, seal_of_values_;
};

/// What one thread's kernels look up one table through, during one pass. They name each element by
/// its row-major position in a box, which may reach into the array's border.
class alignas(64) Finder : public kernel::Fetcher {
 public:
  Finder(const Instance& array, const dense::Box& box, const FoundElements& found);

  /// In a trial, a miss gives the kernel no element, and sets this trap if there is one. A block
  /// is given nothing more once it has made `most_in_vain` look-ups after a miss.
  void begin_trial(kernel::Trap* trap, std::int64_t most_in_vain);
  /// Whether there has been a miss since the last call.
  bool take_miss() { return std::exchange(first_miss_, -1) >= 0; }
  /// The positions in the array of all that it has missed; some perhaps twice.
  const std::vector<std::int64_t>& missed() const { return missed_; }

 private:
  const char* element_at(std::int64_t position);
  const char* in_own_row(std::int64_t position, const dense::Point& at);
  const char* miss(std::int64_t position);

  const Instance& array_;
  const FoundElements& found_;
  const dense::Box box_, region_;
  const dense::Tile* tile_;  // The last that had what was wanted, unless the array is sparse.
  Buffer zeros_;

  bool is_trial_ = false;
  kernel::Trap* trap_ = nullptr;
  std::int64_t most_in_vain_ = 0;
  std::int64_t first_miss_ = -1;  // Which of the look-ups that was.
  std::vector<std::int64_t> missed_;
  std::vector<std::int64_t> recent_;  // By hash: some of those, so that few are listed again.
};

}  // namespace tessel::runtime
