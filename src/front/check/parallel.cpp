// Statements under a prefix. Each is a sweep of its own, but the region and the mask are fixed
// before the first.

#include <functional>

#include "front/check/domains.h"
#include "front/check/early_reads.h"
#include "front/check/effects.h"
#include "front/check/element_prints.h"
#include "front/check/facts.h"
#include "front/check/field_indices.h"
#include "front/check/field_stores.h"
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

/// A prefix, checked for one field or for its only region.
struct Prefix {
  Scope scope;
  Domain domain;
};

/// Emits the body that `check` checks under these domains, with their regions and masks fixed
/// first.
void check_with_fixed(Context& context, const syntax::Prefixed& prefixed,
                      const std::vector<Domain*>& domains, const std::function<void()>& check) {
  const Span span = prefixed.domain.span;
  const bool has_mask = !domains[0]->mask.empty(), is_block = !is_one_store(prefixed.body);
  Temporarily masks(context.routine.masks, context.routine.masks + has_mask);
  Temporarily own_masks(context.routine.prefix_masks, int(has_mask));
  if (is_block)
    for (Domain* domain : domains) domain->region = settle(context, *domain->region, span);
  const auto is_unsafe = [&](const tree::Block& block) {
    return std::ranges::any_of(domains, [&](const Domain* domain) {
      if (may_change(context, domain->region->box, block)) return true;
      if (domain->mask.empty()) return false;
      // A reduction in the mask is not worth repeating for each statement.
      const auto reduces = [](const Expr& expr) { return expr.op == Op::reduce; };
      return may_change(context, domain->mask[0], block) ||
             (is_block &&
              (find_expr(domain->mask[0], reduces) || may_print(context, domain->mask[0])));
    });
  };
  const auto fix = [&] {
    for (Domain* domain : domains) {
      domain->region = settle(context, *domain->region, span);
      for (Expr& mask : std::exchange(domain->mask, {}))
        domain->mask = {store_hidden(context, *domain, {"", span}, std::move(mask))};
    }
  };
  check_hopefully(context, check, is_unsafe, fix);
}

void check_over_one_region(Context& context, const syntax::Prefixed& prefixed, Prefix prefix) {
  Pushed scope(context.names.scopes, std::move(prefix.scope));
  Pushed domain(context.domains, std::move(prefix.domain));
  check_with_fixed(context, prefixed, {&*domain}, [&] {
    Temporarily reads(domain->in_position, domain->in_position);
    append(context, check_block(context, prefixed.body));
  });
  require_one_reading_in_block(context, prefixed.domain.span);
}

void assign_over_fields(Context& context, const syntax::Assign& statement,
                        const std::vector<Prefix>& prefixes, const FormulaType& of_prefix,
                        Span span) {
  if (statement.target.kind == Syntax::Kind::tuple) refuse_target_without_fields(statement);
  const auto check = [&](const syntax::Assign& one, std::size_t field) {
    const Prefix& prefix = prefixes[field];
    const Pushed scope(context.names.scopes, prefix.scope);
    const Pushed domain(context.domains, prefix.domain);
    FieldStore store = check_field_store(context, one);
    require_one_reading_in_block(context, span);
    store.domain = *domain;
    store.is_to_number = of_prefix.numbers.contains(field) && is_point(context, *domain->region) &&
                         root_of(store.target).op == Op::variable;
    return store;
  };
  const std::size_t emitted = context.out->size();
  FormulaType type{.kind = of_prefix.kind, .shape = of_prefix.shape};
  std::vector<FieldStore> stores = check_each_field(context, statement, type, check);
  postpone_early_reads(context, emitted);
  emit_field_stores(context, statement, std::move(stores), span);
}

}  // namespace

void check_prefixed(Context& context, const syntax::Prefixed& prefixed) {
  FormulaType type;
  if (names_several_regions(context, prefixed.domain)) type.kind = FormulaType::Kind::regions;
  const auto check_prefix = [&](const Syntax& bracket, std::size_t) {
    const Pushed scope(context.names.scopes);
    const Pushed domain(context.domains);
    check_domain(context, bracket);
    return Prefix{*scope, *domain};
  };
  std::vector<Prefix> prefixes = check_each_field(context, prefixed.domain, type, check_prefix);
  prefixes[0].domain.total = type.total;
  if (!type.shape) return check_over_one_region(context, prefixed, std::move(prefixes[0]));
  std::vector<Domain*> domains;
  for (Prefix& prefix : prefixes) domains.push_back(&prefix.domain);
  // Each statement ends for all fields before the next begins.
  check_with_fixed(context, prefixed, domains, [&] {
    for (const syntax::Stmt& statement : prefixed.body) {
      const auto* assignment = std::get_if<syntax::Assign>(&statement.node);
      if (!assignment)
        throw Mistake("several-fields", statement.span,
                      "only assignments can run over the regions of several fields")
            .see(prefixed.domain.span, "this has a region for each field")
            .help("put the work for one element in a function");
      assign_over_fields(context, *assignment, prefixes, type, statement.span);
    }
  });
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
