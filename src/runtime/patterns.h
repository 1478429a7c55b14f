// From a plan's patterns to the entries that they stand for. All calls are collective.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "data/sparse/queries/merge.h"
#include "data/sparse/queries/patterns.h"
#include "runtime/worker.h"

namespace tessel::runtime {

/// Whether the pattern's entries can be found from how its arrays are stored just now.
bool can_list(Worker& worker, const plan::Pattern& pattern, const dense::Region& region);

/// For a person, if they cannot.
std::string why_not_listed(Worker& worker, const plan::Pattern& pattern,
                           const dense::Region& region);

/// Each entry once, with the values of its array if the pattern is one leaf and they are wanted.
sparse::Sorted list_entries(Worker& worker, const plan::Pattern& pattern,
                            const sparse::Shape& shape, bool with_values);

/// Whether the access names each element of its array, at that element's own index in `region`.
bool is_whole(Worker& worker, const plan::Access& access, const dense::Region& region);

/// Finds an array whose keys are a pattern's entries. That is one of the pattern's own arrays if
/// any will do, and otherwise a listing, which is kept for as long as their keys stay the same.
class PatternEntries {
 public:
  std::shared_ptr<sparse::Array> find(Worker& worker, const plan::Pattern& pattern,
                                      const dense::Region& region, std::optional<int> row_rank);

  /// If the last `find` merged this operand, its values at the entries of each tile, once.
  std::vector<Buffer> take_values(const sparse::MergeOperand& operand);
  /// How many operands it merged, until their values are dropped.
  std::size_t operands_merged() const { return merged_.size(); }
  void drop_values();

 private:
  struct Leaf {
    std::shared_ptr<sparse::SparsityPattern> sparsity;
    dense::Affine indices;
    Border border;
    bool operator==(const Leaf&) const = default;
  };

  std::vector<sparse::MergeOperand> merged_;
  std::vector<std::vector<Buffer>> values_;  // Of each of those.
  std::vector<Leaf> leaves_;
  std::shared_ptr<sparse::Array> listed_;
  DerivedSeal seal_;
};

}  // namespace tessel::runtime
