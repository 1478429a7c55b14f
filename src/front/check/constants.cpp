// The one place where a launch parameter's value reaches the compiled program.
#include "base/errors.h"
#include "base/kernel/arithmetic.h"
#include "base/types/values.h"
#include "front/check/facts.h"

namespace tessel::check {
namespace {

using Constant = std::optional<std::int64_t>;

/// For a parameter that has no value yet. Large enough that `n / 4` is still a valid length.
constexpr std::int64_t kPlaceholder = 16;

Constant pin(Context& context, VariableId variable, Span span) {
  const VariableFacts facts = context.variables[variable];
  if (facts.pinned) return facts.pinned;
  const bool is_parameter = facts.origin == Origin::argument || facts.origin == Origin::launch;
  if (facts.passed_recursively || (!is_parameter && facts.origin != Origin::constant))
    return std::nullopt;
  context.lengths_may_vary |= is_parameter;
  const std::string& name = context.program.variables[variable].name;
  Constant value = facts.origin == Origin::launch ? setting_of(context, name) : std::nullopt;
  if (value) context.program.fixed_settings[name] = context.settings->at(name);
  const auto depth = deeper(context, span);
  if (!value && facts.definition) value = demand_constant(context, *facts.definition);
  if (!value && !facts.definition && facts.origin == Origin::launch) value = kPlaceholder;
  return context.variables[variable].pinned = value;
}

Constant of_pair(const Expr& value, std::int64_t x, std::int64_t y) {
  if (value.op == Op::add || value.op == Op::subtract || value.op == Op::multiply ||
      value.op == Op::divide)
    return integer_literal(on_integers(value.op, integer(x), integer(y)));
  if (value.builtin == Builtin::min) return kernel::min(x, y);
  if (value.builtin == Builtin::max) return kernel::max(x, y);
  if (value.builtin == Builtin::remainder) return kernel::remainder(x, y);
  if (value.builtin == Builtin::power) return kernel::power(x, y);
  if (value.builtin == Builtin::shift_left) return kernel::shift_left(x, y);
  if (value.builtin == Builtin::shift_right) return kernel::shift_right(x, y);
  return std::nullopt;
}

template <class Operand>
Constant of_operation(const Expr& value, Operand operand) {
  const Constant x = value.operands.empty() ? std::nullopt : operand(value.operands[0]);
  if (!x) return std::nullopt;
  Constant result;
  if (value.op == Op::convert || value.op == Op::within || (value.op == Op::nonzero && *x != 0))
    result = x;
  if (value.op == Op::negate) result = kernel::negate(*x);
  if (value.operands.size() == 2)
    if (const Constant y = operand(value.operands[1])) result = of_pair(value, *x, *y);
  if (result && value.type.kind == Type::Kind::i32) result = std::int32_t(*result);
  return result;
}

Constant count_of(Context& context, const Expr& range) {
  const Expr origin = origin_of_range(context, range);
  if (origin.op != Op::range) return std::nullopt;
  const Constant low = demand_constant(context, origin.operands[0]),
                 high = demand_constant(context, origin.operands[1]);
  if (!low || !high) return std::nullopt;
  return *high > *low ? kernel::subtract(*high, *low) : 0;
}

Constant evaluate(const Context& context, const Expr& value, Constant VariableFacts::*known) {
  if (!value.type.is_integer() || value.source == Expr::Source::passed) return std::nullopt;
  if (value.op == Op::literal) return integer_literal(value);
  if (value.op == Op::variable) return context.variables[VariableId(value.id)].*known;
  return of_operation(value, [&](const Expr& part) { return evaluate(context, part, known); });
}

}  // namespace

Constant setting_of(const Context& context, const std::string& name) {
  if (!context.settings || !context.settings->contains(name)) return std::nullopt;
  return from_bytes<std::int64_t>(
      parse_value(name, Type::integer(), context.settings->at(name)).data());
}

void fix_settings(Context& context) {
  for (const tree::Parameter& parameter : context.program.parameters)
    if (const auto value = context.variables[parameter.variable].at_launch)
      context.program.fixed_settings[context.program.variables[parameter.variable].name] =
          std::to_string(*value);
}

Constant demand_constant(Context& context, const Expr& value) {
  if (!value.type.is_integer()) return std::nullopt;
  const auto depth = deeper(context, value.span);
  if (value.op == Op::literal) return integer_literal(value);
  if (value.op == Op::variable) return pin(context, VariableId(value.id), value.span);
  if (value.builtin == Builtin::range_count) return count_of(context, value.operands[0]);
  return of_operation(value, [&](const Expr& part) { return demand_constant(context, part); });
}

Constant written_constant(const Context& context, const Expr& value) {
  return evaluate(context, value, &VariableFacts::written);
}

Constant launch_constant(const Context& context, const Expr& value) {
  return evaluate(context, value, &VariableFacts::at_launch);
}

}  // namespace tessel::check
