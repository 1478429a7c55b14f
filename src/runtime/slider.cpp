#include "runtime/slider.h"

namespace tessel::runtime {

using dense::Box;

Box box_for(const plan::Skew& skew, const Margins& ghosts, const Binding& binding,
            const Binding::Share& share) {
  Box box = share.blocks.box();
  if (skew.on_ghosts)
    return intersection(grown(box, ghosts.below, ghosts.above), binding.region().box());
  for (int d = 0; skew.has_seam() && d < box.rank; ++d) {
    const Box& tile = share.between_neighbours;
    box.low[d] = std::max(box.low[d], tile.low[d] + skew.seam_below[d]);
    box.high[d] = std::min(box.high[d], tile.high[d] - skew.seam_above[d]);
  }
  return box;
}

void aim_at_lead(kernel::Block& block, const dense::Blocks& blocks, std::int64_t number,
                 const plan::Offsets& ahead) {
  if (number + 1 == blocks.count()) return;
  dense::Point low, high;
  blocks.get_bounds(number + 1, low.data(), high.data());
  for (int d = 0; d < blocks.box().rank; ++d) block.to_lead[d] = low[d] + ahead[d] - block.low[d];
}

bool skew_block(const kernel::Block& block, const Box& tile, const plan::Offsets& ahead,
                const Box& box, kernel::Block& moved) {
  for (int d = 0; d < tile.rank; ++d) {
    moved.low[d] =
        block.low[d] == tile.low[d] ? box.low[d] : std::max(box.low[d], block.low[d] + ahead[d]);
    moved.high[d] = block.high[d] == tile.high[d] ? box.high[d]
                                                  : std::min(box.high[d], block.high[d] + ahead[d]);
    if (moved.high[d] <= moved.low[d]) return false;
  }
  return true;
}

namespace {

/// As `skew_block`.
Box skew_box(const Box& part, const Box& tile, const plan::Offsets& ahead, const Box& box) {
  kernel::Block block{}, moved{};
  std::ranges::copy(part.low, block.low);
  std::ranges::copy(part.high, block.high);
  return skew_block(block, tile, ahead, box, moved) ? bounds_of(moved, tile.rank) : Box{tile.rank};
}

}  // namespace

Slider::Slider(Worker& worker, const plan::Sweep& sweep) : worker_(worker), sweep_(sweep) {
  for (const plan::Stage& stage : sweep.stages) {
    if (stage.skew.on_ghosts) ahead_on_ghosts_ = stage.skew.ahead;
    std::vector<kernel::BlockKernel>& kernels = kernels_.emplace_back();
    for (const plan::Action& action : stage.stores) {
      const auto* compute = std::get_if<plan::Compute>(&action);
      kernels.push_back(compute != nullptr ? worker.kernels.block_kernel(compute->kernel)
                                           : nullptr);
    }
  }
}

void Slider::open_strip(const Slide& slide, const Binding& binding, const Binding::Share& share,
                        std::int64_t first, const Workspace& workspace) {
  strip_ = {share.blocks, first};
  const Box& tile = share.blocks.box();
  const Margins& reach = slide.cores->reach();
  reach_ = reach.above[0];
  lead_ = dense::divide_up(reach.below[0] + reach.above[0], strip_.thickness);
  for (std::size_t i = 0; i < slide.replays.size(); ++i) {
    Replayer& replayer = replayers_[i];
    replayer.memo.forget();
    replayer.context = workspace.context;
    replayer.context.frame = slide.replays[i].frame.data();
    replayer.context.memo = &replayer.memo;
    replayer.cores.clear();
    for (std::uint32_t stage = 0; stage < sweep_.stages.size(); ++stage)
      replayer.cores.push_back(slide.cores->of(stage, slide.replays[i].nesting, strip_.box, tile,
                                               {*slide.anchor, share.tile, binding.region()}));
  }
  std::vector<Windows::Subject> subjects;
  for (const plan::Operand& operand : sweep_.operands) {
    const auto windowed = slide.windowed.find(operand.access.array);
    if (!operand.writes || windowed == slide.windowed.end()) continue;
    const dense::Format& format = windowed->second->format();
    const Home home(*windowed->second, share.tile, binding.region());
    const plan::Skew& skew = sweep_.stages[operand.stage].skew;
    const Box stored = skew_box(strip_.box, tile, skew.ahead,
                                box_for(skew, {format.below, format.above}, binding, share));
    const Box& first_stored = slide.replays.empty() ? stored : replayers_[0].cores[operand.stage];
    subjects.push_back(
        {.name = windowed->first,
         .format = &format,
         .home = home,
         .stage = operand.stage,
         .core = slide.cores->of(operand.stage, slide.nesting, strip_.box, tile, home),
         .stored = stored,
         .made = slide.nesting == 0 || operand.renews ? std::optional(first_stored) : std::nullopt,
         .lag = std::max<std::int64_t>(0, -skew.ahead[0]),
         .has_old_values = slide.nesting > 0});
  }
  const std::int64_t layers = 1 + lead_ * std::ssize(slide.replays);
  windows_.open(std::move(subjects), share.views, strip_,
                grown(strip_.box, reach.below, reach.above),
                reach.below[0] + layers * strip_.thickness + reach.above[0]);
  is_open_ = true;
}

void Slider::before_block(const Slide& slide, const Binding& binding, const Binding::Share& share,
                          std::int64_t number, Workspace& workspace) {
  if (!is_open_) open_strip(slide, binding, share, number, workspace);
  if ((number - strip_.first) % strip_.blocks_in_layer != 0) return;
  const std::int64_t layer = (number - strip_.first) / strip_.blocks_in_layer;
  const std::int64_t trips = std::ssize(slide.replays);
  windows_.bring(strip_.plane_of(layer + 1 + trips * lead_) + reach_);
  for (std::int64_t i = 0; i < trips; ++i) {
    const std::int64_t last = std::min(layer + (trips - i) * lead_, strip_.layers - 1);
    for (std::int64_t next = layer == 0 ? 0 : layer + (trips - i) * lead_; next <= last; ++next)
      replay(slide.replays[i], replayers_[i], i == 0, share, next, workspace);
  }
  windows_.begin_trip(trips == 0);
}

void Slider::replay(const DryTrip& trip, Replayer& replayer, bool is_first,
                    const Binding::Share& share, std::int64_t layer, Workspace& workspace) {
  const int tile = share.tile - worker_.team.own_tiles().begin;
  kernel::Block block{.columns = workspace.columns.data()}, moved = block;
  const std::int64_t first = strip_.first + layer * strip_.blocks_in_layer;
  windows_.begin_trip(is_first);
  for (std::int64_t number = first; number < first + strip_.blocks_in_layer; ++number) {
    share.blocks.get_bounds(number, block.low, block.high);
    if (is_first && ahead_on_ghosts_) aim_at_lead(block, share.blocks, number, *ahead_on_ghosts_);
    for (std::uint32_t stage = 0; stage < sweep_.stages.size(); ++stage) {
      const plan::Stage& planned = sweep_.stages[stage];
      if (planned.stores.empty() ||
          !skew_block(block, strip_.box, planned.skew.ahead, replayer.cores[stage], moved))
        continue;
      for (std::size_t i = 0; i < planned.stores.size(); ++i) {
        if (const auto* emit = std::get_if<plan::Emit>(&planned.stores[i])) {
          const DryTrip::Result& result = trip.results.at(emit->product);
          result.product->emit_from(result.records[tile], tile, number,
                                    workspace.columns[emit->column.value]);
        } else {
          windows_.run(kernels_[stage][i], replayer.context, stage, block,
                       bounds_of(moved, sweep_.rank));
        }
      }
    }
  }
}

std::int64_t Slider::after_block(std::int64_t number) {
  constexpr std::int64_t kBeyondAll = std::int64_t{1} << 62;
  const std::int64_t blocks = number + 1 - strip_.first;
  if (blocks % strip_.blocks_in_layer != 0) return 0;
  const std::int64_t layers = blocks / strip_.blocks_in_layer;
  is_open_ = layers < strip_.layers;
  windows_.store_shells(is_open_ ? strip_.plane_of(layers) : kBeyondAll);
  return strip_.blocks_in_layer;
}

}  // namespace tessel::runtime
