// The ways to spell a reduction out, best first:
//
//   one that picks elements, as `max` and `top_k` do   find their places, and read them there
//   one whose `combine` adds field to field            a plain sum for each field
//   any other, whole or along dimensions               combine neighbours, log n times
//   any other scan                                     the same at doubling distances
//   any other by key                                   each key takes its next element, in rounds
#include <algorithm>

#include "front/check/conversions.h"
#include "front/check/derive/copier.h"
#include "front/check/derive/flatten.h"
#include "front/check/derive/spell_out.h"
#include "front/check/inout.h"
#include "front/check/per_element.h"
#include "front/check/reduction_uses.h"
#include "front/check/regions.h"

namespace tessel::check::derive {
namespace {

using Form = tree::Reduce::Form;

Expr sum(Expr left, std::int64_t right) {
  return on_integers(Op::add, std::move(left), integer(right));
}

class Speller {
 public:
  Speller(Derivation& derivation, const Site& site, const Expr& reduce)
      : derivation_(derivation),
        context_(derivation.context),
        site_(site),
        reduce_(reduce),
        use_(reduce.reduce[0]),
        steps_(context_.program.reductions[use_.reduction]),
        elements_(use_.domain),
        state_type_(context_.program.variables[steps_.state].type) {}

  Expr spell() {
    const bool is_scan = use_.form == Form::scan || use_.form == Form::exclusive_scan;
    if (is_scan && stands_still()) return as_fold();
    if (context_.program.sources[steps_.span.file].library && !steps_.takes_states)
      if (auto result = of_library()) return std::move(*result);
    if (adds_fields()) return by_sums();
    if (use_.form == Form::keyed) return in_rounds();
    return is_scan ? by_doubling() : in_pairs();
  }

 private:
  /// Whether a scan's elements differ for each of its results.
  bool stands_still() const {
    const Site along = site_.along([&](VariableId index) { return is_at(index); });
    return along.varies(elements_.guard()) ||
           std::ranges::any_of(use_.inputs, [&](const Expr& input) { return along.varies(input); });
  }

  bool is_at(VariableId index) const {
    return std::ranges::any_of(use_.at, [&](const Expr& at) { return at.id == index.value; });
  }

  Expr as_fold() {
    Expr fold = reduce_;
    const Expr is_before = compare(use_.form == Form::scan ? Op::less_equal : Op::less, position(),
                                   flatten(context_, use_.domain.region, use_.at));
    fold.reduce[0].domain.mask = {both(is_before, elements_.guard())};
    fold.reduce[0].form = Form::fold;
    fold.reduce[0].at.clear();
    return fold;
  }

  /// An element's, in row-major order.
  Expr position() {
    return flatten(context_, use_.domain.region, read_variables(context_, elements_.indices));
  }

  Expr at_position(const Expr& formula, const Expr& position) {
    std::vector<Expr> index = unflatten(context_, use_.domain.region, position);
    if (const Expr range = origin_of_range(context_, use_.domain.region);
        index.size() == 1 && range.op == Op::range)
      index[0] = on_integers(Op::add, position, on_range(Builtin::range_first, {range}));
    Substitution values;
    for (std::size_t d = 0; d < index.size(); ++d) values[elements_.indices[d]] = index[d];
    return substituted(formula, values);
  }

  /// Another reduction of the library, in the same form.
  Expr alike(std::string_view name, const Site& elements, Expr input) {
    Expr other = reduce_over(derivation_, name, elements, std::move(input));
    tree::Reduce& use = other.reduce[0];
    std::tie(use.form, use.keys, use.key_region, use.at) =
        std::tie(use_.form, use_.keys, use_.key_region, use_.at);
    return with_span(std::move(other), reduce_.span);
  }

  std::optional<Expr> of_library() {
    constexpr std::int64_t kMostRanks = 64;
    std::string_view name = steps_.name;
    Expr input = use_.inputs[0];
    Site elements = elements_;
    if (name.starts_with("nan")) {
      name.remove_prefix(3);
      elements = elements.where(negation(builtin(Builtin::is_nan, Type::boolean(), {input})));
    }
    if (name == "max_abs")
      input =
          convert(context_, builtin(Builtin::abs, real_type(input.type), {input}), Type::real());
    if (name == "max_abs" || name == "max" || name == "min" || name == "max_at" || name == "min_at")
      return picked(input,
                    ranked(alike(name.starts_with("max") ? "max_at" : "min_at", elements, input)),
                    reduce_.type);
    if (steps_.origin) return std::nullopt;
    if ((name == "top_k" || name == "bottom_k") && reduce_.type.length <= kMostRanks) {
      const Expr ranks = ranked(reduce_);
      std::vector<Expr> results;
      for (std::int64_t k = 0; k < reduce_.type.length; ++k)
        results.push_back(picked(input, part_of(ranks, k), reduce_.type.fields[0]));
      return small_of(std::move(results));
    }
    if (name != "variance" && name != "moments") return std::nullopt;
    // This variance would lose digits, but its derivative, 2 (x - mean) / n, does not.
    const Expr count = computed_over(derivation_, site_, alike("sum", elements, real(1)));
    const Expr mean = over(alike("sum", elements, input), count);
    const Expr variance = minus(over(alike("sum", elements, times(input, input)), count),
                                applied(Builtin::power, {mean, integer(2)}));
    return name == "variance" ? variance : make(Op::make_tuple, reduce_.type, {mean, variance});
  }

  /// The results of a reduction that gives values and indices, with positions for the indices.
  Expr ranked(Expr ranking) {
    ranking.reduce[0].inputs.back() = position();
    return computed_over(derivation_, site_, std::move(ranking));
  }

  /// The input at a rank's position, as a number or as the first field of a tuple.
  Expr picked(const Expr& input, const Expr& rank, const Type& type) {
    const Expr place = field_of(rank, 1);
    Expr value = select(compare(Op::less_equal, integer(0), place), at_position(input, place),
                        zero(input.type));
    if (type.kind != Type::Kind::tuple) return value;
    Expr tuple = zero(type);
    tuple.operands[0] = std::move(value);
    return tuple;
  }

  /// A call of a new pure function that does one step to `state`.
  Expr step(const Block& body, Expr state, const std::vector<VariableId>& others = {},
            const std::vector<Expr>& values = {}) {
    const bool is_last = &body == &steps_.finalize;
    tree::Function function{steps_.name, steps_.span, true, steps_.parameters};
    function.parameters.push_back(steps_.state);
    function.parameters.insert(function.parameters.end(), others.begin(), others.end());
    function.result = is_last ? steps_.result : state_type_;
    function.body = body;
    if (!is_last) return_inouts(function, {read_variable(context_, steps_.state)});
    Copier copier(derivation_);
    for (VariableId& parameter : function.parameters) {
      const VariableId fresh = variable_like(context_, parameter);
      copier.replace(std::exchange(parameter, fresh), fresh);
    }
    function.body =
        without_effects(context_, collect(context_, [&] { copier.emit_copy(function.body); }));
    std::vector<Expr> arguments = use_.parameters;
    arguments.push_back(std::move(state));
    arguments.insert(arguments.end(), values.begin(), values.end());
    Type result = function.result;
    return call_pure(context_, context_.program.functions.add(std::move(function)),
                     std::move(result), std::move(arguments), {}, reduce_.span);
  }

  Expr identity() {
    const Expr call = step(steps_.identity, zero(state_type_));
    return formula_of(derivation_, call).value_or(call);
  }
  Expr accumulated(Expr state) {
    return step(steps_.accumulate, std::move(state), steps_.inputs, use_.inputs);
  }
  Expr combined(Expr left, Expr right) {
    return step(steps_.combine, std::move(left), {steps_.right}, {std::move(right)});
  }
  Expr finalized(Expr state) { return step(steps_.finalize, std::move(state)); }

  static bool is_sum(const Expr& formula, const Expr& left, const Expr& right) {
    if (formula.op == Op::make_tuple || formula.op == Op::make_small) {
      for (std::size_t i = 0; i < formula.operands.size(); ++i)
        if (!is_sum(formula.operands[i], part_of(left, i), part_of(right, i))) return false;
      return true;
    }
    const auto adds = [&](const Expr& one, const Expr& other) {
      return reads_alike(formula.operands[0], one) && reads_alike(formula.operands[1], other);
    };
    return formula.op == Op::add && (adds(left, right) || adds(right, left));
  }

  bool adds_fields() {
    const auto any_state = [&] {
      return read_variable(context_, new_variable(context_, {}, state_type_, Origin::argument));
    };
    const Expr left = any_state(), right = any_state();
    const auto formula = formula_of(derivation_, combined(left, right));
    return formula && is_sum(*formula, left, right);
  }

  /// By the laws, the identity of such a reduction is zero.
  Expr by_sums() {
    const Expr call = accumulated(zero(state_type_));
    return finalized(summed(formula_of(derivation_, call).value_or(call)));
  }

  Expr summed(const Expr& share) {
    if (!share.type.is_composite())
      return convert(context_, alike("sum", elements_, share), share.type);
    const bool is_tuple = share.type.kind == Type::Kind::tuple;
    std::vector<Expr> parts;
    for (std::int64_t i = 0; i < (is_tuple ? std::ssize(share.type.fields) : share.type.length);
         ++i)
      parts.push_back(summed(part_of(share, i)));
    return make(is_tuple ? Op::make_tuple : Op::make_small, share.type, std::move(parts));
  }

  /// The state of each element by itself, in an array whose last subscript is its position.
  struct Row {
    Expr at(Expr position) const {
      Expr other = element;
      other.operands.back() = std::move(position);
      return other;
    }
    Site between(Expr low, Expr high) const {
      Site part = site;
      part.ranges.back() = range(std::move(low), std::move(high));
      return part;
    }

    Site site;
    Expr element, place, count;
  };

  Row states_in_a_row(Site site) {
    const Expr count = computed_over(derivation_, {}, volume(use_.domain.region));
    const Site along(context_, range(integer(0), applied(Builtin::max, {count, integer(1)})));
    const Expr place = read_variable(context_, along.indices[0]);
    site.add(along.indices[0], along.ranges[0]);
    const Expr counts =
        both(compare(Op::less, place, count), at_position(elements_.guard(), place));
    const Expr state = select(counts, at_position(accumulated(identity()), place), identity());
    return {site, computed_over(derivation_, site, state), place, count};
  }

  void emit_while(Expr condition, const std::function<void()>& trip) {
    Block body = collect(context_, trip);
    emit(context_, tree::Loop{.condition = std::move(condition), .body = std::move(body)},
         derivation_.place);
  }

  Expr in_pairs() {
    const Row row = states_in_a_row(site_);
    const Expr left = define(context_, {"", derivation_.place}, row.count, Origin::variable);
    emit_while(compare(Op::less, integer(1), left), [&] {
      const Expr half =
          computed_over(derivation_, {}, on_integers(Op::divide, sum(left, 1), integer(2)));
      const Expr even = on_integers(Op::multiply, integer(2), row.place);
      emit_store(derivation_, row.between(integer(0), half), row.element,
                 select(compare(Op::less, sum(even, 1), left),
                        combined(row.at(even), row.at(sum(even, 1))), row.at(even)));
      emit_store(derivation_, {}, left, half);
    });
    return finalized(row.at(integer(0)));
  }

  /// Hillis and Steele's scan.
  Expr by_doubling() {
    const Row row = states_in_a_row(site_.along([&](VariableId index) { return !is_at(index); }));
    const Expr reach = define(context_, {"", derivation_.place}, integer(1), Origin::variable);
    emit_while(compare(Op::less, reach, row.count), [&] {
      const Expr distance = computed_over(derivation_, {}, reach);
      emit_store(derivation_, row.between(distance, row.count), row.element,
                 combined(row.at(on_integers(Op::subtract, row.place, distance)), row.element));
      emit_store(derivation_, {}, reach, on_integers(Op::add, distance, distance));
    });
    const Expr last = flatten(context_, use_.domain.region, use_.at);
    if (use_.form == Form::scan) return finalized(row.at(last));
    return finalized(
        select(compare(Op::less, integer(0), last), row.at(sum(last, -1)), identity()));
  }

  Expr in_rounds() {
    const auto every = [](VariableId) { return true; };
    const Site keys = site_.along(every), all = elements_.along(every);
    const auto at_key = [&](Expr element) {
      element.operands = use_.keys;
      return element;
    };
    const Expr state = computed_over(derivation_, keys, identity());
    const Expr waits = computed_over(derivation_, elements_, boolean(true));
    emit_while(reduce_over(derivation_, "any", all, waits), [&] {
      const Expr first =
          computed_over(derivation_, keys, alike("min", all.where(waits), position()));
      const Site taken = all.where(computed_over(derivation_, all.where(waits),
                                                 compare(Op::equal, at_key(first), position())));
      emit_store(derivation_, taken, at_key(state), accumulated(at_key(state)));
      emit_store(derivation_, taken, waits, boolean(false));
    });
    return finalized(state);
  }

  Derivation& derivation_;
  Context& context_;
  const Site& site_;
  const Expr& reduce_;
  const tree::Reduce& use_;
  const tree::Reduction steps_;
  const Site elements_;
  const Type state_type_;
};

}  // namespace

Expr spell_reduction(Derivation& derivation, const Site& site, const Expr& reduce) {
  return Speller(derivation, site, reduce).spell();
}

}  // namespace tessel::check::derive
