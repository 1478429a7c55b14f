// A masked store leaves old values in memory, so whatever reads the array next must load it from
// there. As a store of  select(mask, new, old)  it stays in a register.
//
//   if a > 0 { let q = a * b; y = q + 1 }      q := select(a > 0, a * b, 0);  y = q + 1 where a > 0
#include <algorithm>

#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/guards.h"
#include "compiler/ir/liveness.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

bool is_read_in_its_stage(const Task& task, std::span<const Task> later) {
  return std::ranges::any_of(later, [&](const Task& other) {
    return other.stage == task.stage &&
           std::ranges::any_of(elements_read(other),
                               [&](const Expr* read) { return same(*read, *target_of(task)); });
  });
}

/// `zeros` are the arrays that nothing has stored to yet.
void unmask(const Program& program, Sweep& sweep, ArraySet zeros, const ArraySet& live) {
  for (std::size_t next = 1; Task & task : sweep.tasks) {
    const auto later = std::span(sweep.tasks).subspan(next++);
    auto* store = std::get_if<Store>(&task.work);
    if (!store) continue;
    const ArrayId array = array_of(store->target);
    const Type& type = store->target.type;
    const bool is_zero = zeros.erase(array) > 0;
    if (!task.mask || !is_small(type) || !is_aligned(program, store->target, sweep.region) ||
        !program.arrays[array].is_swappable() || program.arrays[array].may_be_sparse)
      continue;
    // A mask of indices alone may bound the rows. And no vector has a masked store of tuples.
    const bool has_parts = type.is_composite() || type.is_complex();
    if ((live.contains(array) && !names_array(*task.mask)) ||
        !(has_parts || is_read_in_its_stage(task, later)))
      continue;
    store->value = select_by_mask(task, *std::exchange(task.mask, std::nullopt), store->value,
                                  is_zero ? zero(type) : store->target);
  }
}

}  // namespace

void unmask_stores(Program& program) {
  EffectAnalysis effects(program);
  const Liveness liveness(program);
  for_each_block(program, [&](Block& block) {
    ArraySet zeros;
    for (Statement& statement : block) {
      if (auto* sweep = statement.as<Sweep>())
        unmask(program, *sweep, zeros, liveness.after(statement));
      const Effects own = effects.of(statement);
      std::erase_if(zeros, [&](ArrayId array) { return own.barrier || own.arrays.has(array); });
      if (const auto* declare = statement.as<Declare>()) zeros.insert(declare->array);
    }
  });
}

}  // namespace tessel::passes
