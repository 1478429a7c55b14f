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
  constexpr std::int64_t kFewTrips = 1000;
  const Expr range = source.counter ? range_of(stmt, source) : Expr();
  const std::optional<kernel::Range> known = known_trips(source);
  const bool runs_once = builder_.loop_depth == 0;
  // Each trip may then be long, and steps cost little.
  if ((runs_once && known && known->count <= kFewTrips) ||
      effects_of_scalar_code(stmt).calls_extern)
    return lower_trips(stmt, source, range);
  const auto may_be_long = [&](const tree::Stmt& inner) { return holds_long_loop(inner); };
  if (!runs_once || !source.counter || std::ranges::none_of(source.body, may_be_long))
    return lower_strips(stmt, source, range);

  // The same holds of a nest, once its range is known. So many long trips would take months.
  constexpr std::int64_t kMostLongTrips = 100'000;
  const Expr count = builtin(Builtin::range_count, Type::integer(), {range});
  const VariableId are_many =
      builder_.hold(apply(Op::less, Type::boolean(), {integer(kMostLongTrips), count}));
  builder_.emit(If{are_many, builder_.collect([&] { lower_strips(stmt, source, range); }),
                   builder_.collect([&] { lower_trips(stmt, source, range); })});
}

void StatementLowering::lower_strips(const tree::Stmt& stmt, const tree::Loop& source,
                                     const Expr& range) {
  constexpr std::int64_t kManyTrips = 1'000'000;
  const std::optional<kernel::Range> known = known_trips(source);
  const bool runs_once = builder_.loop_depth == 0;
  const auto variable = [&](const Expr& start) {
    const VariableId id = builder_.new_local("", start.type);
    builder_.declare(id, start, /*constant=*/false);
    return builder_.read(id);
  };
  const auto at = [&](auto node) { return tree::Stmt{std::move(node), stmt.span}; };
  const auto is_less = [](const Expr& low, const Expr& high) {
    return apply(Op::less, Type::boolean(), {low, high});
  };
  const auto local = [&] { return builder_.read(builder_.new_local("", Type::integer())); };
  const auto stop_if = [&](Expr condition, tree::Block first = {}) {
    first.push_back(at(tree::Break{}));
    return at(tree::If{std::move(condition), std::move(first), {}});
  };
  // The kernel counts in locals, which can stay in registers.
  const Expr made = variable(integer(0)), goes_on = variable(boolean(false));
  const Expr trip = local(), left = local(), next = add(trip, integer(1));

  tree::Stmt strip = stmt;
  rename(strip);
  for_each_statement(strip, [&](tree::Stmt& inner) {
    if (auto* loop = std::get_if<tree::Loop>(&inner.node))
      loop->body.insert(loop->body.begin(), at(tree::Assign{left, add(left, integer(-1))}));
  });
  auto& loop = std::get<tree::Loop>(strip.node);
  tree::Block head{stop_if(is_less(left, integer(1)), {at(tree::Assign{made, trip}),
                                                       at(tree::Assign{goes_on, boolean(true)})})};
  if (loop.counter) {
    const Expr count = builtin(Builtin::range_count, Type::integer(), {range});
    const Expr position =
        loop.counter->downward ? apply(Op::subtract, Type::integer(), {count, next}) : trip;
    head.push_back(stop_if(negation(is_less(trip, count))));
    head.push_back(
        at(tree::Declare{loop.counter->variable,
                         builtin(Builtin::range_index, Type::integer(), {range, position})}));
    head.push_back(at(tree::Assign{trip, next}));
    loop.counter = {VariableId(local().id), range};
  }
  if (const auto condition = std::exchange(loop.condition, boolean(true)))
    head.push_back(stop_if(negation(*condition)));
  loop.body.insert(loop.body.begin(), head.begin(), head.end());
  const tree::Block code{
      at(tree::Declare{VariableId(trip.id), made}),
      at(tree::Declare{VariableId(left.id), integer(trips_of_a_strip(builder_.program, {strip}))}),
      strip};

  const Label after = builder_.new_label();
  scope(after, [&] {
    Block body = builder_.collect([&] {
      builder_.assign(VariableId(goes_on.id), boolean(false));
      builder_.emit(Scalar{at(tree::If{boolean(true), code, {}})});
      exit_unless(goes_on, after);
    });
    // To `tessel explain`, one strip makes all the trips.
    builder_.emit(Repeat{.body = std::move(body),
                         .range = apply(Op::range, Type::region(1), {integer(0), integer(1)}),
                         .offer = offer_of_a_save(),
                         .may_be_long = runs_once || (known && known->count >= kManyTrips)});
  });
}

}  // namespace tessel::lower
