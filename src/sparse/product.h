#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "arrays/array.h"
#include "sparse/operator.h"
#include "sparse/transfer.h"

namespace tessel::sparse {

/// Calls `work(i)` for each 0 <= i < count, perhaps on several threads.
using ForEachTile = std::function<void(int count, const std::function<void(int)>& work)>;

/// y = A x or y = A^T x, computed over and over. Each time goes:
///
///   begin_feed;  feed each block of x;  multiply;  then any number of times: begin_emit, and emit
///   blocks of y in any order.
///
/// Messages travel during whatever comes between `multiply` and `begin_emit`, and during the work
/// on a shard's interior blocks.
///
/// `feed` and `emit` may run at once for different tiles; the rest are collective. Tiles count from
/// this worker's first, and blocks are the arrays::Blocks of a tile's box. A replicated vector is
/// fed and emitted whole, as tile 0.
class Product {
 public:
  Product(collectives::Team& team, std::shared_ptr<const Operator> matrix, bool transposed);

  const std::shared_ptr<const Operator>& matrix() const { return matrix_; }

  /// `last` says whether the sweep that feeds it will also emit its last result.
  void begin_feed(Last last = Last::finished_with);
  /// Fastest in rising order of blocks. Any that comes early is copied, and waits its turn.
  void feed(int tile, std::int64_t block, const char* column);

  /// A promise that `back`, the transposed product, will next be fed weights * y, or y if there are
  /// no weights. It may spare a reading of the matrix, and changes no bit.
  struct RoundTrip {
    Product* back = nullptr;
    const arrays::Array* weights = nullptr;
  };
  bool can_round_trip() const { return !matrix_->home() && from_ == Side::columns; }
  /// Starts the messages that make up the result.
  void multiply(const ForEachTile& for_each_tile, RoundTrip round_trip);

  void begin_emit(const ForEachTile& for_each_tile);
  void emit(int tile, std::int64_t block, char* column);

  /// Completes what the team still holds of this product, so that it can be destroyed in mid-job.
  void settle();

 private:
  /// What a tile keeps between the calls of one product.
  struct Work {
    std::int64_t next = 0;                            // The block that is to be fed.
    std::map<std::int64_t, std::vector<char>> early;  // Blocks that were fed before their turn.
    arrays::Buffer by_factor;                         // An element for each factor.
    /// Columns of the first `set_aside` interior blocks: of x until the sums of all other blocks
    /// are on their way, or of y if they were done while waiting for x.
    arrays::Buffer interior;
    std::size_t set_aside = 0;
    /// A column for each block of y, if y is emitted again and costs more to compute than to keep.
    arrays::Buffer result;
    std::vector<char> in_result;  // For each block.
  };

  char* interior_column(int tile, std::size_t i) const;
  void feed_home(int tile, std::int64_t block, const char* column);
  void feed_in_turn(int tile, const char* column);
  void update_from(std::span<const Panel> panels, const char* column, char* sums) const;
  void feed_interior(int tile);
  void work_ahead();
  void keep_costly_results();
  void compute(int tile, std::int64_t block, char* column, std::size_t bytes) const;
  void contract(int tile);
  void expand(int tile);
  void apply_guests(int tile, RoundTrip round_trip);
  void fetch_weights(const arrays::Array& weights);
  /// Whether the slots of the vector are needed this time.
  bool spreads() const {
    return spread_ && !(whole_rows_done_ && matrix_->counts().in_cut_rows == 0);
  }

  collectives::Team& team_;
  std::shared_ptr<const Operator> matrix_;
  const Kernels& kernels_;
  Side from_, to_;
  int tiles_;
  bool feeds_home_, emits_home_;

  std::optional<Spread> spread_;    // Unless all nonzeros are at home with the vector.
  std::optional<Collect> collect_;  // Unless all are at home with the result.
  std::vector<Work> work_;
  bool unpacked_ = true, collected_ = true;
  int emissions_ = 0;  // Of this result.

  bool whole_rows_done_ = false;  // By a round trip.
  std::optional<Spread> weights_;
  std::uint64_t weights_version_ = 0;
};

}  // namespace tessel::sparse
