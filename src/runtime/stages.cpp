#include "runtime/stages.h"

#include <utility>

#include "base/errors.h"
#include "base/overloaded.h"

namespace tessel::runtime {
namespace {

using dense::Box;

/// Less work than this is done before other threads have woken.
constexpr std::int64_t kLeastForThreads = 8192;

std::size_t whole_lines(std::size_t bytes) { return (bytes + 63) / 64 * 64; }

Box box_of(const kernel::Block& block, int rank) {
  Box box{rank};
  for (int d = 0; d < rank; ++d) {
    box.low[d] = block.low[d];
    box.high[d] = block.high[d];
  }
  return box;
}

reductions::Elements elements_of(const plan::Elements& elements, Workspace& workspace,
                                 const Box& box) {
  workspace.inputs.clear();
  for (plan::ColumnId column : elements.inputs)
    workspace.inputs.push_back(workspace.columns[column.value]);
  const char* const mask = elements.mask ? workspace.columns[elements.mask->value] : nullptr;
  return {workspace.inputs.data(), reinterpret_cast<const bool*>(mask), box.size()};
}

bool emits(const plan::Sweep& sweep, plan::ProductId product) {
  return std::ranges::any_of(sweep.stages, [&](const plan::Stage& stage) {
    const auto* emit = std::get_if<plan::Emit>(&stage);
    return emit && emit->product == product;
  });
}

}  // namespace

Stages::Stages(Worker& worker, const plan::Sweep& sweep) : worker_(worker), sweep_(sweep) {
  in_any_order_ = !sweep.lead;
  if (sweep.lead) lead_ = worker.kernels.block_kernel(sweep.lead->kernel);
  for (const plan::Stage& stage : sweep.stages) {
    Ready& ready = stages_.emplace_back(Ready{&stage});
    if (const auto* compute = std::get_if<plan::Compute>(&stage))
      ready.kernel = worker.kernels.block_kernel(compute->kernel);
    if (const auto* accumulate = std::get_if<plan::Accumulate>(&stage))
      ready.whole = &worker.whole(accumulate->reduction);
    if (const auto* group = std::get_if<plan::Group>(&stage))
      ready.keyed = &worker.keyed(group->reduction);
    if (const auto* keep = std::get_if<plan::KeepNonzeros>(&stage))
      nonzeros_ = std::make_unique<Nonzeros>(worker, *keep);
    if (!ready.kernel && !std::holds_alternative<plan::Emit>(stage)) in_any_order_ = false;
  }
  for (plan::ReductionId id : sweep.in_lanes) {
    const plan::Reduction& reduction = worker.plan.reductions[id];
    in_lanes_.push_back(
        {&worker.whole(id), &worker.kernels.reducer(id), reduction.lanes_bytes, slab_state_bytes_});
    slab_state_bytes_ += whole_lines(reduction.state_bytes);
  }
}

void Stages::run(const Binding& binding) {
  begin(binding);
  const std::int64_t tasks = in_any_order_ ? binding.slabs() : std::ssize(binding.shares());
  const bool together = tasks > 1 && binding.elements() >= kLeastForThreads;
  workspaces_used_ = together ? worker_.workspaces.size() : 1;
  for (std::size_t i = 0; i < workspaces_used_; ++i) lay_out(worker_.workspaces[i], binding);
  if (workspaces_used_ > 1)
    run_together(binding);
  else
    run_alone(binding);
  end(binding);
}

void Stages::begin(const Binding& binding) {
  const bool replicated = binding.layout().is_replicated();
  for (const InLanes& reduction : in_lanes_) reduction.whole->begin(replicated);
  slab_states_.reserve(binding.slabs() * slab_state_bytes_);
  for (const Ready& ready : stages_) {
    if (ready.whole) ready.whole->begin(replicated);
    if (const auto* group = std::get_if<plan::Group>(ready.stage)) {
      const SharedInstance& target = worker_.instances.name(group->target);
      const auto* dimensions = std::get_if<std::vector<int>>(&group->key);
      worker_.groupings[group->reduction] = {target, replicated};
      ready.keyed->begin(
          worker_.instances.dense(*target).shared_layout(),
          {binding.boxes(), replicated, dimensions ? *dimensions : std::vector<int>{}});
    }
  }
  if (nonzeros_) nonzeros_->begin(binding);
  begin_products(binding);
  worker_.note_trap();
}

/// Results come first, since a sweep may emit a product and also feed it anew.
void Stages::begin_products(const Binding& binding) {
  for (Ready& ready : stages_)
    if (const auto* emit = std::get_if<plan::Emit>(ready.stage))
      ready.product = &worker_.products.begin_emit(emit->product, binding.layout());
  for (Ready& ready : stages_)
    if (const auto* feed = std::get_if<plan::Feed>(ready.stage))
      ready.product = &worker_.products.begin_feed(
          feed->product, binding.layout(),
          emits(sweep_, feed->product) ? sparse::Last::still_wanted : sparse::Last::finished_with);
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
}

void Stages::run_alone(const Binding& binding) {
  Workspace& workspace = worker_.workspaces.front();
  bool backwards = false;
  if (binding.slabs() > 1) {
    auto& ends = worker_.ended_at_start;
    bool& ended_at_start = ends[reinterpret_cast<std::uintptr_t>(&binding.layout()) % ends.size()];
    backwards = ended_at_start = in_any_order_ && !ended_at_start;
  }
  const auto shares = binding.shares();
  for (std::size_t i = 0; i < shares.size(); ++i) {
    const Binding::Share& share = shares[backwards ? shares.size() - 1 - i : i];
    const std::int64_t slabs = share.blocks.slabs();
    for (std::int64_t slab = 0; slab < slabs; ++slab)
      run_slab(workspace, binding, share, backwards ? slabs - 1 - slab : slab);
  }
}

void Stages::run_together(const Binding& binding) {
  const auto shares = binding.shares();
  if (in_any_order_) {
    worker_.threads.run(binding.slabs(), [&](int thread, std::int64_t slab) {
      const auto& share =
          std::ranges::upper_bound(shares, slab, {}, &Binding::Share::first_slab)[-1];
      run_slab(worker_.workspaces[thread], binding, share, slab - share.first_slab);
    });
  } else {
    worker_.threads.run(std::ssize(shares), [&](int thread, std::int64_t i) {
      for (std::int64_t slab = 0; slab < shares[i].blocks.slabs(); ++slab)
        run_slab(worker_.workspaces[thread], binding, shares[i], slab);
    });
  }
}

void Stages::run_slab(Workspace& workspace, const Binding& binding, const Binding::Share& share,
                      std::int64_t slab) const {
  for (std::size_t i = 0; i < in_lanes_.size(); ++i)
    in_lanes_[i].reducer->open_lanes(&workspace.context, workspace.lanes[i]);

  kernel::Block block{.operands = share.views,
                      .columns = workspace.columns.data(),
                      .lanes = workspace.lanes.data()};
  const std::int64_t end = share.blocks.first_of_slab(slab + 1);
  for (std::int64_t number = share.blocks.first_of_slab(slab); number < end; ++number) {
    share.blocks.get_bounds(number, block.low, block.high);
    if (lead_) run_lead(workspace, binding, share, block);
    for (const Ready& ready : stages_) {
      if (ready.kernel)
        ready.kernel(&workspace.context, &block);
      else
        run_stage(workspace, ready, share.tile, number, block);
      if (workspace.trap.check != 0) catch_trap(workspace, binding, ready, block);
    }
  }

  char* const states = slab_states_.data() + (share.first_slab + slab) * slab_state_bytes_;
  for (std::size_t i = 0; i < in_lanes_.size(); ++i)
    in_lanes_[i].reducer->close_lanes(&workspace.context, workspace.lanes[i],
                                      states + in_lanes_[i].state_offset);
}

/// The blocks' boxes, moved ahead and stretched at the tile's edges, cover the tile and its ghosts.
void Stages::run_lead(Workspace& workspace, const Binding& binding, const Binding::Share& share,
                      const kernel::Block& behind) const {
  const plan::Lead& lead = *sweep_.lead;
  const Box& tile = share.blocks.box();
  kernel::Block block{.operands = share.views};
  for (int d = 0; d < tile.rank; ++d) {
    const std::int64_t low = std::max<std::int64_t>(0, tile.low[d] - lead.below[d]);
    const std::int64_t high =
        std::min(binding.region().ranges[d].count, tile.high[d] + lead.above[d]);
    block.low[d] = behind.low[d] == tile.low[d] ? low : behind.low[d] + lead.ahead[d];
    block.high[d] =
        behind.high[d] == tile.high[d] ? high : std::min(high, behind.high[d] + lead.ahead[d]);
    if (block.high[d] <= block.low[d]) return;
  }
  lead_(&workspace.context, &block);
}

void Stages::run_stage(Workspace& workspace, const Ready& ready, int tile, std::int64_t number,
                       const kernel::Block& block) const {
  const int own_tile = tile - worker_.team.own_tiles().begin;
  match(
      *ready.stage, [](const plan::Compute&) {},
      [&](const plan::Accumulate& accumulate) {
        ready.whole->add(workspace.context, tile,
                         elements_of(accumulate.elements, workspace, box_of(block, sweep_.rank)));
      },
      [&](const plan::Group& group) {
        // With no key to fall back on, the kernel has recorded a trap for any element there is.
        if (worker_.instances.name(group.target)->region.box().empty()) return;
        const Box box = box_of(block, sweep_.rank);
        const auto* keys = std::get_if<plan::ColumnId>(&group.key);
        ready.keyed->add(
            workspace.context, tile, box, elements_of(group.elements, workspace, box),
            keys ? reinterpret_cast<const std::int64_t*>(workspace.columns[keys->value]) : nullptr);
      },
      [&](const plan::KeepNonzeros& keep) {
        nonzeros_->add(own_tile, box_of(block, sweep_.rank), workspace.columns[keep.column.value]);
      },
      [&](const plan::Feed& feed) {
        ready.product->feed(own_tile, number, workspace.columns[feed.column.value]);
      },
      [&](const plan::Emit& emit) {
        ready.product->emit(own_tile, number, workspace.columns[emit.column.value]);
      });
}

void Stages::catch_trap(Workspace& workspace, const Binding& binding, const Ready& ready,
                        const kernel::Block& block) const {
  Trap trap{worker_.progress.moment, &ready - stages_.data(), std::exchange(workspace.trap, {}),
            binding.region()};
  if (!ready.kernel) {  // A reduction's steps do not know where they are.
    trap.region = {};
    std::ranges::copy(block.low, trap.details.position);
  }
  workspace.first_trap.keep_first(trap);
}

void Stages::end(const Binding& binding) {
  const char* states = slab_states_.data();
  for (const Binding::Share& share : binding.shares()) {
    for (std::int64_t slab = 0; slab < share.blocks.slabs(); ++slab, states += slab_state_bytes_)
      for (const InLanes& reduction : in_lanes_)
        reduction.whole->append(worker_.context(), share.tile, states + reduction.state_offset);
  }
  for (const InLanes& reduction : in_lanes_) reduction.whole->end();
  for (const Ready& ready : stages_)
    if (ready.whole) ready.whole->end();
  if (nonzeros_) nonzeros_->end();

  for (std::size_t i = 0; i < workspaces_used_; ++i) {
    Workspace& workspace = worker_.workspaces[i];
    if (workspace.first_trap) worker_.traps.note(std::exchange(workspace.first_trap, {}));
    worker_.note_trap(workspace);
  }
}

}  // namespace tessel::runtime
