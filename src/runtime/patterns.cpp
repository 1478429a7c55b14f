#include "runtime/patterns.h"

#include <utility>

#include "data/dense/border.h"
#include "runtime/operand.h"

namespace tessel::runtime {
namespace {

using Kind = plan::Pattern::Kind;
using SharedArray = std::shared_ptr<sparse::Array>;

/// Whether a border that wraps, clamps or reflects is read no further out than its array is long.
bool stays_near(const dense::Affine& indices, const dense::Box& box, const dense::Region& array) {
  const auto positions = to_positions(indices, array);
  dense::Box near = array.box();
  for (int d = 0; d < near.rank; ++d) {
    near.low[d] = -near.high[d];
    near.high[d] *= 2;
  }
  return positions && near.contains(positions->image(box));
}

/// What keeps the leaf from being listed, or null.
const char* obstacle(Worker& worker, const plan::Access& leaf, const dense::Region& region) {
  // An entry costs about as much as this many elements of a sweep. Beyond a size, though, the dense
  // copy that a sweep needs would be the greater cost.
  constexpr double kElementsPerEntry = 3, kLargeCopy = 1e9;
  const Instance& instance = worker.instances[leaf.array];
  if (!instance.is_sparse()) return "is stored densely";
  const double size = instance.sparse->shape().size();
  const plan::Array& declared = worker.plan.arrays[instance.declared_as];
  const bool is_watched = declared.watch != plan::Watch::none;
  if (is_watched &&
      instance.sparse->has_more_than(worker.team, most_nonzeros(declared, instance.region.size())))
    return "is filling up";
  if (declared.storage != Storage::sparse && !is_watched && size < kLargeCopy &&
      kElementsPerEntry * instance.sparse->nonzeros(worker.team) > size)
    return "is over a third full";
  const dense::Format& format = instance.format;
  const bool zero_outside =
      format.border == Border::constant && format.border_value == Bytes(format.element_bytes);
  const dense::Affine indices = indices_of(leaf, region, worker.frame);
  if (zero_outside || !first_stray(indices, region.box(), instance.region)) return nullptr;
  return dense::echoes(format.border) && stays_near(indices, region.box(), instance.region)
             ? nullptr
             : "is read outside its region";
}

sparse::Dimensions dimensions_of(const plan::Pattern& pattern) {
  sparse::Dimensions followed;
  pattern.for_each_leaf([&](const plan::Access& leaf) {
    for (const plan::Subscript& subscript : leaf.subscripts)
      for (std::size_t d = 0; d < subscript.factors.size(); ++d)
        if (subscript.factors[d] != plan::Integer{}) followed.set(d);
  });
  return followed;
}

sparse::Relation relation_of(Worker& worker, const plan::Pattern& pattern,
                             const sparse::Shape& shape, bool with_values) {
  if (pattern.kind == Kind::nonzero)
    return sparse::select(worker.team, shape,
                          worker.instances[pattern.leaf.array].sparse->sorted(worker.team),
                          indices_of(pattern.leaf, shape.region, worker.frame),
                          worker.instances[pattern.leaf.array].format.border, with_values);
  std::optional<sparse::Relation> result;
  for (const plan::Pattern& part : pattern.parts) {
    if (!can_list(worker, part, shape.region)) continue;
    sparse::Relation next = relation_of(worker, part, shape, false);
    result = !result                      ? std::move(next)
             : pattern.kind == Kind::both ? join(worker.team, std::move(*result), std::move(next))
                                          : unite(std::move(*result), std::move(next));
  }
  return result ? std::move(*result) : sparse::Relation{shape, {}, sparse::EntryList(1)};
}

/// Adds the operands of a union of arrays that are only moved. Returns false for any other pattern.
bool find_operands(Worker& worker, const plan::Pattern& pattern, const sparse::Shape& shape,
                   std::vector<sparse::MergeOperand>& operands) {
  if (pattern.kind != Kind::nonzero) {
    int listed = 0;
    for (const plan::Pattern& part : pattern.parts) {
      if (!can_list(worker, part, shape.region)) continue;
      if (pattern.kind == Kind::both && ++listed > 1) return false;
      if (!find_operands(worker, part, shape, operands)) return false;
    }
    return true;
  }
  const Instance& instance = worker.instances[pattern.leaf.array];
  if (instance.sparse->shape() != shape) return false;
  const auto positions =
      to_positions(indices_of(pattern.leaf, shape.region, worker.frame), shape.region);
  const auto shift = positions ? sparse::KeyShift::of(shape, *positions, -1) : std::nullopt;
  if (!shift || (shift->moves_any() && dense::echoes(instance.format.border))) return false;
  sparse::MergeOperand operand{&instance.sparse->sorted(worker.team), *shift};
  if (std::ranges::count(operands, operand) == 0) operands.push_back(std::move(operand));
  return true;
}

/// None, unless the pattern's entries can be found by a merge.
std::vector<sparse::MergeOperand> operands_to_merge(Worker& worker, const plan::Pattern& pattern,
                                                    const sparse::Shape& shape) {
  std::vector<sparse::MergeOperand> operands;
  if (!find_operands(worker, pattern, shape, operands) ||
      !can_merge(worker.team, shape, operands.size()))
    operands.clear();
  return operands;
}

/// One of the pattern's arrays whose keys include all its entries, or null.
SharedArray own_array(Worker& worker, const plan::Pattern& pattern, const dense::Region& region,
                      std::optional<int> row_rank) {
  if (!can_list(worker, pattern, region)) return nullptr;
  if (pattern.kind == Kind::nonzero) {
    const SharedArray& array = worker.instances[pattern.leaf.array].sparse;
    const bool fits = row_rank.value_or(array->shape().row_rank) == array->shape().row_rank;
    return fits && is_whole(worker, pattern.leaf, region) ? array : nullptr;
  }
  SharedArray found;
  for (const plan::Pattern& part : pattern.parts) {
    const SharedArray next = own_array(worker, part, region, row_rank);
    if (pattern.kind == Kind::both) {
      if (next && (!found || next->nonzeros(worker.team) < found->nonzeros(worker.team)))
        found = next;
    } else if (next && (!found || found->nonzeros(worker.team) == 0)) {
      found = next;
    } else if (!next ||
               (next->nonzeros(worker.team) > 0 && !next->has_keys_of(worker.team, *found))) {
      return nullptr;
    }
  }
  return found;
}

}  // namespace

bool can_list(Worker& worker, const plan::Pattern& pattern, const dense::Region& region) {
  if (pattern.kind == Kind::nonzero) return !obstacle(worker, pattern.leaf, region);
  std::size_t listable = 0;
  sparse::Dimensions bound;
  for (const plan::Pattern& part : pattern.parts) {
    if (can_list(worker, part, region)) {
      ++listable;
      bound |= dimensions_of(part);
    }
  }
  return pattern.kind == Kind::either ? listable == pattern.parts.size()
                                      : listable > 0 && bound == dimensions_of(pattern);
}

std::string why_not_listed(Worker& worker, const plan::Pattern& pattern,
                           const dense::Region& region) {
  std::string why = "its region is empty, or too vast to number";
  pattern.for_each_leaf([&](const plan::Access& leaf) {
    if (const char* reason = obstacle(worker, leaf, region))
      why = quoted(worker.plan.arrays[leaf.array]) + " " + reason;
  });
  return why;
}

sparse::Sorted list_entries(Worker& worker, const plan::Pattern& pattern,
                            const sparse::Shape& shape, bool with_values) {
  if (pattern.kind == Kind::either)
    if (const auto operands = operands_to_merge(worker, pattern, shape); !operands.empty())
      return merge(worker.team, shape, operands, sparse::Carry::keys).keys;
  return enumerate(worker.team, relation_of(worker, pattern, shape, with_values));
}

bool is_whole(Worker& worker, const plan::Access& access, const dense::Region& region) {
  if (worker.instances[access.array].region != region) return false;
  for (int a = 0; a < region.rank; ++a) {
    const plan::Subscript& subscript = access.subscripts[a];
    if (worker.frame.value_of(subscript.offset) != 0) return false;
    for (int d = 0; d < std::ssize(subscript.factors); ++d)
      if (worker.frame.value_of(subscript.factors[d]) != (d == a)) return false;
  }
  return true;
}

SharedArray PatternEntries::find(Worker& worker, const plan::Pattern& pattern,
                                 const dense::Region& region, std::optional<int> row_rank) {
  if (SharedArray own = own_array(worker, pattern, region, row_rank)) return own;
  const sparse::Shape shape =
      row_rank ? sparse::Shape{region, *row_rank} : sparse::shape_for(region).value();
  std::vector<Leaf> leaves;
  pattern.for_each_leaf([&](const plan::Access& leaf) {
    const Instance& instance = worker.instances[leaf.array];
    leaves.push_back({obstacle(worker, leaf, region) ? nullptr : instance.sparse->sparsity(),
                      indices_of(leaf, region, worker.frame), instance.format.border});
  });
  if (!listed_ || listed_->shape() != shape || leaves != leaves_) {
    seal_.open();
    leaves_ = std::move(leaves);
    merged_ = operands_to_merge(worker, pattern, shape);
    sparse::Union found = merged_.empty()
                              ? sparse::Union{list_entries(worker, pattern, shape, false)}
                              : merge(worker.team, shape, merged_, sparse::Carry::keys_and_values);
    values_ = std::move(found.values);
    const SharedArray earlier =
        std::exchange(listed_, std::make_shared<sparse::Array>(std::move(found.keys)));
    if (earlier) listed_->has_keys_of(worker.team, *earlier);  // If so, the plans made for it last.
  }
  seal_.use("a list of the entries that a sparse statement visits",
            [this](Flat& flat) { flat(listed_->sorted_form()->tiles); });
  return listed_;
}

std::vector<Buffer> PatternEntries::take_values(const sparse::MergeOperand& operand) {
  const auto found = std::ranges::find(merged_, operand);
  if (found == merged_.end()) return {};
  return std::exchange(values_[found - merged_.begin()], {});
}

void PatternEntries::drop_values() {
  merged_.clear();
  values_.clear();
}

}  // namespace tessel::runtime
