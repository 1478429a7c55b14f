#include "front/check/field_stores.h"

#include "front/check/domains.h"
#include "front/check/effects.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/groups.h"
#include "front/check/inlining.h"
#include "front/check/kept_states.h"
#include "front/check/places.h"
#include "front/check/shared_tuples.h"
#include "front/check/statements.h"

namespace tessel::check {
namespace {

void in_domain_of(Context& context, const FieldStore& store, const std::function<void()>& act) {
  std::optional<Pushed<Domain>> domain;
  if (store.domain) domain.emplace(context.domains, *store.domain);
  act();
}

/// `[R] x = ...` for a field that is a number. If that needs its index, it goes by way of an array.
void store_number(Context& context, const syntax::Assign& statement, FieldStore& store, Span span) {
  std::optional<Operator> op = statement.op;
  const Domain& point = *store.domain;
  if (!point.mask.empty() || find_free_index(context, store.value)) {
    Expr element = store_hidden(context, {point.region, point.indices}, {"", span}, store.target);
    assign(context, statement.target.span, element, std::exchange(op, {}), std::move(store.value),
           span);
    element.operands = {integer(0)};
    store.value = std::move(element);
  }
  const Temporarily once(context.domains, {});
  assign(context, statement.target.span, std::move(store.target), op, std::move(store.value), span);
}

}  // namespace

void refuse_target_without_fields(const syntax::Assign& statement) {
  throw Mistake("several-fields", statement.target.span,
                "this statement has several fields, but its target does not")
      .help("pick one field, or store to a tuple or a record that has the same ones");
}

FieldStore check_field_store(Context& context, const syntax::Assign& statement) {
  // Without a prefix, the statement runs over the target's region if the target is a whole array.
  std::optional<Pushed<Domain>> domain;
  if (context.domains.empty()) domain.emplace(context.domains);
  Operand target{&statement.target, check_place(context, statement.target), true};
  // But one state takes all the elements of an array.
  const bool may_take_array = statement.op && is_state(target.value.type);
  if (domain && !(*domain)->region && !may_take_array) domain.reset();
  Operand value{&statement.value, check_value(context, statement.value)};
  if (domain && !(*domain)->region) domain.reset();
  if (const FormulaType* type = context.names.typing;
      type && type->shape && !field_of(context, statement.target))
    refuse_target_without_fields(statement);
  share_out(context, value, target);
  return {std::move(target.value), std::move(value.value),
          domain ? std::optional(**domain) : std::nullopt};
}

void emit_field_stores(Context& context, const syntax::Assign& statement,
                       std::vector<FieldStore> stores, Span span) {
  // Only what is written is computed ahead. An update reads its target in its own turn, since
  // several fields may update one array.
  Changes earlier;
  const auto is_affected = [&](const Expr& expr) { return earlier.affect(expr); };
  for (FieldStore& store : stores) {
    in_domain_of(context, store, [&] {
      hold_subscripts(context, store.target, is_affected);
      if (is_affected(store.value))
        store.value = as_result_of(context, {{store.value}}, hold(context, store.value));
    });
    earlier.add(store.target);
  }
  for (FieldStore& store : stores)
    in_domain_of(context, store, [&] {
      if (store.is_to_number) return store_number(context, statement, store, span);
      assign(context, statement.target.span, std::move(store.target), statement.op,
             std::move(store.value), span);
    });
}

}  // namespace tessel::check
