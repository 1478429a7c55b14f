#include "runtime/private_operands.h"

#include <algorithm>
#include <utility>

namespace tessel::runtime {

bool is_alias_of_stored(Worker& worker, const plan::PrivateLoop& step, const plan::Rows& rows) {
  return std::ranges::any_of(step.operands, [&](const plan::Rows& other) {
    return &other != &rows && other.writes &&
           &worker.instances[other.array] == &worker.instances[rows.array];
  });
}

bool can_be_dense(Worker& worker, const plan::Rows& rows) {
  constexpr std::int64_t kMostToExpand = 1 << 20;  // Of a sparse array's elements, for each tile.
  const Instance& array = worker.instances[rows.array];
  return !array.is_sparse() || array.region.size() / worker.team.tiles() <= kMostToExpand;
}

bool copies_fit(double copied_bytes, double held_bytes, double spare_bytes) {
  return copied_bytes <= 2 * held_bytes + spare_bytes;
}

const dense::Patch& patch_at_home(Worker& worker, const plan::Rows& rows, TileId tile) {
  const dense::Array& array = worker.instances.for_reading(rows.array);
  return array.tile(array.layout().is_replicated() ? array.owned().begin : tile).patch;
}

kernel::View view_of(const dense::Patch& patch) {
  kernel::View view{patch.at({})};
  std::ranges::copy(patch.step, view.array_step);
  return view;
}

void mark_stored(dense::Array& array, const dense::Box& window) {
  if (window == array.region().box()) return array.mark_written();
  array.mark_partly_written();
  for (const dense::Tile& tile : array.tiles())
    if (const dense::Box box = intersection(tile.box, window); !box.empty())
      array.mark_box_written(tile.number, box);
}

Trap take_trap(const Worker& worker, const plan::PrivateLoop& step, Workspace& workspace) {
  const std::int64_t trip = std::exchange(workspace.trap.position[step.rank], 0);
  return {.moment = worker.progress.moment,
          .stage = trip,
          .details = std::exchange(workspace.trap, {}),
          .region = worker.frame.region(step.region, step.rank)};
}

}  // namespace tessel::runtime
