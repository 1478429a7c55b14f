// A loop that touches no array could be one kernel, but nothing is saved while a kernel runs. So
// one that may be long becomes a coroutine. It makes a **strip** of trips, counting those of its
// inner loops, and then returns to offer a save:
//
//   repeat { left = 1024; NEST; if place == 0 { exit } }
//
// The nest's long loops are numbered from 1. One that finds no trips left sets `place` to its
// number and breaks out of all. The next call skips down to it, and clears `place`.
#include <functional>

#include "base/thresholds.h"
#include "compiler/ir/effects.h"
#include "compiler/lower/statements.h"

namespace tessel::lower {
namespace {

Expr negation(Expr condition) {
  return apply(Op::logical_not, Type::boolean(), {std::move(condition)});
}

Expr is_less(Expr low, Expr high) {
  return apply(Op::less, Type::boolean(), {std::move(low), std::move(high)});
}

std::int64_t trips_of_a_strip(const Program& program, const tree::Block& loop) {
  EffectAnalysis effects(program);
  bool calls_a_loop = false;
  walk(loop, [&](const Expr& part) {
    calls_a_loop |= part.op == Op::call && effects.of(tree::FunctionId(part.id)).may_not_end;
  });
  return threshold<std::int64_t>(calls_a_loop ? 16 : 1024, 3);
}

/// Rewrites a nest so that it can stop at the head of any of its long loops, and go on from there.
class Coroutine {
 public:
  Coroutine(Builder& builder, Span span, std::function<bool(const tree::Stmt&)> is_long)
      : builder_(builder), span_(span), is_long_(std::move(is_long)) {}

  /// The code of one strip. It emits the declarations of the frame's variables.
  tree::Block strip_of(tree::Stmt nest, const Expr& range) {
    const std::int64_t trips = trips_of_a_strip(builder_.program, {nest});
    for_each_statement(nest, [&](tree::Stmt& inner) {
      if (auto* loop = std::get_if<tree::Loop>(&inner.node))
        loop->body.insert(loop->body.begin(), assign(left_, add(left_, integer(-1))));
    });
    const tree::Block body =
        resumable(std::get<tree::Loop>(std::move(nest.node)), nest.span, range);

    // The kernel works in locals, which can stay in registers.
    tree::Block code{at(tree::Declare{VariableId(left_.id), integer(trips)})}, stores;
    for (const Expr& variable : lasting_) {
      const VariableId kept = builder_.new_local("", variable.type);
      builder_.declare(kept, std::nullopt, /*constant=*/false);
      code.push_back(at(tree::Declare{VariableId(variable.id), builder_.read(kept)}));
      stores.push_back(assign(builder_.read(kept), variable));
    }
    kept_place_ = std::get<tree::Assign>(stores.front().node).target;
    append(code, body);
    append(code, stores);
    return code;
  }

  /// After a strip.
  Expr goes_on() const { return is_less(integer(0), kept_place_); }

 private:
  static void append(tree::Block& block, const tree::Block& more) {
    block.insert(block.end(), more.begin(), more.end());
  }
  tree::Stmt at(auto node) const { return {std::move(node), span_}; }
  tree::Stmt assign(Expr target, Expr value) const {
    return at(tree::Assign{std::move(target), std::move(value)});
  }
  tree::Stmt when(Expr condition, tree::Block then) const {
    return at(tree::If{std::move(condition), std::move(then), {}});
  }
  tree::Stmt stop_if(Expr condition) const {
    return when(std::move(condition), {at(tree::Break{})});
  }
  Expr local(const Type& type) { return builder_.read(builder_.new_local("", type)); }
  Expr lasting(Expr variable) { return lasting_.emplace_back(std::move(variable)); }
  Expr is_at(int place) const {
    return apply(Op::equal, Type::boolean(), {place_, integer(place)});
  }
  /// Whether it runs, or is on its way to a loop that has been numbered by now.
  Expr is_within_reach() const { return is_less(place_, integer(loops_ + 1)); }

  /// `outer_range` is that of the outermost loop, which is in the frame already.
  tree::Block resumable(tree::Loop loop, Span span, const std::optional<Expr>& outer_range = {}) {
    const int number = ++loops_;
    const bool is_innermost = std::ranges::none_of(loop.body, is_long_);
    tree::Block start, head{when(is_less(left_, integer(1)),
                                 {assign(place_, integer(number)), at(tree::Break{})})};
    if (loop.counter) {
      const Expr trip = lasting(local(Type::integer())), next = add(trip, integer(1));
      const Expr range = outer_range ? *outer_range : lasting(local(Type::region(1)));
      if (!outer_range) start = {assign(range, loop.counter->range), assign(trip, integer(0))};
      const Expr count = builtin(Builtin::range_count, Type::integer(), {range});
      const Expr position =
          loop.counter->downward ? apply(Op::subtract, Type::integer(), {count, next}) : trip;
      head.push_back(stop_if(negation(is_less(trip, count))));
      head.push_back(
          at(tree::Declare{loop.counter->variable,
                           builtin(Builtin::range_index, Type::integer(), {range, position})}));
      head.push_back(assign(trip, next));
      loop.counter = {VariableId(local(Type::integer()).id), range};
    }
    append(head, std::exchange(loop.prelude, {}));
    if (const auto condition = std::exchange(loop.condition, boolean(true)))
      head.push_back(stop_if(negation(*condition)));
    if (!is_innermost) {
      head = {skipped_on_the_way(std::move(head))};
      loop.body = resumable(std::move(loop.body));
    }
    loop.body.insert(loop.body.begin(), head.begin(), head.end());
    return {when(is_at(0), std::move(start)),
            when(is_at(number), {assign(place_, integer(0))}),
            {std::move(loop), span}};
  }

  tree::Block resumable(tree::If branch, Span span) {
    const Expr is_taken = lasting(local(Type::boolean()));
    return {when(is_at(0), {{tree::Assign{is_taken, std::move(branch.condition)}, span}}),
            {tree::If{is_taken, resumable(std::move(branch.then)),
                      resumable(std::move(branch.otherwise))},
             span}};
  }

  tree::Block resumable(tree::Block block) {
    tree::Block code, plain;
    for (tree::Stmt& stmt : block) {
      if (!is_long_(stmt)) {
        plain.push_back(std::move(stmt));
        continue;
      }
      code.push_back(skipped_on_the_way(std::exchange(plain, {})));
      auto* loop = std::get_if<tree::Loop>(&stmt.node);
      tree::Block part = loop != nullptr
                             ? resumable(std::move(*loop), stmt.span)
                             : resumable(std::get<tree::If>(std::move(stmt.node)), stmt.span);
      part.push_back(stop_if(negation(is_at(0))));
      code.push_back(when(is_within_reach(), std::move(part)));
    }
    append(code, plain);
    return code;
  }

  /// For statements that come before a long loop. What they declare must outlast the strip.
  tree::Stmt skipped_on_the_way(tree::Block block) {
    tree::Block code;
    for (tree::Stmt& stmt : block) {
      if (const auto* declare = std::get_if<tree::Declare>(&stmt.node)) {
        const Expr variable = lasting(builder_.read(declare->variable));
        const Expr value = declare->value ? *declare->value : local(variable.type);
        if (!declare->value) code.push_back(at(tree::Declare{VariableId(value.id), {}}));
        stmt.node = tree::Assign{variable, value};
      }
      code.push_back(std::move(stmt));
    }
    return when(is_at(0), std::move(code));
  }

  Builder& builder_;
  Span span_;
  std::function<bool(const tree::Stmt&)> is_long_;
  std::vector<Expr> lasting_;  // Locals that are kept in the frame from one strip to the next.
  const Expr place_ = lasting(local(Type::integer())), left_ = local(Type::integer());
  Expr kept_place_;
  int loops_ = 0;
};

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
  lower_strips(stmt, source, range);
}

void StatementLowering::lower_strips(const tree::Stmt& stmt, const tree::Loop& source,
                                     const Expr& range) {
  constexpr std::int64_t kManyTrips = 1'000'000;
  const std::optional<kernel::Range> known = known_trips(source);
  const bool runs_once = builder_.loop_depth == 0;
  const auto is_long = [&](const tree::Stmt& code) {
    EffectAnalysis effects(builder_.program);
    bool found = false;
    for_each_statement(code, [&](const tree::Stmt& inner) {
      found = found || (std::holds_alternative<tree::Loop>(inner.node) &&
                        !source_.sources[inner.span.file].library && effects.of(inner).may_not_end);
    });
    return found;
  };
  tree::Stmt nest = stmt;
  rename(nest);
  Coroutine coroutine(builder_, stmt.span, is_long);
  const tree::Block strip = coroutine.strip_of(std::move(nest), range);

  const Label after = builder_.new_label();
  scope(after, [&] {
    Block body = builder_.collect([&] {
      builder_.emit(Scalar{{tree::If{boolean(true), strip, {}}, stmt.span}});
      exit_unless(coroutine.goes_on(), after);
    });
    // To `tessel explain`, one strip makes all the trips.
    builder_.emit(Repeat{.body = std::move(body),
                         .range = apply(Op::range, Type::region(1), {integer(0), integer(1)}),
                         .offer = offer_of_a_save(),
                         .may_be_long = runs_once || (known && known->count >= kManyTrips)});
  });
}

}  // namespace tessel::lower
