#include "data/sparse/array.h"

#include <algorithm>

#include "base/thresholds.h"
#include "comm/collectives/setup.h"

namespace tessel::sparse {

Array::Array(Sorted sorted, Zeros zeros)
    : shape_(sorted.shape),
      element_(sorted.element),
      nonzeros_(sorted.count),
      zeros_(zeros),
      sorted_(std::move(sorted)) {}

Array::Array(const Shape& shape, Type element, std::shared_ptr<const Operator> placed,
             std::optional<Sorted> sorted, Zeros zeros)
    : shape_(shape),
      element_(std::move(element)),
      nonzeros_(placed->counts().formats.nonzeros()),
      zeros_(zeros),
      sorted_(std::move(sorted)),
      uses_sorted_(sorted_.has_value()),
      operator_(std::move(placed)) {}

const Sorted& Array::sorted(collectives::Team& team) {
  if (!sorted_)
    sorted_ = sort_entries(team, shape_, element_, operator_->entries(team), adding(element_),
                           Zeros::keep);
  if (waiting_) {
    sorted_ = apply_updates(team, std::move(*sorted_), *std::exchange(waiting_, {}), zeros_);
    nonzeros_ = sorted_->count;
  }
  uses_sorted_ = true;
  return *sorted_;
}

/// Turns cost nothing to count, but include the stores that a mask has skipped.
bool Array::has_more_waiting(collectives::Team& team, std::int64_t count) const {
  if (!waiting_ || waiting_->turns <= count) return false;
  std::int64_t own = 0;
  for (const UpdateList& tile : waiting_->tiles) own += std::ssize(tile.positions);
  return collectives::sum_of_all(team, own) > count;
}

bool Array::has_more_than(collectives::Team& team, std::int64_t count) {
  return (nonzeros_ > count || has_more_waiting(team, count - nonzeros_)) && nonzeros(team) > count;
}

void Array::update(collectives::Team& team, Updates updates) {
  const std::int64_t kMostPerEntry = 4, kAlwaysWaiting = threshold<std::int64_t>(1 << 22, 4);
  constexpr std::int64_t kMostTurns = std::int64_t{1} << 60;  // Stamps must not overflow.
  if (!waiting_ || std::max(waiting_->turns, updates.turns) > kMostTurns ||
      has_more_waiting(team, std::max(kMostPerEntry * nonzeros_, kAlwaysWaiting * team.tiles())))
    sorted(team);
  if (waiting_)
    waiting_->append(std::move(updates));
  else
    waiting_ = std::move(updates);
  forget(team);
}

void Array::forget(collectives::Team& team) {
  if (operator_ && !waiting_) sorted(team);
  operator_.reset();
  sparsity_ = std::make_shared<SparsityPattern>();
}

Sorted Array::take_sorted(collectives::Team& team) && {
  sorted(team);
  return std::move(*sorted_);
}

bool Array::has_keys_of(collectives::Team& team, Array& other) {
  if (sparsity_ == other.sparsity_) return true;
  if (nonzeros(team) != other.nonzeros(team) || shape_ != other.shape_) return false;
  const Sorted &own = sorted(team), &others = other.sorted(team);
  const bool alike = std::ranges::equal(own.tiles, others.tiles, &EntryList::has_keys_of);
  if (collectives::max_of_all(team, !alike)) return false;
  // Both keep the older one, so that any number of arrays with these keys end up sharing one.
  sparsity_ = other.sparsity_ =
      sparsity_->serial < other.sparsity_->serial ? sparsity_ : other.sparsity_;
  return true;
}

const std::shared_ptr<const Operator>& Array::as_operator(collectives::Team& team,
                                                          dense::Registry& registry) {
  const auto is_current = [&](Side side) {
    return operator_->side_plan(side).layout == registry.find(region_of(shape_, side));
  };
  if (operator_ && is_current(Side::rows) && is_current(Side::columns)) return operator_;
  sorted(team);
  operator_.reset();
  Sorted entries = keeps_sorted_ ? Sorted(*sorted_) : std::move(*sorted_);
  if (!keeps_sorted_) sorted_.reset();
  uses_sorted_ = false;
  return operator_ = std::make_shared<Operator>(team, std::move(entries), registry);
}

}  // namespace tessel::sparse
