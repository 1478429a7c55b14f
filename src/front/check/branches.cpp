// Expressions that evaluate only one of their operands. If that operand needs statements first (a
// call with arrays or effects), the expression becomes an If, so that they run only when it is
// taken.
#include "front/check/arrays.h"
#include "front/check/conversions.h"
#include "front/check/domains.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/operators.h"
#include "front/tree/walk.h"

namespace tessel::check {
namespace {

struct Branch {
  tree::Block statements;
  Expr value;
};

Branch check_branch(Context& context, const Syntax& written) {
  Branch branch;
  branch.statements = collect(context, [&] { branch.value = check_value(context, written); });
  return branch;
}

/// Whether the innermost domain can hold the result of a choice between these.
bool fits_domain(const Context& context, const Branch& first, const Branch& second,
                 const Savepoint& before) {
  const Domain& domain = context.domains.back();
  if (!domain.region) return false;
  auto made_in_branch = [&](const Expr& expr) {
    return (expr.op == Op::region_of && expr.id >= before.arrays) ||
           (expr.op == Op::variable && expr.id >= before.variables);
  };
  return !find_free_index(context, first.value, domain.indices) &&
         !find_free_index(context, second.value, domain.indices) &&
         !find_expr(domain.region->box, made_in_branch) &&
         (domain.mask.empty() || !find_free_index(context, domain.mask[0], domain.indices));
}

/// Emits the choice as a statement, and returns a read of what it stored.
Expr choose_by_statement(Context& context, Expr condition, Branch first, Branch second,
                         const Savepoint& before, Span span) {
  const bool uniform =
      !find_free_index(context, first.value) && !find_free_index(context, second.value);
  if ((!uniform && !fits_domain(context, first, second, before)) ||
      first.value.type.kind == Type::Kind::string)
    throw Mistake("conditional-call", span,
                  "a call on whole arrays cannot be made conditional here")
        .help("use an `if` statement, or make the call first and name its result with `let`");
  Expr result;
  if (uniform) {
    const VariableId variable =
        new_variable(context, {"", span}, first.value.type, Origin::variable);
    emit(context, tree::Declare{variable}, span);
    result = read_variable(context, variable);
  } else {
    const Domain& domain = context.domains.back();
    const ArrayId array = declare_array(context, {"", span}, first.value.type, *domain.region);
    result = element_at(context, array, domain, span);
  }
  for (Branch* branch : {&first, &second}) {
    Temporarily out(context.out, &branch->statements);
    if (uniform)
      emit(context, tree::Assign{result, std::move(branch->value)}, span);
    else
      store(context, context.domains.back(), result, std::move(branch->value), span);
  }
  emit(context,
       tree::If{std::move(condition), std::move(first.statements), std::move(second.statements)},
       span);
  return result;
}

/// A condition that differs from element to element cannot decide whether a call is made.
bool needs_statement(Context& context, const Expr& condition, Branch& first, Branch& second) {
  if (first.statements.empty() && second.statements.empty()) return false;
  if (!find_free_index(context, condition)) return true;
  for (Branch* branch : {&first, &second}) append(context, std::move(branch->statements));
  return false;
}

}  // namespace

Expr check_logical(Context& context, const Syntax& operation) {
  const std::string what = fmt::format("an operand of `{}`", spelling_of(*operation.op));
  const bool is_and = operation.op == Operator::logical_and;
  Expr left = coerce(context, check_value(context, operation.operands[0]), Type::boolean(), what);
  const Savepoint before(context);
  Branch right = check_branch(context, operation.operands[1]), decided{{}, boolean(!is_and)};
  right.value = coerce(context, std::move(right.value), Type::boolean(), what);
  if (!needs_statement(context, left, right, decided))
    return compare(is_and ? Op::logical_and : Op::logical_or, std::move(left),
                   std::move(right.value));
  if (!is_and) std::swap(right, decided);
  return choose_by_statement(context, std::move(left), std::move(right), std::move(decided), before,
                             operation.span);
}

Expr check_conditional(Context& context, const Syntax& conditional) {
  Expr condition = coerce(context, check_value(context, conditional.operands[0]), Type::boolean(),
                          "a condition");
  const Savepoint before(context);
  Branch first = check_branch(context, conditional.operands[1]),
         second = check_branch(context, conditional.operands[2]);
  const auto type = common_type(first.value, second.value);
  if (!type)
    throw Mistake("branch-types", second.value.span,
                  "the two branches of `if` have different types")
        .label("this is " + a_value_of(second.value.type))
        .see(first.value.span, "this is " + a_value_of(first.value.type));
  for (Branch* branch : {&first, &second})
    branch->value = convert(context, std::move(branch->value), *type);
  if (!needs_statement(context, condition, first, second))
    return select(std::move(condition), std::move(first.value), std::move(second.value));
  return choose_by_statement(context, std::move(condition), std::move(first), std::move(second),
                             before, conditional.span);
}

}  // namespace tessel::check
