#include "front/check/independent_loops.h"

#include <algorithm>

#include "base/overloaded.h"
#include "front/check/arrays.h"
#include "front/check/domains.h"
#include "front/check/each.h"
#include "front/check/effects.h"
#include "front/check/facts.h"
#include "front/check/per_element.h"

namespace tessel::check {
namespace {

/// Rewrites parallel statements as what one index does, with a variable for each of its elements.
class OneIndex {
 public:
  OneIndex(Context& context, const Domain& domain) : context_(context), domain_(domain) {}

  /// Returns false if some index could see what another does.
  bool rewrite(tree::Block& code) {
    for_each_statement(code, [&](const tree::Stmt& statement) { note(statement); });
    if (!is_independent_) return false;
    for_each_statement(code, [&](tree::Stmt& statement) {
      for_each_expression(statement, [&](Expr& expr) { rewrite(expr); });
      if (const auto* declare = std::get_if<tree::DeclareArray>(&statement.node))
        statement.node = tree::Declare{VariableId(variable_for(declare->array).id)};
    });
    replace_stores(code);
    return is_independent_;
  }

  Expr variable_for(ArrayId array) {
    const tree::Array& declared = context_.program.arrays[array];
    if (!variables.contains(array))
      variables[array] = new_variable(context_, {declared.name, declared.span}, declared.element,
                                      Origin::variable);
    return read_variable(context_, variables[array]);
  }

  std::map<ArrayId, VariableId> variables;
  std::set<ArrayId> declared, stored;

 private:
  void note(const tree::Stmt& statement) {
    is_independent_ &= match(
        statement.node,
        [&](const tree::Parallel& store) {
          stored.insert(store.array);
          return store.domain.indices == domain_.indices &&
                 are_indices_of(domain_, store.subscripts) && !may_have_sparse_zeros(store.array);
        },
        [&](const tree::DeclareArray& declare) {
          declared.insert(declare.array);
          return declare.border == Border::none && covers_evidently(declare.array);
        },
        [](const tree::Loop& loop) { return !loop.iterate; },
        [](const tree::Declare&) { return true; }, [](const tree::If&) { return true; },
        [](const tree::Break&) { return true; }, [](const tree::Continue&) { return true; },
        [](const tree::Fail&) { return true; }, [](const auto&) { return false; });
  }

  void rewrite(Expr& expr) {
    if (expr.op == Op::reduce) return rewrite_reduction(expr);
    const ArrayId array(expr.id);
    if (expr.op == Op::region_of) is_independent_ &= !declared.contains(array);
    if (expr.op == Op::element) {
      const bool is_own = are_indices_of(domain_, expr.operands);
      const bool changes = stored.contains(array) || declared.contains(array);
      is_independent_ &= is_own || !changes;
      if (is_own && (changes || (covers_evidently(array) && !may_have_sparse_zeros(array))))
        expr = with_span(variable_for(array), expr.span);
    }
    for (Expr& operand : expr.operands) rewrite(operand);
  }

  /// Only the checker folds over the domain's very indices: `any`, for a loop or an `assert`.
  void rewrite_reduction(Expr& expr) {
    tree::Reduce use = expr.reduce[0];
    is_independent_ &=
        use.domain.indices == domain_.indices && use.form == tree::Reduce::Form::fold;
    if (!is_independent_) return;
    expr = both(use.domain.mask.at(0), use.inputs[0]);
    rewrite(expr);
  }

  /// A variable cannot stand for such an element: see tree/sparseness.h.
  bool may_have_sparse_zeros(ArrayId id) const {
    const tree::Array& array = context_.program.arrays[id];
    return array.storage == Storage::sparse ||
           (context_.arrays[id].is_argument && !array.element.is_integer());
  }

  bool covers_evidently(ArrayId array) {
    return context_.arrays[array].numbers == value_numbers(context_, domain_.region->box);
  }

  void replace_stores(tree::Block& code) {
    for_each_statement(code, [&](tree::Stmt& statement) {
      auto* store = std::get_if<tree::Parallel>(&statement.node);
      if (!store) return;
      tree::Stmt assignment{tree::Assign{variable_for(store->array), std::move(store->value)},
                            statement.span};
      Expr mask = store->domain.mask.empty() ? boolean(true) : std::move(store->domain.mask[0]);
      statement.node = tree::If{std::move(mask), {std::move(assignment)}};
    });
  }

  Context& context_;
  const Domain& domain_;
  bool is_independent_ = true;
};

/// Whether every index of the domain is one of the array's.
Expr covers(Context& context, ArrayId array, const Domain& domain) {
  const Expr& box = domain.region->box;
  const ValueNumbers wanted = value_numbers(context, box);
  Expr all = boolean(true);
  for (int d = 0; d < rank_of(box); ++d) {
    if (context.arrays[array].numbers[d] == wanted[d]) continue;
    const Expr shared = builtin(Builtin::range_meet, Type::region(1),
                                {axis(box, d), axis(context.arrays[array].region.box, d)});
    all = both(std::move(all), compare(Op::equal, volume(shared), volume(axis(box, d))));
  }
  return all;
}

/// Whether the loop looks values up at computed subscripts, and no tile would need a whole array.
bool looks_up_own_rows(const Context& context, const Domain& domain, tree::Block loop) {
  const auto is_index = [&](const Expr& expr) {
    return expr.op == Op::variable && std::ranges::count(domain.indices, VariableId(expr.id));
  };
  bool looks_up = false, is_local = true;
  const auto visit = [&](auto& self, const Expr& expr, bool in_subscript) -> void {
    is_local &= expr.op != Op::reduce;
    const bool is_element = expr.op == Op::element && find_free_index(context, expr);
    if (is_element) is_local &= is_index(expr.operands[0]);
    looks_up |=
        in_subscript && (is_element || (expr.type.is_float() && find_free_index(context, expr)));
    for (const Expr& operand : expr.operands) self(self, operand, in_subscript || is_element);
  };
  for_each_statement(loop, [&](tree::Stmt& statement) {
    is_local &= !std::holds_alternative<tree::Fail>(statement.node);
    for_each_expression(statement, [&](Expr& expr) { visit(visit, expr, false); });
  });
  return looks_up && is_local;
}

}  // namespace

void outline_last_loop_if_it_pays(Context& context, Span span) {
  if (context.domains.empty()) return;
  const Domain& domain = context.domains.back();
  tree::Block loop{context.out->back()};
  if (!looks_up_own_rows(context, domain, loop)) return;
  // The stores would test the mask on their own changing copies. Such a mask is about to be saved,
  // and the loop checked again.
  if (!domain.mask.empty() && changes_of(context, loop).affect(domain.mask[0])) return;
  context.out->pop_back();
  Expr in_loop;
  tree::Block code = collect(context, [&] {
    in_loop = store_hidden(context, domain, {"", span}, boolean(true));
    append(context, std::move(loop));
  });
  emit_independently_if_possible(context, domain, in_loop, std::move(code), span);
}

void emit_independently_if_possible(Context& context, const Domain& domain, const Expr& in_loop,
                                    tree::Block code, Span span) {
  tree::Block body = code;
  std::get<tree::Parallel>(body.at(1).node).domain.mask.clear();  // The call has that mask.
  OneIndex one(context, domain);
  if (!one.rewrite(body)) return append(context, std::move(code));

  Closure closure{context};
  std::vector<Expr> targets, results;
  Expr is_inside = boolean(true);
  for (const auto& [array, variable] : one.variables) {
    if (one.declared.contains(array)) continue;
    Expr element = element_at(context, array, in_loop.operands, span);
    element.update = only_update_of(code, array);
    closure.pass(variable, element);
    if (!one.stored.contains(array)) continue;
    targets.push_back(element);
    results.push_back(read_variable(context, variable));
    if (Expr inside = covers(context, array, domain); inside.op != Op::literal)
      is_inside = both(std::move(is_inside), std::move(inside));
  }
  if (targets.empty()) return append(context, std::move(code));
  const Expr result = one_or_tuple(std::move(results));
  body.push_back({tree::Return{result}, span});
  closure.adopt(body);
  const Expr call = closure.call("a loop", result.type, std::move(body), span);

  tree::Block at_once = collect(context, [&] {
    if (targets.size() == 1) return store(context, domain, targets[0], call, span);
    const Expr all = store_hidden(context, domain, {"", span}, call);
    for (std::size_t i = 0; i < targets.size(); ++i)
      store(context, domain, targets[i], field_of(all, i), span);
  });
  // The call reads and stores every index's elements, even those that the loop would leave alone.
  if (is_inside.op == Op::literal) return append(context, std::move(at_once));
  emit(context, tree::If{std::move(is_inside), std::move(at_once), std::move(code)}, span);
}

}  // namespace tessel::check
