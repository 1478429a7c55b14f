#include "front/check/places.h"

#include <algorithm>

#include "front/check/arrays.h"
#include "front/check/effects.h"
#include "front/check/expressions.h"
#include "front/check/names.h"
#include "front/check/statements.h"

namespace tessel::check {
namespace {

using Kind = Syntax::Kind;

const Syntax& require_place(const Context& context, const Syntax& written, const char* help) {
  if (const Syntax* name = name_of_place(context, written)) return *name;
  throw Mistake("not-assignable", written.span, "{} is not something that can be assigned to",
                quote(context, written.span))
      .help(help);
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

bool is_part(const Expr& place) { return &root_of(place) != &place; }

/// From the variable or element to the place itself.
std::vector<const Expr*> path_to(const Expr& place) {
  if (!is_part(place)) return {&place};
  std::vector<const Expr*> path = path_to(place.operands[0]);
  path.push_back(&place);
  return path;
}

/// Whether one is the other or a part of it, if subscripts are the same when `equal` says so.
bool overlap_if(const Expr& one, const Expr& other,
                const std::function<bool(const Expr&, const Expr&)>& equal) {
  auto same_step = [&](const Expr* x, const Expr* y) {
    return x->op == y->op && x->id == y->id &&
           std::ranges::equal(std::span(x->operands).subspan(is_part(*x)),
                              std::span(y->operands).subspan(is_part(*y)), equal);
  };
  const auto first = path_to(one), second = path_to(other);
  const auto [x, y] = std::ranges::mismatch(first, second, same_step);
  return x == first.end() || y == second.end();
}

}  // namespace

const Syntax* name_of_place(const Context& context, const Syntax& written) {
  if (written.kind == Kind::field || written.kind == Kind::subscript ||
      written.op == Operator::shift)
    return name_of_place(context, written.operands[0]);
  if (written.kind == Kind::call && written.operands.size() > 1 &&
      written.operands[0].is_name("reshape") &&
      is_builtin(context, written.operands[0], NameKind::callable))
    return name_of_place(context, written.operands[1]);
  return written.kind == Kind::name ? &written : nullptr;
}

bool is_writable(const Context& context, ArrayId array) {
  return context.arrays[array].access == ArrayFacts::Access::writable;
}

bool is_changeable(const Context& context, const Expr& value) {
  const Expr& root = root_of(value);
  if (root.op == Op::element) return is_writable(context, ArrayId(root.id));
  return root.op == Op::variable &&
         context.variables[VariableId(root.id)].origin == Origin::variable;
}

void require_writable(const Context& context, ArrayId array, Span span) {
  if (is_writable(context, array)) return;
  if (context.program.arrays[array].name.empty())
    throw Mistake("not-assignable", span, "this would change a copy of {}", quote(context, span))
        .help("reshape the array itself, and then pick its part: `reshape(model, Flat).vp = x`");
  throw Mistake("not-assignable", span, "{} cannot be changed", quote(context, span))
      .see(context.program.arrays[array].span, "it is declared here")
      .help(context.arrays[array].access == ArrayFacts::Access::parameter
                ? "to change the caller's array, write `inout` before the parameter"
                : "declare it with `var`");
}

ArrayView check_array_place(Context& context, const Syntax& written) {
  const ArrayView array = as_array(context, check_entity(context, written), written.span);
  require_place(context, written, "name a `var` array");
  require_writable(context, array.id, written.span);
  return array;
}

Expr check_place(Context& context, const Syntax& written) {
  const Syntax& name = require_place(context, written, "to compare, write `==`");
  Expr target = as_target(context, check_value(context, written));
  if (written.kind == Kind::subscript && target.op == Op::select &&
      reads_alike(target.operands[1], target.operands[2]))
    target = Expr(target.operands[1]);  // `x[i]`, for a field that is a number.
  const Expr& root = root_of(target);
  if (written.kind == Kind::subscript && root.op != Op::element && root.op != Op::variable &&
      root.type.is_composite())
    throw Mistake("not-assignable", written.span, "a slice cannot be assigned to")
        .help("put its region before the statement: `[j in 0..4] a[i, j] = row[j]`");
  if (root.op == Op::element)
    require_writable(context, ArrayId(root.id), name.span);
  else
    require_variable(context, root, name);
  return target;
}

void hold_subscripts(Context& context, Expr& place, const std::function<bool(const Expr&)>& test) {
  if (is_part(place)) hold_subscripts(context, place.operands[0], test);
  for (Expr& subscript : std::span(place.operands).subspan(is_part(place)))
    if (test(subscript)) subscript = hold(context, std::move(subscript));
}

bool overlap(Context& context, const Expr& one, const Expr& other) {
  return overlap_if(one, other, [&](const Expr& x, const Expr& y) {
    return reads_alike(x, y) || value_numbers(context, x) == value_numbers(context, y);
  });
}

bool may_overlap(const Expr& one, const Expr& other) {
  return overlap_if(one, other, [](const Expr& x, const Expr& y) {
    return !integer_literal(x) || !integer_literal(y) || integer_literal(x) == integer_literal(y);
  });
}

}  // namespace tessel::check
