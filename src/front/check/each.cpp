#include "front/check/each.h"

#include "front/check/effects.h"
#include "front/check/expressions.h"
#include "front/check/statements.h"

namespace tessel::check {
namespace {

void mark(Expr& place, Combine combine) {
  if (&root_of(place) == &place)
    place.update = combine;
  else
    mark(place.operands[0], combine);
}

Combine combine_of(const Expr& value) {
  if (value.op == Op::add || value.op == Op::subtract) return Combine::add;
  if (value.op == Op::multiply) return Combine::multiply;
  if (value.builtin == Builtin::min || value.op == Op::logical_and) return Combine::min;
  if (value.builtin == Builtin::max || value.op == Op::logical_or) return Combine::max;
  return Combine::none;
}

bool widens(const Expr& expr) {
  return expr.op == Op::convert && size_of(expr.type) >= size_of(expr.operands[0].type) &&
         expr.type.is_integer() == expr.operands[0].type.is_integer();
}

/// The read of the target among the terms of `value`, as in `a + x - b` or `max(a, b, x)`.
Expr* find_term(Expr& value, const Expr& target, Combine combine) {
  if (reads_alike(value, target)) return &value;
  if (widens(value)) return find_term(value.operands[0], target, combine);
  if (combine_of(value) != combine) return nullptr;
  Expr* const left = find_term(value.operands[0], target, combine);
  return left || value.op == Op::subtract ? left : find_term(value.operands[1], target, combine);
}

/// A `continue` only ends its own member.
void refuse_ways_out(const tree::Block& block, bool is_in_inner_loop) {
  for (const tree::Stmt& statement : block) {
    if (std::holds_alternative<tree::Return>(statement.node) ||
        (std::holds_alternative<tree::Break>(statement.node) && !is_in_inner_loop))
      throw Mistake("misplaced", statement.span, "one member of an `each` cannot end the others")
          .note("the members run at the same time")
          .help("`continue` ends this member alone");
    if (const auto* loop = std::get_if<tree::Loop>(&statement.node))
      refuse_ways_out(loop->body, true);
    if (const auto* branch = std::get_if<tree::If>(&statement.node)) {
      refuse_ways_out(branch->then, is_in_inner_loop);
      refuse_ways_out(branch->otherwise, is_in_inner_loop);
    }
  }
}

Expr check_tiles(Context& context, const Syntax& written) {
  constexpr std::int64_t kTooMany = 100'000;
  Expr tiles = check_integer(context, written);
  require_uniform(context, tiles, "a number of tiles");
  return within(std::move(tiles), integer(1), integer(kTooMany),
                "a member cannot have this number of tiles", written.span);
}

}  // namespace

void check_each(Context& context, const syntax::Loop& written, Span span) {
  if (!context.domains.empty())
    throw Mistake("misplaced", span, "an `each` cannot stand under a prefix")
        .help("put the prefix inside it, or write `for`");
  syntax::Loop plain = written;
  plain.each = false;
  const std::size_t failures = context.failures;
  std::optional<Expr> tiles;
  if (written.tiles) attempt(context, span, [&] { tiles = check_tiles(context, *written.tiles); });
  check_loop(context, plain, span);
  if (context.failures != failures) return;
  auto& loop = std::get<tree::Loop>(context.out->back().node);
  refuse_ways_out(loop.body, false);
  loop.members.emplace().tiles = std::move(tiles);
}

void mark_update(Expr& target, std::optional<Operator> op, Expr& value) {
  if (op == Operator::add || op == Operator::subtract) return mark(target, Combine::add);
  if (op == Operator::multiply) return mark(target, Combine::multiply);
  const Combine combine = combine_of(value);
  if (op || combine == Combine::none) return;
  if (Expr* const read = find_term(value, target, combine)) {
    mark(*read, combine);
    mark(target, combine);
  }
}

Combine only_update_of(const tree::Block& code, ArrayId array) {
  std::set<Combine> ways;
  for_each_statement(code, [&](const tree::Stmt& statement) {
    const auto* store = std::get_if<tree::Parallel>(&statement.node);
    if (store && store->array == array) ways.insert(store->update);
  });
  if (ways.size() != 1) return Combine::none;
  const auto is_other_read = [&](const Expr& expr) {
    return expr.op == Op::element && expr.id == array.value && expr.update != *ways.begin();
  };
  return any_expr(code, is_other_read) ? Combine::none : *ways.begin();
}

}  // namespace tessel::check
