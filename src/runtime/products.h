#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "data/sparse/products/non_finite.h"
#include "runtime/instances.h"
#include "runtime/weighting.h"

namespace tessel::runtime {

struct Worker;

/// One of the plan's products, with one version of its matrix.
struct BoundProduct {
  BoundProduct(Worker& worker, const plan::Product& planned,
               std::shared_ptr<const sparse::Operator> matrix);

  void emit(int tile, std::int64_t block, char* column, const bool* wanted,
            sparse::Product::Holds holds) {
    product.emit(tile, block, column, wanted, holds);
    if (non_finite) non_finite->spread(tile, block, column);
  }

  sparse::Product product;
  std::optional<sparse::NonFinite> non_finite;
  kernel::ProductKernel fused = nullptr;  // With its transpose.
  Weighting weighting;
  bool is_weighted = false;  // Its matrix holds the first of the two factors that it is fed.
};

/// The plan's products, and the operators that they multiply by. All calls are collective.
///
/// An operator is prepared once for each version of its array. Unless that is declared `sparse`, a
/// NaN or an infinity in the vector must spread through the zeros that it does not store. Finding
/// out costs an all-reduce, which a large product in a loop cannot afford on every trip. So there
/// it is done only in the product's first iteration and once any has been found; one that first
/// appears later stops the job with an error, unless it meets no such zero.
class Products {
 public:
  explicit Products(Worker& worker);

  /// Prepares the operator now, so that it can choose the layouts of its regions.
  void prepare(Instance& matrix) { prepared_for(matrix); }
  /// Whether that would do nothing.
  bool is_prepared(const Instance& matrix) const;

  /// The operator that has the array's present values, or null. It sends nothing.
  const sparse::Operator* operator_of(const Instance& matrix) const;
  /// Takes that from a checkpoint, for an array that is stored densely.
  void restore(const Instance& matrix, std::shared_ptr<const sparse::Operator> saved) {
    note_prepared(matrix, std::move(saved));
  }

  /// For when layouts have changed. No product may be under way.
  void forget_all();
  /// For when a loop or a member has ended: the next run of each product counts as its first.
  void search_vectors_again();

  /// Before a sweep that has such an action. Its tiles must be those of `layout`.
  BoundProduct& begin_feed(plan::ProductId id, const dense::Layout& layout, sparse::Last last);
  BoundProduct& begin_emit(plan::ProductId id, const dense::Layout& layout);
  void multiply(plan::ProductId id);
  BoundProduct& multiplied(plan::ProductId id) { return *current_[id].multiplied; }

  /// Of the latest operator made from each array.
  const std::map<plan::ArrayId, std::string>& descriptions() const { return descriptions_; }
  /// For each matrix whose product was planned to share a reading with its transpose's: whether the
  /// latest did.
  const std::map<plan::ArrayId, bool>& shared_readings() const { return shared_readings_; }
  /// Of the operator with the most nonzeros so far.
  double nonzero_imbalance() const { return imbalance_; }

 private:
  using SharedProduct = std::shared_ptr<BoundProduct>;
  struct Prepared {
    std::uint64_t version = 0;
    std::shared_ptr<const sparse::Operator> matrix;
    std::map<plan::ProductId, SharedProduct> products;
  };
  /// They differ if the matrix changes while an earlier result is still wanted.
  struct Current {
    SharedProduct fed, multiplied;
  };

  Prepared& prepared_for(Instance& matrix);
  Prepared& note_prepared(const Instance& matrix, std::shared_ptr<const sparse::Operator> made);
  std::shared_ptr<const sparse::Operator> make_operator(Instance& matrix);
  const SharedProduct& product_for(plan::ProductId id);
  bool check_vector(const plan::Product& planned, sparse::NonFinite& non_finite);
  void forget_stale(std::uint64_t changed_serial);

  Worker& worker_;
  sparse::ForEachTile for_each_tile_;
  std::map<std::uint64_t, Prepared> prepared_;  // By the array's serial.
  IdVector<plan::ProductId, Current> current_;
  std::map<plan::ArrayId, std::string> descriptions_;
  std::map<plan::ArrayId, bool> shared_readings_;
  std::int64_t most_nonzeros_ = 0;
  double imbalance_ = 1;
};

}  // namespace tessel::runtime
