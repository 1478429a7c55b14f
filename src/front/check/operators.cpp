#include "front/check/operators.h"

#include <algorithm>
#include <limits>

#include "base/kernel/arithmetic.h"
#include "base/types/values.h"
#include "front/check/catalogues.h"
#include "front/check/conversions.h"
#include "front/check/facts.h"
#include "front/check/kept_states.h"

namespace tessel::check {
namespace {

bool is_one_of(Operator op, std::initializer_list<Operator> some) {
  return std::ranges::count(some, op) > 0;
}
bool is_arithmetic(Operator op) { return op <= Operator::power; }
bool is_equality(Operator op) { return is_one_of(op, {Operator::equal, Operator::not_equal}); }

[[noreturn]] void refuse(Operator op, const Expr& left, const Expr& right, Span span) {
  const bool flags = left.type == Type::boolean() || right.type == Type::boolean();
  const char* help =
      flags && (op == Operator::bit_and || op == Operator::bit_or) ? "write `and` or `or`"
      : flags ? "`int(flag)` is 1 or 0, and `count(flags)` counts those that are true"
      : op == Operator::remainder && left.type.kind == Type::Kind::string
          ? "a value goes inside the text, as in `\"{x:5.2f}\"`"
      : op == Operator::floor_divide ? "it takes integers; for floats, write `floor(x / y)`"
      : left.type.is_complex() || right.type.is_complex() ? "take `real(z)`, `imag(z)` or `abs(z)`"
                                                          : "";
  throw Mistake("operand-types", span, "`{}` cannot take {} and {}", spelling_of(op),
                a_value_of(left.type), a_value_of(right.type))
      .help(help);
}

std::optional<double> real_literal(const Expr& value) {
  if (value.op != Op::literal || value.type != Type::real()) return std::nullopt;
  return from_bytes<double>(value.value.data());
}

template <class T>
Expr fold(Op op, const Expr& left, const Expr& right) {
  const T x = from_bytes<T>(left.value.data()), y = from_bytes<T>(right.value.data());
  const T result = op == Op::add        ? kernel::add(x, y)
                   : op == Op::subtract ? kernel::subtract(x, y)
                   : op == Op::multiply ? kernel::multiply(x, y)
                                        : kernel::divide(x, y);
  return {.type = left.type, .value = to_bytes(result)};
}

Expr checked_divisor(Expr divisor, Span span) {
  if (!divisor.type.is_integer()) return divisor;
  if (integer_literal(divisor).value_or(0) != 0) return divisor;
  if (divisor.op == Op::literal && divisor.source != Expr::Source::passed)
    throw Mistake("division-by-zero", span, "this divides by zero");
  const Type type = divisor.type;
  Expr check = make(Op::nonzero, type, list(std::move(divisor)));
  check.message = "division by zero";
  return with_span(std::move(check), span);
}

bool overflows(Operator op, std::int64_t x, std::int64_t y, const Type& type) {
  std::int64_t result = 0;
  bool wraps = false;
  if (op == Operator::add) wraps = __builtin_add_overflow(x, y, &result);
  if (op == Operator::subtract) wraps = __builtin_sub_overflow(x, y, &result);
  if (op == Operator::multiply) wraps = __builtin_mul_overflow(x, y, &result);
  if (op == Operator::power || op == Operator::shift_left) {
    const std::int64_t factor = op == Operator::power ? x : 2;
    result = op == Operator::power ? 1 : x;
    for (std::int64_t i = 0; i < std::min<std::int64_t>(y, 64); ++i)
      wraps |= __builtin_mul_overflow(result, factor, &result);
  }
  return wraps || (type.kind == Type::Kind::i32 && result != std::int32_t(result));
}

/// Integers wrap while the program runs, but nobody writes `6 * 10^24` to have it wrap. Where a
/// `param` takes part, a test may keep the program away, as in `if n < 19 { print 10^n }`. So then
/// this gives an expression that fails only if it is reached.
std::optional<Expr> catch_overflow(Context& context, Operator op, const Expr& left,
                                   const Expr& right, const Type& type, Span span) {
  const auto x = launch_constant(context, left), y = launch_constant(context, right);
  if (!x || !y || !overflows(op, *x, *y, type)) return std::nullopt;
  const std::string problem = "this number does not fit in " + a_value_of(type);
  const std::string cure =
      type == Type::integer() ? "for a float, write `6e24` or `10.0^24`" : "use `int`";
  if (written_constant(context, left) && written_constant(context, right))
    throw Mistake("constant-overflow", span, "{}", problem).help(cure);
  fix_settings(context);
  Expr failure = make(Op::nonzero, type, list(zero_of(type)));
  failure.message = problem + "; " + cure + "; to have it wrap, start from a `var`";
  return failure;
}

Expr arithmetic(Op op, Expr left, Expr right, Span span) {
  const Type type = left.type;
  if (op == Op::divide) right = checked_divisor(std::move(right), span);
  if (type == Type::integer()) return on_integers(op, std::move(left), std::move(right));
  if (is_wide_literal(left) && is_wide_literal(right))
    return type.is_complex() ? fold<kernel::c128>(op, left, right) : fold<double>(op, left, right);
  return make(op, type, list(std::move(left), std::move(right)));
}

/// No integer is the reciprocal of 10, so an integer's exponent may not turn out to be negative.
Expr checked_exponent(const Context& context, const Expr& base, Expr exponent, Span span) {
  const auto bounds = bounds_of(context, exponent);
  if ((bounds && bounds->least >= 0) || integer_literal(base) == -1) return exponent;
  return within(std::move(exponent), integer(0), integer(std::numeric_limits<std::int64_t>::max()),
                "an integer has a negative power; make it a float, as in `10.0^n`", span);
}

Expr power(Context& context, Expr base, Expr exponent, Span span) {
  const auto whole = integer_literal(exponent);
  const bool has_minus = exponent.op == Op::negate && exponent.source == Expr::Source::written;
  const bool is_negative = has_minus || written_constant(context, exponent).value_or(0) < 0;
  if (is_negative && base.type.is_integer() && exponent.type.is_integer())
    base = convert(context, std::move(base), Type::real());
  if (whole >= 0 && integer_literal(base) && is_wide_literal(base))
    return integer(kernel::power(*integer_literal(base), *whole));
  if (whole && real_literal(base)) return real(kernel::power(*real_literal(base), *whole));
  if (whole == 2 && is_cheap(base)) return arithmetic(Op::multiply, base, base, span);
  const Type type = exponent.type.is_integer() ? base.type : *common_type(base, exponent);
  exponent =
      convert(context, std::move(exponent), exponent.type.is_integer() ? Type::integer() : type);
  if (type.is_integer()) exponent = checked_exponent(context, base, std::move(exponent), span);
  return builtin(Builtin::power, type,
                 list(convert(context, std::move(base), type), std::move(exponent)));
}

Expr shift(Context& context, Operator op, Expr value, Expr count) {
  const auto x = integer_literal(value), y = integer_literal(count);
  if (x && y && is_wide_literal(value))
    return integer(op == Operator::shift_left ? kernel::shift_left(*x, *y)
                                              : kernel::shift_right(*x, *y));
  const Type type = value.type;
  return builtin(op == Operator::shift_left ? Builtin::shift_left : Builtin::shift_right, type,
                 list(std::move(value), convert(context, std::move(count), Type::integer())));
}

bool accepts(Operator op, const Type& type) {
  using enum Operator;
  if (is_equality(op)) return true;
  if (is_one_of(op, {floor_divide, bit_and, bit_or, shift_left, shift_right}))
    return type.is_integer();
  return is_arithmetic(op) && op != remainder ? type.is_number()
                                              : type.is_integer() || type.is_float();
}

/// The operands have one type.
Expr on_like_scalars(Operator op, Expr left, Expr right, Span span) {
  static const std::map<Operator, Op> kOps = {{Operator::add, Op::add},
                                              {Operator::subtract, Op::subtract},
                                              {Operator::multiply, Op::multiply},
                                              {Operator::divide, Op::divide},
                                              {Operator::floor_divide, Op::divide},
                                              {Operator::equal, Op::equal},
                                              {Operator::not_equal, Op::not_equal},
                                              {Operator::less, Op::less},
                                              {Operator::greater, Op::less},
                                              {Operator::less_equal, Op::less_equal},
                                              {Operator::greater_equal, Op::less_equal}};
  const Type type = left.type;
  if (op == Operator::remainder)
    return builtin(Builtin::remainder, type,
                   list(std::move(left), checked_divisor(std::move(right), span)));
  if (!kOps.contains(op))
    return builtin(op == Operator::bit_and ? Builtin::bit_and : Builtin::bit_or, type,
                   list(std::move(left), std::move(right)));
  if (is_arithmetic(op)) return arithmetic(kOps.at(op), std::move(left), std::move(right), span);
  if (op == Operator::greater || op == Operator::greater_equal) std::swap(left, right);
  return compare(kOps.at(op), std::move(left), std::move(right));
}

Expr on_scalars(Context& context, Operator op, Expr left, Expr right, Span span) {
  auto type = common_type(left, right);
  if (!type || !accepts(op, *type)) refuse(op, left, right, span);
  if (op == Operator::divide && type->is_integer()) type = Type::real();
  if (type->is_integer())
    if (auto failure = catch_overflow(context, op, left, right, *type, span))
      return std::move(*failure);
  if (*type == Type::integer()) left = convert(context, std::move(left), *type);
  if (op == Operator::power) return power(context, std::move(left), std::move(right), span);
  if (op == Operator::shift_left || op == Operator::shift_right)
    return shift(context, op, std::move(left), std::move(right));
  return on_like_scalars(op, convert(context, std::move(left), *type),
                         convert(context, std::move(right), *type), span);
}

/// The checker does sums of literals, and drops `+ 0` and `* 1`. What is left is still a result,
/// which adapts only if both operands did.
Expr on_any_scalars(Context& context, Operator op, Expr left, Expr right, Span span) {
  const bool adapts = is_adaptable(left) && is_adaptable(right);
  const auto source = std::max({left.source, right.source, Expr::Source::named});
  Expr result = on_scalars(context, op, std::move(left), std::move(right), span);
  return adapts ? result : with_source(std::move(result), source);
}

Expr tuples_equal(Context& context, Expr left, Expr right, Span span) {
  return share(context, list(std::move(left), std::move(right)), [&](std::vector<Expr> pair) {
    auto x = spread(context, std::move(pair[0])), y = spread(context, std::move(pair[1]));
    Expr all = boolean(true);
    for (std::size_t i = 0; i < x.size(); ++i)
      all = both(std::move(all),
                 apply_binary(context, Operator::equal, std::move(x[i]), std::move(y[i]), span));
    return all;
  });
}

Expr on_composites(Context& context, Operator op, Expr left, Expr right, Span span) {
  if (op == Operator::add && is_state(left.type))
    return take_into(context, std::move(left), std::move(right), span);
  // Each of several states may take its own element.
  const bool feeds_states =
      op == Operator::add && holds_state(left.type) && !is_state(right.type) &&
      left.type.kind == right.type.kind && left.type.length == right.type.length &&
      left.type.fields.size() == right.type.fields.size() && right.type.field_names.empty();
  const bool alike = feeds_states || common_type(left, right).has_value();
  for (const Expr* operand : {&left, &right}) refuse_state(*operand, "be an operand of this");
  if (alike && left.type.kind == Type::Kind::tuple && is_equality(op)) {
    Expr equal = tuples_equal(context, std::move(left), std::move(right), span);
    return op == Operator::equal ? std::move(equal) : negation(std::move(equal));
  }
  if (!is_arithmetic(op) || !(alike || left.type.is_number() || right.type.is_number()))
    refuse(op, left, right, span);
  return map_parts(context, list(std::move(left), std::move(right)),
                   [&](std::vector<Expr> pair, std::size_t) {
                     return apply_binary(context, op, std::move(pair[0]), std::move(pair[1]), span);
                   });
}

}  // namespace

Expr apply_unary(Context& context, Operator op, Expr operand, Span span) {
  if (op == Operator::logical_not)
    return negation(coerce(context, std::move(operand), Type::boolean(), "the operand of `not`"));
  if (operand.type.is_composite() && !is_catalogue_type(operand.type))
    return map_parts(context, list(std::move(operand)), [&](std::vector<Expr> part, std::size_t) {
      return apply_unary(context, op, std::move(part[0]), span);
    });
  const Type type = operand.type;
  if (!type.is_number())
    throw Mistake("operand-types", span, "`-` cannot take {}", a_value_of(type));
  // `-p` is written with a minus, whatever `p` is.
  if (!is_wide_literal(operand) || operand.source == Expr::Source::passed)
    return make(Op::negate, type, list(std::move(operand)));
  const std::byte* bytes = operand.value.data();
  operand.value = type.is_integer() ? to_bytes(kernel::negate(from_bytes<std::int64_t>(bytes)))
                  : type.is_float() ? to_bytes(-from_bytes<double>(bytes))
                                    : to_bytes(kernel::negate(from_bytes<kernel::c128>(bytes)));
  return operand;
}

Expr apply_binary(Context& context, Operator op, Expr left, Expr right, Span span) {
  if (is_catalogue_type(left.type) || is_catalogue_type(right.type))
    return with_span(apply_to_cells(context, op, std::move(left), std::move(right), span), span);
  const bool composite = left.type.is_composite() || right.type.is_composite();
  return with_span((composite ? on_composites : on_any_scalars)(context, op, std::move(left),
                                                                std::move(right), span),
                   span);
}

}  // namespace tessel::check
