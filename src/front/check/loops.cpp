// Loops. Under a prefix, indices may make different numbers of trips: then the loop goes on while
// any index is in it, and the others are masked.
#include <algorithm>

#include "front/check/domains.h"
#include "front/check/each.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/independent_loops.h"
#include "front/check/names.h"
#include "front/check/reduction_uses.h"
#include "front/check/regions.h"
#include "front/check/statements.h"
#include "front/check/texts.h"

namespace tessel::check {
namespace {

Expr as_range(Context& context, Entity entity, Span span) {
  Expr range = box_of(as_region(context, std::move(entity), span), span);
  if (rank_of(range) != 1)
    throw Mistake("rank-mismatch", span, "a loop runs over one dimension, but this has {}",
                  rank_of(range))
        .help(
            "to work on every index at once, put the region before a statement: `[c in Grid] ...`");
  return with_span(std::move(range), span);
}

tree::Loop::Counter declare_counter(Context& context, const syntax::Loop::Counter& written,
                                    Expr range) {
  const VariableId counter =
      new_variable(context, written.name, Type::integer(), Origin::counter, &range);
  declare(context, written.name, read_variable(context, counter));
  return {counter, std::move(range), written.reverse};
}

/// For a loop over strings. Gives the statements with which each trip takes its own.
tree::Block count_strings(Context& context, const syntax::Loop::Counter& written, Expr strings,
                          tree::Loop& loop) {
  const syntax::Name hidden{"", written.range.span};
  strings = define(context, hidden, std::move(strings));
  const Expr positions =
      with_span(range(integer(0), count_of_strings(context, strings)), hidden.span);
  const VariableId counter =
      new_variable(context, {"the position of " + written.name.text, hidden.span}, Type::integer(),
                   Origin::counter, &positions);
  loop.counter = {counter, positions, written.reverse};
  return collect(context, [&] {
    const Expr position = with_span(read_variable(context, counter), hidden.span);
    declare(context, written.name,
            define(context, written.name, item_of_strings(context, strings, position)));
  });
}

bool has_condition(const syntax::Loop& written) {
  return written.condition &&
         !(written.condition->kind == Syntax::Kind::boolean && written.condition->integer);
}

bool continues(const syntax::Block& block) {
  return std::ranges::any_of(block, [](const syntax::Stmt& statement) {
    const auto* branch = std::get_if<syntax::If>(&statement.node);
    return std::holds_alternative<syntax::Continue>(statement.node) ||
           (branch && (continues(branch->then) || continues(branch->otherwise)));
  });
}

/// Checks the loop as if all indices made the same trips, and says whether they do.
bool check_uniform_loop(Context& context, const syntax::Loop& written, Span span) {
  Pushed scope(context.names.scopes);
  LoopFacts facts{context.domains.size(), context.routine.masks};
  auto note = [&](const Expr& value, std::string_view what) {
    if (context.domains.empty()) require_uniform(context, value, what);
    facts.diverges |= find_free_index(context, value) != nullptr;
    return value;
  };
  tree::Loop loop{.iterate = written.iterate};
  tree::Block taking;
  if (const auto& counter = written.counter) {
    attempt(context, span, [&] {
      Entity over = check_entity(context, counter->range);
      if (const Expr* strings = std::get_if<Expr>(&over); strings && holds_strings(strings->type)) {
        taking = count_strings(context, *counter, *strings, loop);
        return;
      }
      Expr range = note(as_range(context, std::move(over), counter->range.span), "a loop's range");
      loop.counter = declare_counter(context, *counter, std::move(range));
    });
    scope->try_emplace(counter->name.id());
  }
  if (has_condition(written))
    loop.prelude = collect(context, [&] {
      append(context, std::exchange(taking, {}));
      attempt(context, span, [&] {
        loop.condition = note(check_condition(context, *written.condition), "a loop's condition");
      });
    });
  if (facts.diverges) return false;
  Temporarily innermost(context.routine.loop, &facts);
  loop.body = check_block(context, written.body);
  loop.body.insert(loop.body.begin(), taking.begin(), taking.end());
  emit(context, std::move(loop), span);
  return !facts.diverges;
}

/// Whether it also does what an empty region would not keep from happening.
bool does_more_than_store(const tree::Stmt& loop, const Domain& domain) {
  bool found = false;
  for_each_statement(loop, [&](const tree::Stmt& statement) {
    const auto* store = std::get_if<tree::Parallel>(&statement.node);
    found |= store ? store->domain.indices != domain.indices
                   : std::holds_alternative<tree::Call>(statement.node) ||
                         std::holds_alternative<tree::Return>(statement.node) ||
                         std::holds_alternative<tree::Read>(statement.node);
  });
  return found;
}

Expr is_any_index_left(Context& context, const Domain& domain, Span span) {
  Expr any = fold_with_library(context, "any", domain, {boolean(true)}, span);
  for (tree::Reduce& use : any.reduce) use.asks_who_is_left = true;
  return any;
}

/// A loop that ends only by what its stores do would never end if no index made them.
void skip_last_loop_if_no_index_is_left(Context& context, Span span) {
  const auto* loop = std::get_if<tree::Loop>(&context.out->back().node);
  if (!loop || (loop->counter && !loop->condition) || context.domains.empty()) return;
  const Domain& domain = context.domains.back();
  if (domain.mask.empty() && does_more_than_store(context.out->back(), domain)) return;
  tree::Block last{std::move(context.out->back())};
  context.out->pop_back();
  Expr anywhere = domain.mask.empty()
                      ? compare(Op::not_equal, volume(domain.region->box), integer(0))
                      : is_any_index_left(context, domain, span);
  emit(context, tree::If{std::move(anywhere), std::move(last)}, span);
}

/// Counts trips for all indices together, and names each index's own counter. Gives the condition
/// on which an index has a trip left.
Expr count_trips(Context& context, const syntax::Loop::Counter& written, const Expr& own_range,
                 tree::Loop& loop) {
  auto measure = [&](Builtin function) {
    return hold(context, builtin(function, Type::integer(), {own_range}));
  };
  const bool is_plain = own_range.op == Op::range;
  const Expr first = measure(Builtin::range_first), count = measure(Builtin::range_count),
             stride = is_plain ? integer(1) : measure(Builtin::range_stride);
  const VariableId trips =
      new_variable(context, {"", written.name.span}, Type::integer(), Origin::counter);
  loop.counter = {trips, range(integer(0), integer(INT64_MAX))};
  const Expr trip = read_variable(context, trips);
  const Expr position =
      written.reverse ? on_integers(Op::subtract, count, on_integers(Op::add, trip, integer(1)))
                      : trip;
  declare(context, written.name,
          make(Op::add, Type::integer(), {first, on_integers(Op::multiply, position, stride)}));
  return compare(Op::less, trip, count);
}

void check_divergent_loop(Context& context, const syntax::Loop& written, Span span) {
  Pushed scope(context.names.scopes);
  Domain& domain = context.domains.back();
  tree::Loop loop{.iterate = written.iterate};
  std::optional<Expr> has_trips;
  if (const auto& counter = written.counter) {
    Expr range = as_range(context, check_entity(context, counter->range), counter->range.span);
    if (find_free_index(context, range))
      has_trips = count_trips(context, *counter, range, loop);
    else
      loop.counter = declare_counter(context, *counter, std::move(range));
  }

  LoopFacts facts{context.domains.size(), context.routine.masks};
  tree::Block code = collect(context, [&] {
    const Expr in_loop = store_hidden(context, domain, {"", span}, boolean(true));
    facts.in_loop = facts.in_trip = in_loop;
    Temporarily mask(domain.mask, {in_loop});
    Temporarily masks(context.routine.masks, context.routine.masks + 1);
    loop.prelude = collect(context, [&] {
      if (has_trips) store(context, domain, in_loop, *has_trips, span);
      if (has_condition(written))
        store(context, domain, in_loop, check_condition(context, *written.condition), span);
    });
    loop.condition = is_any_index_left(context, domain, span);
    Temporarily innermost(context.routine.loop, &facts);
    loop.body = collect(context, [&] {
      if (continues(written.body))
        facts.in_trip = domain.mask[0] = store_hidden(context, domain, {"", span}, boolean(true));
      append(context, check_block(context, written.body));
    });
    emit(context, std::move(loop), span);
  });
  emit_independently_if_possible(context, domain, *facts.in_loop, std::move(code), span);
}

}  // namespace

void check_loop(Context& context, const syntax::Loop& written, Span span) {
  if (written.each) return check_each(context, written, span);
  const Savepoint before(context);
  const std::size_t failures = context.failures, emitted = context.out->size();
  const bool is_uniform = check_uniform_loop(context, written, span);
  if (context.failures != failures) return;
  if (is_uniform) {
    outline_last_loop_if_it_pays(context, span);
    return skip_last_loop_if_no_index_is_left(context, span);
  }
  context.out->resize(emitted);
  before.roll_back(context);
  check_divergent_loop(context, written, span);
}

void check_jump(Context& context, Jump jump, Span span) {
  LoopFacts* loop = context.routine.loop;
  if (!loop) throw Mistake("misplaced", span, "{} is outside any loop", quote(context, span));
  const bool is_masked = context.routine.masks > loop->masks;
  if (!is_masked)
    return jump == Jump::out_of_loop ? emit(context, tree::Break{}, span)
                                     : emit(context, tree::Continue{}, span);
  if (loop->domains != context.domains.size())
    throw Mistake("not-uniform", span, "some elements cannot leave a loop that all of them share")
        .help("put the loop inside the prefix, or test `any[Grid](...)` outside it");
  loop->diverges = true;
  if (!loop->in_loop) return;
  // The mask reads `in_trip`, so that is changed last.
  const Domain& domain = context.domains.back();
  if (jump == Jump::out_of_loop && loop->in_loop->id != loop->in_trip->id)
    store(context, domain, *loop->in_loop, boolean(false), span);
  store(context, domain, *loop->in_trip, boolean(false), span);
}

}  // namespace tessel::check
