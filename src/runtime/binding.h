#pragma once

#include <vector>

#include "base/ids.h"
#include "data/dense/blocks.h"
#include "runtime/expansion.h"
#include "runtime/large_tables.h"
#include "runtime/operand.h"
#include "runtime/picked_rows.h"
#include "runtime/worker.h"

namespace tessel::runtime {

/// A sweep worked out for one region, one set of layouts and the values in its subscripts: who runs
/// what, and where the operands lie. All calls are collective.
class Binding {
 public:
  /// The work of one of this worker's tiles. Only tiles that have some are listed.
  struct Share {
    TileId tile;
    dense::Blocks blocks;
    std::int64_t first_slab = 0;  // Counting through the shares.
    kernel::View* views = nullptr;
    /// If the sweep has seams: the tile's box, but endless on the sides that need none.
    dense::Box between_neighbours;
  };

  /// `arrays` has the instance of each operand, and then that of the anchor if there is one.
  /// Those that have no dense form are expanded.
  Binding(Worker& worker, const plan::Sweep& sweep, std::span<Instance* const> arrays);

  /// Whether it was made for the region now in the frame, and for arrays of these shapes.
  bool suits(std::span<Instance* const> arrays) const;
  /// Works out the rest for these values of the subscripts' slots, unless that is done already.
  void update(std::span<Instance* const> arrays, std::span<const std::int64_t> values);

  /// Refreshes ghosts, fetches copies and points the views at the elements. What kernels remember
  /// of an earlier sweep is forgotten.
  void open(std::span<Instance* const> arrays);
  bool expands() const { return !expanded_.empty(); }
  bool expands(std::uint32_t operand) const { return expanded_.contains(operand); }
  /// Gives a block of that tile and stage views of its own, with the sparse operands written out.
  void expand(Workspace& workspace, TileId tile, std::uint32_t stage, kernel::Block& block) const;
  /// Records what a stage wrote, and starts the halos that later stages' seams wait for.
  void close(std::uint32_t stage, std::span<Instance* const> arrays);
  /// Waits for the halos that a stage's seams read.
  void await_halos(std::uint32_t stage, std::span<Instance* const> arrays);
  /// Whether any stage's seams wait for this array's halo.
  bool awaits(const Instance* array, std::span<Instance* const> arrays) const {
    return std::ranges::any_of(awaited_, [&](std::uint32_t i) { return arrays[i] == array; });
  }
  bool is_written(const Instance* array, std::span<Instance* const> arrays) const;

  const BoundOperand& operand(std::uint32_t number) const { return operands_[number]; }
  const dense::Affine& indices(std::uint32_t operand) const { return indices_[operand]; }
  const dense::Region& region() const { return region_; }
  const dense::Layout& layout() const { return *layout_; }
  const dense::Partition& partition() const { return partition_; }
  std::span<const Share> shares() const { return shares_; }
  /// For each of this worker's tiles, also those with no work.
  const std::vector<dense::Box>& boxes() const { return boxes_; }
  std::int64_t slabs() const { return slabs_; }
  std::int64_t elements() const { return elements_; }
  std::int64_t largest_block() const { return largest_block_; }
  LargeTables& tables() const { return *tables_; }
  bool fetches() const {
    return !fetched_.empty() || expands() || !picked_.empty() || !tables_->empty();
  }
  std::size_t copied_bytes() const {
    std::size_t bytes = tables_->copied_bytes();
    for (const BoundOperand& operand : operands_) bytes += operand.copied_bytes();
    for (const auto& [table, rows] : picked_) bytes += rows.copied_bytes();
    return bytes;
  }

 private:
  struct Shape {
    dense::SharedLayout layout;
    dense::Format format;
    dense::Region region;
    bool is_dense;
  };

  plan::ArrayId name_of(std::uint32_t operand) const {
    return sweep_.operands[operand].access.array;
  }
  /// Whether the operand is used, and is not expanded, picked or a large table.
  bool is_dense(std::uint32_t operand, std::span<Instance* const> arrays) const {
    return arrays[operand]->dense && sweep_.operands[operand].picked_by.empty() &&
           !tables_->has(operand) &&
           (sweep_.operands[operand].reads || sweep_.operands[operand].writes);
  }
  bool slide(std::uint32_t operand, const dense::Affine& indices, const Instance& array);
  void find_moved_operands(bool all, std::span<Instance* const> arrays);
  void refuse_strays(std::span<Instance* const> arrays) const;
  void share_out();
  void bind_operands(bool shares_moved, std::span<Instance* const> arrays);
  std::vector<Picker> pickers_of(std::uint32_t table, std::span<Instance* const> arrays) const;
  void pick_rows(std::span<Instance* const> arrays);
  dense::Box between_neighbours(TileId tile) const;
  dense::Sides urgent_sides(const Instance* array, std::span<Instance* const> arrays) const;
  const plan::Skew& skew_of(std::uint32_t operand) const {
    return sweep_.stages[sweep_.operands[operand].stage].skew;
  }
  /// The operand by which an earlier stage writes this one's array, if one does.
  std::optional<std::uint32_t> producer_of(std::uint32_t operand) const;

  Worker& worker_;
  const plan::Sweep& sweep_;
  dense::Region region_;
  std::vector<Shape> shapes_;
  dense::SharedLayout layout_;

  bool is_bound_ = false;
  std::vector<std::int64_t> values_;
  std::vector<dense::Affine> indices_;
  std::vector<char> has_moved_;
  dense::Partition partition_;
  std::vector<dense::Box> boxes_;
  std::vector<Share> shares_;
  std::vector<kernel::View> views_;
  std::int64_t slabs_ = 0, elements_ = 0, largest_block_ = 0;
  std::vector<BoundOperand> operands_;
  std::map<std::uint32_t, Expansion> expanded_;  // These take the place of some,
  std::map<std::uint32_t, PickedRows> picked_;   // and so do these,
  std::unique_ptr<LargeTables> tables_;          // and these.
  std::vector<std::uint32_t> moved_, with_ghosts_, fetched_, written_,
      awaited_;  // Numbers of operands.
};

}  // namespace tessel::runtime
