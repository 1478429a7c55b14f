// A short loop in a block, such as  for d in -1..2 { s += w[d + 1] * a[i + d] },  is written out.
// Its trips can then share one pass, and its counter is a number in each.
#include <algorithm>

#include "base/kernel/ranges.h"
#include "compiler/ir/effects.h"
#include "compiler/lower/statements.h"
#include "compiler/lower/unrolling.h"

namespace tessel::lower {

std::optional<kernel::Range> StatementLowering::known_trips(const tree::Loop& loop) {
  if (!loop.counter || loop.condition || loop.iterate || loop.counter->range.op != Op::range)
    return std::nullopt;
  const Expr& range = loop.counter->range;
  const auto names = [](const Expr& part) { return part.op == Op::region_of; };
  if (names_array(range) || contains(range, names)) return std::nullopt;
  const auto low = constant_of(rename(range.operands[0])),
             high = constant_of(rename(range.operands[1]));
  if (!low || !high || kernel::is_too_long(*low, *high)) return std::nullopt;
  return kernel::range_make(*low, *high);
}

std::optional<std::int64_t> StatementLowering::count_written_out(const tree::Loop& loop) {
  const auto trips = known_trips(loop);
  if (!loop.counter || !trips || trips->count < 1 || trips->count > kMostUnrolled)
    return std::nullopt;
  const VariableId counter = loop.counter->variable;
  const std::set<tree::ArrayId> stored = facts_.arrays_stored_by({loop});
  EffectAnalysis effects(builder_.program);
  // Each index must keep to its own elements of what changes, and no function may name the counter.
  const auto is_pointwise = [&](const tree::Parallel& store) {
    const std::vector<Expr> own = indices_of(store.domain);
    const auto spoils = [&](const Expr& part) {
      if (part.op == Op::call)
        return effects.of(tree::FunctionId(part.id)).variables.read.contains(counter);
      if (part.op != Op::element) return part.op == Op::reduce;
      return storage_.may_be_sparse.contains(tree::ArrayId(part.id)) ||
             (stored.contains(tree::ArrayId(part.id)) && !same(part.operands, own));
    };
    return same(store.subscripts, own) && !storage_.may_be_sparse.contains(store.array) &&
           !contains(store.value, spoils) && !contains(store.domain.region, spoils) &&
           (store.domain.mask.empty() || !contains(store.domain.mask[0], spoils));
  };
  std::int64_t count = 0;
  for (const tree::Stmt& stmt : loop.body) {
    if (const auto* inner = std::get_if<tree::Loop>(&stmt.node))
      count += count_written_out(*inner).value_or(kMostUnrolled + 1);
    else if (const auto* store = std::get_if<tree::Parallel>(&stmt.node);
             store && is_pointwise(*store))
      ++count;
    else if (const auto* declare = std::get_if<tree::DeclareArray>(&stmt.node);
             !declare || declare->border_value ||
             contains(declare->region, [](const Expr& part) { return part.op == Op::call; }))
      return std::nullopt;
  }
  return count * trips->count <= kMostUnrolled ? std::optional(count * trips->count) : std::nullopt;
}

void StatementLowering::write_out(const tree::Loop& loop) {
  const auto trips = known_trips(loop);
  for (std::int64_t trip = 0; trips && loop.counter && trip < trips->count; ++trip) {
    const std::int64_t position = loop.counter->downward ? trips->count - 1 - trip : trip;
    current_->variables.insert_or_assign(loop.counter->variable, integer(trips->first + position));
    lower(loop.body);
    current_->variables.erase(loop.counter->variable);
    for (const tree::Stmt& stmt : loop.body)
      if (const auto* declare = std::get_if<tree::DeclareArray>(&stmt.node))
        current_->arrays.erase(declare->array);
  }
}

}  // namespace tessel::lower
