// In  ifft(filter * fft(a, (0, 1)), (0, 1))  the spectrum is only multiplied and transformed back.
// Nothing that is done to it depends on its layout, so it need not return to its region's.
#include <algorithm>

#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;
using Arrays = std::set<ArrayId>;

/// Whether the sweep only stores one of the `free` arrays, element by element. It then runs where
/// that lies. Other arrays of its size must be transposed to meet it, so they may only be few.
bool follows_its_target(const Program& program, const Sweep& sweep, const Arrays& free) {
  constexpr std::size_t kMostTransposed = 2;
  Arrays stored, in_passing, transposed;
  for (const Task& task : sweep.tasks) {
    const auto* store = std::get_if<Store>(&task.work);
    if (!store || task.stage > 0 || !is_aligned(program, store->target, sweep.region)) return false;
    for (const Expr* read : elements_read(task)) {
      const ArrayId array = array_of(*read);
      const bool is_flood = std::ssize(read->operands) < sweep.region.rank();
      if (is_table(*read) || program.arrays[array].product) return false;
      if (is_flood ? free.contains(array) : !is_aligned(program, *read, sweep.region)) return false;
      if (!is_flood && !free.contains(array) && !in_passing.contains(array))
        transposed.insert(array);
    }
    (store->kept ? stored : in_passing).insert(array_of(store->target));
  }
  return stored.size() == 1 && free.contains(*stored.begin()) &&
         transposed.size() <= kMostTransposed;
}

/// The arrays that the statement needs in their regions' layouts, or saves.
Arrays held_in_place(const Program& program, EffectAnalysis& analysis, const Statement& statement,
                     const Arrays& free) {
  if (const auto* iteration = statement.as<Iteration>()) {
    // A split is rare, so it transposes them back itself.
    if (iteration->marks == Iteration::Marks::other_trip) return {};
    return {iteration->live.begin(), iteration->live.end()};
  }
  if (!blocks_of(statement).empty() || statement.as<Declare>() || statement.as<Release>() ||
      statement.as<Fourier>())
    return {};
  const auto* swap = statement.as<Swap>();
  if (swap && free.contains(swap->first) && free.contains(swap->second)) return {};
  Effects effects = analysis.of(statement);
  const auto* sweep = statement.as<Sweep>();
  if (sweep && !effects.can_fail && follows_its_target(program, *sweep, free)) return {};
  effects.arrays.read.merge(effects.arrays.written);
  return effects.arrays.read;
}

}  // namespace

void stay_transposed(Program& program) {
  Arrays free;
  for_each_statement(program, [&](const Statement& statement) {
    if (const auto* transform = statement.as<Fourier>())
      free.insert({transform->source, transform->target});
  });
  std::erase_if(free, [&](ArrayId id) {
    const Array& array = program.arrays[id];
    return array.info.rank < 2 || !array.is_swappable() || array.may_be_sparse ||
           constant_of(array.border) != int(Border::none) ||
           !std::ranges::count(program.procedures[kMain].arrays, id);
  });
  EffectAnalysis analysis(program);
  for (std::size_t known = 0; std::exchange(known, free.size()) != free.size();)
    for_each_statement(program, [&](const Statement& statement) {
      for (const ArrayId array : held_in_place(program, analysis, statement, free))
        free.erase(array);
    });
  for (const ArrayId array : free) program.arrays[array].info.stays_transposed = true;
}

}  // namespace tessel::passes
