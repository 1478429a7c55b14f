// What tree/program.h promises the interpreter and the compiler, as code. A program that the
// checker accepts and that breaks one of these would fail in the C++ compiler, or worse.
#pragma once

#include <algorithm>
#include <set>
#include <span>

#include "base/errors.h"
#include "base/overloaded.h"
#include "front/tree/program.h"
#include "front/tree/walk.h"

namespace tessel::tree {

class Contract {
 public:
  explicit Contract(const Program& program) : program_(program) {}

  void verify() {
    Visible globals;
    for (const Stmt& statement : program_.main) verify(statement, globals);
    for (const Function& function : program_.functions) {
      Visible visible = globals;
      visible.variables.insert(function.parameters.begin(), function.parameters.end());
      visible.arrays.insert(function.array_parameters.begin(), function.array_parameters.end());
      if (function.pure) visible.arrays = {function.tables.begin(), function.tables.end()};
      visible.result = &function.result;
      visible.pure = function.pure;
      verify(function.body, visible);
    }
    for (const Reduction& reduction : program_.reductions) verify(reduction, globals);
  }

 private:
  struct Visible {
    std::set<VariableId> variables, indices;
    std::set<ArrayId> arrays;
    const Type* result = nullptr;
    bool pure = false, in_loop = false;

    Visible without_indices() const {
      Visible rest = *this;
      rest.indices.clear();
      return rest;
    }
  };

  void verify(const Reduction& reduction, Visible visible) {
    visible.pure = true;
    visible.arrays.clear();
    visible.result = &reduction.result;
    visible.variables.insert(reduction.parameters.begin(), reduction.parameters.end());
    visible.variables.insert(reduction.state);
    verify(reduction.identity, visible);
    verify(reduction.finalize, visible);
    Visible combining = visible;
    combining.variables.insert(reduction.right);
    verify(reduction.combine, combining);
    visible.variables.insert(reduction.inputs.begin(), reduction.inputs.end());
    verify(reduction.accumulate, visible);
    if (!reduction.accumulate_run) return;
    visible.variables.insert(reduction.accumulate_run->length);
    verify(reduction.accumulate_run->body, visible);
  }

  void verify(const Block& block, Visible visible) {
    for (const Stmt& statement : block) verify(statement, visible);
  }

  void verify(const Stmt& statement, Visible& visible) {
    match(
        statement.node, [&](const Parallel& store) { verify(store, visible); },
        [&](const Assemble& assemble) { verify(assemble, visible); },
        [&](const Loop& loop) { verify(loop, visible); },
        [&](const auto& node) {
          tree::for_each_expression(statement, [&](const Expr& expr) { verify(expr, visible); });
          verify_node(node, visible);
        });
  }

  void verify(const Parallel& store, Visible visible) {
    enter(store.domain, visible);
    verify_subscripts(store.array, store.subscripts, visible);
    for (const Expr& subscript : store.subscripts) verify(subscript, visible);
    verify(store.value, visible);
    TESSEL_CHECK(store.value.type == program_.arrays[store.array].element, "a store's type");
  }

  void verify(const Assemble& assemble, Visible visible) {
    enter(assemble.domain, visible);
    verify(assemble.row, visible);
    TESSEL_CHECK(
        visible.arrays.contains(assemble.array) && assemble.row.op == Op::extern_call &&
            program_.externs[assemble.row.id].entry == program_.arrays[assemble.array].element,
        "a row's type");
  }

  void verify(const Loop& loop, Visible visible) {
    if (loop.counter) {
      verify(loop.counter->range, visible);
      TESSEL_CHECK(loop.counter->range.type == Type::region(1), "a counter's range");
      visible.variables.insert(loop.counter->variable);
    }
    for (const Stmt& statement : loop.prelude) verify(statement, visible);
    if (loop.condition) verify(*loop.condition, visible);
    visible.in_loop = true;
    verify(loop.body, visible);
  }

  void verify_node(const Declare& declare, Visible& visible) {
    TESSEL_CHECK(!declare.value || declare.value->type == program_.variables[declare.variable].type,
                 "a variable's first value");
    TESSEL_CHECK(visible.variables.insert(declare.variable).second, "a variable is declared once");
  }
  void verify_node(const Assign& assign, Visible&) {
    TESSEL_CHECK(assign.target.type == assign.value.type, "an assignment's type");
  }
  void verify_node(const DeclareArray& declare, Visible& visible) {
    const Array& array = program_.arrays[declare.array];
    int rank = 0;
    for (int factor : array.factors) rank += factor;
    TESSEL_CHECK(declare.region.type == Type::region(array.rank) && rank == array.rank,
                 "an array's rank");
    TESSEL_CHECK(!declare.border_value || declare.border_value->type == array.element,
                 "a border's type");
    TESSEL_CHECK(!visible.pure && visible.arrays.insert(declare.array).second,
                 "an array is declared once");
  }
  void verify_node(const If& branch, Visible& visible) {
    TESSEL_CHECK(branch.condition.type == Type::boolean(), "a condition's type");
    verify(branch.then, visible);
    verify(branch.otherwise, visible);
  }
  void verify_node(const Call& call, Visible& visible) {
    const Function& function = program_.functions[call.function];
    TESSEL_CHECK(!visible.pure && !function.pure, "a Call is of a function that is not pure");
    verify_arguments(call.values, function.parameters);
    TESSEL_CHECK(std::ranges::equal(call.arrays, function.array_parameters,
                                    [&](ArrayId argument, ArrayId parameter) {
                                      const Array &a = program_.arrays[argument],
                                                  &b = program_.arrays[parameter];
                                      return visible.arrays.contains(argument) &&
                                             a.rank == b.rank && a.element == b.element;
                                    }),
                 "a call's arrays");
    if (call.result)
      TESSEL_CHECK(program_.variables[*call.result].type == function.result, "a call's result");
    if (call.result) visible.variables.insert(*call.result);
    if (call.result_array) visible.arrays.insert(*call.result_array);
  }
  void verify_node(const Return& result, Visible& visible) {
    TESSEL_CHECK(visible.result && (!result.value || result.value->type == *visible.result),
                 "a result's type");
    TESSEL_CHECK(!result.array || visible.arrays.contains(*result.array), "a result is in scope");
  }
  void verify_node(const Measure& measure, Visible& visible) {
    visible.variables.insert(measure.variable);
  }
  void verify_node(const Ask& ask, Visible& visible) {
    TESSEL_CHECK(!visible.pure, "a pure body has no effects");
    visible.variables.insert(ask.variable);
  }
  void verify_node(const Break&, Visible& visible) {
    TESSEL_CHECK(visible.in_loop, "a break is in a loop");
  }
  void verify_node(const Continue&, Visible& visible) {
    TESSEL_CHECK(visible.in_loop, "a continue is in a loop");
  }
  void verify_node(const Fail&, Visible&) {}
  void verify_node(const auto&, Visible& visible) {
    TESSEL_CHECK(!visible.pure, "a pure body has no effects");
  }

  void enter(const Domain& domain, Visible& visible) {
    verify(domain.region, visible.without_indices());
    TESSEL_CHECK(!visible.pure && domain.region.type == Type::region(domain.indices.size()),
                 "a domain's rank");
    for (VariableId index : domain.indices) {
      TESSEL_CHECK(bound_.insert(index).second, "an index has one domain");
      visible.indices.insert(index);
    }
    for (const Expr& mask : domain.mask) verify(mask, visible);
  }

  void verify_subscripts(ArrayId array, const std::vector<Expr>& subscripts,
                         const Visible& visible) {
    TESSEL_CHECK(visible.arrays.contains(array), "an array is in scope");
    TESSEL_CHECK(
        std::ranges::count(subscripts, Type::integer(), &Expr::type) == program_.arrays[array].rank,
        "an int for each dimension");
  }

  void verify_arguments(const std::vector<Expr>& values,
                        const std::vector<VariableId>& parameters) {
    auto fits = [&](const Expr& value, VariableId parameter) {
      return value.type == program_.variables[parameter].type;
    };
    TESSEL_CHECK(std::ranges::equal(values, parameters, fits), "the types of arguments");
  }

  void verify_call(const Expr& call) {
    const Function& function = program_.functions[FunctionId(call.id)];
    const auto tables = std::ranges::find_if(call.operands, is_table);
    verify_arguments({call.operands.begin(), tables}, function.parameters);
    auto fits = [&](const Expr& table, ArrayId parameter) {
      const Array& array = program_.arrays[parameter];
      return table.type == Type::table(array.element) && std::ssize(table.operands) == array.rank;
    };
    TESSEL_CHECK(std::ranges::equal(std::span(tables, call.operands.end()), function.tables, fits),
                 "a call's tables");
  }

  void verify(const Reduce& use, const Visible& outer) {
    const Reduction& reduction = program_.reductions[use.reduction];
    verify_arguments(use.parameters, reduction.parameters);
    verify_arguments(use.inputs, reduction.inputs);
    for (const auto* uniform : {&use.parameters, &use.key_region})
      for (const Expr& expr : *uniform) verify(expr, outer.without_indices());
    for (const Expr& at : use.at)
      TESSEL_CHECK(outer.indices.contains(VariableId(at.id)), "`at` is an outer index");
    Visible inner = use.form == Reduce::Form::keyed ? outer.without_indices() : outer;
    enter(use.domain, inner);
    for (const auto* varying : {&use.inputs, &use.keys})
      for (const Expr& expr : *varying) verify(expr, inner);
  }

  void verify(const Expr& expr, const Visible& visible) {
    for (const Expr& operand : expr.operands) verify(operand, visible);
    for (const Reduce& use : expr.reduce) verify(use, visible);
    if (expr.op == Op::variable)
      TESSEL_CHECK(visible.variables.contains(VariableId(expr.id)) ||
                       visible.indices.contains(VariableId(expr.id)),
                   "a variable is in scope");
    if (expr.op == Op::region_of)
      TESSEL_CHECK(visible.arrays.contains(ArrayId(expr.id)), "an array is in scope");
    if (expr.op == Op::element) verify_subscripts(ArrayId(expr.id), expr.operands, visible);
    if (expr.op == Op::call) verify_call(expr);
    TESSEL_CHECK(expr.op == Op::call || expr.op == Op::extern_call ||
                     std::ranges::none_of(expr.operands, is_table),
                 "a table is only an argument");
    TESSEL_CHECK(is_well_typed(expr), "an expression's type");
  }

  bool is_well_typed(const Expr& expr) const {
    const Type& type = expr.type;
    const auto& in = expr.operands;
    auto all_are = [&](const Type& wanted) {
      return std::ranges::count(in, wanted, &Expr::type) == std::ssize(in);
    };
    auto is_scalar = [](const Type& candidate) {
      return candidate.is_number() || candidate == Type::boolean();
    };
    using enum Op;
    switch (expr.op) {
      case literal:
        return expr.value.size() == size_of(type);
      case variable:
        return type == program_.variables[VariableId(expr.id)].type;
      case negate:
      case add:
      case subtract:
      case multiply:
      case divide:
      case nonzero:
      case within:
        return type.is_number() && all_are(type);
      case equal:
      case not_equal:
        return in[0].type.fields.empty() && all_are(in[0].type);
      case less:
      case less_equal:
        return (in[0].type.is_integer() || in[0].type.is_float()) && all_are(in[0].type);
      case logical_not:
      case logical_and:
      case logical_or:
        return all_are(Type::boolean());
      case select:
        return in[0].type == Type::boolean() && in[1].type == type && in[2].type == type;
      case convert:
        return is_scalar(type) && is_scalar(in[0].type);
      case call:
        return program_.functions[FunctionId(expr.id)].pure &&
               type == program_.functions[FunctionId(expr.id)].result;
      case make_tuple:
        return std::ranges::equal(in, type.fields, {}, &Expr::type);
      case field:
        return type == in[0].type.fields.at(expr.id);
      case make_small:
      case fill_small:
        return all_are(type.fields.at(0)) &&
               (expr.op == fill_small || std::ssize(in) == type.length);
      case small_element:
        return type == in[0].type.fields.at(0) && in[1].type == Type::integer();
      case range:
        return all_are(Type::integer());
      case axis:
        return expr.id < in[0].type.length;
      case element:
        return (is_table(expr) ? type.fields[0] : type) ==
               program_.arrays[ArrayId(expr.id)].element;
      case reduce:
        return type == program_.reductions[expr.reduce.at(0).reduction].result;
      default:
        return true;
    }
  }

  const Program& program_;
  std::set<VariableId> bound_;
};

}  // namespace tessel::tree
