#pragma once

#include <map>
#include <memory>

#include "data/sparse/products/product.h"
#include "runtime/instances.h"
#include "runtime/threads.h"

namespace tessel::runtime {

struct Progress;

/// The plan's products, and the operators that they multiply by. All calls are collective.
///
/// An operator is prepared once for each version of its array. Unless that is declared `sparse`, a
/// NaN or an infinity in the vector must spread through the zeros that it does not store. Finding
/// out costs an all-reduce, which a large product in a loop cannot afford on every trip. So there
/// it is done only in the job's first iteration and once any has been found; one that first appears
/// later stops the job with an error.
class Products {
 public:
  Products(collectives::Team& team, const plan::Plan& plan, Instances& instances, Threads& threads,
           Traps& traps, Progress& progress);

  /// Prepares the operator now, so that it can choose the layouts of its regions.
  void prepare(Instance& matrix) { prepared_for(matrix); }

  /// Before a sweep that has such a stage. Its tiles must be those of `layout`.
  sparse::Product& begin_feed(plan::ProductId id, const dense::Layout& layout, sparse::Last last);
  sparse::Product& begin_emit(plan::ProductId id, const dense::Layout& layout);
  void multiply(plan::ProductId id);

  /// Of the latest operator made from each array.
  const std::map<plan::ArrayId, std::string>& descriptions() const { return descriptions_; }
  /// Of the operator with the most nonzeros so far.
  double nonzero_imbalance() const { return imbalance_; }

 private:
  using SharedProduct = std::shared_ptr<sparse::Product>;
  struct Prepared {
    std::uint64_t version = 0;
    std::shared_ptr<const sparse::Operator> matrix;
    std::map<plan::ProductId, SharedProduct> products;
    std::shared_ptr<const sparse::Operator> pattern;  // Ones at its entries, once that is needed.
  };
  /// They differ if the matrix changes while an earlier result is still wanted.
  struct Current {
    SharedProduct fed, multiplied;
  };

  Prepared& prepared_for(Instance& matrix);
  std::shared_ptr<const sparse::Operator> make_operator(Instance& matrix);
  const SharedProduct& product_for(plan::ProductId id);
  bool check_vector(const plan::Product& planned, sparse::Product& product);
  std::shared_ptr<const sparse::Operator> pattern_of(Instance& matrix);
  void forget_stale(std::uint64_t changed_serial);

  collectives::Team& team_;
  const plan::Plan& plan_;
  Instances& instances_;
  Traps& traps_;
  Progress& progress_;
  sparse::ForEachTile for_each_tile_;
  std::map<std::uint64_t, Prepared> prepared_;  // By the array's serial.
  IdVector<plan::ProductId, Current> current_;
  std::map<plan::ArrayId, std::string> descriptions_;
  std::int64_t most_nonzeros_ = 0;
  double imbalance_ = 1;
};

}  // namespace tessel::runtime
