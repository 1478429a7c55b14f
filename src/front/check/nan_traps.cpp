#include "front/check/nan_traps.h"

#include <algorithm>

#include "front/check/conversions.h"
#include "front/check/domains.h"
#include "front/check/effects.h"
#include "front/check/facts.h"
#include "front/check/per_element.h"
#include "front/check/reduction_uses.h"

namespace tessel::check {
namespace {

using Test = std::optional<Expr>;  // Nothing if it cannot hold.

Test either(Test one, Test other) {
  if (one && other) return compare(Op::logical_or, std::move(*one), std::move(*other));
  return one ? one : other;
}

bool has_floats(const Type& type) {
  return type.is_composite() ? std::ranges::any_of(type.fields, has_floats)
                             : type.is_float() || type.is_complex();
}

class Trapper {
 public:
  explicit Trapper(Context& context) : context_(context) {}

  tree::Block with_traps(tree::Block block) {
    return collect(context_, [&] {
      for (tree::Stmt& statement : block) {
        if (!context_.program.sources[statement.span.file].library) trap(statement);
        if (auto* branch = std::get_if<tree::If>(&statement.node))
          for (tree::Block* inner : {&branch->then, &branch->otherwise})
            *inner = with_traps(std::move(*inner));
        if (auto* loop = std::get_if<tree::Loop>(&statement.node)) {
          if (loop->members) note_totals(*loop->members);
          for (tree::Block* inner : {&loop->prelude, &loop->body})
            *inner = with_traps(std::move(*inner));
        }
        context_.out->push_back(std::move(statement));
      }
    });
  }

 private:
  void note_totals(const tree::Members& members) {
    for (const auto& [array, use] : members.arrays) has_totals_ |= use.changes();
  }

  Expr holds_nan(const Expr& value) {
    if (!value.type.is_composite()) return builtin(Builtin::is_nan, Type::boolean(), {value});
    Closure closure{context_};
    const Expr whole = closure.pass(value);
    const auto look_at = [&](const Expr& part) {
      if (has_floats(part.type))
        emit(context_, tree::If{holds_nan(part), {{tree::Return{boolean(true)}, value.span}}},
             value.span);
    };
    tree::Block body = collect(context_, [&] {
      if (value.type.kind == Type::Kind::small)
        emit_loop(
            context_, value.type.length, [&](const Expr& k) { look_at(element_of(whole, k)); },
            value.span);
      else
        for (std::size_t i = 0; i < value.type.fields.size(); ++i) look_at(field_of(whole, i));
      emit(context_, tree::Return{boolean(false)}, value.span);
    });
    return closure.call("holds_nan", Type::boolean(), std::move(body), value.span);
  }

  /// A NaN that is written out, or only copied, is there on purpose.
  Test computes_nan(const Expr& value) {
    const Op op = root_of(value).op;
    if (!has_floats(value.type) || op == Op::literal || op == Op::variable || op == Op::element)
      return std::nullopt;
    Test test;
    if (value.op == Op::select) {
      const Expr& condition = value.operands[0];
      for (const int side : {1, 2})
        if (const Test inner = computes_nan(value.operands[side]))
          test = either(test, both(side == 1 ? condition : negation(condition), *inner));
      return test;
    }
    constexpr Op kCopying[] = {Op::convert, Op::make_tuple, Op::make_small, Op::fill_small};
    if (!std::ranges::count(kCopying, value.op)) return holds_nan(value);
    for (const Expr& operand : value.operands) test = either(test, computes_nan(operand));
    return test;
  }

  void trap(const tree::Stmt& statement) {
    if (const auto* store = std::get_if<tree::Parallel>(&statement.node))
      return trap(*store, statement.span);
    // A parameter's default is not computed if the parameter is set.
    if (const auto* declare = std::get_if<tree::Declare>(&statement.node);
        declare && std::ranges::count(context_.program.parameters, declare->variable,
                                      &tree::Parameter::variable))
      return;
    for_each_expression(statement, [&](const Expr& value) {
      if (const Test test = computes_nan(value))
        emit_assertion(context_, negation(*test), {{"this computes a NaN"}}, statement.span);
    });
  }

  void trap(const tree::Parallel& store, Span span) {
    // A member of an `each` may not read the array that it adds to.
    const bool is_total =
        has_totals_ && store.update != Combine::none && store.value.operands.size() == 2;
    const Test test = computes_nan(is_total ? store.value.operands[1] : store.value);
    if (!test) return;
    Domain domain{Region::whole(store.domain.region), store.domain.indices, store.domain.mask};
    Expr anywhere = fold_with_library(context_, "any", domain, {*test}, span);
    const bool is_one_element = std::ranges::none_of(store.subscripts, [&](const Expr& subscript) {
      return find_free_index(context_, subscript);
    });
    tree::Block failure = collect(context_, [&] {
      add_mask(domain, *test);
      const std::vector<Expr> index = is_one_element ? store.subscripts : first_index(domain, span);
      emit(context_, tree::Fail{{{"this computes a NaN at index ", one_or_tuple(index)}}}, span);
    });
    emit(context_, tree::If{std::move(anywhere), std::move(failure)}, span);
  }

  std::vector<Expr> first_index(Domain domain, Span span) {
    std::vector<Expr> first;
    for (const Expr& index : read_variables(context_, domain.indices)) {
      first.push_back(
          define(context_, {"", span}, fold_with_library(context_, "min", domain, {index}, span)));
      add_mask(domain, compare(Op::equal, index, first.back()));
    }
    return first;
  }

  Context& context_;
  bool has_totals_ = false;
};

}  // namespace

void trap_nans(Context& context) {
  tree::Program& program = context.program;
  program.fixed_settings.emplace(kTrapNan, "");
  Trapper trapper(context);
  program.main = trapper.with_traps(std::move(program.main));
  for (tree::FunctionId id(0); id.value < program.functions.size(); ++id.value) {
    if (program.functions[id].pure) continue;
    tree::Block body = trapper.with_traps(std::move(program.functions[id].body));
    program.functions[id].body = std::move(body);
  }
}

}  // namespace tessel::check
