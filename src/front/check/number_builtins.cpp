// The type rules of the functions in kernel/builtins.h.
#include "front/check/builtins.h"
#include "front/check/catalogues.h"
#include "front/check/conversions.h"
#include "front/check/expressions.h"
#include "front/check/names.h"
#include "front/check/operators.h"
#include "front/check/types.h"

namespace tessel::check {
namespace {

/// What a function takes. Those that take `floats` also take integers, as `f64`.
enum Takes {
  kIntegers = 1,
  kFloats = 2,
  kComplex = 4,
  kTimes = 8,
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
    if ((takes & kTimes) && is_utc(values[0].type)) continue;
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
  if (is_utc(values[0].type)) return values;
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

BuiltinRule plain(Builtin function, std::size_t count, int takes,
                  Type (*result)(const Type&) = same) {
  return {count, count, [=](const BuiltinCall& call) {
            std::vector<Expr> values = alike(call, takes);
            if (is_utc(values[0].type))
              return apply_to_times(call.context, function, values, call.span);
            const Type type = result(values[0].type);
            return builtin(function, type, std::move(values));
          }};
}

BuiltinRule extreme(Builtin function) {
  return {2, kMostOperands, [=](const BuiltinCall& call) {
            std::vector<Expr> values = alike(call, kReals | kTimes);
            if (is_utc(values[0].type))
              return apply_to_times(call.context, function, values, call.span);
            Expr best = std::move(values[0]);
            for (Expr& value : std::span(values).subspan(1)) {
              const Type type = value.type;
              best = builtin(function, type, list(std::move(best), std::move(value)));
            }
            return best;
          }};
}

BuiltinRule rounded(Builtin function) {
  return {1, 1, [=](const BuiltinCall& call) {
            std::vector<Expr> values = alike(call, kReals);
            const Type type = values[0].type;
            return type.is_integer() ? std::move(values[0])
                                     : builtin(function, type, std::move(values));
          }};
}

Entity floor_quotient(const BuiltinCall& call) {
  return check_operation(call.context, Operator::floor_divide, call.arguments, call.span);
}

Entity argument_of(const BuiltinCall& call) {
  Expr value = std::move(alike(call, kFloats | kComplex)[0]);
  const Type part = real_part(value.type);
  return builtin(Builtin::arg, part,
                 list(convert(call.context, std::move(value), complex_of(part))));
}

/// `round_to(T, x)` is like `T(x)`, but integers keep 64 bits.
Entity round_to(const BuiltinCall& call) {
  const Syntax& name = call.arguments[0];
  if (name.kind != Syntax::Kind::name)
    throw Mistake("wrong-kind", name.span, "`round_to` takes the name of a type first")
        .help("to keep some decimals, write `round(100 * x) / 100`");
  const Type type = check_type(call.context, as_type(name_of(name)));
  return coerce(call.context, check_value(call.context, call.arguments[1]),
                with_wide_integers(type), "this");
}

/// Each number of a tuple index but the last makes the seed for the next.
BuiltinRule random(Builtin function, Type result) {
  return {2, 2, [=](const BuiltinCall& call) {
            Expr seed = check_integer(call.context, call.arguments[0]);
            std::vector<Expr> index =
                to_integers(call.context, check_value(call.context, call.arguments[1]), "an index");
            for (Expr& part : std::span(index).first(index.size() - 1))
              seed = builtin(Builtin::random_bits, Type::integer(),
                             list(std::move(seed), std::move(part)));
            return builtin(function, result, list(std::move(seed), std::move(index.back())));
          }};
}

}  // namespace

void add_number_builtins(BuiltinRules& rules) {
  using B = Builtin;
  for (const B f : {B::exp2,  B::expm1, B::log2, B::log10, B::log1p, B::cbrt,  B::tan,
                    B::asin,  B::acos,  B::atan, B::sinh,  B::cosh,  B::tanh,  B::asinh,
                    B::acosh, B::atanh, B::erf,  B::erfc,  B::gamma, B::lgamma})
    rules[name_of(f)] = plain(f, 1, kFloats);
  for (const B f : {B::sqrt, B::exp, B::log, B::sin, B::cos})
    rules[name_of(f)] = plain(f, 1, kFloats | kComplex);
  for (const B f : {B::atan2, B::hypot, B::copysign}) rules[name_of(f)] = plain(f, 2, kFloats);
  for (const B f : {B::floor, B::ceil, B::round, B::trunc}) rules[name_of(f)] = rounded(f);
  for (const B f : {B::min, B::max}) rules[name_of(f)] = extreme(f);
  for (const B f : {B::abs, B::real, B::imag}) rules[name_of(f)] = plain(f, 1, kNumbers, real_part);
  for (const B f : {B::is_nan, B::is_inf, B::is_finite})
    rules[name_of(f)] = plain(f, 1, f == B::is_nan ? kNumbers | kTimes : kNumbers, flag);
  for (const B f : {B::bit_not, B::bit_count}) rules[name_of(f)] = plain(f, 1, kIntegers);
  rules["div"] = {2, 2, floor_quotient};
  rules["clamp"] = plain(B::clamp, 3, kReals);
  rules["sign"] = plain(B::sign, 1, kReals);
  rules["conj"] = plain(B::conj, 1, kNumbers);
  rules["complex"] = plain(B::complex, 2, kFloats, complex_of);
  rules["arg"] = {1, 1, argument_of};
  rules["round_to"] = {2, 2, round_to};
  rules["xor"] = plain(B::bit_xor, 2, kIntegers);
  rules["shift_right_logical"] = plain(B::shift_right_logical, 2, kIntegers);
  rules["random"] = random(B::random_uniform, Type::real());
  rules["random_normal"] = random(B::random_normal, Type::real());
  rules["random_bits"] = random(B::random_bits, Type::integer());
}

}  // namespace tessel::check
