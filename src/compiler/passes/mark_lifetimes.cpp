// Writes what liveness knows into Iteration, Declare and Release statements.
#include <algorithm>

#include "compiler/ir/liveness.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

/// An array is named only in the block that declares it, and by procedures that this block calls.
void release_after_last_use(const Program& program, Block& block) {
  EffectAnalysis analysis(program);
  std::map<ArrayId, std::size_t> last_use;
  for (std::size_t i = 0; i < block.size(); ++i) {
    if (const auto* declare = block[i].as<Declare>()) last_use[declare->array] = i;
    if (const auto* call = block[i].as<Call>(); call && call->result) last_use[*call->result] = i;
    const Effects effects = analysis.of(block[i]);
    if (block[i].as<ListPattern>())
      for (ArrayId array : effects.arrays.written) last_use[array] = i;
    for (auto& [array, last] : last_use)
      if (effects.arrays.has(array)) last = i;
  }
  Block released;
  for (std::size_t i = 0; i < block.size(); ++i) {
    released.push_back(block[i]);
    for (const auto& [array, last] : last_use)
      if (last == i && !block[i].as<Return>()) released.push_back({Release{array}, block[i].span});
  }
  block = std::move(released);
}

/// Whoever reads a checkpoint of a renumbered mesh needs its numberings, even if the loop never
/// ends.
void save_numberings(Program& program) {
  ArraySet numberings;
  const auto add_to = [&](const auto& self, Block& block) -> void {
    for (Statement& statement : block) {
      if (const auto* step = statement.as<Renumber>())
        numberings =
            step->kind == Renumber::Kind::end ? ArraySet() : ArraySet{step->elements, step->nodes};
      if (auto* iteration = statement.as<Iteration>())
        for (const ArrayId id : numberings)
          if (std::ranges::count(iteration->live, id) == 0) iteration->live.push_back(id);
      for (Block* inner : blocks_of(statement)) self(self, *inner);
    }
  };
  add_to(add_to, program.procedures[kMain].body);
}

}  // namespace

void mark_lifetimes(Program& program) {
  const Liveness liveness(program);
  for_each_block(program, [&](Block& block) {
    for (Statement& statement : block) {
      const ArraySet& live = liveness.after(statement);
      if (auto* iteration = statement.as<Iteration>()) {
        iteration->live = {live.begin(), live.end()};
        // One that is multiplied and read under two tests of one condition only seems to be live.
        std::erase_if(iteration->live, [&](ArrayId id) { return program.arrays[id].product; });
      }
      if (auto* declare = statement.as<Declare>())
        declare->overwritten = !live.contains(declare->array);
    }
  });
  save_numberings(program);
  for_each_block(program, [&](Block& block) { release_after_last_use(program, block); });
}

}  // namespace tessel::passes
