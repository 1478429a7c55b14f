#include "front/check/derive/activity.h"

#include <algorithm>

#include "front/check/derive/sites.h"

namespace tessel::check::derive {
namespace {

bool is_level(Builtin function) {
  return function == Builtin::floor || function == Builtin::ceil || function == Builtin::trunc ||
         function == Builtin::round || function == Builtin::sign;
}

NameSet sources_of(const Stmt& statement) {
  NameSet sources;
  if (const auto* transform = std::get_if<tree::Transform>(&statement.node))
    sources.insert(transform->source);
  const auto add = [&](const Expr& expr) {
    for_each_source(expr, [&](const Expr& read) { sources.insert(Name::of(read)); });
  };
  if (const auto* assign = std::get_if<tree::Assign>(&statement.node))
    add(assign->value);
  else if (const auto* rows = std::get_if<tree::Assemble>(&statement.node))
    std::ranges::for_each(rows->row.operands, add);
  else
    for_each_expression(statement, add);
  return sources;
}

/// A number that goes through text would lose its derivative without a sign.
void refuse_numbers_in_text(const Derivation& derivation, const Block& code) {
  const Context& context = derivation.context;
  std::optional<Span> spelled;
  bool is_parsed = false;
  for_each_statement(code, [&](const Stmt& statement) {
    const auto* ask = std::get_if<tree::Ask>(&statement.node);
    if (!ask) return;
    if (derivation.varied.contains(ask->variable)) spelled = statement.span;
    is_parsed |= derivation.useful.contains(ask->variable) &&
                 has_floats(context.program.variables[ask->variable].type);
  });
  if (spelled && is_parsed)
    refuse(derivation, *spelled, "it puts a number into text, and takes one from text",
           "keep the number as it is");
}

/// As that of `border like(x)` is: see `border_of`.
bool is_another_border(Context& context, const Expr& value) {
  if (value.op != Op::element) return false;
  const ArrayFacts facts = context.arrays[ArrayId(value.id)];
  const Expr& first = value.operands[0];
  return facts.border.kind == Border::constant && first.builtin == Builtin::range_end &&
         value_numbers(context, first.operands[0])[0] == facts.numbers[0];
}

void require_covered(const Derivation& derivation, const Stmt& statement) {
  if (const auto target = target_of(statement); !target || !is_active(derivation, *target)) return;
  const auto* declare = std::get_if<tree::DeclareArray>(&statement.node);
  if (declare && declare->border_value && is_varied(derivation, *declare->border_value) &&
      !is_another_border(derivation.context, *declare->border_value))
    refuse(derivation, statement.span, "this border depends on its argument",
           "test for the edge, as in `if i == 0 then edge else u@-1`");
  if (const auto* rows = std::get_if<tree::Assemble>(&statement.node))
    for (const Name source : sources_of(statement))
      if (derivation.varied.contains(source)) refuse_extern(derivation, rows->row);
}

}  // namespace

void refuse_extern(const Derivation& derivation, const Expr& call) {
  refuse(derivation, call.span, "this gives an `extern fn` what depends on its argument",
         "write that function in Tessel");
}

void find_activity(Derivation& derivation, const Block& code) {
  std::multimap<Name, Name> forwards, backwards;
  for_each_statement(code, [&](const Stmt& statement) {
    if (const auto target = target_of(statement))
      for (const Name source : sources_of(statement)) {
        forwards.emplace(source, *target);
        backwards.emplace(*target, source);
      }
  });
  const auto spread = [](const std::multimap<Name, Name>& edges, NameSet& reached) {
    std::vector<Name> open;
    for (const auto& [from, to] : edges)
      if (reached.contains(from) && reached.insert(to).second) open.push_back(to);
    while (!open.empty()) {
      const auto [first, end] = edges.equal_range(open.back());
      open.pop_back();
      for (auto edge = first; edge != end; ++edge)
        if (reached.insert(edge->second).second) open.push_back(edge->second);
    }
  };
  spread(forwards, derivation.varied);
  spread(backwards, derivation.useful);
  refuse_numbers_in_text(derivation, code);
  for_each_statement(code, [&](const Stmt& statement) { require_covered(derivation, statement); });
}

bool is_active(const Derivation& derivation, Name name) {
  return derivation.varied.contains(name) && derivation.useful.contains(name);
}

bool is_active(const Derivation& derivation, const Stmt& code) {
  bool found = false;
  for_each_statement(code, [&](const Stmt& statement) {
    const auto target = target_of(statement);
    found |= target && is_active(derivation, *target);
  });
  return found;
}

bool is_varied(const Derivation& derivation, const Expr& expr) {
  bool found = false;
  for_each_source(expr,
                  [&](const Expr& read) { found |= derivation.varied.contains(Name::of(read)); });
  return found;
}

void for_each_source(const Expr& expr, const std::function<void(const Expr&)>& visit) {
  if (!has_floats(expr.type) || is_level(expr.builtin)) return;
  if (expr.op == Op::variable || expr.op == Op::element) return visit(expr);
  if (expr.builtin == Builtin::after) return for_each_source(expr.operands.back(), visit);
  for_each_child(expr, [&](const Expr& child) { for_each_source(child, visit); });
}

Name adjoint_of(Derivation& derivation, Name name) {
  Context& context = derivation.context;
  if (const auto known = derivation.adjoints.find(name); known != derivation.adjoints.end())
    return known->second;
  const auto called = [](const std::string& text) {
    return text.empty() ? text : "the adjoint of " + text;
  };
  Name adjoint = name;
  if (name.is_array) {
    const tree::Array array = context.program.arrays[name.array()];
    const Type type = adjoint_type(array.element);
    // Left to the compiler, an adjoint that only a few scatters fill would be taken for a matrix.
    const Storage storage = array.storage == Storage::sparse ? Storage::automatic : Storage::dense;
    adjoint = array_like(derivation,
                         {called(array.name), type, array.rank, array.factors, storage, array.span},
                         box_of(derivation, name.array()), {Border::constant, zero(type)});
  } else {
    const tree::Variable variable = context.program.variables[name.variable()];
    adjoint = new_variable(context, {called(variable.name), variable.span},
                           adjoint_type(variable.type), Origin::variable);
  }
  derivation.adjoints.emplace(name, adjoint);
  return adjoint;
}

Expr adjoint_place(Derivation& derivation, Expr place) {
  place.type = adjoint_type(place.type);
  place.update = Combine::none;
  place.span = derivation.place;
  if (place.op == Op::variable || place.op == Op::element)
    place.id = adjoint_of(derivation, Name::of(place)).id;
  else
    place.operands[0] = adjoint_place(derivation, std::move(place.operands[0]));
  return place;
}

}  // namespace tessel::check::derive
