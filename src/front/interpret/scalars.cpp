#include "front/interpret/scalars.h"

#include <map>
#include <utility>

#include "base/errors.h"
#include "base/kernel/builtins.h"
#include "base/types/scalars.h"
#include "base/types/values.h"

namespace tessel::interpret {
namespace {

using Kind = Type::Kind;
using kernel::c128, kernel::c64, kernel::Range;
using std::int32_t, std::int64_t;
using tree::Builtin, tree::Op;

template <class T>
Bytes apply_operator(Op op, T x, T y) {
  if (op == Op::equal) return to_bytes(x == y);
  if (op == Op::not_equal) return to_bytes(x != y);
  if constexpr (!kernel::ComplexNumber<T>) {
    if (op == Op::less) return to_bytes(x < y);
    if (op == Op::less_equal) return to_bytes(x <= y);
  }
  if constexpr (!std::is_same_v<T, bool>) {
    if (op == Op::negate) return to_bytes(kernel::negate(x));
    if (op == Op::add) return to_bytes(kernel::add(x, y));
    if (op == Op::subtract) return to_bytes(kernel::subtract(x, y));
    if (op == Op::multiply) return to_bytes(kernel::multiply(x, y));
    if (op == Op::divide) return to_bytes(kernel::divide(x, y));
  }
  TESSEL_UNREACHABLE("an operator on a type that lacks it");
}

template <class T>
constexpr Kind kKindOf = std::is_same_v<T, int32_t>   ? Kind::i32
                         : std::is_same_v<T, int64_t> ? Kind::i64
                         : std::is_same_v<T, float>   ? Kind::f32
                         : std::is_same_v<T, double>  ? Kind::f64
                         : std::is_same_v<T, c64>     ? Kind::c64
                         : std::is_same_v<T, c128>    ? Kind::c128
                                                      : Kind::region;

/// Every overload in kernel/builtins.h, by its function and the kinds of its operands.
class Builtins {
 public:
  Builtins();

  Bytes apply(const tree::Expr& expr, std::span<const Bytes> operands) const {
    Signature signature{expr.builtin, {}};
    for (const tree::Expr& operand : expr.operands) signature.second += char(operand.type.kind);
    const auto found = overloads_.find(signature);
    TESSEL_CHECK(found != overloads_.end(),
                 std::string("no such overload of ") + name_of(expr.builtin));
    Bytes result = found->second(operands.data());
    TESSEL_CHECK(result.size() == size_of(expr.type),
                 std::string("the wrong type for ") + name_of(expr.builtin));
    return result;
  }

 private:
  using Signature = std::pair<Builtin, std::string>;

  template <class Function, class... Operands>
  static Bytes call(const Bytes* operands) {
    return [&]<std::size_t... I>(std::index_sequence<I...>) {
      return to_bytes(Function{}(from_bytes<Operands>(operands[I].data())...));
    }
    (std::index_sequence_for<Operands...>());
  }

  template <class Function, class... Operands>
  void add_if_callable(Builtin name) {
    if constexpr (std::is_invocable_v<Function, Operands...>)
      overloads_[{name, {char(kKindOf<Operands>)...}}] = call<Function, Operands...>;
  }

  template <class Function, class... Types>
  void add_for_each(Builtin name) {
    (add_if_callable<Function, Types>(name), ...);
    (add_if_callable<Function, Types, Types>(name), ...);
    (add_if_callable<Function, Types, Types, Types>(name), ...);
    (add_if_callable<Function, Types, int32_t>(name), ...);
    (add_if_callable<Function, Types, int64_t>(name), ...);
  }

  template <class Function>
  void add(Builtin name, Function) {
    add_for_each<Function, int32_t, int64_t, float, double, c64, c128, Range>(name);
  }

  std::map<Signature, Bytes (*)(const Bytes*)> overloads_;
};

// An overloaded name cannot be passed as a value, so this wraps it in a lambda.
#define ADD(name) \
  add(Builtin::name, [](auto... x) -> decltype(kernel::name(x...)) { return kernel::name(x...); })

Builtins::Builtins() {
  ADD(min), ADD(max), ADD(clamp), ADD(abs), ADD(sign), ADD(copysign), ADD(remainder), ADD(power);
  ADD(floor), ADD(ceil), ADD(trunc), ADD(round), ADD(sqrt), ADD(cbrt), ADD(hypot);
  ADD(is_nan), ADD(is_inf), ADD(is_finite);
  ADD(bit_and), ADD(bit_or), ADD(bit_xor), ADD(bit_not), ADD(bit_count);
  ADD(shift_left), ADD(shift_right), ADD(shift_right_logical);
  ADD(complex), ADD(real), ADD(imag), ADD(conj), ADD(arg);
  ADD(exp), ADD(exp2), ADD(expm1), ADD(log), ADD(log2), ADD(log10), ADD(log1p);
  ADD(sin), ADD(cos), ADD(tan), ADD(asin), ADD(acos), ADD(atan), ADD(atan2);
  ADD(sinh), ADD(cosh), ADD(tanh), ADD(asinh), ADD(acosh), ADD(atanh);
  ADD(erf), ADD(erfc), ADD(gamma), ADD(lgamma);
  ADD(random_bits), ADD(random_uniform), ADD(random_normal);
  ADD(range_first), ADD(range_count), ADD(range_stride), ADD(range_last);
  ADD(range_end), ADD(range_index), ADD(range_position), ADD(range_contains), ADD(range_equal);
  ADD(range_by), ADD(range_at), ADD(range_of), ADD(range_in), ADD(range_meet);
}

#undef ADD

}  // namespace

Bytes apply_scalar(const tree::Expr& expr, std::span<const Bytes> operands) {
  static const Builtins builtins;
  if (expr.op == Op::builtin) return builtins.apply(expr, operands);
  TESSEL_CHECK(expr.operands.front().type.kind == expr.operands.back().type.kind,
               "an operator's operands differ in type");
  if (expr.operands[0].type.kind == Kind::string)  // Padded with zeros.
    return to_bytes((operands[0] == operands[1]) == (expr.op == Op::equal));
  return with_scalar(expr.operands[0].type, [&]<class T>(T) {
    const T x = from_bytes<T>(operands.front().data());
    if (expr.op != Op::convert)
      return apply_operator(expr.op, x, from_bytes<T>(operands.back().data()));
    return with_scalar(expr.type, [&]<class To>(To) { return to_bytes(kernel::convert<To>(x)); });
  });
}

bool is_zero(const Type& type, const Bytes& value) {
  return with_scalar(type, [&]<class T>(T zero) { return from_bytes<T>(value.data()) == zero; });
}

}  // namespace tessel::interpret
