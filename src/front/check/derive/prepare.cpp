#include "front/check/derive/prepare.h"

#include <algorithm>

#include "front/check/derive/activity.h"
#include "front/check/derive/partials.h"
#include "front/check/element_prints.h"

namespace tessel::check::derive {
namespace {

using Form = tree::Reduce::Form;

/// Where a part stands in its statement's value, from the least demanding on.
enum class Position {
  whole,
  added,
  scaled,  // The backward code does not need its value.
  needed,
};

/// Moves the constants that no trip changes, such as a block's region, to before the loop.
void emit_invariants(Context& context, tree::Loop& loop) {
  Block body;
  for (Stmt& statement : loop.body) {
    const Temporarily out(context.out, &body);
    if (auto* inner = std::get_if<tree::Loop>(&statement.node)) emit_invariants(context, *inner);
    body.push_back(std::move(statement));
  }
  NameSet own = Uses(context, loop.prelude).declared;
  if (loop.counter) own.insert(loop.counter->variable);
  loop.body.clear();
  for (Stmt& statement : body) {
    const auto* declare = std::get_if<tree::Declare>(&statement.node);
    const Expr* value = declare && declare->value ? &*declare->value : nullptr;
    const bool moves = value && is_constant(context, declare->variable) &&
                       is_stable(context, *value) &&
                       (is_harmless(*value) || value->type.kind == Type::Kind::region) &&
                       in_both(Uses(context, std::span(&statement, 1)).read, own).empty();
    if (const auto name = declared_by(statement); name && !moves) own.insert(*name);
    (moves ? *context.out : loop.body).push_back(std::move(statement));
  }
}

class Hoister {
 public:
  Hoister(Derivation& derivation, const NameSet& carried)
      : derivation_(derivation), context_(derivation.context), carried_(carried) {}

  void prepare(Stmt& statement) {
    if (auto* branch = std::get_if<tree::If>(&statement.node)) {
      if (branch->condition.op != Op::variable) hold(branch->condition);
    } else if (auto* loop = std::get_if<tree::Loop>(&statement.node)) {
      if (loop->counter && !is_stable(context_, loop->counter->range)) hold(loop->counter->range);
      emit_invariants(context_, *loop);
    } else if (auto* store = std::get_if<tree::Parallel>(&statement.node)) {
      visit({}, store->domain.region, Position::needed);
      Site site = site_of(statement);
      site.guards.clear();
      enter_mask(site, store->domain);
      for (Expr& subscript : store->subscripts) visit(site, subscript, Position::needed);
      visit(site, store->value, Position::whole);
    } else if (Expr* value = stored_value(statement)) {
      if (auto* assign = std::get_if<tree::Assign>(&statement.node))
        visit({}, assign->target, Position::needed);
      visit({}, *value, Position::whole);
    }
  }

 private:
  void hold(Expr& value) { value = computed_over(derivation_, {}, std::move(value)); }

  Site where(const Site& site, const Expr& condition) {
    return site.where(silenced(context_, condition));
  }

  void enter_mask(Site& site, tree::Domain& domain) {
    for (Expr& mask : domain.mask) {
      visit(site, mask, Position::needed);
      site = where(site, mask);
    }
  }

  void visit(const Site& site, Expr& expr, Position position) {
    std::vector<Expr>& operands = expr.operands;
    if (expr.op == Op::reduce) return visit_reduction(site, expr, position);
    if (expr.op == Op::select || expr.op == Op::logical_and || expr.op == Op::logical_or) {
      visit(site, operands[0], Position::needed);
      for (std::size_t i = 1; i < operands.size(); ++i) {
        const bool if_true = i == 1 && expr.op != Op::logical_or;
        visit(where(site, if_true ? operands[0] : negation(operands[0])), operands[i],
              std::max(position, Position::scaled));
      }
      return;
    }
    for (std::size_t i = 0; i < operands.size(); ++i)
      visit(site, operands[i], std::max(position, position_in(expr, i)));
    if (position != Position::whole && reads_varied_table(derivation_, expr)) hoist(site, expr);
    if (position == Position::needed && expr.op == Op::element && !is_table(expr) &&
        expr.update == Combine::none && carried_.contains(ArrayId(expr.id)) &&
        site.indices.size() < operands.size())
      expr = computed_over(derivation_, site, std::move(expr));
  }

  Position position_in(const Expr& whole, std::size_t operand) const {
    if (whole.op == Op::add || whole.op == Op::subtract || whole.op == Op::negate ||
        (whole.op == Op::convert && has_floats(whole.operands[0].type)))
      return Position::added;
    const bool is_factor = whole.op == Op::multiply || (whole.op == Op::divide && operand == 0);
    return is_factor && !is_varied(derivation_, whole.operands[1 - operand]) ? Position::scaled
                                                                             : Position::needed;
  }

  void visit_reduction(const Site& site, Expr& expr, Position position) {
    tree::Reduce& use = expr.reduce[0];
    const auto is_used = [&](VariableId index) { return names(expr, index); };
    const bool fills_site = use.form != Form::fold || std::ranges::all_of(site.indices, is_used);
    if (position <= Position::added && !is_varied(derivation_, expr)) return;
    if (!fills_site || position > (has_rule(context_, expr) ? Position::added : Position::whole))
      return hoist(site, expr);
    for (Expr& parameter : use.parameters) visit(site, parameter, Position::needed);
    visit(site, use.domain.region, Position::needed);
    Site inner = use.form == Form::keyed ? Site() : site;
    if (use.form != Form::fold) inner.guards.clear();
    inner.enter({use.domain.indices, use.domain.region});
    enter_mask(inner, use.domain);
    for (Expr& key : use.keys) visit(inner, key, Position::needed);
    for (Expr& input : use.inputs) visit(inner, input, Position::scaled);
  }

  /// Computes it once for each value of the indices that it uses, where any index wants it.
  void hoist(const Site& site, Expr& expr) {
    const bool is_fold = expr.op != Op::reduce || expr.reduce[0].form == Form::fold;
    const auto is_used = [&](VariableId index) {
      return !is_fold || site.along([&](VariableId one) { return one == index; }).varies(expr);
    };
    Site used = site.along(is_used);
    Site others = site.along([&](VariableId index) { return !used.has(index); });
    const auto has_both = [&](const Expr& guard) {
      return used.varies(guard) && others.varies(guard);
    };
    if (std::ranges::any_of(site.guards, has_both)) {
      const Expr is_wanted = reduce_over(derivation_, "any", others, site.guard());
      used.guards = {computed_over(derivation_, used, is_wanted)};
    } else {
      std::ranges::copy_if(site.guards, std::back_inserter(used.guards),
                           [&](const Expr& guard) { return !others.varies(guard); });
    }
    const Span span = expr.span;
    expr = with_span(computed_over(derivation_, used, std::move(expr)), span);
  }

  Derivation& derivation_;
  Context& context_;
  const NameSet& carried_;
};

}  // namespace

Block prepared(Derivation& derivation, Block code, const NameSet& carried) {
  for (std::size_t size = 0; std::exchange(size, code.size()) != code.size();) {
    find_activity(derivation, code);
    code = collect(derivation.context, [&] {
      for (Stmt& statement : code) {
        const Temporarily place(derivation.place, statement.span);
        if (is_active(derivation, statement)) Hoister(derivation, carried).prepare(statement);
        derivation.context.out->push_back(std::move(statement));
      }
    });
  }
  return code;
}

Site site_of(const Stmt& statement) {
  const auto* store = std::get_if<tree::Parallel>(&statement.node);
  if (!store) return {};
  Site site(store->domain);
  const Expr& region = store->domain.region;
  const auto is_index = [&](const Expr& part) {
    return part.op == Op::variable && site.varies(part);
  };
  if (region.op == Op::range && integer_literal(region.operands[0]) == 0 &&
      integer_literal(region.operands[1]) == 1 && !any_expr(statement, is_index)) {
    site.indices.clear();
    site.ranges.clear();
  }
  return site;
}

const Expr* stored_value(const Stmt& statement) {
  if (const auto* declare = std::get_if<tree::Declare>(&statement.node))
    return declare->value ? &*declare->value : nullptr;
  if (const auto* assign = std::get_if<tree::Assign>(&statement.node)) return &assign->value;
  const auto* store = std::get_if<tree::Parallel>(&statement.node);
  return store ? &store->value : nullptr;
}

bool reads_varied_table(const Derivation& derivation, const Expr& call) {
  return call.op == Op::call && has_floats(call.type) &&
         std::ranges::any_of(call.operands, [&](const Expr& operand) {
           return is_table(operand) && is_varied(derivation, operand);
         });
}

}  // namespace tessel::check::derive
