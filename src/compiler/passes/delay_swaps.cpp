// Moves each Swap past the sweeps that can read the new values where they still lie.
#include <algorithm>

#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

/// Whether it names the array only to read it at the sweep's own index, where no border matters.
bool only_reads_in_place(const Program& program, const Statement& statement, const Effects& effects,
                         ArrayId array) {
  const auto* sweep = statement.as<Sweep>();
  const auto* feed = sweep ? std::get_if<Feed>(&sweep->tasks[0].work) : nullptr;
  if (feed && program.products[feed->product].info.scales == array) return false;
  return sweep && !sweep->anchor && !effects.arrays.written.contains(array) &&
         std::ranges::all_of(elements_read(sweep->tasks[0]), [&](const Expr* read) {
           return !program.arrays[array_of(*read)].product &&
                  (array_of(*read) != array || is_aligned(program, *read, sweep->region));
         });
}

void delay(const Program& program, EffectAnalysis& analysis, Block::iterator swap,
           Block::iterator end) {
  const auto [target, source] = *swap->as<Swap>();
  if (!program.arrays[target].is_swappable()) return;
  for (auto later = swap + 1; later != end; ++later) {
    const Effects effects = analysis.of(*later);
    if (effects.barrier || effects.arrays.has(source)) break;
    if (!effects.arrays.has(target)) continue;
    if (!only_reads_in_place(program, *later, effects, target)) break;
    for (Expr* value : values_of(later->as<Sweep>()->tasks[0]))
      rewrite(*value, [&](Expr& part) {
        if (part.op == Op::element && array_of(part) == target) part.id = source.value;
      });
    swap = std::rotate(swap, swap + 1, later + 1);
  }
}

}  // namespace

void delay_swaps(Program& program) {
  EffectAnalysis analysis(program);
  for_each_block(program, [&](Block& block) {
    // From the last, so that each swap is visited once.
    for (std::size_t i = block.size(); i-- > 0;)
      if (block[i].as<Swap>()) delay(program, analysis, block.begin() + i, block.end());
  });
}

}  // namespace tessel::passes
