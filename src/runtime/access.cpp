#include "runtime/access.h"

#include "base/kernel/scalar.h"
#include "data/dense/border.h"

namespace tessel::runtime {

using dense::Affine;
using kernel::add;
using kernel::multiply;

Affine indices_of(const plan::Access& access, const dense::Region& region, const Frame& frame) {
  Affine map{region.rank, int(access.subscripts.size())};
  for (int a = 0; a < map.array_rank; ++a) {
    const plan::Subscript& subscript = access.subscripts[a];
    map.base[a] = frame.value_of(subscript.offset);
    for (std::size_t d = 0; d < subscript.factors.size(); ++d) {
      const std::int64_t factor = frame.value_of(subscript.factors[d]);
      const kernel::Range& range = region.ranges[d];
      map.base[a] = add(map.base[a], multiply(factor, range.first));
      if (range.count > 1) map.slope[a][d] = multiply(factor, range.stride);
    }
  }
  return map;
}

kernel::View view_of(const dense::Patch& elements, const dense::Affine& positions) {
  kernel::View view{elements.at(positions.base)};
  std::ranges::copy(elements.step, view.array_step);
  for (int a = 0; a < positions.array_rank; ++a)
    for (int d = 0; d < positions.sweep_rank; ++d)
      view.step[d] += positions.slope[a][d] * elements.step[a];
  return view;
}

void add_reads(Instance& array, const plan::Operand& operand, const Affine& indices,
               const dense::Region& region) {
  if (region.box().empty()) return;
  const std::optional<Affine> positions = to_positions(indices, array.region);
  if (!positions || positions->is_cut_off(region.box())) return array.reads.add_all();
  const dense::Box all = array.region.box();
  // A stage that runs on ghosts reads those too.
  dense::Box box = grown(positions->image(region.box()), array.format.below, array.format.above);
  box.low[box.rank - 1] -= operand.before;
  box.high[box.rank - 1] += operand.after;
  for (int d = 0; d < box.rank; ++d) {
    const bool is_outside = box.low[d] < 0 || box.high[d] > all.high[d];
    if (std::ranges::count(operand.anywhere, d) > 0 ||
        (is_outside && dense::echoes(array.format.border))) {
      box.low[d] = 0;
      box.high[d] = all.high[d];
    }
  }
  if (box.contains(all)) return array.reads.add_all();
  array.reads.add(intersection(box, all));
}

std::optional<Stray> find_stray(const plan::Operand& operand, const Affine& indices,
                                const dense::Region& region, const Instance& array) {
  const Border border = operand.writes ? Border::none : array.format.border;
  if (border == Border::constant || (dense::echoes(border) && !array.region.box().empty()))
    return std::nullopt;
  const int last = indices.array_rank - 1;
  std::optional<Stray> first;
  const auto try_shift = [&](std::int64_t shift) {
    Affine moved = indices;
    moved.base[last] = add(moved.base[last], shift * array.region.ranges[last].stride);
    const auto position = dense::first_stray(moved, region.box(), array.region);
    if (position && (!first || *position < first->position)) first = {*position, moved(*position)};
  };
  try_shift(0);
  if (array.format.border != Border::none) return first;
  if (operand.before > 0) try_shift(-operand.before);
  if (operand.after > 0) try_shift(operand.after);
  return first;
}

}  // namespace tessel::runtime
