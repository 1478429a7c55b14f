// Neighbouring statements such as  rho[i] += a;  rho[i + 1] += b  add their terms up by key in one
// table. There is then one table to clear, keep in the cache and send, in place of one for each.
#include <algorithm>

#include "compiler/ir/effects.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/ir/walk.h"
#include "compiler/lower/versions.h"

namespace tessel::lower {
namespace {

/// What one such statement has become: a sweep that sums by key, a Deliver, and a store.
struct Update {
  std::size_t first = 0, end = 0;  // Places in the block.
  Sweep *summing = nullptr, *storing = nullptr;
  Group* group = nullptr;
  Expr* key = nullptr;
};

bool is_declaration(const Statement& statement) {
  return statement.as<Scalar>() || statement.as<Declare>();
}

/// The one that starts at `from`, but for declarations.
std::optional<Update> update_at(Block& block, std::size_t from) {
  std::vector<std::size_t> at;
  for (; from < block.size() && at.size() < 3; ++from)
    if (!is_declaration(block[from])) at.push_back(from);
  if (at.size() < 3 || !block[at[1]].as<Deliver>()) return std::nullopt;
  Sweep *const summing = block[at[0]].as<Sweep>(), *const storing = block[at[2]].as<Sweep>();
  auto* const group = summing ? std::get_if<Group>(&summing->tasks[0].work) : nullptr;
  if (!group || !group->key || !storing || !target_of(storing->tasks[0]) || storing->tasks[0].mask)
    return std::nullopt;
  return Update{at[0], from, summing, storing, group, &*group->key};
}

bool can_merge(const Program& program, const Block& block, const Update& one, const Update& next) {
  const Reduction &use = program.reductions[one.group->reduction],
                  &other = program.reductions[next.group->reduction];
  Store store = std::get<Store>(one.storing->tasks[0].work);
  const auto& next_store = std::get<Store>(next.storing->tasks[0].work);
  rewrite(store.value, [&](Expr& part) {
    if (part.op == Op::element && array_of(part) == use.target) part.id = other.target.value;
  });
  const bool adds = (store.value.op == Op::add || store.value.op == Op::subtract) &&
                    same(store.value.operands[0], store.target);
  if (!adds || use.declaration != other.declaration ||
      !is_sum(program.source.reductions[use.declaration]) ||
      !same(store.target, next_store.target) || !same(store.value, next_store.value) ||
      program.arrays[use.target].region.axes != program.arrays[other.target].region.axes ||
      !same_placement(program, *one.summing, *next.summing) ||
      !same_placement(program, *one.storing, *next.storing))
    return false;
  EffectAnalysis effects(program);
  const Effects summing = effects.of(block[one.first]), storing = effects.of(block[one.end - 1]);
  for (std::size_t i = one.end; i <= next.first; ++i)
    if (const Effects later = effects.of(block[i]);
        conflict(summing, later) || conflict(storing, later))
      return false;
  return true;
}

Expr appended(Expr list, const Expr& last) {
  if (list.op != Op::make_tuple) list = apply(Op::make_tuple, Type::tuple({list.type}), {list});
  list.type.fields.push_back(list.operands.emplace_back(last).type);
  return list;
}

}  // namespace

void merge_scatters(const Program& program, Block& block) {
  for (std::size_t from = 0; from < block.size();) {
    const auto one = update_at(block, from);
    const auto next = one ? update_at(block, one->end) : std::nullopt;
    if (!one || !next || !can_merge(program, block, *one, *next)) {
      ++from;
      continue;
    }
    *next->key = appended(*one->key, *next->key);
    next->group->inputs[0] = appended(one->group->inputs[0], next->group->inputs[0]);
    const auto first = block.begin() + std::ptrdiff_t(one->first),
               end = block.begin() + std::ptrdiff_t(one->end);
    block.erase(std::stable_partition(first, end, is_declaration), end);
  }
}

}  // namespace tessel::lower
