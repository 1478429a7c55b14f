// Several reductions along dimensions in one pass over memory. Each keeps its own kernel and
// states, and they take turns on slabs: a few positions of the first dimension, which fit the L2
// cache.
//
// A slab cuts no line that runs along rows, and a line across rows takes its elements one by one
// anyway. So no bit depends on whether a pass is shared, and each worker decides for itself.
#include <algorithm>
#include <set>

#include "base/thresholds.h"
#include "runtime/line_sweeper.h"

namespace tessel::runtime {
namespace {

using dense::Box;

const std::int64_t kSlabElements = threshold<std::int64_t>(16 << 10, 8),
                   kLeastRows = threshold<std::int64_t>(16, 1);
/// Of one reduction whose states every slab updates.
constexpr std::int64_t kMostStateBytes = 256 << 10;

const Box& box_of(const Binding::Share& share) { return share.blocks.box(); }

std::int64_t rows_of_slab(const Box& share) {
  return kLeastRows *
         std::max<std::int64_t>(1, kSlabElements / kLeastRows / (share.size() / share.extent(0)));
}

}  // namespace

void LineSweeper::run_together(std::span<LineSweeper* const> group) {
  std::vector<Member> members;
  gather(group, members);
}

/// A binding lasts only as long as a call, so each member's call holds those of the later ones.
void LineSweeper::gather(std::span<LineSweeper* const> group, std::vector<Member>& members) {
  for (bool has_joined = false; !group.empty(); group = group.subspan(1)) {
    LineSweeper& next = *group.front();
    next.reduce([&](const Binding& binding, const PassFor& pass_for) {
      has_joined =
          group.size() + members.size() > 1 && next.takes_slabs(binding) &&
          (members.empty() ||
           std::ranges::equal(binding.shares(), members[0].binding.shares(), {}, box_of, box_of));
      if (!has_joined) return next.run_pass(binding, pass_for);
      members.push_back({next, binding, pass_for});
      gather(group.subspan(1), members);
    });
    if (has_joined) return;
  }
  if (members.size() == 1)
    return members[0].sweeper.run_pass(members[0].binding, members[0].pass_for);
  for (std::size_t i = 0; !members.empty() && i < members[0].binding.shares().size(); ++i)
    run_slabs(members, i);
}

/// The members' fetched copies all exist at once, so they must be small.
bool LineSweeper::takes_slabs(const Binding& binding) const {
  const bool keeps_first = std::ranges::count(lines_.kept, 0) > 0;
  const auto suits = [&](const Binding::Share& share) {
    const Box& box = box_of(share);
    return box.extent(0) > 2 * rows_of_slab(box) &&
           (keeps_first || projection(box, lines_.kept).size() <=
                               kMostStateBytes / std::int64_t(1 + operation_.state_bytes()));
  };
  return worker_.threads.count() == 1 && inners_.empty() && !binding.expands() &&
         binding.copied_bytes() <= std::size_t(binding.elements()) &&
         (keeps_first || std::ranges::count(lines_.kept, sweep_.rank - 1) > 0) &&
         std::ranges::all_of(binding.shares(), suits);
}

void LineSweeper::run_slabs(std::span<const Member> members, std::size_t number) {
  Worker& worker = members[0].sweeper.worker_;
  Workspace& workspace = worker.workspaces[0];
  const Box all = box_of(members[0].binding.shares()[number]);
  worker.note_trap();
  std::vector<Pass> passes;
  std::set<plan::ArrayId> read;
  for (const Member& member : members) {
    Pass& pass = passes.emplace_back(*member.pass_for(member.binding.shares()[number]));
    LineSweeper& own = member.sweeper;
    pass.is_cached = true;
    for (const plan::Operand& operand : own.sweep_.operands)
      if (read.insert(operand.access.array).second) pass.is_cached = false;
    if (pass.states || std::ranges::count(pass.keys, 0) > 0) continue;
    const std::int64_t count = projection(all, pass.keys).size();
    own.lasting_states_.reserve(count * own.operation_.state_bytes());
    own.operation_.identity(pass.states = own.lasting_states_.data(), count);
    worker.note_trap();
  }
  for (Box slab = all; slab.low[0] < all.high[0]; slab.low[0] = slab.high[0]) {
    slab.high[0] = std::min(all.high[0], slab.low[0] + rows_of_slab(all));
    for (std::size_t m = 0; m < members.size(); ++m) {
      Pass& pass = passes[m];
      pass.goes_on = pass.states && slab.high[0] < all.high[0];
      members[m].sweeper.run_slab(workspace, members[m].binding,
                                  members[m].binding.shares()[number], pass, slab);
    }
  }
  members[0].sweeper.collect_traps();
}

}  // namespace tessel::runtime
