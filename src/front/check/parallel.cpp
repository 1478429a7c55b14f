// Statements under a prefix. Each is a sweep of its own, but the region and the mask are fixed
// before the first.

#include <functional>

#include "front/check/domains.h"
#include "front/check/effects.h"
#include "front/check/element_prints.h"
#include "front/check/facts.h"
#include "front/check/group_statements.h"
#include "front/check/implicit_index.h"
#include "front/check/regions.h"
#include "front/check/statements.h"
#include "front/tree/walk.h"

namespace tessel::check {
namespace {

bool is_one_store(const syntax::Block& block) {
  const auto* assign = block.size() == 1 ? std::get_if<syntax::Assign>(&block[0].node) : nullptr;
  return assign && assign->target.kind != Syntax::Kind::tuple;
}

/// Whether `expr` might have another value by the time that `block`'s last statement evaluates it.
/// A store reads all before it writes any, so the last one changes nothing in time.
bool may_change(const Context& context, const Expr& expr, std::span<const tree::Stmt> block) {
  if (!block.empty() && std::holds_alternative<tree::Parallel>(block.back().node))
    block = block.first(block.size() - 1);
  return !is_stable(context, expr) && changes_of(context, block).affect(expr);
}

/// Emits what `check` does. But if that `is_unsafe`, `fix` is called first and it is checked again.
void check_hopefully(Context& context, const std::function<void()>& check,
                     const std::function<bool(const tree::Block&)>& is_unsafe,
                     const std::function<void()>& fix) {
  const Savepoint before(context);
  const std::size_t failures = context.failures;
  tree::Block block = collect(context, check);
  if (context.failures != failures || !is_unsafe(block)) return append(context, std::move(block));
  before.roll_back(context);
  fix();
  check();
}

void check_under(Context& context, const Expr& condition, const syntax::Block& block) {
  Domain& domain = context.domains.back();
  Temporarily mask(domain.mask, domain.mask);
  Temporarily masks(context.routine.masks, context.routine.masks + 1);
  spend(context, node_count(condition), condition.span);
  add_mask(domain, condition);
  append(context, check_block(context, block));
}

void check_over_one_region(Context& context, const syntax::Prefixed& prefixed) {
  const Span span = prefixed.domain.span;
  Pushed scope(context.names.scopes);
  Pushed domain(context.domains);
  check_domain(context, prefixed.domain);
  Temporarily masks(context.routine.masks, context.routine.masks + !domain->mask.empty());
  Temporarily own_masks(context.routine.prefix_masks, int(!domain->mask.empty()));
  const bool is_block = !is_one_store(prefixed.body);
  if (is_block) domain->region = settle(context, *domain->region, span);

  const auto is_unsafe = [&](const tree::Block& block) {
    if (may_change(context, domain->region->box, block)) return true;
    if (domain->mask.empty()) return false;
    // A reduction in the mask is not worth repeating for each statement.
    const auto reduces = [](const Expr& expr) { return expr.op == Op::reduce; };
    return may_change(context, domain->mask[0], block) ||
           (is_block &&
            (find_expr(domain->mask[0], reduces) || may_print(context, domain->mask[0])));
  };
  const auto fix = [&] {
    domain->region = settle(context, *domain->region, span);
    for (Expr& mask : std::exchange(domain->mask, {}))
      domain->mask = {store_hidden(context, *domain, {"", span}, std::move(mask))};
  };
  const auto check = [&] {
    Temporarily reads(domain->in_position, domain->in_position);
    append(context, check_block(context, prefixed.body));
  };
  check_hopefully(context, check, is_unsafe, fix);
  require_one_reading_in_block(context, span);
}

}  // namespace

void check_prefixed(Context& context, const syntax::Prefixed& prefixed) {
  if (!names_several_regions(context, prefixed.domain))
    return check_over_one_region(context, prefixed);
  // Each statement ends for all fields before the next begins.
  for (const syntax::Stmt& statement : prefixed.body) {
    if (!std::holds_alternative<syntax::Assign>(statement.node) ||
        (prefixed.body.size() > 1 && prefixed.domain.operands.back().is_clause()))
      throw Mistake(
          "several-fields", statement.span,
          "only assignments can run over the regions of several fields, and under a mask only one")
          .see(prefixed.domain.span, "this has a region for each field")
          .help("put the work for one element in a function");
    const syntax::Prefixed one{prefixed.domain, {statement}};
    store_field_by_field(context, [&] { check_over_one_region(context, one); });
  }
}

void check_masked_if(Context& context, const syntax::If& branch, Expr condition) {
  const auto check = [&] {
    check_under(context, condition, branch.then);
    check_under(context, negation(condition), branch.otherwise);
  };
  const auto fix = [&] { condition = hold(context, std::move(condition)); };
  if (is_one_store(branch.then) && branch.otherwise.empty())
    return check_hopefully(
        context, check,
        [&](const tree::Block& block) { return may_change(context, condition, block); }, fix);
  fix();
  check();
}

}  // namespace tessel::check
