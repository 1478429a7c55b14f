#include "front/check/derive/partials.h"

#include <algorithm>
#include <numbers>

#include "front/check/conversions.h"
#include "front/check/derive/activity.h"
#include "front/check/derive/copier.h"
#include "front/check/derive/flatten.h"
#include "front/check/derive/reverse.h"
#include "front/check/effects.h"
#include "front/check/per_element.h"
#include "front/tree/sparseness.h"

namespace tessel::check::derive {
namespace {

using Form = tree::Reduce::Form;
using B = Builtin;

constexpr std::int64_t kLongestWrittenOut = 16;

Expr converted(Expr value, const Type& type) {
  if (value.type.is_complex() && !type.is_complex())
    value = builtin(B::real, real_type(value.type), {value});
  // An `f32` that was widened to meet an `f64` comes back as it was.
  if (value.op == Op::convert && value.operands[0].type == type &&
      size_of(type) < size_of(value.type))
    return std::move(value.operands[0]);
  return value.type == type ? value : make(Op::convert, type, list(std::move(value)));
}

/// A value of the type `whole` that is zero but for the part that `step` picks.
Expr embedded(Context& context, const Expr& step, Expr part) {
  const Type whole = adjoint_type(step.operands[0].type);
  if (step.op == Op::field) {
    Expr tuple = zero(whole);
    tuple.operands[step.id] = std::move(part);
    return tuple;
  }
  const Expr& subscript = step.operands[1];
  const auto place = integer_literal(subscript);
  if (whole.length <= (place ? kLongestWrittenOut : 4)) {
    std::vector<Expr> elements;
    for (std::int64_t k = 0; k < whole.length; ++k)
      elements.push_back(
          !place       ? select(compare(Op::equal, subscript, integer(k)), part, zero(part.type))
          : k == place ? part
                       : zero(part.type));
    return small_of(std::move(elements));
  }
  const auto place_it = [&](std::vector<Expr> pair) {
    Expr small = define(context, {"", step.span}, zero(whole), Origin::variable);
    emit(context, tree::Assign{element_of(small, pair[0]), pair[1]}, step.span);
    return small;
  };
  return share(context, {subscript, std::move(part)}, place_it, true);
}

Expr sum_of_elements(Context& context, const Expr& small) {
  const auto add_up = [&](std::vector<Expr> shared) {
    Expr total = define(context, {"", small.span}, zero(small.type.fields[0]), Origin::variable);
    const auto trip = [&](const Expr& k) {
      emit(context, tree::Assign{total, plus(context, total, element_of(shared[0], k))},
           small.span);
    };
    emit_loop(context, small.type.length, trip, small.span);
    return total;
  };
  return share(context, {small}, add_up, true);
}

/// Of a function of one number that is smooth wherever it is finite.
std::optional<Expr> slope_of(Derivation& derivation, const Expr& call) {
  const Expr& x = call.operands[0];
  const auto n = [&](double value) { return number(x.type, value); };
  const auto f = [](B function, Expr operand) {
    return applied(function, list(std::move(operand)));
  };
  const auto add = [&](Expr left, Expr right) {
    return plus(derivation.context, std::move(left), std::move(right));
  };
  const auto digamma = [&] {
    return converted(call_library(derivation, "digamma", {converted(x, Type::real())}), x.type);
  };
  switch (call.builtin) {
    case B::exp:
      return call;
    case B::exp2:
      return times(n(std::numbers::ln2), call);
    case B::expm1:
      return f(B::exp, x);
    case B::sin:
      return f(B::cos, x);
    case B::cos:
      return negated(f(B::sin, x));
    case B::tan:
      return add(n(1), times(call, call));
    case B::sinh:
      return f(B::cosh, x);
    case B::cosh:
      return f(B::sinh, x);
    case B::tanh:
      return minus(n(1), times(call, call));
    case B::atan:
      return over(n(1), add(n(1), times(x, x)));
    case B::asinh:
      return over(n(1), applied(B::hypot, {x, n(1)}));
    case B::erf:
    case B::erfc:
      return times(n((call.builtin == B::erf ? 2 : -2) * std::numbers::inv_sqrtpi),
                   f(B::exp, negated(times(x, x))));
    case B::sqrt:
      return over(n(0.5), call);
    case B::cbrt:
      return over(n(1.0 / 3), times(call, call));
    case B::log:
      return over(n(1), x);
    case B::log2:
      return over(n(std::numbers::log2e), x);
    case B::log10:
      return over(n(std::numbers::log10e), x);
    case B::log1p:
      return over(n(1), add(n(1), x));
    case B::asin:
    case B::acos:
      return over(n(call.builtin == B::asin ? 1 : -1),
                  f(B::sqrt, times(minus(n(1), x), add(n(1), x))));
    case B::acosh:
      return over(n(1), f(B::sqrt, times(minus(x, n(1)), add(x, n(1)))));
    case B::atanh:
      return over(n(1), times(minus(n(1), x), add(n(1), x)));
    case B::lgamma:
      return digamma();
    case B::gamma:
      return times(call, digamma());
    default:
      return std::nullopt;
  }
}

/// A slope may be infinite where the value is not used, as that of `sqrt` is at 0.
Expr unless_zero(const Expr& tested, Expr value) {
  Expr nothing = zero(value.type);
  return select(compare(Op::equal, tested, zero(tested.type)), std::move(nothing),
                std::move(value));
}

class ChainRule {
 public:
  ChainRule(Derivation& derivation, const Site& statement)
      : derivation_(derivation), context_(derivation.context), own_indices_(statement.indices) {}

  void pull(const Site& site, const Expr& expr, const Expr& seed) {
    if (is_zero(seed) || !is_varied(derivation_, expr)) return;
    spend(context_, node_count(seed) / 8, derivation_.place);
    const Op root = root_of(expr).op;
    if (root == Op::variable || root == Op::element) return terms.push_back({site, expr, seed});
    if (site.indices == own_indices_ && is_worth_storing(site, expr, seed))
      return pull(site, expr, computed_over(derivation_, site, seed));
    const std::vector<Expr>& operands = expr.operands;
    switch (expr.op) {
      case Op::negate:
        return pull(site, operands[0], negated(seed));
      case Op::add:
      case Op::subtract:
        pull(site, operands[0], seed);
        return pull(site, operands[1], expr.op == Op::add ? seed : negated(seed));
      case Op::multiply:
        return pull_product(site, operands[0], operands[1], seed);
      case Op::divide:
        return pull_quotient(site, expr, seed);
      case Op::select:
        pull(site.where(operands[0]), operands[1], seed);
        return pull(site.where(negation(operands[0])), operands[2], seed);
      case Op::convert:
        return pull(site, operands[0], converted(seed, operands[0].type));
      case Op::make_tuple:
      case Op::make_small:
        for (std::size_t i = 0; i < operands.size(); ++i) pull(site, operands[i], part_of(seed, i));
        return;
      case Op::fill_small:
        return pull(site, operands[0], sum_of_elements(context_, seed));
      case Op::field:
      case Op::small_element:
        return pull(site, operands[0], embedded(context_, expr, seed));
      case Op::builtin:
        return pull_builtin(site, expr, seed);
      case Op::call:
        return pull_call(site, expr, seed);
      case Op::reduce:
        return pull_sum(site, expr, seed);
      default:
        refuse_extern(derivation_, expr);
    }
  }

  std::vector<Term> terms;

 private:
  /// Whether a slow seed is about to be copied into the terms of several operands.
  bool is_worth_storing(const Site& site, const Expr& expr, const Expr& seed) const {
    const auto is_slow = [&](const Expr& part) {
      return (part.op == Op::divide && has_floats(part.type) && site.varies(part.operands[1])) ||
             part.op == Op::call || part.builtin == B::power || part.builtin == B::sqrt ||
             part.builtin == B::exp || part.builtin == B::log ||
             tree::has(part.builtin, tree::kCallsLibrary);
    };
    const auto is_source = [&](const Expr& operand) { return is_varied(derivation_, operand); };
    return (expr.op == Op::add || expr.op == Op::subtract || expr.op == Op::multiply) &&
           std::ranges::all_of(expr.operands, is_source) &&
           !reads_alike(expr.operands[0], expr.operands[1]) && find_expr(seed, is_slow);
  }

  /// The seed takes the place of the active factor, so a product with a matrix stays one.
  void pull_product(const Site& site, const Expr& left, const Expr& right, const Expr& seed) {
    if (reads_alike(left, right))
      return pull(site, left, times(times(number(left.type, 2), seed), conjugate(right)));
    pull(site, left, times(seed, conjugate(right)));
    pull(site, right, times(conjugate(left), seed));
  }

  void pull_quotient(const Site& site, const Expr& quotient, const Expr& seed) {
    const Expr& divisor = quotient.operands[1];
    const Expr share = over(seed, conjugate(divisor));
    if (!is_varied(derivation_, divisor)) return pull(site, quotient.operands[0], share);
    pull(site, quotient.operands[0], unless_zero(seed, share));
    pull(site, divisor, unless_zero(seed, negated(times(share, conjugate(quotient)))));
  }

  void pull_builtin(const Site& site, const Expr& call, const Expr& seed) {
    const std::vector<Expr>& operands = call.operands;
    const Expr &x = operands[0], &y = operands.back();
    const auto as_x = [&](Expr real) { return converted(std::move(real), x.type); };
    const auto imaginary = [&](const Expr& real) {
      return builtin(B::complex, x.type, {zero(real.type), real});
    };
    if (call.builtin == B::after || tree::is_sparseness_mark(call)) return pull(site, y, seed);
    switch (call.builtin) {
      case B::min:
      case B::max: {  // A tie goes to the first.
        const Expr takes_second =
            call.builtin == B::min ? compare(Op::less, y, x) : compare(Op::less, x, y);
        pull(site.where(negation(takes_second)), x, seed);
        return pull(site.where(takes_second), y, seed);
      }
      case B::clamp:
        return pull(site, applied(B::min, {applied(B::max, {x, operands[1]}), y}), seed);
      case B::abs:
        return pull(site, x,
                    x.type.is_complex() ? unless_zero(call, times(as_x(over(seed, call)), x))
                                        : times(seed, applied(B::sign, {x})));
      case B::copysign:
        return pull(site, x, times(seed, times(applied(B::sign, {x}), applied(B::sign, {call}))));
      case B::remainder:
        pull(site, x, seed);
        return pull(site, y, negated(times(seed, applied(B::round, {over(minus(x, call), y)}))));
      case B::power:
        return pull_power(site, call, seed);
      case B::hypot:
        pull(site, x, unless_zero(call, times(seed, over(x, call))));
        return pull(site, y, unless_zero(call, times(seed, over(y, call))));
      case B::atan2: {
        const Expr share = over(seed, plus(context_, times(x, x), times(y, y)));
        pull(site, x, unless_zero(seed, times(share, y)));
        return pull(site, y, unless_zero(seed, negated(times(share, x))));
      }
      case B::complex:
        pull(site, x, builtin(B::real, x.type, {seed}));
        return pull(site, y, builtin(B::imag, y.type, {seed}));
      case B::real:
        return pull(site, x, as_x(seed));
      case B::imag:
        if (x.type.is_complex()) pull(site, x, imaginary(seed));
        return;
      case B::conj:
        return pull(site, x, conjugate(seed));
      case B::arg:
        return pull(site, x, unless_zero(seed, over(imaginary(seed), conjugate(x))));
      default:
        break;
    }
    const std::optional<Expr> slope = slope_of(derivation_, call);
    if (!slope)
      refuse(derivation_, call.span,
             fmt::format("`{}` has no derivative", tree::name_of(call.builtin)), "");
    const Expr value = times(seed, conjugate(*slope));
    pull(site, x, slope->op == Op::divide ? unless_zero(seed, value) : value);
  }

  void pull_power(const Site& site, const Expr& power, const Expr& seed) {
    const Expr &base = power.operands[0], &exponent = power.operands[1];
    const auto whole = integer_literal(exponent);
    if (whole == 0) return;
    if (whole == 1) return pull(site, base, seed);
    if (whole == 2) return pull_product(site, base, base, seed);
    const Expr lower = exponent.type.is_integer() ? on_integers(Op::subtract, exponent, integer(1))
                                                  : minus(exponent, number(exponent.type, 1));
    const Expr slope = times(converted(exponent, base.type), applied(B::power, {base, lower}));
    const Expr value = times(seed, conjugate(slope));
    pull(site, base, whole > 0 ? value : unless_zero(seed, unless_zero(exponent, value)));
    const Expr growth = times(power, applied(B::log, {base}));
    pull(site, exponent, unless_zero(seed, unless_zero(power, times(seed, conjugate(growth)))));
  }

  void pull_call(const Site& site, const Expr& call, const Expr& seed) {
    const tree::FunctionId function(call.id);
    if (std::ranges::count(written_out_, function) > kMostNesting)
      refuse(derivation_, call.span,
             fmt::format("`{}` calls itself", context_.program.functions[function].name),
             "write a loop");
    if (const auto formula = formula_of(derivation_, call)) {
      const Pushed open(written_out_, function);
      return pull(site, *formula, seed);
    }
    std::vector<bool> active;
    for (const Expr& operand : call.operands) active.push_back(is_varied(derivation_, operand));
    const Pullback pullback = pullback_of(derivation_, call, active);
    std::vector<Expr> values{seed};
    for (const std::size_t i : pullback.values) values.push_back(call.operands[i]);
    std::vector<ArrayId> tables;
    for (const std::size_t i : pullback.tables) tables.emplace_back(call.operands[i].id);
    Expr adjoints =
        call_pure(context_, pullback.function, context_.program.functions[pullback.function].result,
                  std::move(values), tables, derivation_.place);
    if (adjoints.type.fields.size() > 1 || adjoints.type.fields[0].is_composite())
      adjoints = computed_over(derivation_, site, std::move(adjoints));
    for (std::size_t i = 0, field = 0; i < active.size(); ++i)
      if (active[i]) pull(site, call.operands[i], field_of(adjoints, field++));
  }

  void pull_sum(const Site& site, const Expr& sum, const Expr& seed) {
    const tree::Reduce& use = sum.reduce[0];
    const Expr& input = use.inputs[0];
    Site inner = use.form == Form::fold ? site : Site();
    inner.enter(use.domain);
    if (use.inputs.size() > 1) {  // `in_order`
      const Expr& place = use.inputs[1];
      const Expr is_kept = both(compare(Op::less_equal, integer(0), place),
                                compare(Op::less, place, integer(sum.type.length)));
      const Expr safe = applied(B::clamp, {place, integer(0), integer(sum.type.length - 1)});
      return pull(inner.where(is_kept), input, element_of(seed, safe));
    }
    if (use.form == Form::fold) return pull(inner, input, seed);
    if (use.form != Form::keyed) return pull_scan(site, sum, seed);
    Substitution keys;
    for (std::size_t d = 0; d < use.at.size(); ++d) keys[VariableId(use.at[d].id)] = use.keys[d];
    pull(inner.where(substituted(site.guard(), keys)), input, substituted(seed, keys));
  }

  /// An element counts in all the results after it, so the seeds are summed from the far end.
  void pull_scan(const Site& site, const Expr& scan, const Expr& seed) {
    const tree::Reduce& use = scan.reduce[0];
    Substitution mirrored;
    for (std::size_t d = 0; d < use.at.size(); ++d) {
      const Expr range = axis(use.domain.region, int(d));
      const Expr ends =
          on_integers(Op::add, on_range(B::range_first, {range}), on_range(B::range_last, {range}));
      mirrored[VariableId(use.at[d].id)] =
          on_integers(Op::subtract, ends, read_variable(context_, use.domain.indices[d]));
    }
    Site along(use.domain);
    along.guards.clear();
    Expr backwards = reduce_over(derivation_, "sum", along,
                                 substituted(computed_over(derivation_, site, seed), mirrored));
    backwards.reduce[0].form = use.form;
    backwards.reduce[0].at = use.at;
    const Expr totals =
        computed_over(derivation_, site.along([](VariableId) { return true; }), backwards);
    Site inner = site.along([&](VariableId index) { return !mirrored.contains(index); });
    inner.enter(use.domain);
    pull(inner, use.inputs[0], substituted(totals, mirrored));
  }

  static constexpr int kMostNesting = 40;  // As in `f(f(f(x)))`.

  Derivation& derivation_;
  Context& context_;
  const std::vector<VariableId> own_indices_;  // Nothing is stored for each index of a reduction.
  std::deque<tree::FunctionId> written_out_;
};

}  // namespace

std::vector<Term> terms_of(Derivation& derivation, const Site& site, Expr formula, Expr seed) {
  rewrite(formula, [](Expr& part) { part.update = Combine::none; });
  ChainRule rule(derivation, site);
  rule.pull(site, formula, seed);
  return std::move(rule.terms);
}

Term one_level_up(Derivation& derivation, Term term) {
  term.value = embedded(derivation.context, term.place, std::move(term.value));
  term.place = Expr(std::move(term.place.operands[0]));
  return term;
}

bool has_rule(const Context& context, const Expr& reduce) {
  const tree::Reduce& use = reduce.reduce[0];
  const tree::Reduction& steps = context.program.reductions[use.reduction];
  if (!context.program.sources[steps.span.file].library || steps.origin) return false;
  if (steps.name == "in_order") return use.form == Form::fold;
  const auto stands_still = [&](const Expr& at) {
    const auto names_it = [&](const Expr& part) { return names(part, VariableId(at.id)); };
    return std::ranges::any_of(use.inputs, names_it) ||
           std::ranges::any_of(use.domain.mask, names_it);
  };
  return steps.name == "sum" && std::ranges::none_of(use.at, stands_still);
}

}  // namespace tessel::check::derive
