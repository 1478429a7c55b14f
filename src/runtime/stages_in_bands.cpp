// The part of Stages that runs a sweep a band at a time. A sweep that reduces must meet its
// elements as it would by itself, so it goes through its own blocks, and its lanes last from band
// to band.
#include "runtime/stages.h"

namespace tessel::runtime {
namespace {

using dense::Box;

dense::Point last_of(Box box) {
  for (int d = 0; d < box.rank; ++d) --box.high[d];
  return box.high;
}

bool are_in_row_major_order(const dense::Blocks& blocks) {
  const Box& box = blocks.box();
  const std::int64_t planes = blocks[0].extent(0);
  dense::Point next = box.low;
  next[0] += planes;
  return !box.contains(next) ||
         blocks.locate(next).block == blocks.count() / dense::divide_up(box.extent(0), planes);
}

}  // namespace

void Stages::begin_bands(const Binding& binding, std::span<Workspace> workspaces) {
  begin(binding);
  for (Workspace& workspace : workspaces) lay_out(workspace, binding);
}

/// An element's lane follows from its place in its row. A column is taken whole.
std::int64_t Stages::grain_of_bands(const Binding::Share& share) const {
  if (stages_[0].takers == 0 && in_lanes_.empty()) return 1;
  if (!are_in_row_major_order(share.blocks)) return share.blocks.box().extent(0);
  if (stages_[0].takers > 0) return share.blocks[0].extent(0);
  return sweep_.rank == 1 ? kernel::kLanes : 1;
}

void Stages::run_band(Workspace& workspace, const Binding& binding, const Binding::Share& share,
                      const Box& band, bool is_cached) const {
  const auto run_part = [&](const Box& part) {
    kernel::Block block{.operands = share.views,
                        .columns = workspace.columns.data(),
                        .lanes = workspace.lanes.data(),
                        .is_cached = is_cached};
    std::ranges::copy(part.low, block.low);
    std::ranges::copy(part.high, block.high);
    run_actions(workspace, binding, stages_[0], share.tile, 0, block);
  };
  const dense::Blocks& blocks = share.blocks;
  if (stages_[0].takers == 0 && in_lanes_.empty()) {
    if (sweep_.columns.size() == 0) return run_part(band);
    // Columns have room for the share's own blocks, and the pieces of a row are whole strips.
    const std::int64_t room = blocks.most_elements();
    const dense::Blocks parts(band, true,
                              room < kernel::kStrip ? room : room - room % kernel::kStrip);
    for (std::int64_t number = 0; number < parts.count(); ++number) run_part(parts[number]);
    return;
  }
  constexpr std::int64_t kSlab = dense::Blocks::kSlabBlocks;
  const std::int64_t last = blocks.locate(last_of(band)).block;
  for (std::int64_t number = blocks.locate(band.low).block; number <= last; ++number) {
    const Box whole = blocks[number], part = intersection(whole, band);
    if (number % kSlab == 0 && part.low == whole.low) open_lanes(workspace, stages_);
    run_part(part);
    if (number + 1 == blocks.first_of_slab(number / kSlab + 1) && part.high == whole.high)
      close_lanes(workspace, stages_,
                  slab_states_.data() + (share.first_slab + number / kSlab) * slab_state_bytes_);
  }
}

}  // namespace tessel::runtime
