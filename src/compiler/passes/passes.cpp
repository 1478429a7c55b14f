#include "compiler/passes/passes.h"

#include "compiler/ir/order.h"
#include "compiler/ir/verify.h"
#include "compiler/passes/join_sweeps.h"

namespace tessel::passes {

void optimise(ir::Program& program, bool fuse, const Observer& observer) {
  const ir::Orders orders = ir::orders_of(program);
  auto run = [&](void (*pass)(ir::Program&), const char* name) {
    pass(program);
    if (observer) observer(name, program);
    ir::verify(program, name);
    ir::verify_orders(orders, program, name);
  };
  run([](ir::Program&) {}, "lowering");
  if (!fuse) {
    ir::Program fused = program;
    optimise(fused, true);
    group_as_in(fused, program);
  }
  run(bar_splits, "bar_splits");
  run(keep_subscripts, "keep_subscripts");
  run(choose_layouts, "choose_layouts");
  // A list that it moves settles a layout, and so decides bits.
  if (fuse || !program.lists.empty()) run(hoist_tests, "hoist_tests");
  if (fuse) {
    run(widen_versions, "widen_versions");
    // Temporaries go first, or the scheduler would compute them early and have to store them.
    run(substitute_arrays, "substitute_arrays");
    run(drop_dead_stores, "drop_dead_stores");
    run(swap_instead_of_copying, "swap_instead_of_copying");
    run(delay_swaps, "delay_swaps");
    run(rotate_loops, "rotate_loops");
    run(fuse_normal_products, "fuse_normal_products");
    run(pair_products, "pair_products");
    run(schedule, "schedule");
    run(unmask_stores, "unmask_stores");
    run(drop_dead_stores, "drop_dead_stores");
    run(overwrite_dying_arrays, "overwrite_dying_arrays");
    run(keep_spare_arrays, "keep_spare_arrays");
    run(defer_updates, "defer_updates");
  }
  run(size_ghosts, "size_ghosts");
  if (fuse) run(start_halos_early, "start_halos_early");
  run(offer_saves, "offer_saves");
  run(mark_lifetimes, "mark_lifetimes");
  run(plan_saves, "plan_saves");
  if (fuse) run(plan_windows, "plan_windows");
  if (fuse) run(stay_transposed, "stay_transposed");
  if (fuse) run(loop_over_bands, "loop_over_bands");
}

}  // namespace tessel::passes
