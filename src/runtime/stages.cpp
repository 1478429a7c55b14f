#include "runtime/stages.h"

#include <cstring>
#include <utility>

#include "base/errors.h"
#include "base/overloaded.h"
#include "base/thresholds.h"
#include "runtime/support.h"

namespace tessel::runtime {
namespace {

using dense::Box;
using Holds = sparse::Product::Holds;

/// Less work than this is done before other threads have woken.
const std::int64_t kLeastForThreads = threshold<std::int64_t>(8192, 8);

/// A few arrays of so many elements fit any second-level cache.
const std::int64_t kMostCached = threshold<std::int64_t>(32768, 8);

std::size_t whole_lines(std::size_t bytes) { return (bytes + 63) / 64 * 64; }

/// Those of the block that its taker, if it has one, leaves.
reductions::Elements elements_of(const plan::Sweep& sweep,
                                 const std::vector<plan::ColumnId>& inputs, Workspace& workspace,
                                 const Box& box, std::int64_t taken) {
  workspace.inputs.clear();
  for (plan::ColumnId column : inputs)
    workspace.inputs.push_back(workspace.columns[column.value] + taken * sweep.columns[column]);
  return {workspace.inputs.data(), box.size() - taken};
}

void decline(const kernel::Context*, kernel::Taker*, std::int64_t) {}

}  // namespace

Stages::Stages(Worker& worker, const plan::Sweep& sweep) : worker_(worker), sweep_(sweep) {
  for (const plan::Stage& planned : sweep.stages) {
    Stage stage{.skew = planned.skew,
                .number = std::uint32_t(stages_.size()),
                .follows_blocks = planned.skew == plan::Skew{},
                .when = planned.when,
                .first_action = actions_.size(),
                .first_lanes = in_lanes_.size()};
    for (const plan::Action& action : planned.actions) add(action, stage);
    for (plan::ReductionId id : planned.in_lanes) {
      const plan::Reduction& reduction = worker.plan.reductions[id];
      in_lanes_.push_back({&worker.whole(id), &worker.kernels.reducer(id), reduction.lanes_bytes,
                           slab_state_bytes_});
      slab_state_bytes_ += whole_lines(reduction.state_bytes);
    }
    for (const plan::Operand& operand : sweep.operands) {
      if (!stage.skew.on_ghosts || !operand.writes || operand.stage != stages_.size()) continue;
      const plan::Array& array = worker.plan.arrays[operand.access.array];
      std::ranges::copy(array.below, stage.ghosts.below.begin());
      std::ranges::copy(array.above, stage.ghosts.above.begin());
    }
    if (stage.skew.on_ghosts) lead_ = stage.skew.ahead;
    stage.end_action = actions_.size();
    stage.end_lanes = in_lanes_.size();
    stages_.push_back(stage);
  }
  joints_.resize(stages_.size());
  for (std::uint32_t i = 0; i < stages_.size(); ++i)
    if (const std::optional<plan::Joint>& joint = sweep.stages[i].joint) add_joint(i, *joint);
  if (!sweep.replayed.empty() || !sweep.fleeting.empty())
    for (std::size_t i = 0; i < worker.workspaces.size(); ++i)
      sliders_.push_back(std::make_unique<Slider>(worker, sweep));
}

void Stages::add(const plan::Action& planned, Stage& stage) {
  Action& action = actions_.emplace_back(Action{&planned});
  if (const auto* compute = std::get_if<plan::Compute>(&planned))
    action.kernel = worker_.kernels.block_kernel(compute->kernel);
  if (const auto* accumulate = std::get_if<plan::Accumulate>(&planned)) {
    action.whole = &worker_.whole(accumulate->reduction);
    action.reducer = &worker_.kernels.reducer(accumulate->reduction);
  }
  if (const auto* group = std::get_if<plan::Group>(&planned)) {
    action.keyed = &worker_.keyed(group->reduction);
    action.reducer = &worker_.kernels.reducer(group->reduction);
  }
  if (const auto* feed = std::get_if<plan::Feed>(&planned))
    action.feeder = std::make_unique<Feeder>(sweep_, *feed, worker_.plan);
  if (action.reducer) action.taker = stage.takers++;
  if (const auto* append = std::get_if<plan::Append>(&planned))
    appender_ = std::make_unique<Appender>(worker_, *append);
  if (!action.kernel && !std::holds_alternative<plan::Emit>(planned)) stage.in_any_order = false;
}

void Stages::add_joint(std::uint32_t first, const plan::Joint& planned) {
  const Stage stage{
      .number = first, .first_action = actions_.size(), .end_action = actions_.size() + 1};
  actions_.push_back({.planned = actions_[stages_[first].first_action].planned,
                      .kernel = worker_.kernels.block_kernel(planned.kernel)});
  joints_[first] = {stage, planned.stages, stages_[first].skew.on_ghosts ? first + 1 : first};
}

std::size_t Stages::threads_for(const Binding& binding) const {
  const bool is_shared = binding.slabs() > 1 && binding.elements() >= kLeastForThreads;
  return is_shared ? worker_.workspaces.size() : 1;
}

bool Stages::can_slide(const Binding& binding) const {
  return !binding.tables().is_searching() && !binding.expands() &&
         binding.shares().size() >= threads_for(binding);
}

Slider& Stages::slider_of(const Workspace& workspace) const {
  return *sliders_[&workspace - worker_.workspaces.data()];
}

void Stages::replay(const Binding& binding, const Slide& slide) {
  worker_.threads.run(std::ssize(binding.shares()), [&](int thread, std::int64_t i) {
    const Binding::Share& share = binding.shares()[i];
    Workspace& workspace = worker_.workspaces[thread];
    lay_out(workspace, binding);
    for (std::int64_t number = 0; number < share.blocks.count(); ++number) {
      slider_of(workspace).before_block(slide, binding, share, number, workspace);
      slider_of(workspace).after_block(number);
    }
  });
}

void Stages::for_each_block(const Binding& binding,
                            const std::function<void(int, kernel::Block&)>& visit) {
  const auto shares = binding.shares();
  worker_.threads.run(binding.slabs(), [&](int thread, std::int64_t slab) {
    const auto& share = std::ranges::upper_bound(shares, slab, {}, &Binding::Share::first_slab)[-1];
    Workspace& workspace = worker_.workspaces[thread];
    lay_out(workspace, binding);
    kernel::Block block{.operands = share.views, .columns = workspace.columns.data()};
    const std::int64_t end = share.blocks.first_of_slab(slab - share.first_slab + 1);
    for (auto number = share.blocks.first_of_slab(slab - share.first_slab); number < end;
         ++number) {
      share.blocks.get_bounds(number, block.low, block.high);
      visit(thread, block);
    }
  });
}

void Stages::run(const Binding& binding, const AfterBlock& after_block, const Slide* slide) {
  slide_ = slide;
  begin(binding);
  workspaces_used_ = threads_for(binding);
  for (std::size_t i = 0; i < workspaces_used_; ++i) lay_out(worker_.workspaces[i], binding);
  if (appender_ && appender_->is_hopeless()) return;
  if (binding.tables().is_searching()) {
    for (const Stage& stage : stages_)
      if (stage.runs) search_and_run(binding, stage);
  } else if (appender_ && appender_->support()) {
    run_supported(binding);
  } else if (workspaces_used_ == 1) {
    run_alone(binding, stages_, after_block);
  } else if (binding.shares().size() >= workspaces_used_ || in_any_order(stages_)) {
    run_together(binding, stages_);
  } else {
    // A pipeline keeps a tile on one thread, which would leave the others idle.
    for (const Stage& stage : stages_)
      if (stage.runs) run_together(binding, {&stage, 1});
  }
  slide_ = nullptr;
  append_slabs(binding);
}

void Stages::append_slabs(const Binding& binding) const {
  const char* states = slab_states_.data();
  for (const Binding::Share& share : binding.shares())
    for (std::int64_t slab = 0; slab < share.blocks.slabs(); ++slab, states += slab_state_bytes_)
      append_states(stages_, share.tile, states);
}

void Stages::begin(const Binding& binding) {
  const bool replicated = binding.layout().is_replicated();
  for (Stage& stage : stages_) {
    stage.runs = !stage.when || worker_.frame.get<bool>(*stage.when);
    for (std::size_t i = stage.first_lanes; i < stage.end_lanes; ++i) {
      in_lanes_[i].runs = stage.runs;
      if (stage.runs) in_lanes_[i].whole->begin(replicated);
    }
  }
  for (std::optional<Joint>& joint : joints_)
    if (joint)
      joint->runs = !binding.expands() &&
                    std::ranges::all_of(Pass(stages_).subspan(joint->stage.number, joint->count),
                                        &Stage::runs);
  slab_states_.reserve(binding.slabs() * slab_state_bytes_);
  for (const Action& action : actions_) {
    if (action.whole) action.whole->begin(replicated);
    if (action.feeder) action.feeder->begin(binding, worker_.team.own_tiles().begin);
    const auto* group = std::get_if<plan::Group>(action.planned);
    // Merged scatters are neighbours that share a table.
    if (group && (&action == actions_.data() || (&action)[-1].keyed != action.keyed)) {
      const SharedInstance& target = worker_.instances.name(group->target);
      worker_.groupings[group->reduction] = {target, replicated};
      reductions::KeyedReduction::Source source{binding.boxes(), replicated};
      // It asks only for the boxes' sizes, and needs room for the elements of them all.
      const std::int64_t sharers = std::ranges::count(actions_, action.keyed, &Action::keyed);
      for (Box& box : source.boxes) box.high[0] += (sharers - 1) * box.extent(0);
      source.most_elements = double(sharers);
      for (int d = 0; d < sweep_.rank; ++d)
        source.most_elements *= double(binding.region().ranges[d].count);
      action.keyed->begin(worker_.instances.dense(*target).shared_layout(), source);
    }
  }
  if (appender_) appender_->begin(binding);
  begin_products(binding);
  worker_.note_trap();
}

/// Slots are cleared before the wait for results, unless the sweep emits the product that it feeds
/// anew.
void Stages::begin_products(const Binding& binding) {
  const auto emits = [&](plan::ProductId product) {
    return std::ranges::any_of(actions_, [&](const Action& action) {
      const auto* emit = std::get_if<plan::Emit>(action.planned);
      return emit && emit->product == product;
    });
  };
  const auto begin_feeds = [&](sparse::Last last) {
    for (Action& action : actions_)
      if (const auto* feed = std::get_if<plan::Feed>(action.planned);
          feed && emits(feed->product) == (last == sparse::Last::still_wanted))
        action.product = &worker_.products.begin_feed(feed->product, binding.layout(), last);
  };
  begin_feeds(sparse::Last::finished_with);
  for (Action& action : actions_)
    if (const auto* emit = std::get_if<plan::Emit>(action.planned))
      action.product = &worker_.products.begin_emit(emit->product, binding.layout());
  begin_feeds(sparse::Last::still_wanted);
}

void Stages::lay_out(Workspace& workspace, const Binding& binding) const {
  // The gap keeps equal places in different columns out of one cache set.
  const auto room_for = [&](std::size_t value_bytes) {
    return whole_lines(value_bytes * binding.largest_block()) + 5 * 64;
  };
  std::size_t bytes = 0;
  for (const InLanes& reduction : in_lanes_) bytes += whole_lines(reduction.lanes_bytes);
  for (std::uint32_t value_bytes : sweep_.columns) bytes += room_for(value_bytes);
  workspace.memory.reserve(bytes);

  char* next = workspace.memory.data();
  workspace.lanes.clear();
  workspace.columns.clear();
  for (const InLanes& reduction : in_lanes_)
    workspace.lanes.push_back(std::exchange(next, next + whole_lines(reduction.lanes_bytes)));
  for (std::uint32_t value_bytes : sweep_.columns)
    workspace.columns.push_back(std::exchange(next, next + room_for(value_bytes)));
  for (const Action& action : actions_)
    if (const auto* emit = std::get_if<plan::Emit>(action.planned); emit && emit->is_cleared)
      std::memset(workspace.columns[emit->column.value], 0,
                  sweep_.columns[emit->column] * binding.largest_block());
}

/// Stages with a `when` touch only their own block's elements, so they bind no order.
bool Stages::in_any_order(Pass pass) const {
  if (slide_) return false;
  if (pass.size() == 1) return pass[0].in_any_order;
  return std::ranges::count_if(pass, [](const Stage& stage) { return !stage.when; }) <= 1 &&
         std::ranges::all_of(
             pass, [](const Stage& stage) { return stage.follows_blocks && stage.in_any_order; });
}

void Stages::run_alone(const Binding& binding, Pass pass, const AfterBlock& after_block) {
  Workspace& workspace = worker_.workspaces.front();
  bool backwards = false;
  if (binding.slabs() > 1) {
    auto& ends = worker_.ended_at_start;
    bool& ended_at_start = ends[reinterpret_cast<std::uintptr_t>(&binding.layout()) % ends.size()];
    backwards = ended_at_start = in_any_order(pass) && !ended_at_start && !after_block;
  }
  const auto shares = binding.shares();
  for (std::size_t i = 0; i < shares.size(); ++i) {
    const Binding::Share& share = shares[backwards ? shares.size() - 1 - i : i];
    const std::int64_t slabs = share.blocks.slabs();
    for (std::int64_t slab = 0; slab < slabs; ++slab)
      run_slab(workspace, binding, pass, share, backwards ? slabs - 1 - slab : slab, after_block);
  }
}

void Stages::run_together(const Binding& binding, Pass pass) {
  const auto shares = binding.shares();
  if (in_any_order(pass)) {
    worker_.threads.run(binding.slabs(), [&](int thread, std::int64_t slab) {
      const auto& share =
          std::ranges::upper_bound(shares, slab, {}, &Binding::Share::first_slab)[-1];
      run_slab(worker_.workspaces[thread], binding, pass, share, slab - share.first_slab);
    });
  } else {
    worker_.threads.run(std::ssize(shares), [&](int thread, std::int64_t i) {
      for (std::int64_t slab = 0; slab < shares[i].blocks.slabs(); ++slab)
        run_slab(worker_.workspaces[thread], binding, pass, shares[i], slab);
    });
  }
}

/// Stores carry their turns, so the order in which they are listed changes nothing.
void Stages::run_supported(const Binding& binding) {
  // A tile that has given up goes on, so as to meet the first error, unless that takes too long.
  constexpr std::int64_t kMostInVain = std::int64_t{1} << 32;
  const auto run_share = [&](int thread, std::int64_t i) {
    const Binding::Share& share = binding.shares()[i];
    SupportedShare all{*appender_->support(), worker_.frame,
                       binding.region(),      {},
                       share.blocks.box(),    share.blocks.most_elements()};
    for (std::uint32_t k = 0; k < sweep_.operands.size(); ++k)
      all.operands.push_back({binding.expands(k) ? nullptr : &share.views[k],
                              worker_.plan.arrays[sweep_.operands[k].access.array].element.kind});
    const int tile = share.tile - worker_.team.own_tiles().begin;
    const auto run_block = [&](const Box& box) {
      run_on(box, worker_.workspaces[thread], binding, stages_[0], share);
      return all.box.size() <= kMostInVain || !appender_->has_given_up(tile);
    };
    if (appender_->hopes_in_arrays() && skips_little(all))
      appender_->give_up(tile);
    else
      for_each_supported(all, run_block);
  };
  if (workspaces_used_ > 1) return worker_.threads.run(std::ssize(binding.shares()), run_share);
  for (std::size_t i = 0; i < binding.shares().size(); ++i) run_share(0, i);
}

void Stages::run_on(const Box& box, Workspace& workspace, const Binding& binding,
                    const Stage& stage, const Binding::Share& share) const {
  kernel::Block block{.operands = share.views,
                      .columns = workspace.columns.data(),
                      .lanes = workspace.lanes.data()};
  std::ranges::copy(box.low, block.low);
  std::ranges::copy(box.high, block.high);
  run_actions(workspace, binding, stage, share.tile, 0, block);
}

void Stages::run_slab(Workspace& workspace, const Binding& binding, Pass pass,
                      const Binding::Share& share, std::int64_t slab,
                      const AfterBlock& after_block) const {
  workspace.boxes.resize(pass.size());
  for (std::size_t i = 0; i < pass.size(); ++i)
    workspace.boxes[i] = box_for(pass[i].skew, pass[i].ghosts, binding, share);
  open_lanes(workspace, pass);
  kernel::Block block{.operands = share.views,
                      .columns = workspace.columns.data(),
                      .lanes = workspace.lanes.data(),
                      .is_cached = binding.elements() <= kMostCached};
  kernel::Block moved = block;
  const bool meets_memory = !slide_ || slide_->replays.empty();
  const std::int64_t end = share.blocks.first_of_slab(slab + 1);
  for (std::int64_t number = share.blocks.first_of_slab(slab); number < end; ++number) {
    share.blocks.get_bounds(number, block.low, block.high);
    if (slide_) slider_of(workspace).before_block(*slide_, binding, share, number, workspace);
    if (meets_memory && lead_ && !block.is_cached) {
      aim_at_lead(block, share.blocks, number, *lead_);
      std::copy_n(block.to_lead, sweep_.rank, moved.to_lead);
    }
    for (std::size_t i = 0; i < pass.size(); ++i) {
      if (!pass[i].runs) continue;
      if (const std::optional<Joint>& joint = joints_[i];
          joint && pass.size() > 1 && run_joint(workspace, binding, *joint, share, block, moved)) {
        i += joint->count - 1;
        continue;
      }
      if (pass[i].follows_blocks)
        run_actions(workspace, binding, pass[i], share.tile, number, block);
      else if (skew_block(block, share.blocks.box(), pass[i].skew.ahead, workspace.boxes[i], moved))
        run_actions(workspace, binding, pass[i], share.tile, number, moved);
    }
    const std::int64_t stored = slide_ ? slider_of(workspace).after_block(number) : 1;
    for (std::int64_t i = stored; after_block && i-- > 0;) after_block(share, number + 1 - i);
  }
  close_lanes(workspace, pass, slab_states_.data() + (share.first_slab + slab) * slab_state_bytes_);
}

bool Stages::run_joint(Workspace& workspace, const Binding& binding, const Joint& joint,
                       const Binding::Share& share, const kernel::Block& block,
                       kernel::Block& moved) const {
  const auto move = [&](std::uint32_t stage) {
    return skew_block(block, share.blocks.box(), stages_[stage].skew.ahead, workspace.boxes[stage],
                      moved);
  };
  if (!joint.runs || !move(joint.inner)) return false;
  run_actions(workspace, binding, joint.stage, share.tile, 0, moved);
  const Box done = bounds_of(moved, sweep_.rank);
  for (const Stage& stage : Pass(stages_).subspan(joint.stage.number, joint.count))
    if (stage.skew.on_ghosts && move(stage.number))
      for_each_outside(bounds_of(moved, sweep_.rank), done, [&](const Box& ghosts) {
        run_on(ghosts, workspace, binding, stage, share);
      });
  return true;
}

/// A tile's seams count as one more slab, after the others.
void Stages::finish_seams(const Binding& binding, std::uint32_t number) {
  const Stage& stage = stages_[number];
  if (!stage.skew.has_seam()) return;
  if (binding.tables().is_searching()) search_seams(binding, stage);
  Workspace& workspace = worker_.workspaces.front();
  for (const Binding::Share& share : binding.shares()) {
    const Box done = box_for(stage.skew, stage.ghosts, binding, share);
    if (done == share.blocks.box()) continue;
    open_lanes(workspace, {&stage, 1});
    for_each_outside(share.blocks.box(), done,
                     [&](const Box& seam) { run_on(seam, workspace, binding, stage, share); });
    close_lanes(workspace, {&stage, 1}, slab_states_.data());
    append_states({&stage, 1}, share.tile, slab_states_.data());
  }
}

void Stages::open_lanes(Workspace& workspace, Pass pass) const {
  for (std::size_t i = pass.front().first_lanes; i < pass.back().end_lanes; ++i)
    if (in_lanes_[i].runs) in_lanes_[i].reducer->open_lanes(&workspace.context, workspace.lanes[i]);
}

void Stages::close_lanes(Workspace& workspace, Pass pass, char* states) const {
  for (std::size_t i = pass.front().first_lanes; i < pass.back().end_lanes; ++i)
    if (in_lanes_[i].runs)
      in_lanes_[i].reducer->close_lanes(&workspace.context, workspace.lanes[i],
                                        states + in_lanes_[i].state_offset);
}

void Stages::append_states(Pass pass, TileId tile, const char* states) const {
  for (std::size_t i = pass.front().first_lanes; i < pass.back().end_lanes; ++i)
    if (in_lanes_[i].runs)
      in_lanes_[i].whole->append(worker_.context(), tile, states + in_lanes_[i].state_offset);
}

/// There is one for each Accumulate and Group, in order.
void Stages::find_takers(Workspace& workspace, const Stage& stage, TileId tile,
                         kernel::Block& block) const {
  workspace.takers.clear();
  for (std::size_t i = stage.first_action; i < stage.end_action; ++i) {
    const Action& action = actions_[i];
    if (!action.whole && !action.keyed) continue;
    kernel::Taker& taker = workspace.takers.emplace_back(kernel::Taker{decline});
    const auto* group = std::get_if<plan::Group>(action.planned);
    const auto& inputs = group ? group->inputs : std::get<plan::Accumulate>(*action.planned).inputs;
    if (!action.reducer->take_strips || inputs.size() > kernel::Taker::kMostInputs ||
        (group && !action.keyed->lend(tile, taker)))
      continue;
    if (group)
      taker.slots = reinterpret_cast<const std::int64_t*>(workspace.columns[group->key->value]);
    else
      taker.states = action.whole->state(tile);
    std::ranges::transform(inputs, taker.inputs,
                           [&](plan::ColumnId id) { return workspace.columns[id.value]; });
    taker.take = action.reducer->take_strips;
  }
  block.takers = workspace.takers.data();
  block.takers_end = block.takers + workspace.takers.size();
}

void Stages::run_actions(Workspace& workspace, const Binding& binding, const Stage& stage,
                         TileId tile, std::int64_t number, kernel::Block& block) const {
  if (trial_ != Trial::none) return try_actions(workspace, binding, stage, tile, number, block);
  if (binding.expands()) binding.expand(workspace, tile, stage.number, block);
  Windows* const windows =
      slide_ && !slide_->windowed.empty() ? &slider_of(workspace).windows() : nullptr;
  if (windows) block.operands = windows->views_at(stage.number, block.low[0]);
  if (stage.takers > 0) find_takers(workspace, stage, tile, block);
  for (std::size_t i = stage.first_action; i < stage.end_action; ++i)
    if (actions_[i].feeder) actions_[i].feeder->clear(block);
  for (std::size_t i = stage.first_action; i < stage.end_action; ++i) {
    const Action& action = actions_[i];
    workspace.run(workspace.first_trap && workspace.first_trap.stage < std::int64_t(i), [&] {
      if (action.kernel && windows)
        windows->run(action.kernel, workspace.context, stage.number, block,
                     bounds_of(block, sweep_.rank));
      else if (action.kernel)
        binding.tables().form_of(action.kernel)(&workspace.context, &block);
      else
        run_action(workspace, action, tile, number, block);
    });
    if (workspace.trap.check != 0) catch_trap(workspace, binding, action, block);
  }
}

void Stages::run_action(Workspace& workspace, const Action& action, TileId tile,
                        std::int64_t number, const kernel::Block& block) const {
  const int own_tile = tile - worker_.team.own_tiles().begin;
  const Box box = bounds_of(block, sweep_.rank);
  std::int64_t taken = 0;
  if (action.reducer) {
    kernel::Taker& taker = block.takers[action.taker];
    taker.take(&workspace.context, &taker, box.size());
    taken = taker.taken;
  }
  match(
      *action.planned, [](const plan::Compute&) {}, [](const plan::Lines&) {},
      [&](const plan::Accumulate& accumulate) {
        action.whole->add(workspace.context, tile,
                          elements_of(sweep_, accumulate.inputs, workspace, box, taken));
      },
      [&](const plan::Group& group) {
        // If the target is empty then every key is outside it, and the kernel has recorded a trap.
        if (worker_.instances.name(group.target)->region.box().empty()) return;
        const char* const keys = group.key ? workspace.columns[group.key->value] : nullptr;
        action.keyed->add(workspace.context, tile,
                          elements_of(sweep_, group.inputs, workspace, box, taken),
                          reinterpret_cast<const std::int64_t*>(keys) + taken);
      },
      [&](const plan::Append&) { appender_->add(own_tile, box, workspace.columns.data()); },
      [&](const plan::Feed&) {
        action.feeder->feed(*action.product, own_tile, number, box, block);
      },
      [&](const plan::Emit& emit) {
        const char* const wanted = emit.wanted ? workspace.columns[emit.wanted->value] : nullptr;
        action.product->emit(own_tile, number, workspace.columns[emit.column.value],
                             reinterpret_cast<const bool*>(wanted),
                             emit.is_cleared ? Holds::zeros : Holds::anything);
      });
}

void Stages::catch_trap(Workspace& workspace, const Binding& binding, const Action& action,
                        const kernel::Block& block) const {
  Trap trap{worker_.progress.moment, &action - actions_.data(), std::exchange(workspace.trap, {}),
            binding.region()};
  if (!action.kernel) {  // A reduction's steps do not know where they are.
    trap.region = {};
    std::ranges::copy(block.low, trap.details.position);
  }
  workspace.first_trap.keep_first(trap);
}

void Stages::end() {
  for (const InLanes& reduction : in_lanes_)
    if (reduction.runs) reduction.whole->end();
  for (const Action& action : actions_)
    if (action.whole) action.whole->end();
  if (appender_) appender_->end();

  for (std::size_t i = 0; i < workspaces_used_; ++i) {
    Workspace& workspace = worker_.workspaces[i];
    if (workspace.first_trap) worker_.traps.note(std::exchange(workspace.first_trap, {}));
    worker_.note_trap(workspace);
  }
}

}  // namespace tessel::runtime
