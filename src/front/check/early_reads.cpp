#include "front/check/early_reads.h"

#include <algorithm>

#include "front/check/effects.h"
#include "front/tree/walk.h"

namespace tessel::check {
namespace {

/// What the statement computes, if it is early.
std::optional<Changes> early_result(const Context& context, const tree::Stmt& statement) {
  if (const auto* declare = std::get_if<tree::Declare>(&statement.node);
      declare && context.variables[declare->variable].is_early)
    return Changes{.variables = {declare->variable}};
  if (const auto* store = std::get_if<tree::Parallel>(&statement.node);
      store && context.arrays[store->array].is_early)
    return Changes{.arrays = {store->array}};
  return std::nullopt;
}

bool needs(const tree::Block& block, const Changes& result) {
  bool found = false;
  for_each_statement(block, [&](const tree::Stmt& statement) {
    for_each_expression(statement, [&](const Expr& expr) { found |= result.affect(expr); });
    if (const auto* transform = std::get_if<tree::Transform>(&statement.node))
      found |= result.arrays.contains(transform->source);
    if (const auto* call = std::get_if<tree::Call>(&statement.node))
      for (const ArrayId array : call->arrays) found |= result.arrays.contains(array);
  });
  return found;
}

}  // namespace

void postpone_early_reads(Context& context, std::size_t first) {
  tree::Block& out = *context.out;
  const auto is_early = [&](const tree::Stmt& one) {
    return early_result(context, one).has_value();
  };
  const auto begin = std::find_if(out.begin() + std::ptrdiff_t(first), out.end(), is_early);
  tree::Block staying, postponed;
  for (auto statement = out.end(); statement != begin;) {
    const auto result = early_result(context, *--statement);
    tree::Block& side = result && !needs(staying, *result) ? postponed : staying;
    side.insert(side.begin(), *statement);
  }
  if (postponed.empty() || !needs(postponed, changes_of(context, staying))) return;
  out.erase(begin, out.end());
  append(context, std::move(staying));
  append(context, std::move(postponed));
}

}  // namespace tessel::check
