#include "compiler/emit/support.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <ranges>

#include "base/types/values.h"
#include "compiler/ir/expressions.h"

namespace tessel::emit {
namespace {

using plan::Support;
using Kind = Support::Kind;

Support number(std::int64_t value) { return {Kind::number, {}, value}; }
Support choice(Support test, Support yes, Support no) {
  return {Kind::select, {std::move(test), std::move(yes), std::move(no)}};
}
/// Both are evaluated.
Support either_of(Support left, Support right) {
  return {Kind::max, {std::move(left), std::move(right)}};
}

Support square_of(Support number) {
  const Support size{Kind::abs, {std::move(number)}};
  return {Kind::multiply, {size, size}};
}

bool varies(const Support& formula) {
  return formula.kind == Kind::index || formula.kind == Kind::element ||
         std::ranges::any_of(formula.parts, varies);
}

std::optional<Kind> kind_of(const Expr& expr) {
  static const std::map<Op, Kind> kOperators = {
      {Op::add, Kind::add},           {Op::subtract, Kind::subtract},
      {Op::multiply, Kind::multiply}, {Op::divide, Kind::divide},
      {Op::less, Kind::less},         {Op::less_equal, Kind::less_equal},
      {Op::equal, Kind::equal},       {Op::select, Kind::select},
      {Op::nonzero, Kind::nonzero},   {Op::within, Kind::within}};
  static const std::map<Builtin, Kind> kFunctions = {{Builtin::remainder, Kind::remainder},
                                                     {Builtin::abs, Kind::abs},
                                                     {Builtin::min, Kind::min},
                                                     {Builtin::max, Kind::max}};
  if (kOperators.contains(expr.op)) return kOperators.at(expr.op);
  if (kFunctions.contains(expr.builtin)) return kFunctions.at(expr.builtin);
  return std::nullopt;
}

class Translator {
 public:
  Translator(const Writer& writer, const Operands& operands, int rank, const plan::Array& target)
      : writer_(writer),
        operands_(operands),
        rank_(rank),
        program_(writer.program),
        stores_signs_(target.keeps_zero_signs && target.storage != Storage::sparse) {}

  Support of(const Expr& expr) const {
    const auto is_whole = [](const Expr& part) {
      return part.type == Type::integer() || part.type == Type::boolean();
    };
    if (!is_whole(expr)) return anything(expr);
    if (const auto constant = constant_of(expr)) return number(*constant);
    if (expr.op == Op::variable) return of_variable(expr);
    if (auto read = of_read(expr)) return std::move(*read);
    if (auto bound = of_bound(expr)) return std::move(*bound);
    if (expr.builtin == Builtin::after || expr.builtin == Builtin::checked_in_kernel)
      return {Kind::after, {of(expr.operands[0]), of(expr.operands[1])}};
    if (is_truncation(expr) && expr.operands[0].type == Type::real())
      return {Kind::to_integer, {of_real(expr.operands[0])}};
    if (expr.builtin == Builtin::range_contains && expr.operands[0].op == Op::range &&
        !needs_guard(program_, expr)) {
      const Expr &range = expr.operands[0], &index = expr.operands[1];
      return {Kind::min,
              {{Kind::less_equal, {of(range.operands[0]), of(index)}},
               {Kind::less, {of(index), of(range.operands[1])}}}};
    }
    if ((expr.op == Op::less || expr.op == Op::less_equal) && expr.operands[0].type == Type::real())
      return {expr.op == Op::less ? Kind::real_less : Kind::real_less_equal,
              {of_real(expr.operands[0]), of_real(expr.operands[1])}};
    if (expr.builtin == Builtin::is_nan && expr.operands[0].type == Type::real()) {
      // Bounds that are known are finite.
      const Support greatest =
          number(std::bit_cast<std::int64_t>(std::numeric_limits<double>::max()));
      return {Kind::real_less, {greatest, of_real(expr.operands[0])}};
    }
    if (!std::ranges::all_of(expr.operands, is_whole)) return anything(expr);
    const auto part = [&](int i) { return of(expr.operands[i]); };
    if (expr.op == Op::convert && expr.type == Type::integer()) return part(0);
    if ((expr.builtin == Builtin::power && constant_of(expr.operands[1]) == 2) ||
        (expr.op == Op::multiply && same(expr.operands[0], expr.operands[1])))
      return square_of(part(0));
    if (expr.op == Op::negate) return {Kind::subtract, {number(0), part(0)}};
    if (expr.op == Op::logical_not) return choice(part(0), number(0), number(1));
    if (expr.op == Op::logical_and) return choice(part(0), part(1), number(0));
    if (expr.op == Op::logical_or) return choice(part(0), number(1), part(1));
    if (expr.op == Op::not_equal)
      return choice({Kind::equal, {part(0), part(1)}}, number(0), number(1));
    const std::optional<Kind> kind = kind_of(expr);
    if (!kind) return anything(expr);
    Support formula{*kind};
    for (const Expr& operand : expr.operands) formula.parts.push_back(of(operand));
    return formula;
  }

  /// A bool that is false only where the value is a zero that the target does not store.
  Support is_nonzero(const Expr& value) const {
    const auto part = [&](int i) { return is_nonzero(value.operands[i]); };
    if (value.op == Op::literal) return number(value.value != Bytes(value.value.size()));
    if (value.type == Type::boolean()) return of(value);
    if (value.op == Op::select) return choice(of(value.operands[0]), part(1), part(2));
    if (value.op == Op::convert || value.builtin == Builtin::without_zero_sign) return part(0);
    if (value.op == Op::negate && !stores_signs_) return part(0);
    if (value.op == Op::add || value.op == Op::subtract) return either_of(part(0), part(1));
    if (value.op == Op::multiply && !value.type.is_complex())
      for (const int side : {0, 1})
        if (const double factor = real_constant(value.operands[side]).value_or(NAN);
            (factor > 0 || !stores_signs_) &&
            std::abs(factor) < 1e38)  // So it is finite in any precision.
          return part(1 - side);
    return anything(value);
  }

 private:
  Support anything(const Expr& expr) const {
    return {needs_guard(program_, expr) ? Kind::unsafe : Kind::unknown};
  }

  /// Only operations that are correctly rounded, and so keep the order of their operands.
  Support of_real(const Expr& expr) const {
    if (expr.op == Op::literal) return number(from_bytes<std::int64_t>(expr.value.data()));
    if (expr.op == Op::variable) return scalar(VariableId(expr.id));
    if (expr.op == Op::convert && expr.operands[0].type == Type::integer())
      return {Kind::to_real, {of(expr.operands[0])}};
    if (auto read = of_read(expr)) return std::move(*read);
    const auto is_real = [](const Expr& part) { return part.type == Type::real(); };
    if (!std::ranges::all_of(expr.operands, is_real)) return anything(expr);
    const auto part = [&](int i) { return of_real(expr.operands[i]); };
    if (expr.op == Op::negate) return {Kind::subtract, {number(0), part(0)}};
    if (expr.builtin == Builtin::abs) return {Kind::abs, {part(0)}};
    if (expr.builtin == Builtin::sqrt) return {Kind::square_root, {part(0)}};
    if (expr.op == Op::multiply && same(expr.operands[0], expr.operands[1]))
      return square_of(part(0));
    constexpr Op kArithmetic[] = {Op::add, Op::subtract, Op::multiply, Op::divide};
    if (!std::ranges::count(kArithmetic, expr.op)) return anything(expr);
    return {*kind_of(expr), {part(0), part(1)}};
  }

  /// An element, perhaps checked and then widened. To know the bounds of one that follows all the
  /// indices would take as long as the sweep, and of `x[i + j]` far longer than to read `x`.
  std::optional<Support> of_read(const Expr& expr) const {
    if (expr.builtin == Builtin::after || expr.builtin == Builtin::checked_in_kernel) {
      const auto read = of_read(expr.operands[1]);
      if (!read) return std::nullopt;
      return Support{Kind::after, {of(expr.operands[0]), *read}};
    }
    if (expr.op == Op::convert) {
      const Type::Kind from = expr.operands[0].type.kind;
      const bool widens = (from == Type::Kind::i32 && expr.type == Type::integer()) ||
                          (from == Type::Kind::f32 && expr.type == Type::real());
      return widens ? of_read(expr.operands[0]) : std::nullopt;
    }
    if (expr.op != Op::element || is_table(expr) || program_.arrays[array_of(expr)].product)
      return std::nullopt;
    const Operands::Reference found = operands_.find(expr);
    const auto moves = [&](int d) { return operands_.moves_along(found.operand, d); };
    const auto mixes_indices = [](const plan::Subscript& subscript) {
      return std::ssize(subscript.factors) -
                 std::ranges::count(subscript.factors, plan::Integer{}) >
             1;
    };
    if (std::ranges::all_of(std::views::iota(0, rank_), moves) ||
        std::ranges::any_of(operands_.list()[found.operand].access.subscripts, mixes_indices))
      return std::nullopt;
    return Support{Kind::element, {number(found.distance)}, found.operand};
  }

  /// The first index, the count or the end of one dimension of a region in the frame.
  std::optional<Support> of_bound(const Expr& expr) const {
    if (expr.op != Op::builtin || expr.operands.size() != 1 || expr.operands[0].op != Op::axis ||
        expr.operands[0].operands[0].op != Op::variable)
      return std::nullopt;
    const Expr& range = expr.operands[0];
    const auto member = [&](std::size_t offset) {
      return scalar(VariableId(range.operands[0].id), range.id * sizeof(kernel::Range) + offset);
    };
    const Support first = member(offsetof(kernel::Range, first)),
                  count = member(offsetof(kernel::Range, count)),
                  stride = member(offsetof(kernel::Range, stride));
    if (expr.builtin == Builtin::range_first) return first;
    if (expr.builtin == Builtin::range_count) return count;
    if (expr.builtin != Builtin::range_end) return std::nullopt;
    const Support span{Kind::multiply, {{Kind::subtract, {count, number(1)}}, stride}};
    return choice({Kind::equal, {count, number(0)}}, first,
                  {Kind::add, {{Kind::add, {first, span}}, number(1)}});
  }

  Support scalar(VariableId id, std::size_t offset = 0) const {
    return {Kind::scalar, {}, std::int64_t(writer_.slot(id).value + offset)};
  }

  Support of_variable(const Expr& variable) const {
    const VariableId id(variable.id);
    if (const auto index = std::ranges::find(program_.indices, id); index != program_.indices.end())
      return {Kind::index, {}, index - program_.indices.begin()};
    return variable.type == Type::integer() ? scalar(id) : Support{Kind::unknown};
  }

  const Writer& writer_;
  const Operands& operands_;
  const int rank_;
  const Program& program_;
  const bool stores_signs_;
};

}  // namespace

std::optional<plan::Support> support_of(const Writer& writer, const Operands& operands, int rank,
                                        const Append& append) {
  // One that adds `if_few` has a single term for each element.
  if (append.adds && !append.if_few) return std::nullopt;
  const Translator translator(writer, operands, rank, writer.program.arrays[append.array].info);
  Support support = translator.is_nonzero(append.value);
  if (append.position)
    support = either_of(support, {Kind::less_equal, {number(0), translator.of(*append.position)}});
  const bool may_skip = !append.position || append.position->op == Op::select;
  return may_skip && varies(support) ? std::optional(support) : std::nullopt;
}

}  // namespace tessel::emit
