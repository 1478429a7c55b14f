// Assignments: to variables, elements, parts of either, and tuples of targets.
#include <algorithm>

#include "front/check/arrays.h"
#include "front/check/conversions.h"
#include "front/check/effects.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/nests.h"
#include "front/check/operators.h"
#include "front/check/reduction_uses.h"
#include "front/check/statements.h"

namespace tessel::check {
namespace {

using Kind = Syntax::Kind;

const Syntax& name_in(const Syntax& target) {
  const bool is_part =
      target.kind == Kind::field || target.kind == Kind::subscript || target.is(Kind::binary, "@");
  return is_part ? name_in(target.operands[0]) : target;
}

void require_variable(const Context& context, const Expr& root, const Syntax& name) {
  const auto origin = root.op == Op::variable
                          ? std::optional(context.variables[VariableId(root.id)].origin)
                          : std::nullopt;
  if (origin == Origin::variable) return;
  const char* help = origin == Origin::constant ? "declare it with `var`"
                                                : "copy it into a `var`, and change that";
  Mistake mistake =
      Mistake("not-assignable", name.span, "`{}` cannot be changed", name.text).help(help);
  if (origin)
    throw std::move(mistake).see(context.program.variables[VariableId(root.id)].span,
                                 "it is declared here");
  throw mistake;
}

/// A variable, or an element of an array, under any number of fields and subscripts.
Expr check_target(Context& context, const Syntax& written) {
  const Syntax& name = name_in(written);
  if (name.kind != Kind::name)
    throw Mistake("not-assignable", written.span, "{} is not something that can be assigned to",
                  quote(context, written.span))
        .help("to compare, write `==`");
  Expr target = check_value(context, written);
  const Expr& root = root_of(target);
  if (root.op == Op::element)
    require_writable(context, ArrayId(root.id), name.span);
  else
    require_variable(context, root, name);
  return target;
}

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
void store_part(Context& context, const Nest& nest, Expr target, Expr value, Span span) {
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
  store(context, nest, std::move(target), std::move(value), span);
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

bool may_collide(const Context& context, const Nest& nest, const Expr& element) {
  return !std::ranges::all_of(nest.indices, [&](VariableId index) {
    return std::ranges::any_of(element.operands, [&](const Expr& subscript) {
      return separates(context, subscript, index);
    });
  });
}

/// `h[key] += v` is `h += sum[... per key](v)`, so that colliding updates all count.
void scatter(Context& context, const Nest& nest, Expr target, const std::string& operation,
             Expr value, Span span) {
  const bool adds = operation == "+" || operation == "-";
  if (target.op != Op::element || operation == "%")
    throw Mistake("colliding-update", span,
                  "several indices may update one element, and these updates cannot be combined")
        .help("`+=`, `-=` and `*=` on whole elements can; for others, use a reduction with `per`");
  const ArrayId array(target.id);
  Nest all;
  close_nest(context, all, context.arrays[array].region, span);
  if (value.type.is_number() == target.type.is_number())
    value = coerce(context, std::move(value), target.type, "this");
  Expr total =
      fold_with_library(context, adds ? "sum" : "product", nest, list(std::move(value)), span);
  make_keyed(context, total, std::move(target.operands), all);
  // Integers wrap, so a total may be narrowed before it is applied.
  if (total.type.is_integer() && target.type.is_integer())
    total = convert(context, std::move(total), target.type);
  Expr element = element_at(context, array, read_variables(context, all.indices), span);
  Expr updated = coerce(context, apply_binary(context, operation, element, std::move(total), span),
                        element.type, "this");
  store(context, all, std::move(element), std::move(updated), span);
}

void assign(Context& context, const Syntax& written, Expr target, const std::string& operation,
            Expr value, Span span) {
  const bool to_array = root_of(target).op == Op::element, parallel = !context.nests.empty();
  if (parallel && !to_array)
    throw Mistake("scalar-in-parallel", written.span,
                  "{} is one value, but this statement runs for each element",
                  quote(context, written.span))
        .help("to gather elements into one value, use a reduction: `total = sum[Grid](a)`");
  if (!operation.empty() && parallel && may_collide(context, context.nests.back(), root_of(target)))
    return scatter(context, context.nests.back(), std::move(target), operation, std::move(value),
                   span);
  const Span source = value.span;
  if (!operation.empty())
    value = with_span(apply_binary(context, operation, target, std::move(value), span), source);
  value = coerce(context, std::move(value), target.type,
                 fmt::format("a value for {}", quote(context, written.span)));
  if (parallel)
    return store_part(context, context.nests.back(), std::move(target), std::move(value), span);
  if (!to_array) return emit(context, tree::Assign{std::move(target), std::move(value)}, span);
  Nest once;
  close_nest(context, once, Region::whole(range(integer(0), integer(1))), span);
  store_part(context, once, std::move(target), std::move(value), span);
}

/// The targets of a tuple assignment, in the order written. `_` has none.
void collect_targets(Context& context, const Syntax& written, std::vector<Expr>& targets) {
  if (written.kind != Kind::tuple && !written.is(Kind::name, "_"))
    targets.push_back(check_target(context, written));
  if (written.kind == Kind::tuple)
    for (const Syntax& part : written.operands) collect_targets(context, part, targets);
}

/// All values are read before any target is written. A value is copied only if that requires it,
/// so `(previous, current) = (current, next)` on arrays costs two sweeps and no more.
Expr hold_where_needed(Context& context, const Syntax& written, const std::vector<Expr>& targets,
                       Expr value) {
  auto is_plain = [](const Syntax& target) {
    return target.kind == Kind::name && target.text != "_";
  };
  auto is_element = [](const Expr& target) { return target.op == Op::element; };
  if (value.op != Op::make_tuple || value.operands.size() != targets.size() ||
      !std::ranges::all_of(written.operands, is_plain) || !std::ranges::all_of(targets, is_element))
    return hold(context, std::move(value));
  for (std::size_t i = 1; i < targets.size(); ++i) {
    std::set<ArrayId> read;
    add_arrays_read(value.operands[i], read);
    auto overwrites = [&](const Expr& earlier) { return read.contains(ArrayId(earlier.id)); };
    if (std::any_of(targets.begin(), targets.begin() + i, overwrites))
      value.operands[i] = hold(context, std::move(value.operands[i]));
  }
  return value;
}

void assign_parts(Context& context, const Syntax& written, std::span<Expr>& targets,
                  const std::string& operation, Expr value, Span span) {
  if (written.is(Kind::name, "_")) return;
  if (written.kind != Kind::tuple) {
    assign(context, written, std::move(targets[0]), operation, std::move(value), span);
    targets = targets.subspan(1);
    return;
  }
  std::vector<Expr> fields = take_apart(context, written, std::move(value));
  for (std::size_t i = 0; i < fields.size(); ++i)
    assign_parts(context, written.operands[i], targets, operation, std::move(fields[i]), span);
}

}  // namespace

void require_writable(const Context& context, ArrayId array, Span span) {
  const auto access = context.arrays[array].access;
  if (access == ArrayFacts::Access::writable) return;
  throw Mistake("not-assignable", span, "{} cannot be changed", quote(context, span))
      .see(context.program.arrays[array].span, "it is declared here")
      .help(access == ArrayFacts::Access::parameter
                ? "to change the caller's array, write `inout` before the parameter"
                : "declare it with `var`");
}

void check_assign(Context& context, const syntax::Assign& statement, Span span) {
  // Without a prefix, the statement runs over the target's region if the target is a whole array.
  std::optional<Pushed<Nest>> nest;
  if (context.nests.empty()) nest.emplace(context.nests);
  std::vector<Expr> targets;
  collect_targets(context, statement.target, targets);
  if (nest && !(*nest)->region) nest.reset();
  Expr value = check_value(context, statement.value);
  if (statement.target.kind == Kind::tuple)
    value = hold_where_needed(context, statement.target, targets, std::move(value));
  std::span<Expr> rest = targets;
  assign_parts(context, statement.target, rest, statement.operation, std::move(value), span);
}

}  // namespace tessel::check
