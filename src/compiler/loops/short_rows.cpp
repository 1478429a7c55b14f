// A loop over a short row takes longer to start, and to find its last partial vector, than to run.
// If the row's length is a literal, the C++ compiler can do both beforehand.
#include "compiler/ir/affine.h"
#include "compiler/ir/expressions.h"
#include "compiler/loops/loops.h"

namespace tessel::loops {
namespace {

constexpr std::int64_t kLongestShortRow = 32;

/// Whether neighbouring rows evidently run as one, which is better still.
bool can_join_rows(const ir::Program& program, const ir::Region& region, const Nest& nest) {
  const int rank = region.rank();
  const auto indices = std::span(program.indices).subspan(rank - 2, 2);
  const auto lies_end_to_end = [&](const Expr& element) {
    const ir::Array& array = program.arrays[ir::array_of(element)];
    return !ir::uses(element, indices) || (ir::shift_of(program, element, rank) &&
                                           array.region.axes.back() == region.axes.back() &&
                                           array.info.below.back() + array.info.above.back() == 0);
  };
  bool can_join = true;
  for_each_instruction(nest, [&](const Instruction& instruction) {
    if (const auto* load = instruction.as<Load>()) can_join &= lies_end_to_end(load->element);
    if (const auto* store = instruction.as<Store>()) can_join &= lies_end_to_end(store->element);
    can_join &= !instruction.as<Accumulate>();
    for (const Expr* value : values_of(instruction)) can_join &= !ir::uses(*value, indices);
  });
  return can_join;
}

}  // namespace

void fix_short_rows(const ir::Program& program, const ir::Region& region, Nest& nest) {
  const std::optional<std::int64_t> length = program.known_count(region.axes.back());
  const bool calls_in_lanes = !nest.per_index.empty() && nest.per_index.back().as<CallInLanes>();
  if (region.rank() > 1 && length > 0 && length <= kLongestShortRow && nest.limits.empty() &&
      !calls_in_lanes && !can_join_rows(program, region, nest))
    nest.short_row = length;
}

}  // namespace tessel::loops
