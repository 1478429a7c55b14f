#pragma once

#include <memory>
#include <optional>

#include "data/dense/registry.h"
#include "data/sparse/products/operator.h"
#include "data/sparse/queries/sparsity_pattern.h"
#include "data/sparse/sorted.h"
#include "data/sparse/updates.h"

namespace tessel::sparse {

/// A distributed array that stores only its nonzero elements.
///
/// It has two forms, and makes either from the other when asked: sorted, for queries, and an
/// operator, for products. Each depends only on the values and on T (and the operator on its sides'
/// layouts), so no result depends on which came first. Functions that take a team are collective.
class Array {
 public:
  /// Updates leave out `zeros`.
  explicit Array(Sorted sorted, Zeros zeros = Zeros::drop);
  /// From a checkpoint, which may have had the `sorted` form too.
  Array(const Shape& shape, Type element, std::shared_ptr<const Operator> placed,
        std::optional<Sorted> sorted, Zeros zeros);

  const Shape& shape() const { return shape_; }
  const Type& element() const { return element_; }
  std::int64_t nonzeros(collectives::Team& team) {
    return waiting_ ? sorted(team).count : nonzeros_;
  }

  /// Whether it has more nonzeros than that. It sorts updates in only if they could decide it.
  bool has_more_than(collectives::Team& team, std::int64_t count);

  /// The updates wait until its entries are next wanted, or until they outnumber those by far.
  void update(collectives::Team& team, Updates updates);
  /// They come after the `sorted_form`, which it then has.
  const std::optional<Updates>& waiting() const { return waiting_; }

  /// Valid until the next `as_operator` or `update`.
  const Sorted& sorted(collectives::Team& team);
  /// From now on the sorted form is never dropped.
  void keep_sorted() { keeps_sorted_ = true; }

  /// The forms that it has just now: at least one, and the same on all workers.
  const std::optional<Sorted>& sorted_form() const { return sorted_; }
  const Operator* operator_form() const { return operator_.get(); }
  /// Whether the sorted form has been asked for since the operator was made, if there is one.
  bool uses_sorted_form() const { return uses_sorted_; }

  /// Leaves it fit only to be destroyed.
  Sorted take_sorted(collectives::Team& team) &&;

  const std::shared_ptr<SparsityPattern>& sparsity() const { return sparsity_; }
  /// The sparsity pattern must be that of an array with the same shape and keys.
  void share(std::shared_ptr<SparsityPattern> sparsity) { sparsity_ = std::move(sparsity); }
  /// If so then the two share a sparsity pattern from now on, and asking again costs nothing.
  bool has_keys_of(collectives::Team& team, Array& other);

  /// For an array over two regions. It takes the place of the sorted form, which is kept beside
  /// it only if it is asked for again.
  const std::shared_ptr<const Operator>& as_operator(collectives::Team& team,
                                                     dense::Registry& registry);

  /// Drops the operator and the sparsity pattern, which are made again when they are wanted.
  void forget(collectives::Team& team);

 private:
  bool has_more_waiting(collectives::Team& team, std::int64_t count) const;

  Shape shape_;
  Type element_;
  std::int64_t nonzeros_;
  Zeros zeros_;
  std::optional<Sorted> sorted_;
  std::optional<Updates> waiting_;
  std::shared_ptr<SparsityPattern> sparsity_ = std::make_shared<SparsityPattern>();
  bool keeps_sorted_ = false, uses_sorted_ = true;
  std::shared_ptr<const Operator> operator_;
};

}  // namespace tessel::sparse
