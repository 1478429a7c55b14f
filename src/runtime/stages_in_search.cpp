// The part of Stages that makes the trials of a search (large_tables.h).
//
// Stages then run one after another, since a later one's subscripts may be an earlier one's
// results. A trial runs just the kernels, on the boxes that the real run will have, and stores to
// scratch. But if running a slab twice does no harm, it is in earnest, and one that misses nothing
// is done.

#include <algorithm>
#include <cstring>

#include "runtime/stages.h"

namespace tessel::runtime {

bool Stages::is_repeatable(const Stage& stage) const {
  const auto number = std::uint32_t(&stage - stages_.data());
  const auto is_updated = [&](const plan::Operand& operand) {
    return operand.stage == number && operand.reads && operand.writes;
  };
  return stage.in_any_order && std::ranges::none_of(sweep_.operands, is_updated) &&
         std::ranges::count(sweep_.search.value().masked_stages, number) == 0;
}

void Stages::search_and_run(const Binding& binding, const Stage& stage) {
  const auto number = std::uint32_t(&stage - stages_.data());
  const Pass pass(&stage, 1);
  outcomes_.resize(worker_.workspaces.size());
  if (appender_ && appender_->support()) {
    trial_ = Trial::dry;
    binding.tables().search(number, [&](bool) { run_supported(binding); });
    trial_ = Trial::none;
    return run_supported(binding);
  }

  const bool is_in_earnest = is_repeatable(stage);
  std::vector<Outcome> slabs(binding.slabs(), Outcome::missed);
  const auto run_slabs_below = [&](Outcome least) {
    const auto run_one = [&](int thread, std::int64_t slab) {
      if (slabs[slab] >= least) return;
      const auto& share =
          std::ranges::upper_bound(binding.shares(), slab, {}, &Binding::Share::first_slab)[-1];
      outcomes_[thread] = is_in_earnest ? Outcome::done : Outcome::complete;
      run_slab(worker_.workspaces[thread], binding, pass, share, slab - share.first_slab);
      slabs[slab] = outcomes_[thread];
    };
    if (workspaces_used_ > 1) return worker_.threads.run(binding.slabs(), run_one);
    for (std::int64_t slab = 0; slab < binding.slabs(); ++slab) run_one(0, slab);
  };
  trial_ = is_in_earnest ? Trial::in_earnest : Trial::dry;
  binding.tables().search(number, [&](bool afresh) {
    if (afresh || are_complete_.empty()) {
      are_complete_.resize(binding.boxes().size());
      for (const Binding::Share& share : binding.shares())
        are_complete_[share.tile - worker_.team.own_tiles().begin].assign(share.blocks.count(), 0);
    }
    run_slabs_below(afresh ? Outcome::done : Outcome::complete);
  });
  trial_ = Trial::none;
  are_complete_.clear();

  if (is_in_earnest)
    run_slabs_below(Outcome::done);
  else if (workspaces_used_ > 1)
    run_together(binding, pass);
  else
    run_alone(binding, pass, {});
}

void Stages::search_seams(const Binding& binding, const Stage& stage) {
  Workspace& workspace = worker_.workspaces.front();
  trial_ = Trial::dry;
  binding.tables().search(&stage - stages_.data(), [&](bool) {
    open_lanes(workspace, {&stage, 1});
    for (const Binding::Share& share : binding.shares())
      for_each_outside(
          share.blocks.box(), box_for(stage.skew, stage.ghosts, binding, share),
          [&](const dense::Box& seam) { run_on(seam, workspace, binding, stage, share); });
  });
  trial_ = Trial::none;
}

void Stages::try_actions(Workspace& workspace, const Binding& binding, const Stage& stage,
                         TileId tile, std::int64_t number, kernel::Block block) const {
  LargeTables& tables = binding.tables();
  Outcome& outcome = outcomes_[&workspace - worker_.workspaces.data()];
  char unnumbered = 0;
  char& is_complete = are_complete_.empty()
                          ? unnumbered
                          : are_complete_[tile - worker_.team.own_tiles().begin][number];
  if (is_complete != 0) {
    outcome = std::min(outcome, Outcome::complete);
    return;
  }
  if (tables.is_in_vain(workspace)) {
    outcome = Outcome::missed;
    return;
  }
  const auto stage_number = std::uint32_t(&stage - stages_.data());
  if (binding.expands()) binding.expand(workspace, tile, stage_number, block);
  if (trial_ == Trial::dry) divert_stores(workspace, stage_number, block);
  block.takers = block.takers_end = nullptr;
  for (std::size_t i = stage.first_action; i < stage.end_action; ++i) {
    const Action& action = actions_[i];
    workspace.run(workspace.first_trap && workspace.first_trap.stage < std::int64_t(i), [&] {
      if (action.kernel != nullptr)
        tables.form_of(action.kernel)(&workspace.context, &block);
      else if (std::holds_alternative<plan::Emit>(*action.planned))
        run_action(workspace, action, tile, number, block);
    });
    // The kernels that follow would not know that their columns are false.
    const bool has_failed = std::exchange(workspace.trap, {}).check != 0;
    const bool has_missed = tables.has_missed(workspace);
    if (!has_failed && !has_missed) continue;
    outcome = std::min(outcome, has_missed ? Outcome::missed : Outcome::complete);
    is_complete = has_missed ? 0 : 1;
    return open_lanes(workspace, {&stage, 1});
  }
  is_complete = 1;
}

/// A kernel may take a short step along its rows for granted.
void Stages::divert_stores(Workspace& workspace, std::uint32_t stage, kernel::Block& block) const {
  if (block.operands != workspace.views.data())
    workspace.views.assign(block.operands, block.operands + sweep_.operands.size());
  block.operands = workspace.views.data();
  workspace.expanded.resize(std::max(workspace.expanded.size(), sweep_.operands.size()));
  const dense::Box box = bounds_of(block, sweep_.rank);
  const int last = box.rank - 1;
  const std::int64_t length = box.extent(last);
  for (std::size_t i = 0; const plan::Operand& operand : sweep_.operands) {
    kernel::View& view = workspace.views[i];
    Buffer& scratch = workspace.expanded[i++];
    if (!operand.writes || operand.stage != stage) continue;
    const auto bytes = std::int64_t(size_of(worker_.plan.arrays[operand.access.array].element));
    dense::Patch from{std::uintptr_t(view.origin), {}, bytes}, to{0, {}, bytes};
    std::ranges::copy(view.step, from.step.begin());
    const std::int64_t step = to.step[last] = plan::is_near(view.step[last]) ? view.step[last] : 1;
    std::int64_t room = length * std::max<std::int64_t>(1, std::abs(step));
    for (int d = last - 1; d >= 0; room *= box.extent(d--)) to.step[d] = room;
    scratch.reserve(room * bytes);
    to.origin = std::uintptr_t(scratch.data()) - std::uintptr_t(to.at(box.low)) +
                (length - 1) * std::max<std::int64_t>(0, -step) * bytes;
    view.origin = to.at({});
    std::ranges::copy(to.step, view.step);
    if (!operand.reads) continue;
    dense::for_each_row(box, [&](dense::Point at) {
      const std::int64_t run = from.step[last] == 1 ? length : 1;
      for (; at[last] < box.high[last]; at[last] += run)
        std::memcpy(to.at(at), from.at(at), run * bytes);
    });
  }
}

}  // namespace tessel::runtime
