// Statements under a prefix. Each is a sweep of its own, but the region and the mask are fixed
// before the first.

#include "front/check/domains.h"
#include "front/check/effects.h"
#include "front/check/facts.h"
#include "front/check/regions.h"
#include "front/check/statements.h"
#include "front/tree/walk.h"

namespace tessel::check {
namespace {

bool is_one_store(const syntax::Block& block) {
  const auto* assign = block.size() == 1 ? std::get_if<syntax::Assign>(&block[0].node) : nullptr;
  return assign && assign->target.kind != Syntax::Kind::tuple;
}

/// Whether `mask` might have another value by the time that `block`'s last store evaluates it.
bool may_change(const Context& context, const Expr& mask, const tree::Block& block) {
  if (is_stable(context, mask)) return false;
  std::set<ArrayId> read;
  add_arrays_read(mask, read);
  bool changes = find_expr(mask, [](const Expr& expr) { return expr.op == Op::reduce; });
  for_each_statement(block, [&](const tree::Stmt& statement) {
    const auto* store = std::get_if<tree::Parallel>(&statement.node);
    changes |= store && &statement != &block.back() && read.contains(store->array);
    changes |= std::holds_alternative<tree::Call>(statement.node) ||
               std::holds_alternative<tree::Read>(statement.node);
  });
  return changes;
}

void check_under(Context& context, const Expr& condition, const syntax::Block& block) {
  Domain& domain = context.domains.back();
  Temporarily mask(domain.mask, domain.mask);
  Temporarily masks(context.routine.masks, context.routine.masks + 1);
  spend(context, node_count(condition), condition.span);
  add_mask(domain, condition);
  append(context, check_block(context, block));
}

}  // namespace

void check_prefixed(Context& context, const syntax::Prefixed& prefixed) {
  const Span span = prefixed.domain.span;
  Pushed scope(context.names.scopes);
  Pushed domain(context.domains);
  check_domain(context, prefixed.domain);
  if (is_one_store(prefixed.body)) return append(context, check_block(context, prefixed.body));

  domain->region = settle(context, *domain->region, span);
  const Savepoint before(context);
  const std::size_t failures = context.failures;
  tree::Block block = check_block(context, prefixed.body);
  if (context.failures == failures && !domain->mask.empty() &&
      may_change(context, domain->mask[0], block)) {
    before.roll_back(context);
    Expr mask = std::move(domain->mask[0]);
    domain->mask.clear();
    domain->mask = {store_hidden(context, *domain, {"", span}, std::move(mask))};
    block = check_block(context, prefixed.body);
  }
  append(context, std::move(block));
}

void check_masked_if(Context& context, const syntax::If& branch, Expr condition) {
  if (!is_one_store(branch.then) || !branch.otherwise.empty())
    condition = hold(context, std::move(condition));
  check_under(context, condition, branch.then);
  check_under(context, negation(condition), branch.otherwise);
}

}  // namespace tessel::check
