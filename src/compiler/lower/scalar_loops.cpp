// A loop that touches no array could be one kernel, but nothing is saved while a kernel runs. So
// one that may be long is strip-mined, and offers a save after each strip:
//
//   repeat { goes_on = false; left = 1024
//            while more { if left <= 0 { goes_on = true; break }; left -= 1; TRIP }
//            if not goes_on { exit } }
#include "base/thresholds.h"
#include "compiler/ir/effects.h"
#include "compiler/lower/statements.h"

namespace tessel::lower {
namespace {

Expr negation(Expr condition) {
  return apply(Op::logical_not, Type::boolean(), {std::move(condition)});
}

std::int64_t trips_of_a_strip(const Program& program, const tree::Block& loop) {
  EffectAnalysis effects(program);
  bool calls_a_loop = false;
  walk(loop, [&](const Expr& part) {
    calls_a_loop |= part.op == Op::call && effects.of(tree::FunctionId(part.id)).may_not_end;
  });
  return threshold<std::int64_t>(calls_a_loop ? 16 : 1024, 3);
}

}  // namespace

Effects StatementLowering::effects_of_scalar_code(tree::Stmt code) {
  rename(code);
  return EffectAnalysis(builder_.program).of(code);
}

bool StatementLowering::holds_long_loop(const tree::Stmt& scalar_code) {
  bool found = false;
  for_each_statement(scalar_code, [&](const tree::Stmt& stmt) {
    // The library's are over small arrays.
    found = found || (std::holds_alternative<tree::Loop>(stmt.node) &&
                      !source_.sources[stmt.span.file].library &&
                      effects_of_scalar_code(stmt).may_do_harm());
  });
  return found;
}

void StatementLowering::lower_scalar_loop(const tree::Stmt& stmt, const tree::Loop& source) {
  constexpr std::int64_t kFewTrips = 1000, kManyTrips = 1'000'000;
  const Expr range = source.counter ? range_of(stmt, source) : Expr();
  const std::optional<kernel::Range> known = known_trips(source);
  const bool runs_once = builder_.loop_depth == 0;
  // Each trip may then be long, and steps cost little.
  if ((runs_once && known && known->count <= kFewTrips) ||
      effects_of_scalar_code(stmt).calls_extern)
    return lower_trips(stmt, source, range);

  const auto variable = [&](const Expr& start) {
    const VariableId id = builder_.new_local("", start.type);
    builder_.declare(id, start, /*constant=*/false);
    return builder_.read(id);
  };
  const auto at = [&](auto node) { return tree::Stmt{std::move(node), stmt.span}; };
  const auto is_less = [](const Expr& low, const Expr& high) {
    return apply(Op::less, Type::boolean(), {low, high});
  };
  const Expr left = variable(integer(0)), goes_on = variable(boolean(false));

  tree::Stmt strip = stmt;
  rename(strip);
  for_each_statement(strip, [&](tree::Stmt& inner) {
    if (auto* loop = std::get_if<tree::Loop>(&inner.node))
      loop->body.insert(loop->body.begin(), at(tree::Assign{left, add(left, integer(-1))}));
  });
  auto& loop = std::get<tree::Loop>(strip.node);
  tree::Block head{at(tree::If{is_less(left, integer(1)),
                               {at(tree::Assign{goes_on, boolean(true)}), at(tree::Break{})},
                               {}})};
  Expr more = boolean(true);
  if (const auto counter = std::exchange(loop.counter, std::nullopt)) {
    const Expr trips = variable(integer(0)), next = add(trips, integer(1));
    const Expr count = builtin(Builtin::range_count, Type::integer(), {range});
    const Expr position =
        counter->downward ? apply(Op::subtract, Type::integer(), {count, next}) : trips;
    head.push_back(at(tree::Declare{
        counter->variable, builtin(Builtin::range_index, Type::integer(), {range, position})}));
    head.push_back(at(tree::Assign{trips, next}));
    more = is_less(trips, count);
  }
  if (const auto condition = std::exchange(loop.condition, more))
    head.push_back(at(tree::If{negation(*condition), {at(tree::Break{})}, {}}));
  loop.body.insert(loop.body.begin(), head.begin(), head.end());

  const Label after = builder_.new_label();
  scope(after, [&] {
    Block body = builder_.collect([&] {
      builder_.assign(VariableId(left.id), integer(trips_of_a_strip(builder_.program, {strip})));
      builder_.assign(VariableId(goes_on.id), boolean(false));
      builder_.emit(Scalar{strip});
      exit_unless(goes_on, after);
    });
    builder_.emit(Repeat{.body = std::move(body),
                         .offer = offer_of_a_save(),
                         .may_be_long = runs_once || (known && known->count >= kManyTrips)});
  });
}

}  // namespace tessel::lower
