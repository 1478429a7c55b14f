// Assignments: to variables, elements, parts of either, and tuples of targets.
#include <algorithm>

#include "front/check/arrays.h"
#include "front/check/domains.h"
#include "front/check/each.h"
#include "front/check/effects.h"
#include "front/check/expressions.h"
#include "front/check/externs.h"
#include "front/check/facts.h"
#include "front/check/group_statements.h"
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

/// The statement, or its part for one field.
void check_one_assignment(Context& context, const syntax::Assign& statement, Span span) {
  // Without a prefix, the statement runs over the target's region if the target is a whole array.
  std::optional<Pushed<Domain>> domain;
  if (context.domains.empty()) domain.emplace(context.domains);
  std::vector<Expr> targets;
  const std::size_t before = turns_taken(context);
  collect_targets(context, statement.target, targets);
  if (domain && !(*domain)->region) domain.reset();
  const std::size_t between = turns_taken(context);
  Expr value = check_value(context, statement.value);
  if (context.names.pass->shape && (between == before || statement.target.kind == Kind::tuple))
    throw Mistake("several-fields", statement.target.span,
                  "this statement has several fields, but its target does not")
        .help("pick one field, or store to a tuple or a record that has the same ones");
  if (between > before && turns_taken(context) == between)
    value = part_in_turn(context, std::move(value));
  if (statement.target.kind == Kind::tuple)
    value = hold_where_needed(context, statement.target, targets, std::move(value));
  hold_subscripts_where_needed(context, targets);
  std::span<Expr> rest = targets;
  assign_parts(context, statement.target, rest, statement.op, std::move(value), span);
}

}  // namespace

void assign(Context& context, Span written, Expr target, std::optional<Operator> op, Expr value,
            Span span) {
  const bool to_array = root_of(target).op == Op::element, parallel = !context.domains.empty();
  if (parallel && !to_array)
    throw Mistake("scalar-in-parallel", written,
                  "{} is one value, but this statement runs for each element",
                  quote(context, written))
        .help("to gather elements into one value, use a reduction: `total = sum[Grid](a)`");
  mark_update(target, op, value);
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
  const auto check = [&] { check_one_assignment(context, statement, span); };
  if (context.names.pass) return check();  // Its prefix has several regions.
  const std::size_t failures = context.failures;
  const Savepoint before(context);
  try {
    store_field_by_field(context, check);
  } catch (const Mistake& mistake) {
    // These say that the targets cannot share one index.
    const std::string& code = mistake.diagnostic.code;
    const bool are_unlike = code == "several-fields" || code == "different-fields" ||
                            code == "rank-mismatch" || code == "region-order" ||
                            code == "scalar-in-parallel";
    if (!are_unlike || statement.target.kind != Kind::tuple || !context.domains.empty() ||
        context.failures != failures)
      throw;
    before.roll_back(context);
    if (!assign_from_group(context, statement, span)) throw;
  }
}

}  // namespace tessel::check
