// The type rules of the functions in kernel/builtins.h.
#include "front/check/builtins.h"
#include "front/check/conversions.h"
#include "front/check/expressions.h"
#include "front/check/operators.h"
#include "front/check/types.h"

namespace tessel::check {
namespace {

/// What a function takes. Those that take `floats` also take integers, as `f64`.
enum Takes {
  kIntegers = 1,
  kFloats = 2,
  kComplex = 4,
  kReals = kIntegers | kFloats,
  kNumbers = kReals | kComplex
};

constexpr std::size_t kMostOperands = 16;

/// The arguments, converted to one type.
std::vector<Expr> alike(const BuiltinCall& call, int takes) {
  std::vector<Expr> values;
  Expr widest;
  for (const Syntax& argument : call.arguments) {
    const Expr& value = values.emplace_back(check_value(call.context, argument));
    const bool suits = value.type.is_integer() || (value.type.is_float() && (takes & kFloats)) ||
                       (value.type.is_complex() && (takes & kComplex));
    if (!suits)
      throw Mistake("operand-types", argument.span, "`{}` cannot take {}", call.name,
                    a_value_of(value.type))
          .help(takes == kIntegers ? "it takes integers"
                : takes & kComplex ? "it takes numbers"
                                   : "it takes real numbers");
    widest = *meet(values.size() == 1 ? value : widest, value);
  }
  if (widest.type.is_integer() && !(takes & kIntegers)) widest.type = Type::real();
  for (Expr& value : values) value = coerce(call.context, std::move(value), widest.type, "this");
  return values;
}

Type same(const Type& type) { return type; }
Type flag(const Type&) { return Type::boolean(); }
Type real_part(const Type& type) {
  return !type.is_complex()
             ? type
             : Type{type.kind == Type::Kind::c64 ? Type::Kind::f32 : Type::Kind::f64};
}
Type complex_of(const Type& type) {
  return {type.kind == Type::Kind::f32 ? Type::Kind::c64 : Type::Kind::c128};
}

BuiltinRule plain(std::size_t count, int takes, Type (*result)(const Type&) = same,
                  std::string kernel_name = "") {
  return {count, count, [=](const BuiltinCall& call) {
            std::vector<Expr> values = alike(call, takes);
            const Type type = result(values[0].type);
            return builtin(kernel_name.empty() ? call.name : kernel_name, type, std::move(values));
          }};
}

Entity extreme(const BuiltinCall& call) {
  std::vector<Expr> values = alike(call, kReals);
  Expr best = std::move(values[0]);
  for (Expr& value : std::span(values).subspan(1)) {
    const Type type = value.type;
    best = builtin(call.name, type, list(std::move(best), std::move(value)));
  }
  return best;
}

Entity rounded(const BuiltinCall& call) {
  std::vector<Expr> values = alike(call, kReals);
  const Type type = values[0].type;
  return type.is_integer() ? std::move(values[0]) : builtin(call.name, type, std::move(values));
}

Entity floor_quotient(const BuiltinCall& call) {
  Expr dividend = check_value(call.context, call.arguments[0]);
  Expr divisor = check_value(call.context, call.arguments[1]);
  return apply_binary(call.context, Operator::floor_divide, std::move(dividend), std::move(divisor),
                      call.span);
}

Entity argument_of(const BuiltinCall& call) {
  Expr value = std::move(alike(call, kFloats | kComplex)[0]);
  const Type part = real_part(value.type);
  return builtin("arg", part, list(convert(call.context, std::move(value), complex_of(part))));
}

/// `round_to(T, x)` is like `T(x)`, but integers keep 64 bits.
Entity round_to(const BuiltinCall& call) {
  const Syntax& name = call.arguments[0];
  if (name.kind != Syntax::Kind::name)
    throw Mistake("wrong-kind", name.span, "`round_to` takes the name of a type first")
        .help("to keep some decimals, write `round(100 * x) / 100`");
  const Type type = check_type(call.context, {.span = name.span, .name = name.text});
  return coerce(call.context, check_value(call.context, call.arguments[1]),
                with_wide_integers(type), "this");
}

/// Each number of a tuple index but the last makes the seed for the next.
BuiltinRule random(std::string kernel_name, Type result) {
  return {2, 2, [=](const BuiltinCall& call) {
            Expr seed = check_integer(call.context, call.arguments[0]);
            std::vector<Expr> index =
                to_integers(call.context, check_value(call.context, call.arguments[1]), "an index");
            for (Expr& part : std::span(index).first(index.size() - 1))
              seed =
                  builtin("random_bits", Type::integer(), list(std::move(seed), std::move(part)));
            return builtin(kernel_name, result, list(std::move(seed), std::move(index.back())));
          }};
}

}  // namespace

void add_number_builtins(BuiltinRules& rules) {
  for (const char* name :
       {"exp2", "expm1", "log2", "log10", "log1p", "cbrt",  "tan", "asin", "acos",  "atan",
        "sinh", "cosh",  "tanh", "asinh", "acosh", "atanh", "erf", "erfc", "gamma", "lgamma"})
    rules[name] = plain(1, kFloats);
  for (const char* name : {"sqrt", "exp", "log", "sin", "cos"})
    rules[name] = plain(1, kFloats | kComplex);
  for (const char* name : {"atan2", "hypot", "copysign"}) rules[name] = plain(2, kFloats);
  for (const char* name : {"floor", "ceil", "round", "trunc"}) rules[name] = {1, 1, rounded};
  for (const char* name : {"min", "max"}) rules[name] = {2, kMostOperands, extreme};
  for (const char* name : {"abs", "real", "imag"}) rules[name] = plain(1, kNumbers, real_part);
  for (const char* name : {"is_nan", "is_inf", "is_finite"}) rules[name] = plain(1, kNumbers, flag);
  for (const char* name : {"bit_not", "bit_count"}) rules[name] = plain(1, kIntegers);
  rules["div"] = {2, 2, floor_quotient};
  rules["clamp"] = plain(3, kReals);
  rules["sign"] = plain(1, kReals);
  rules["conj"] = plain(1, kNumbers);
  rules["complex"] = plain(2, kFloats, complex_of);
  rules["arg"] = {1, 1, argument_of};
  rules["round_to"] = {2, 2, round_to};
  rules["xor"] = plain(2, kIntegers, same, "bit_xor");
  rules["shift_right_logical"] = plain(2, kIntegers);
  rules["random"] = random("random_uniform", Type::real());
  rules["random_normal"] = random("random_normal", Type::real());
  rules["random_bits"] = random("random_bits", Type::integer());
}

}  // namespace tessel::check
