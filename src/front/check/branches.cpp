// Expressions that evaluate only one of their operands. If that operand needs statements first (a
// call with arrays or effects), they go into an If, so that they run only when it is taken.
#include <map>

#include "front/check/arrays.h"
#include "front/check/conversions.h"
#include "front/check/domains.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/groups.h"
#include "front/check/operators.h"
#include "front/tree/walk.h"

namespace tessel::check {
namespace {

struct Branch {
  tree::Block statements;
  Expr value;
};

/// The branch is taken where `guard` holds.
Branch check_branch(Context& context, const Syntax& written, const Expr& guard) {
  std::optional<Temporarily<std::vector<Expr>>> guarded;
  if (!context.domains.empty() && find_free_index(context, guard)) {
    std::vector<Expr>& guards = context.domains.back().guards;
    guarded.emplace(guards, list(guards.empty() ? guard : both(guards[0], guard)));
  }
  std::optional<Temporarily<bool>> conditional;
  if (context.names.typing && !find_free_index(context, guard))
    conditional.emplace(context.names.typing->is_conditional, true);
  Branch branch;
  branch.statements = collect(context, [&] { branch.value = check_value(context, written); });
  if (!branch.statements.empty() && !find_free_index(context, guard))
    forget_results(context, written, branch.statements);
  return branch;
}

/// Whether `expr` names an array or a region that ends with the branch that made it.
bool needs_branch(const Expr& expr, const Savepoint& before) {
  return find_expr(expr, [&](const Expr& part) {
    if (part.op == Op::element || part.op == Op::region_of) return part.id >= before.arrays;
    return part.op == Op::variable && part.id >= before.variables &&
           part.type.kind == Type::Kind::region;
  });
}

/// Whether the innermost domain took its region from an array that a branch made.
bool region_needs_branch(const Context& context, const Savepoint& before) {
  if (context.domains.empty() || !context.domains.back().region) return false;
  return find_expr(context.domains.back().region->box, [&](const Expr& expr) {
    return (expr.op == Op::region_of && expr.id >= before.arrays) ||
           (expr.op == Op::variable && expr.id >= before.variables);
  });
}

/// Copies the values that the branch's statements give, and its formula reads, to outer variables.
void keep_results(Context& context, Branch& branch) {
  std::map<VariableId, std::optional<Expr>> kept;
  for (const tree::Stmt& statement : branch.statements) {
    if (const auto* call = std::get_if<tree::Call>(&statement.node); call && call->result)
      kept[*call->result];
    if (const auto* declare = std::get_if<tree::Declare>(&statement.node)) kept[declare->variable];
  }
  const auto visit = [&](auto& self, Expr& expr) -> void {
    for_each_child(expr, [&](Expr& child) { self(self, child); });
    const auto found = expr.op == Op::variable ? kept.find(VariableId(expr.id)) : kept.end();
    if (found == kept.end()) return;
    if (!found->second) {
      const VariableId copy = new_variable(context, {"", expr.span}, expr.type, Origin::variable);
      emit(context, tree::Declare{copy}, expr.span);
      found->second = read_variable(context, copy);
      branch.statements.push_back({tree::Assign{*found->second, expr}, expr.span});
    }
    expr = *found->second;
  };
  visit(visit, branch.value);
}

/// Only the statements are made conditional. The formulas stay in the expression around them.
Expr choose_in_place(Context& context, Expr condition, Branch first, Branch second, Span span) {
  condition = define(context, {"", span}, std::move(condition));
  for (Branch* branch : {&first, &second}) keep_results(context, *branch);
  emit(context, tree::If{condition, std::move(first.statements), std::move(second.statements)},
       span);
  return select(std::move(condition), std::move(first.value), std::move(second.value));
}

/// The indices at which the choice is made, if an array over them can hold its result.
std::optional<Domain> domain_of_choice(const Context& context, const Branch& first,
                                       const Branch& second) {
  if (context.domains.empty() || !context.domains.back().region) return std::nullopt;
  Domain domain = context.domains.back();
  for (const Expr& guard : domain.guards) add_mask(domain, guard);
  const bool fits =
      !find_free_index(context, first.value, domain.indices) &&
      !find_free_index(context, second.value, domain.indices) &&
      (domain.mask.empty() || !find_free_index(context, domain.mask[0], domain.indices));
  return fits ? std::optional(std::move(domain)) : std::nullopt;
}

/// Emits an If, and returns what gives the choice after it. A formula that cannot leave its branch
/// is stored there.
Expr choose_by_statement(Context& context, Expr condition, Branch first, Branch second,
                         const Savepoint& before, Span span) {
  const bool uniform =
      !find_free_index(context, first.value) && !find_free_index(context, second.value);
  const bool has_region = !region_needs_branch(context, before);
  if (!uniform && has_region && !needs_branch(first.value, before) &&
      !needs_branch(second.value, before))
    return choose_in_place(context, std::move(condition), std::move(first), std::move(second),
                           span);
  const auto domain = has_region ? domain_of_choice(context, first, second) : std::nullopt;
  if (!uniform && !domain)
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
    const ArrayId array = declare_array(context, {"", span}, first.value.type, *domain->region);
    result = element_at(context, array, *domain, span);
  }
  for (Branch* branch : {&first, &second}) {
    Temporarily out(context.out, &branch->statements);
    if (uniform)
      emit(context, tree::Assign{result, std::move(branch->value)}, span);
    else
      store(context, *domain, result, std::move(branch->value), span);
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
  Branch right = check_branch(context, operation.operands[1], is_and ? left : negation(left)),
         decided{{}, boolean(!is_and)};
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
  Branch first = check_branch(context, conditional.operands[1], condition),
         second = check_branch(context, conditional.operands[2], negation(condition));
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
