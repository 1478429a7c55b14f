#include "sparse/array.h"

namespace tessel::sparse {

Array::Array(Sorted sorted)
    : shape_(sorted.shape),
      element_(sorted.element),
      nonzeros_(sorted.count),
      sorted_(std::move(sorted)) {}

const Sorted& Array::sorted(collectives::Team& team) {
  if (!sorted_)
    sorted_ = sort_entries(team, shape_, element_, operator_->entries(team), adding(element_),
                           Zeros::keep);
  return *sorted_;
}

void Array::keep_sorted(collectives::Team& team) {
  sorted(team);
  keeps_sorted_ = true;
}

const std::shared_ptr<const Operator>& Array::as_operator(collectives::Team& team,
                                                          arrays::Registry& registry) {
  if (operator_) return operator_;
  sorted(team);
  Sorted entries = keeps_sorted_ ? Sorted(*sorted_) : std::move(*sorted_);
  if (!keeps_sorted_) sorted_.reset();
  return operator_ = std::make_shared<Operator>(team, std::move(entries), registry);
}

}  // namespace tessel::sparse
