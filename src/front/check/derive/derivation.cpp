#include "front/check/derive/derivation.h"

#include <algorithm>

#include "front/check/effects.h"

namespace tessel::check::derive {

Name Name::of(const Expr& place) {
  const Expr& root = root_of(place);
  return root.op == Op::element ? Name(ArrayId(root.id)) : Name(VariableId(root.id));
}

NameSet in_both(const NameSet& one, const NameSet& other) {
  NameSet common;
  std::ranges::set_intersection(one, other, std::inserter(common, common.end()));
  return common;
}

Span users_span(const Derivation& derivation, Span span) {
  const bool is_users =
      span.begin != span.end && !derivation.context.program.sources[span.file].library;
  return is_users ? span : derivation.place;
}

void refuse(const Derivation& derivation, Span span, const std::string& why, std::string cure) {
  throw Mistake("no-derivative", users_span(derivation, span), "{} cannot be derived, since {}",
                derivation.subject, why)
      .help(std::move(cure));
}

Uses::Uses(const Context& context, std::span<const Stmt> code) {
  NameSet own;
  for (const Stmt& outermost : code) {
    if (const auto name = declared_by(outermost)) declared.insert(*name);
    for_each_statement(outermost, [&](const Stmt& statement) {
      add_reads(context, statement, read);
      if (const auto name = target_of(statement)) written.insert(*name);
      if (const auto name = declared_by(statement)) own.insert(*name);
      if (const auto* loop = std::get_if<tree::Loop>(&statement.node); loop && loop->counter)
        own.insert(loop->counter->variable);
    });
  }
  for (const Name name : own) {
    read.erase(name);
    written.erase(name);
  }
}

void add_reads(const Context& context, const Expr& expr, NameSet& names) {
  if (expr.op == Op::element ||
      (expr.op == Op::variable && context.variables[VariableId(expr.id)].origin != Origin::index))
    names.insert(Name::of(expr));
  for_each_child(expr, [&](const Expr& child) { add_reads(context, child, names); });
}

void add_reads(const Context& context, const Stmt& statement, NameSet& names) {
  if (const auto* assign = std::get_if<tree::Assign>(&statement.node)) {
    for (const Expr* part = &assign->target; part->op != Op::variable; part = part->operands.data())
      if (part->op == Op::small_element) add_reads(context, part->operands[1], names);
    return add_reads(context, assign->value, names);
  }
  if (const auto* transform = std::get_if<tree::Transform>(&statement.node))
    names.insert(transform->source);
  if (const auto* write = std::get_if<tree::Write>(&statement.node)) names.insert(write->array);
  for_each_expression(statement, [&](const Expr& expr) { add_reads(context, expr, names); });
}

std::optional<Name> declared_by(const Stmt& statement) {
  if (const auto* declare = std::get_if<tree::Declare>(&statement.node)) return declare->variable;
  if (const auto* declare = std::get_if<tree::DeclareArray>(&statement.node)) return declare->array;
  if (const auto* ask = std::get_if<tree::Ask>(&statement.node)) return ask->variable;
  return std::nullopt;
}

std::optional<Name> target_of(const Stmt& statement) {
  if (const auto* assign = std::get_if<tree::Assign>(&statement.node))
    return Name::of(assign->target);
  if (const auto* store = std::get_if<tree::Parallel>(&statement.node)) return store->array;
  if (const auto* rows = std::get_if<tree::Assemble>(&statement.node)) return rows->array;
  if (const auto* transform = std::get_if<tree::Transform>(&statement.node))
    return transform->array;
  if (const auto* read = std::get_if<tree::Read>(&statement.node)) return read->array;
  return declared_by(statement);
}

bool overwrites(Context& context, const Stmt& statement) {
  if (const auto* assign = std::get_if<tree::Assign>(&statement.node))
    return assign->target.op == Op::variable;
  const auto* store = std::get_if<tree::Parallel>(&statement.node);
  if (!store) return true;
  const auto is_index = [](const Expr& subscript, VariableId index) {
    return subscript.op == Op::variable && subscript.id == index.value;
  };
  return store->domain.mask.empty() &&
         std::ranges::equal(store->subscripts, store->domain.indices, is_index) &&
         value_numbers(context, store->domain.region) == context.arrays[store->array].numbers;
}

bool is_constant(const Context& context, VariableId variable) {
  const Origin origin = context.variables[variable].origin;
  return origin != Origin::variable && origin != Origin::tunable;
}

bool is_evidently_equal(Context& context, const Expr& region, const Expr& other) {
  return value_numbers(context, region) == value_numbers(context, other);
}

bool is_harmless(const Expr& expr) {
  return !find_expr(expr, [](const Expr& part) {
    return part.op == Op::element || part.op == Op::reduce || part.op == Op::call ||
           part.op == Op::extern_call || part.op == Op::within || part.op == Op::nonzero;
  });
}

bool names(const Expr& expr, VariableId variable) {
  return find_expr(
      expr, [&](const Expr& part) { return part.op == Op::variable && part.id == variable.value; });
}

std::optional<std::int64_t> written_count(const Context& context, const Expr& range) {
  constexpr std::int64_t kFar = std::int64_t(1) << 40;
  const Expr origin = origin_of_range(context, range);
  if (origin.op != Op::range) return std::nullopt;
  const auto low = written_constant(context, origin.operands[0]),
             high = written_constant(context, origin.operands[1]);
  if (!low || !high || *low < -kFar || *low > kFar || *high < -kFar || *high > kFar)
    return std::nullopt;
  return std::max<std::int64_t>(*high - *low, 0);
}

}  // namespace tessel::check::derive
