#include "runtime/early_halos.h"

#include "base/kernel/ranges.h"
#include "base/thresholds.h"
#include "data/dense/instalments.h"

namespace tessel::runtime {
namespace {

/// Looking for what is final costs about a hundredth of a block's work.
const std::int64_t kBlocksBetweenLooks = threshold<std::int64_t>(4, 1);

/// Whether a sweep goes through its arrays in their own order.
bool runs_forwards(const dense::Affine& anchor) {
  for (int a = 0; a < anchor.array_rank; ++a)
    for (int d = 0; d < anchor.sweep_rank; ++d)
      if (a == d ? anchor.slope[a][d] < 0 : anchor.slope[a][d] != 0) return false;
  return anchor.array_rank == anchor.sweep_rank;
}

/// The last of `blocks` that may store to `box`, which holds positions of the anchor's array.
std::int64_t last_block_for(const dense::Box& box, const dense::Blocks& blocks,
                            const dense::Partition& partition, const plan::Offsets& lag) {
  const dense::Affine& anchor = partition.anchor();
  const dense::Box& swept = blocks.box();
  dense::Point last{};
  for (int d = 0; d < box.rank; ++d) {
    const __int128 index =
        kernel::range_index(partition.layout().region().ranges[d], box.high[d] - 1);
    const __int128 position =
        anchor.slope[d][d] == 0 ? swept.high[d] : (index - anchor.base[d]) / anchor.slope[d][d];
    last[d] =
        std::int64_t(std::clamp<__int128>(position + lag[d], swept.low[d], swept.high[d] - 1));
  }
  return blocks.locate(last).block;
}

}  // namespace

Instance* EarlyHalos::started_next(Instance* written) const {
  const auto named = [&](plan::ArrayId name) { return worker_.instances.name(name).get(); };
  for (const plan::Step& step :
       std::span(worker_.plan.steps.items).subspan(worker_.progress.next.value)) {
    if (const auto* start = std::get_if<plan::StartHalo>(&step.action)) {
      if (named(start->array) == written) return written;
    } else if (const auto* swap = std::get_if<plan::Swap>(&step.action)) {
      // After a halo has started, the other array's might be in use.
      if (&step != &worker_.plan.steps[worker_.progress.next]) break;
      Instance *first = named(swap->first), *second = named(swap->second);
      if (second == written) std::swap(first, second);
      if (first != written || !second || !second->dense ||
          first->dense->format() != second->dense->format() ||
          !first->dense->can_swap_with(*second->dense))
        break;
      written = second;
    } else if (!std::holds_alternative<plan::Multiply>(step.action)) {
      break;
    }
  }
  return nullptr;
}

bool EarlyHalos::is_shifted_next(const Instance* written) const {
  const auto* next = std::get_if<plan::Sweep>(&worker_.plan.steps[worker_.progress.next].action);
  return next && next->anchor &&
         std::ranges::any_of(next->operands, [&](const plan::Operand& read) {
           return read.reads && worker_.instances.name(read.access.array).get() == written &&
                  (read.before + read.after > 0 ||
                   read.access.subscripts != next->anchor->subscripts);
         });
}

bool EarlyHalos::begin(const Binding& binding, std::span<Instance* const> arrays) {
  streams_.clear();
  if (worker_.team.endpoint().placement().machines() == 1 || sweep_.listed || !sweep_.anchor ||
      !dense::can_hide_a_message(binding.region().size() / worker_.team.size()) ||
      !runs_forwards(binding.partition().anchor()))
    return false;
  for (std::uint32_t i = 0; i < sweep_.operands.size(); ++i) {
    if (!sweep_.operands[i].writes || !arrays[i]->format.has_ghosts()) continue;
    Stream stream{.array = &*arrays[i]->dense};
    bool is_final_in_order = true;
    for (std::uint32_t j = 0; j < sweep_.operands.size(); ++j) {
      if (!sweep_.operands[j].writes || arrays[j] != arrays[i]) continue;
      const plan::Skew& skew = sweep_.stages[sweep_.operands[j].stage].skew;
      is_final_in_order &= !skew.on_ghosts && !skew.has_seam() && !binding.operand(j).fetches() &&
                           sweep_.operands[j].access.subscripts == sweep_.anchor->subscripts;
      for (int d = 0; d < sweep_.rank; ++d) stream.lag[d] = std::max(stream.lag[d], -skew.ahead[d]);
    }
    if (!is_final_in_order) continue;
    Instance* owner = binding.awaits(arrays[i], arrays) ? arrays[i] : started_next(arrays[i]);
    if (!owner && is_shifted_next(arrays[i])) owner = to_start_.emplace_back(arrays[i]);
    if (!owner || (owner != arrays[i] && binding.is_written(owner, arrays))) continue;
    Instances::finish_halo(*owner);
    stream.halo = &worker_.instances.halo_of(*owner);
    if (stream.halo->has_instalments() &&
        std::ranges::count(streams_, stream.halo, &Stream::halo) == 0)
      streams_.push_back(stream);
  }
  return !streams_.empty();
}

void EarlyHalos::advance(const Binding& binding, const Binding::Share& share, std::int64_t blocks) {
  const bool ends_tile = blocks == share.blocks.count();
  if (blocks % kBlocksBetweenLooks != 0 && !ends_tile) return;
  for (const Stream& stream : streams_) {
    stream.halo->send_ahead(*stream.array, [&](TileId tile, const dense::Box& box) {
      if (tile != share.tile) return tile < share.tile;
      return last_block_for(box, share.blocks, binding.partition(), stream.lag) < blocks;
    });
  }
  // Sockets hold only so much. This may also combine a scatter's elements, which can fail.
  if (blocks % dense::Blocks::kSlabBlocks == 0 || ends_tile) worker_.team.endpoint().progress();
  worker_.note_trap();
}

void EarlyHalos::end() {
  if (to_start_.empty()) return;
  worker_.team.endpoint().send_together([&] {
    for (Instance* array : to_start_) worker_.instances.start_halo(*array);
  });
  to_start_.clear();
}

}  // namespace tessel::runtime
