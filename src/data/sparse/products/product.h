#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "comm/scatter/scatter.h"
#include "data/dense/array.h"
#include "data/sparse/products/operator.h"
#include "data/sparse/products/pruning.h"

namespace tessel::sparse {

using scatter::Last;

/// Calls `work(i)` for each 0 <= i < count, perhaps on several threads.
using ForEachTile = std::function<void(int count, const std::function<void(int)>& work)>;

/// What a product computes. Each entry, with an element of the vector, goes into a state of some
/// reduction: for y = A x, the state of its row. See kernel/spmv.h.
struct Arithmetic {
  const kernel::Context* context = nullptr;
  kernel::ProductKernel along = nullptr, across = nullptr;
  std::size_t vector_bytes = 0, result_bytes = 0;
  scatter::Combiner states;
  /// Empty if a state is its own result.
  std::function<void(const char* states, char* results, std::int64_t count)> finalize;
  kernel::ProductKernel across_in_place = nullptr;
};

/// A dense array over one side of an operator, copied to where the kernels want it. It is copied
/// again only once it has changed.
class SideOperand {
 public:
  /// Collective.
  void update(const SidePlan& link, const dense::Array& array, bool by_slot, bool by_block);
  const char* slots(int tile) const { return slots_[tile]; }
  const char* block(int tile, std::int64_t block) const {
    return blocks_[tile].data() + block * block_bytes_;
  }

 private:
  void copy(const SidePlan& link, const dense::Array& array, bool by_slot, bool by_block);

  std::optional<std::uint64_t> version_;
  std::optional<scatter::Fetch> fetch_;
  std::vector<const char*> slots_;
  std::vector<Buffer> blocks_;
  std::size_t block_bytes_ = 0;
  DerivedSeal seal_;
};

/// y = A x or y = A^T x, computed over and over: a fetch of x, a kernel, and an ordered reduce.
/// Each time goes:
///
///   begin_feed;  feed each block of x;  multiply;  then any number of times: begin_emit, and emit
///   blocks of y in any order.
///
/// Nonzeros at home are multiplied a block at a time, as it is fed or emitted. Messages travel
/// during whatever comes between `multiply` and `begin_emit`, and during the work on interior
/// blocks.
///
/// `feed` may run at once for different tiles, and `emit` for different blocks; the rest are
/// collective. Tiles count from this worker's first, and blocks are the dense::Blocks of a tile's
/// box. A replicated vector is fed and emitted whole, as tile 0.
class Product {
 public:
  Product(std::shared_ptr<const Operator> matrix, bool transposed, Arithmetic arithmetic);

  const std::shared_ptr<const Operator>& matrix() const { return matrix_; }
  const SidePlan& fed_side() const { return matrix_->side_plan(from_); }
  const SidePlan& result_side() const { return matrix_->side_plan(to_); }

  /// `last` says whether the sweep that feeds it will also emit its last result. `scales` is the
  /// kernels' operand, over the result's side, if they have one.
  void begin_feed(Last last = Last::finished_with, const dense::Array* scales = nullptr);
  /// Fastest in rising order of blocks. Any that comes early is copied, and waits its turn.
  void feed(int tile, std::int64_t block, const char* column);
  /// The same without a column. Returns false, having done nothing, if it needs one.
  bool feed_in_place(int tile, std::int64_t block, const kernel::VectorInPlace& vector);

  /// A promise that `back`, the transposed product, will next be fed a function of each row's
  /// result and the operands. `kernel` then does both in one reading of the matrix, which changes
  /// no bit. The last result of `back` is then lost.
  struct Fusion {
    Product* back = nullptr;
    kernel::ProductKernel kernel = nullptr;
    std::vector<const dense::Array*> operands;
  };
  bool can_fuse() const {
    return !matrix_->home() && from_ == Side::columns && !result_side().plan->is_replicated();
  }
  /// Starts the messages that make up the result.
  void multiply(const ForEachTile& for_each_tile, const Fusion& fusion);

  void begin_emit(const ForEachTile& for_each_tile);
  /// What a column holds before it is filled.
  enum class Holds { anything, zeros };
  /// With `wanted`, a bool for each element, the others may get any value.
  void emit(int tile, std::int64_t block, char* column, const bool* wanted = nullptr,
            Holds holds = Holds::anything);

  /// What a tile needs to emit a result again after the next has come.
  struct Record {
    std::vector<char> slots;
    std::map<std::int64_t, std::vector<char>> totals;  // Of blocks that displaced nonzeros add to.
  };
  /// Whether a record would be much smaller than the result.
  bool can_record() const { return can_record_ && !has_scales_; }
  void record(int tile, Record& record) const;
  void emit_from(const Record& record, int tile, std::int64_t block, char* column);

  /// Completes what the team still holds of this product, so that it can be destroyed in mid-job.
  void settle();

 private:
  struct Tile {
    const Shard& shard;
    const char* slots = nullptr;  // Of the vector.
    Buffer scratch;               // For a fused normal product's vector.
    // If the vector is at home.
    std::int64_t next_block = 0;
    std::map<std::int64_t, std::vector<char>> waiting;  // Blocks that came early, or are interior.
    // Blocks of the result that have been computed already.
    Buffer kept;
    std::vector<char> is_kept;
    std::vector<Pruning> prunings;  // By block, if the result is at home.
  };

  void run(kernel::ProductKernel kernel, std::span<const Panel> panels, const char* vector,
           char* states, const char* scales) const;
  const char* scales_in_slots(int tile) const {
    return has_scales_ ? scales_.slots(tile) : nullptr;
  }
  void clear_slots(int tile);
  void feed_home(int tile, std::int64_t block, const char* column);
  void multiply_lodgers_early(const ForEachTile& for_each_tile);
  void finish_fetch(const ForEachTile& for_each_tile);
  void multiply_displaced(int tile, bool with_whole_rows);
  void multiply_fused(int tile, const Fusion& fusion);
  void work_ahead();
  bool takes_totals(int tile, std::int64_t block) const {
    return reduce_ && (!emits_home_ || reduce_->reaches(tile, block));
  }
  void compute(int tile, std::int64_t block, char* column, const bool* wanted = nullptr,
               Holds holds = Holds::anything);
  /// Where a block's states are kept on their way to the column.
  char* states_for(char* column, std::size_t count) const;
  void add_home(const char* slots, int tile, std::int64_t block, char* states, char* column,
                const bool* wanted);
  bool keeps(int tile) const;
  char* kept(int tile, std::int64_t block);
  /// Whether the slots of the vector are needed this time.
  bool fetches() const { return fetch_ && (!whole_rows_done_ || has_cut_rows()); }
  bool has_cut_rows() const { return matrix_->counts().in_cut_rows > 0; }

  std::shared_ptr<const Operator> matrix_;
  Arithmetic arithmetic_;
  Side from_, to_;
  bool feeds_home_, emits_home_;
  bool is_streamed_;  // As in kernel::ProductCall.
  std::vector<Tile> tiles_;
  std::optional<scatter::Fetch> fetch_;    // Unless all nonzeros are at home with the vector.
  std::optional<scatter::Reduce> reduce_;  // Unless all are at home with the result.
  SideOperand scales_;
  std::vector<SideOperand> fused_operands_;
  bool can_record_ = false;
  bool has_scales_ = false;
  bool is_fetching_ = false;
  int emissions_ = 0;             // Of this result.
  bool emitted_again_ = false;    // Once some result has been, costly ones are kept.
  bool whole_rows_done_ = false;  // By a fused normal product.
};

}  // namespace tessel::sparse
