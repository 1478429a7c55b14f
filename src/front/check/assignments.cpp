// Assignments: to variables, elements, parts of either, and tuples of targets.
#include <algorithm>

#include "front/check/arrays.h"
#include "front/check/domains.h"
#include "front/check/each.h"
#include "front/check/early_reads.h"
#include "front/check/effects.h"
#include "front/check/expressions.h"
#include "front/check/externs.h"
#include "front/check/facts.h"
#include "front/check/field_stores.h"
#include "front/check/group_statements.h"
#include "front/check/kept_states.h"
#include "front/check/places.h"
#include "front/check/statements.h"
#include "front/check/stores.h"

namespace tessel::check {
namespace {

using Kind = Syntax::Kind;

/// The targets of a tuple assignment, in the order written. `_` has none.
void collect_targets(Context& context, const Syntax& written, std::vector<Expr>& targets) {
  if (written.kind != Kind::tuple && !written.is_name("_"))
    targets.push_back(check_place(context, written));
  if (written.kind == Kind::tuple)
    for (const Syntax& part : written.operands) collect_targets(context, part, targets);
}

/// All values are read before any target is written. A value is copied only if that requires it,
/// so `(previous, current) = (current, next)` on arrays costs two sweeps and no more.
Expr hold_where_needed(Context& context, const Syntax& written, const std::vector<Expr>& targets,
                       Expr value) {
  auto is_plain = [](const Syntax& target) {
    return target.kind == Kind::name && target.text != "_";
  };
  auto is_element = [](const Expr& target) { return target.op == Op::element; };
  if (value.op != Op::make_tuple || value.operands.size() != targets.size() ||
      !std::ranges::all_of(written.operands, is_plain) || !std::ranges::all_of(targets, is_element))
    return hold(context, std::move(value));
  for (std::size_t i = 1; i < targets.size(); ++i) {
    std::set<ArrayId> read;
    add_arrays_read(value.operands[i], read);
    auto overwrites = [&](const Expr& earlier) { return read.contains(ArrayId(earlier.id)); };
    if (std::any_of(targets.begin(), targets.begin() + i, overwrites))
      value.operands[i] = hold(context, std::move(value.operands[i]));
  }
  return value;
}

/// So are all subscripts.
void hold_subscripts_where_needed(Context& context, std::vector<Expr>& targets) {
  Changes earlier;
  for (Expr& target : targets) {
    hold_subscripts(context, target, [&](const Expr& one) { return earlier.affect(one); });
    earlier.add(target);
  }
}

void assign_parts(Context& context, const Syntax& written, std::span<Expr>& targets,
                  std::optional<Operator> op, Expr value, Span span) {
  if (written.is_name("_")) return;
  if (written.kind != Kind::tuple) {
    assign(context, written.span, std::move(targets[0]), op, std::move(value), span);
    targets = targets.subspan(1);
    return;
  }
  std::vector<Expr> fields = take_apart(context, written, std::move(value));
  for (std::size_t i = 0; i < fields.size(); ++i)
    assign_parts(context, written.operands[i], targets, op, std::move(fields[i]), span);
}

/// Whether all the targets are whole arrays, over regions that need not be equal.
bool are_arrays_apart(Context& context, const Syntax& targets) {
  bool are_apart = false;
  const auto is_named = [](const Syntax& target) {
    return target.kind == Kind::name || target.kind == Kind::field;
  };
  if (!context.domains.empty() || !std::ranges::all_of(targets.operands, is_named)) return false;
  would_pass(context, [&] {
    const ArrayExpr all = check_fields(context, targets);
    are_apart = group_in(all) && std::ranges::all_of(fields_in(all), [](const ArrayExpr& field) {
                  return std::holds_alternative<ArrayView>(field.entity);
                });
  });
  return are_apart;
}

/// `(a, b) = value`, where all the targets share one index or have none.
void assign_to_tuple(Context& context, const syntax::Assign& statement, Span span) {
  // Without a prefix, the statement runs over the target's region if the target is a whole array.
  std::optional<Pushed<Domain>> domain;
  if (context.domains.empty()) domain.emplace(context.domains);
  std::vector<Expr> targets;
  collect_targets(context, statement.target, targets);
  if (domain && !(*domain)->region) domain.reset();
  Expr value = check_value(context, statement.value);
  if (context.names.typing->shape) refuse_target_without_fields(statement);
  value = hold_where_needed(context, statement.target, targets, std::move(value));
  hold_subscripts_where_needed(context, targets);
  std::span<Expr> rest = targets;
  assign_parts(context, statement.target, rest, statement.op, std::move(value), span);
}

}  // namespace

void assign(Context& context, Span written, Expr target, std::optional<Operator> op, Expr value,
            Span span) {
  const bool to_array = root_of(target).op == Op::element, parallel = !context.domains.empty();
  if (parallel && !to_array && op == Operator::add && holds_state(target.type)) {
    for (const Expr* part : {&target, &value})
      if (const Expr* index = find_free_index(
              context, *part,
              part == &value ? context.domains.back().indices : std::vector<VariableId>()))
        throw Mistake("outer-index", index->span, "one state cannot follow this index")
            .help("keep the states in a distributed array");
    Expr all = state_of_all(context, target.type, context.domains.back(), std::move(value), span);
    Expr joined = take_into(context, target, std::move(all), span);
    return emit(context, tree::Assign{std::move(target), std::move(joined)}, span);
  }
  if (parallel && !to_array)
    throw Mistake("scalar-in-parallel", written,
                  "{} is one value, but this statement runs for each element",
                  quote(context, written))
        .help("to gather elements into one value, use a reduction: `total = sum[Grid](a)`");
  if (!holds_state(target.type)) mark_update(target, op, value);
  const Update update{op, fmt::format("a value for {}", quote(context, written)), span};
  if (parallel)
    return store_to(context, context.domains.back(), std::move(target), std::move(value), update);
  if (!to_array) {
    value = new_value(context, target, std::move(value), update);
    return emit(context, tree::Assign{std::move(target), std::move(value)}, span);
  }
  Domain once;
  close_domain(context, once, Region::whole(range(integer(0), integer(1))), span);
  store_to(context, once, std::move(target), std::move(value), update);
}

void check_assign(Context& context, const syntax::Assign& statement, Span span) {
  if (assigns_rows(context, statement)) return check_rows(context, statement, span);
  if (statement.target.kind != Kind::tuple && !statement.target.is_name("_")) {
    FormulaType type;
    for (const Domain& prefix : context.domains)
      if (prefix.total) type.total = prefix.total;
    const std::size_t emitted = context.out->size();
    std::vector<FieldStore> stores = check_each_field(
        context, statement, type,
        [&](const syntax::Assign& one, std::size_t) { return check_field_store(context, one); });
    postpone_early_reads(context, emitted);
    return emit_field_stores(context, statement, std::move(stores), span);
  }
  const auto assign_apart = [&] { return assign_from_group(context, statement, span); };
  if (statement.target.kind == Kind::tuple && are_arrays_apart(context, statement.target) &&
      keep_if(context, assign_apart))
    return;
  const std::size_t failures = context.failures;
  const Savepoint before(context);
  try {
    FormulaType type;
    find_type(context, type, [&] { assign_to_tuple(context, statement, span); });
  } catch (const Mistake& mistake) {
    // These say that the targets cannot share one index.
    const std::string& code = mistake.diagnostic.code;
    const bool are_unlike = code == "several-fields" || code == "different-fields" ||
                            code == "rank-mismatch" || code == "region-order" ||
                            code == "scalar-in-parallel" || code == "array-as-value";
    if (!are_unlike || statement.target.kind != Kind::tuple || !context.domains.empty() ||
        context.failures != failures)
      throw;
    before.roll_back(context);
    if (!assign_from_group(context, statement, span)) throw;
  }
}

}  // namespace tessel::check
