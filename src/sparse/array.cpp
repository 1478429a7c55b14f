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

const std::shared_ptr<const Operator>& Array::as_operator(collectives::Team& team,
                                                          arrays::Registry& registry) {
  if (!operator_) {
    operator_ = std::make_shared<Operator>(team, std::move(*sorted_), registry);
    sorted_.reset();
  }
  return operator_;
}

}  // namespace tessel::sparse
