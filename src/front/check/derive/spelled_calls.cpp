// A function of values cannot add to an array, as the adjoint of a ray tracer must. So its body
// becomes a block: each variable is an array over the site, and its loops run in step.
#include <algorithm>

#include "front/check/arrays.h"
#include "front/check/derive/activity.h"
#include "front/check/derive/flatten.h"
#include "front/check/derive/jumps.h"
#include "front/check/derive/partials.h"
#include "front/check/derive/prepare.h"
#include "front/check/derive/spell_out.h"
#include "front/check/stores.h"

namespace tessel::check::derive {
namespace {

class Spreader {
 public:
  Spreader(Derivation& derivation, const Site& site)
      : derivation_(derivation),
        context_(derivation.context),
        all_(site.along([](VariableId) { return true; })) {}

  /// Runs it where the condition holds now.
  void run_where(const Site& site, Expr condition, const Block& code) {
    run(all_.where(computed_over(derivation_, site, std::move(condition))), code);
  }

  void run(const Site& site, const Block& code) {
    for (const Stmt& statement : code) {
      const Temporarily place(derivation_.place, statement.span);
      std::visit([&](const auto& node) { this->run(site, node); }, statement.node);
    }
  }

  Expr spread(const Expr& expr) const { return substituted(expr, elements_); }

 private:
  bool is_uniform(const Expr& value) const { return !all_.varies(value) && is_harmless(value); }

  void run(const Site& site, const tree::Declare& declare) {
    const Type type = context_.program.variables[declare.variable].type;
    const Expr value = declare.value ? spread(*declare.value) : zero(type);
    if (is_constant(context_, declare.variable) && is_uniform(value)) {
      elements_[declare.variable] = computed_over(derivation_, {}, value);
    } else if (type.kind == Type::Kind::region || type.kind == Type::Kind::string) {
      if (!declare.value || !is_stable(context_, *declare.value))
        refuse(derivation_, derivation_.place, "this differs by element, and is no number",
               "name its parts with `let` first");
      elements_[declare.variable] = value;
    } else {
      elements_[declare.variable] = computed_over(derivation_, site, value);
    }
  }

  void run(const Site& site, const tree::Assign& assign) {
    const Pushed domain(context_.domains, site.domain(context_));
    store_to(context_, *domain, spread(assign.target), spread(assign.value),
             {std::nullopt, "a value", derivation_.place});
  }

  void run(const Site& site, const tree::If& branch) {
    const Expr holds = computed_over(derivation_, site, spread(branch.condition));
    run(all_.where(holds), branch.then);
    run(site.where(negation(holds)), branch.otherwise);
  }

  void run(const Site& site, const tree::Loop& loop) {
    const Trip trip = trip_of(derivation_, loop);
    const Span span = derivation_.place;
    const Expr own = loop.counter ? spread(loop.counter->range) : Expr();
    if (!trip.is_last && loop.counter && is_uniform(own)) {
      Block body = collect(context_, [&] { run(site, trip.body); });
      return emit(context_,
                  tree::Loop{.counter = {{loop.counter->variable, own, loop.counter->downward}},
                             .body = std::move(body)},
                  span);
    }
    const Expr is_in_loop = computed_over(derivation_, site, boolean(true));
    const Site left = all_.where(is_in_loop);
    const auto measured = [&](Builtin function) {
      return computed_over(derivation_, site, on_range(function, {own}));
    };
    Expr next, step, trips;
    if (loop.counter) {
      next = measured(loop.counter->downward ? Builtin::range_last : Builtin::range_first);
      step = measured(Builtin::range_stride);
      trips = measured(Builtin::range_count);
      elements_[loop.counter->variable] = next;
    }
    tree::Loop in_step{.condition = reduce_over(derivation_, "any", all_, is_in_loop)};
    const auto leave_if_done = [&] {
      if (loop.counter)
        emit_store(derivation_, left, is_in_loop, compare(Op::less, integer(0), trips));
    };
    leave_if_done();
    in_step.body = collect(context_, [&] {
      run(left, trip.body);
      if (trip.is_last) emit_store(derivation_, left, is_in_loop, negation(spread(*trip.is_last)));
      if (!loop.counter) return;
      emit_store(derivation_, left, next,
                 on_integers(loop.counter->downward ? Op::subtract : Op::add, next, step));
      emit_store(derivation_, left, trips, on_integers(Op::subtract, trips, integer(1)));
      leave_if_done();
    });
    emit(context_, std::move(in_step), span);
  }

  /// The forward code has printed and asserted already.
  static void run(const Site&, const auto&) {}

  Derivation& derivation_;
  Context& context_;
  const Site all_;
  Substitution elements_;
};

/// As `x[argsort(x)]`.
void spell_sort(Derivation& derivation, const tree::Transform& sort) {
  const auto [site, sorted] = whole(derivation, sort.array);
  const Expr order = declare_over(derivation, site, Type::integer());
  emit(derivation.context, tree::Transform{Sorted::indices, 0, sort.source, ArrayId(order.id)},
       derivation.place);
  emit_store(derivation, site, sorted,
             element_at(derivation.context, sort.source, {order}, derivation.place));
}

}  // namespace

Expr spell_call(Derivation& derivation, const Site& site, const Expr& call) {
  if (site.indices.empty()) {
    Expr result = declare_over(derivation, {}, call.type);
    emit_if(derivation, site.guard(),
            [&] { emit_store(derivation, {}, result, write_out(derivation, call)); });
    return result;
  }
  Expr result;
  const Block body = collect(derivation.context, [&] { result = write_out(derivation, call); });
  Spreader spreader(derivation, site);
  if (site.guards.empty())
    spreader.run(site, body);
  else
    spreader.run_where(site, boolean(true), body);
  return spreader.spread(result);
}

std::optional<Block> spelled_out(Derivation& derivation, const Stmt& statement) {
  if (const auto* sort = std::get_if<tree::Transform>(&statement.node);
      sort && std::holds_alternative<Sorted>(sort->kind))
    return collect(derivation.context, [&] { spell_sort(derivation, *sort); });
  const Expr* value = stored_value(statement);
  if (!value || !is_varied(derivation, *value)) return std::nullopt;
  const bool is_reduction = value->op == Op::reduce && !has_rule(derivation.context, *value);
  if (!is_reduction && !reads_varied_table(derivation, *value)) return std::nullopt;
  return collect(derivation.context, [&] {
    const auto spell = is_reduction ? spell_reduction : spell_call;
    Stmt last = statement;
    *stored_value(last) = with_span(spell(derivation, site_of(statement), *value), value->span);
    derivation.context.out->push_back(std::move(last));
  });
}

}  // namespace tessel::check::derive
