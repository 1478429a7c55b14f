#include "front/check/stores.h"

#include <algorithm>

#include "front/check/arrays.h"
#include "front/check/conversions.h"
#include "front/check/domains.h"
#include "front/check/effects.h"
#include "front/check/facts.h"
#include "front/check/kept_states.h"
#include "front/check/operators.h"
#include "front/check/reduction_uses.h"
#include "front/check/regions.h"

namespace tessel::check {
namespace {

Expr with_element(Context& context, Expr small, Expr subscript, Expr value) {
  auto replace = [&](std::vector<Expr> parts) {
    const Span span = parts[0].span;
    Expr copy = define(context, {"", span}, std::move(parts[0]), Origin::variable);
    emit(context, tree::Assign{element_of(copy, std::move(parts[1])), std::move(parts[2])}, span);
    return copy;
  };
  return share(context, list(std::move(small), std::move(subscript), std::move(value)), replace,
               true);
}

/// Arrays are stored a whole element at a time, so the rest of the element is stored again.
void store_part(Context& context, const Domain& domain, Expr target, Expr value, Span span) {
  while (target.op != Op::element) {
    Expr whole = std::move(target.operands[0]);
    if (target.op == Op::field) {
      std::vector<Expr> fields = spread(context, whole);
      fields[target.id] = std::move(value);
      value = make(Op::make_tuple, whole.type, std::move(fields));
    } else {
      value = with_element(context, whole, std::move(target.operands[1]), std::move(value));
    }
    target = std::move(whole);
  }
  store(context, domain, std::move(target), std::move(value), span);
}

/// Whether `subscript` differs for every two values of `index`, and uses no other index.
bool separates(const Context& context, const Expr& subscript, VariableId index) {
  if (subscript.op == Op::variable) return subscript.id == index.value;
  if (subscript.op == Op::negate) return separates(context, subscript.operands[0], index);
  if (subscript.op != Op::add && subscript.op != Op::subtract && subscript.op != Op::multiply)
    return false;
  for (int side : {0, 1}) {
    const Expr& other = subscript.operands[1 - side];
    const bool harmless = subscript.op == Op::multiply ? integer_literal(other).value_or(0) != 0
                                                       : !find_free_index(context, other);
    if (harmless && separates(context, subscript.operands[side], index)) return true;
  }
  return false;
}

/// `term`, in the type in which it meets the `target`, or a field of it. Only totals are narrowed.
Expr meet_target(Context& context, const Expr& term, const Type& target, std::string_view what) {
  const bool suits = converts_implicitly(term.type, target);
  return coerce(context, term, suits ? *common_type({Op::variable, target}, term) : target, what);
}

Expr copy_to_fields(Context& context, const Expr& number, const Type& type, std::string_view what) {
  spend(context, node_count(number), number.span);
  if (!type.is_composite()) return meet_target(context, number, type, what);
  Expr whole{type.kind == Type::Kind::small ? Op::fill_small : Op::make_tuple, type, number.span};
  whole.type.name.clear();
  for (Type& part : whole.type.fields)
    part = whole.operands.emplace_back(copy_to_fields(context, number, part, what)).type;
  return whole;
}

/// A number that goes to every field of the composite `type`. One copy serves a small array.
Expr for_every_field(Context& context, const Expr& number, const Type& type,
                     std::string_view what) {
  const Type* element = &type;
  while (element->kind == Type::Kind::small) element = &element->fields[0];
  return copy_to_fields(context, number, element->is_composite() ? type : *element, what);
}

/// `h[key] += v` is `h += sum[... per key](v)`, so that colliding updates all count.
void scatter(Context& context, const Domain& domain, Expr target, Expr value,
             const Update& update) {
  const auto& [op, what, span] = update;
  const bool adds = op == Operator::add || op == Operator::subtract;
  if (op != Operator::add) refuse_state(target, "be an operand of this");
  if (op == Operator::remainder)
    throw Mistake("colliding-update", span,
                  "several indices may update one element, and these updates cannot be combined")
        .help("`+=`, `-=`, `*=` and `/=` can; for others, use a reduction with `per`");
  const ArrayId array(target.id);
  Domain all;
  close_domain(context, all, context.arrays[array].region, span);
  if (op == Operator::add && holds_state(target.type)) {
    Expr taken = state_of_all(context, target.type, domain, std::move(value), span);
    make_keyed(context, taken, target.operands, all);
    const Expr element = element_at(context, array, all, span);
    return store(context, all, element, take_into(context, element, std::move(taken), span), span);
  }
  if (value.type.is_number() && target.type.is_composite())
    value = for_every_field(context, value, target.type, what);
  else if (value.type.is_number() || !target.type.is_number())
    value = meet_target(context, value, target.type, what);
  Expr total =
      fold_with_library(context, adds ? "sum" : "product", domain, list(std::move(value)), span);
  make_keyed(context, total, target.operands, all);
  // Integers wrap, so a total may be narrowed before it is applied.
  if (total.type.is_integer() && target.type.is_integer())
    total = convert(context, std::move(total), target.type);
  Expr element = element_at(context, array, all, span);
  element.update = target.update;
  // A complex infinity times 1 has a NaN in it, which must not reach an element that no index
  // updates.
  auto unless_one = [&](std::vector<Expr> parts) {
    Expr is_one = compare(Op::equal, parts[1], convert(context, integer(1), parts[1].type));
    return select(std::move(is_one), parts[0], new_value(context, parts[0], parts[1], update));
  };
  Expr updated = !adds && target.type.is_complex()
                     ? share(context, list(element, std::move(total)), unless_one)
                     : new_value(context, element, std::move(total), update);
  store(context, all, std::move(element), std::move(updated), span);
  auto& stored = std::get<tree::Parallel>(context.out->back().node);
  stored.adds_by_key = adds && target.type.is_number();
  stored.updated_keys = std::move(target.operands);
}

/// The small arrays' subscripts on the way from an element to `target`, outermost first.
std::vector<const Expr*> small_steps(const Expr& target) {
  if (target.op == Op::element) return {};
  std::vector<const Expr*> steps = small_steps(target.operands[0]);
  if (target.op == Op::small_element) steps.push_back(&target);
  return steps;
}

/// The component of `whole` that is reached as `target` is, but with other subscripts.
Expr same_component(const Expr& target, Expr whole, std::span<const Expr> subscripts) {
  if (target.op == Op::element) return whole;
  if (target.op == Op::field)
    return field_of(same_component(target.operands[0], std::move(whole), subscripts), target.id);
  return element_of(
      same_component(target.operands[0], std::move(whole), subscripts.first(subscripts.size() - 1)),
      subscripts.back());
}

/// `whole`, with every component that is like `target` taken from `row`, which has them in the
/// row-major order of `shape`.
Expr with_components(Context& context, const Expr& target, Expr whole, Expr row, const Expr& shape,
                     Span span) {
  auto replace = [&](std::vector<Expr> parts) {
    Expr copy = define(context, {"", span}, std::move(parts[0]), Origin::variable);
    const auto trip = [&](const Expr& position) {
      Expr component = same_component(target, copy, unflatten(context, shape, position));
      emit(context, tree::Assign{std::move(component), element_of(parts[1], position)}, span);
    };
    emit_loop(context, parts[1].type.length, trip, span);
    return copy;
  };
  return share(context, list(std::move(whole), std::move(row)), replace, true);
}

/// Indices that reach one element may each change another component of it. So the components are
/// made the elements of an array with a dimension more for each subscript, and put back afterwards.
void store_by_component(Context& context, const Domain& domain, const Expr& target, Expr value,
                        const Update& update) {
  const Span span = update.span;
  const ArrayId array(root_of(target).id);
  const Region region = context.arrays[array].region;
  std::vector<Expr> subscripts = root_of(target).operands, ranges;
  std::vector<Region> factors = {region};
  std::int64_t count = 1;
  for (const Expr* step : small_steps(target)) {
    subscripts.push_back(step->operands[1]);
    count *= step->operands[0].type.length;
    ranges.push_back(range(integer(0), integer(step->operands[0].type.length)));
    factors.push_back(Region::whole(ranges.back()));
  }

  Domain all;
  close_domain(context, all, multiply_regions(std::move(factors), span), span);
  const std::vector<Expr> at = read_variables(context, all.indices);
  Expr old = element_at(context, array, {at.begin(), at.begin() + region.rank()}, span);
  old.update = root_of(target).update;
  Expr components = store_hidden(context, all, {context.program.arrays[array].name, span},
                                 same_component(target, std::move(old), at));
  components.operands = std::move(subscripts);
  store_to(context, domain, components, std::move(value), update);

  Domain each, within;
  close_domain(context, each, region, span);
  components.operands = read_variables(context, each.indices);
  Expr element = element_at(context, array, components.operands, span);
  element.update = root_of(target).update;
  if (ranges.empty())
    return store_part(context, each, same_component(target, element, {}), components, span);
  const Expr shape = product(std::move(ranges));
  close_domain(context, within, Region::whole(shape), span);
  for (VariableId index : within.indices)
    components.operands.push_back(read_variable(context, index));
  Expr row = fold_with_library(context, "in_order", within, list(integer(count), components), span);
  store(context, each, element,
        with_components(context, target, element, std::move(row), shape, span), span);
}

}  // namespace

bool may_collide(const Context& context, const Domain& domain, const Expr& element) {
  return !std::ranges::all_of(domain.indices, [&](VariableId index) {
    return std::ranges::any_of(element.operands, [&](const Expr& subscript) {
      return separates(context, subscript, index);
    });
  });
}

Expr new_value(Context& context, const Expr& target, Expr value, const Update& update) {
  const Span source = value.span;
  if (update.op)
    value =
        with_span(apply_binary(context, *update.op, target, std::move(value), update.span), source);
  return coerce(context, std::move(value), target.type, update.what);
}

void store_to(Context& context, const Domain& domain, Expr target, Expr value,
              const Update& update) {
  const Expr& element = root_of(target);
  const bool is_parallel = !context.domains.empty();
  if (is_parallel && may_collide(context, domain, element)) {
    const bool components_differ = std::ranges::any_of(small_steps(target), [&](const Expr* step) {
      return find_free_index(context, step->operands[1]) != nullptr;
    });
    if (&element != &target && (components_differ || update.op))
      return store_by_component(context, domain, target, std::move(value), update);
    if (update.op) return scatter(context, domain, std::move(target), std::move(value), update);
  }
  value = new_value(context, target, std::move(value), update);
  store_part(context, domain, std::move(target), std::move(value), update.span);
}

}  // namespace tessel::check
