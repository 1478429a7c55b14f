// Moves each Swap past the sweeps that can read the new values where they still lie.
#include <algorithm>
#include <map>
#include <ranges>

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

/// How many of the last statements are swaps that share arrays, as the three of `(a, b) = (b, a)`
/// do.
std::size_t chain_at_end(std::span<const Statement> statements) {
  std::set<ArrayId> arrays;
  std::size_t length = 0;
  for (const Statement& statement : statements | std::views::reverse) {
    const Swap* const swap = statement.as<Swap>();
    if (!swap || (length > 0 && !arrays.contains(swap->first) && !arrays.contains(swap->second)))
      break;
    arrays.insert({swap->first, swap->second});
    ++length;
  }
  return length;
}

/// A chain of swaps moves as one.
void delay(const Program& program, EffectAnalysis& analysis, std::span<Statement> swaps,
           Statement* end) {
  std::map<ArrayId, ArrayId> earlier_names;
  for (const Statement& statement : swaps) {
    const auto [target, source] = *statement.as<Swap>();
    if (!program.arrays[target].is_swappable() || !program.arrays[source].is_swappable()) return;
    std::swap(earlier_names.try_emplace(target, target).first->second,
              earlier_names.try_emplace(source, source).first->second);
  }
  for (Statement* later = swaps.data() + swaps.size(); later != end; ++later) {
    const Effects effects = analysis.of(*later);
    const auto is_named = [&](ArrayId array) { return effects.arrays.has(array); };
    const auto can_be_renamed = [&](ArrayId array) {
      return !is_named(array) || only_reads_in_place(program, *later, effects, array);
    };
    if (effects.barrier || !std::ranges::all_of(earlier_names | std::views::keys, can_be_renamed))
      break;
    if (std::ranges::none_of(earlier_names | std::views::keys, is_named)) continue;
    for (Expr* value : values_of(later->as<Sweep>()->tasks[0]))
      rewrite(*value, [&](Expr& part) {
        if (part.op == Op::element && earlier_names.contains(array_of(part)))
          part.id = earlier_names[array_of(part)].value;
      });
    swaps = {std::rotate(swaps.data(), swaps.data() + swaps.size(), later + 1), swaps.size()};
  }
}

}  // namespace

void delay_swaps(Program& program) {
  EffectAnalysis analysis(program);
  for_each_block(program, [&](Block& block) {
    // From the last, so that each swap is visited once.
    for (std::size_t end = block.size(); end > 0;) {
      const std::size_t first = end - chain_at_end(std::span(block).first(end));
      if (first < end)
        delay(program, analysis, std::span(block).subspan(first, end - first),
              block.data() + block.size());
      end = std::min(first, end - 1);
    }
  });
}

}  // namespace tessel::passes
