#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "data/dense/array.h"
#include "data/sparse/products/home_work.h"
#include "data/sparse/products/non_finite.h"
#include "data/sparse/products/operator.h"

namespace tessel::sparse {

using scatter::Last;

/// y = A x or y = A^T x, computed over and over. Each time goes:
///
///   begin_feed;  feed each block of x;  multiply;  then any number of times: begin_emit, and emit
///   blocks of y in any order.
///
/// Messages travel during whatever comes between `multiply` and `begin_emit`, and during the work
/// on a shard's interior blocks.
///
/// `feed` and `emit` may run at once for different tiles; the rest are collective. Tiles count from
/// this worker's first, and blocks are the dense::Blocks of a tile's box. A replicated vector is
/// fed and emitted whole, as tile 0.
class Product {
 public:
  Product(collectives::Team& team, std::shared_ptr<const Operator> matrix, bool transposed);

  const std::shared_ptr<const Operator>& matrix() const { return matrix_; }

  const Link& fed_side() const { return matrix_->link(from_); }
  /// Of the vector that has been fed.
  NonFinite& non_finite() { return non_finite_; }
  /// Whether it has a zero or a subnormal number. Only looked for if the matrix has huge entries.
  bool may_have_underflowed() const { return std::ranges::count(has_tiny_, true) > 0; }

  /// `last` says whether the sweep that feeds it will also emit its last result.
  void begin_feed(Last last = Last::finished_with);
  /// Fastest in rising order of blocks. Any that comes early is copied, and waits its turn.
  void feed(int tile, std::int64_t block, const char* column);

  /// A promise that `back`, the transposed product, will next be fed weights * y, or y if there are
  /// no weights. It may spare a reading of the matrix, and changes no bit.
  struct RoundTrip {
    Product* back = nullptr;
    const dense::Array* weights = nullptr;
  };
  bool can_round_trip() const { return !matrix_->home() && from_ == Side::columns; }
  /// Starts the messages that make up the result.
  void multiply(const ForEachTile& for_each_tile, RoundTrip round_trip);

  void begin_emit(const ForEachTile& for_each_tile);
  void emit(int tile, std::int64_t block, char* column);

  /// Completes what the team still holds of this product, so that it can be destroyed in mid-job.
  void settle();

 private:
  void inspect(int tile, std::int64_t block, const char* column);
  void emit_sums(int tile, std::int64_t block, char* column);
  void work_ahead();
  void clear_slots(int tile);
  void apply_guests(int tile, const char* vector, RoundTrip round_trip);
  void fetch_weights(const dense::Array& weights);
  /// Whether the slots of the vector are needed this time.
  bool spreads() const {
    return spread_ && !(whole_rows_done_ && matrix_->counts().in_cut_rows == 0);
  }

  std::shared_ptr<const Operator> matrix_;
  const Kernels& kernels_;
  Side from_, to_;
  int tiles_;
  bool feeds_home_, emits_home_;
  NonFinite non_finite_;
  std::vector<char> has_tiny_;  // By tile.

  std::optional<scatter::Fetch> spread_;    // Unless all nonzeros are at home with the vector.
  std::optional<scatter::Reduce> collect_;  // Unless all are at home with the result.
  std::vector<HomeFeeder> feeders_;         // By tile, if the vector is at home.
  std::vector<HomeEmitter> emitters_;       // Or if the result is.
  bool unpacked_ = true;
  int emissions_ = 0;           // Of this result.
  bool emitted_again_ = false;  // Once some result has been, costly ones are kept.

  bool whole_rows_done_ = false;  // By a round trip.
  std::optional<scatter::Fetch> weights_;
  std::vector<const char*> weights_in_slots_;  // By tile.
  std::uint64_t weights_version_ = 0;
};

}  // namespace tessel::sparse
