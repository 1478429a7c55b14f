#include "compiler/ir/verify.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/errors.h"
#include "base/overloaded.h"
#include "compiler/ir/affine.h"
#include "compiler/ir/bands.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/guards.h"
#include "compiler/ir/walk.h"

namespace tessel::ir {
namespace {

/// Whether they are the same but for the names of fields.
bool alike(const Type& one, const Type& other) {
  return one.kind == other.kind && one.length == other.length &&
         std::ranges::equal(one.fields, other.fields, alike);
}

class Verifier {
 public:
  Verifier(const Program& program, std::string_view pass)
      : program_(program), effects_(program), pass_(pass) {
    for (const Procedure& procedure : program.procedures)
      in_frame_.insert(procedure.variables.begin(), procedure.variables.end());
  }

  void check(const Block& block) { require(check_branch(block).empty(), "a reduction never ends"); }

 private:
  /// A reduction ends in the block where it begins, or after the `if` around that, with no barrier
  /// between. Returns those that are still under way.
  std::set<ReductionId> check_branch(const Block& block, std::set<ReductionId> under_way = {}) {
    for (const Statement& statement : block) {
      span_ = statement.span;
      if (const auto* bands = statement.as<Bands>()) {
        check(members_of(*bands));
        under_way = check_branch(bands->body, std::move(under_way));
        continue;
      }
      const Effects effects = effects_.of(statement);
      require(!effects.barrier || under_way.empty(), "a reduction is under way at a barrier");
      for (const auto& variables : {effects.variables.read, effects.variables.written})
        require(std::ranges::includes(in_frame_, variables), "a variable is not in the frame");
      if (const auto* sweep = statement.as<Sweep>()) check(*sweep);
      for (ReductionId id : effects.states.written) {
        if (statement.as<Sweep>() && !program_.reductions[id].is_scan())
          require(under_way.insert(id).second, "a reduction begins twice");
        if (statement.as<Round>() || statement.as<Deliver>())
          require(under_way.erase(id), "a reduction ends before it begins");
      }
      if (const auto* loop = statement.as<PrivateLoop>())
        for_each_statement(loop->code, [&](const tree::Stmt& stmt) { check_types(stmt); });
      if (const auto* traversal = statement.as<Traversal>()) {
        check_types(*traversal);
        if (traversal->reduction) under_way.insert(*traversal->reduction);
      }
      if (const auto* scalar = statement.as<Scalar>()) {
        require(effects.arrays.read.empty(), "scalar code reads an array");
        for_each_statement(scalar->code, [&](const tree::Stmt& stmt) { check_types(stmt); });
      }
      if (const auto* exit = statement.as<Exit>())
        require(scopes_.contains(exit->label), "an exit is outside its scope");

      const auto* scope = statement.as<Scope>();
      if (scope) scopes_.insert(scope->label);
      for (const Block* inner : blocks_of(statement)) {
        if (statement.as<If>() && !effects.barrier)
          under_way.merge(check_branch(*inner));
        else
          check(*inner);
      }
      if (scope) scopes_.erase(scope->label);
    }
    return under_way;
  }

  void check(const std::vector<BandMember>& members) {
    for (const BandMember member : members)
      require(can_cut_into_bands(program_, member), "bands would change a reduction's order");
    require(keep_to_their_band(program_, members), "a sweep needs another band than its own");
  }

  void check(const Sweep& sweep) {
    for (const Task& task : sweep.tasks) {
      for (const Expr* value : values_of(task))
        walk(*value, [&](const Expr& part) { check(part, sweep.region.rank()); });
      check_types(task);
      for (const Task& other : sweep.tasks)
        require(other.stage != task.stage || other.when == task.when,
                "the tasks of a stage run at different times");
      const auto* store = std::get_if<Store>(&task.work);
      if (!store) continue;
      check(store->target, sweep.region.rank());
      require(sweep.sharing == Sharing::by_layout, "an ordered sweep stores");
      for (const Task& other : sweep.tasks) {
        if (other.stage != task.stage) {
          require(!target_of(other) || target_of(other)->id != store->target.id ||
                      (task.when && other.when),
                  "two stages store to one array");
          continue;
        }
        for (const Expr* read : elements_read(other))
          require(read->id != store->target.id || same(*read, store->target) ||
                      (&other == &task &&
                       is_slice(*read, std::span(program_.indices).first(sweep.region.rank()))),
                  "a stage reads at other subscripts what it writes");
      }
    }
  }

  void check(const Expr& expr, int rank) {
    require(expr.op != Op::reduce && expr.op != Op::region_of, "an expression is not lowered");
    if (expr.op != Op::element) return;
    require(std::ssize(expr.operands) == program_.arrays[array_of(expr)].info.rank,
            "an element has the wrong rank");
    for (const Affine& subscript : subscripts_of(program_, expr, rank))
      require(subscript.is_normal(), "a subscript is not in normal form");
  }

  void check_types(const tree::Stmt& stmt) {
    for_each_expression(stmt, [&](const Expr& expr) { check_types(expr); });
    if (const auto* assign = std::get_if<tree::Assign>(&stmt.node))
      require_type(assign->value, assign->target.type, "an assignment");
    if (const auto* declare = std::get_if<tree::Declare>(&stmt.node); declare && declare->value)
      require_type(*declare->value, type_of(declare->variable), "a declaration");
  }

  void check_types(const Task& task) {
    for (const Expr* value : values_of(task)) check_types(*value);
    if (task.mask) require_type(*task.mask, Type::boolean(), "a mask");
    match(
        task.work,
        [&](const Store& store) {
          check_types(store.target);
          require_type(store.value, store.target.type, "a store");
        },
        [&](const Append& append) {
          require_type(append.value, program_.arrays[append.array].info.element, "a store");
        },
        [&](const Group& group) {
          if (!group.key || group.key->op != Op::make_tuple)
            return check_inputs(group.reduction, group.inputs);
          // Merged scatters have a tuple of keys, and one of terms.
          require(group.inputs[0].op == Op::make_tuple, "merged scatters have lost their terms");
          for (const Expr& term : group.inputs[0].operands) check_inputs(group.reduction, {term});
        },
        [](const Feed&) {}, [&](const auto& fold) { check_inputs(fold.reduction, fold.inputs); });
  }

  void check_types(const Traversal& traversal) {
    for (const Expr* value : values_of(traversal)) check_types(*value);
    for (const Traversal::Inner& inner : traversal.inners)
      check_inputs(inner.reduction, inner.inputs);
    if (traversal.reduction) return check_inputs(*traversal.reduction, traversal.inputs);
    require_type(traversal.inputs[0], traversal.target->type, "a store");
  }

  void check_inputs(ReductionId id, const std::vector<Expr>& inputs) {
    check_arguments(inputs, program_.source.reductions[program_.reductions[id].declaration].inputs);
  }

  void check_arguments(const std::vector<Expr>& values, const std::vector<VariableId>& parameters) {
    require(values.size() == parameters.size(), "a call has the wrong number of arguments");
    for (std::size_t i = 0; i < values.size(); ++i)
      require_type(values[i], type_of(parameters[i]), "an argument");
  }

  void check_types(const Expr& expr) {
    const std::vector<Expr>& operands = expr.operands;
    const auto require_operands = [&](const Type& type, std::size_t first = 0) {
      for (const Expr& operand : std::span(operands).subspan(first))
        require_type(operand, type, "an operand");
    };
    for (const Expr& operand : operands) check_types(operand);
    switch (expr.op) {
      // clang-format off
      case Op::literal: return require(expr.value.size() == size_of(expr.type), "a literal has the wrong size");
      case Op::variable: return require_type(expr, type_of(VariableId(expr.id)), "a variable");
      case Op::negate: case Op::add: case Op::subtract: case Op::multiply: case Op::divide:
      case Op::logical_not: case Op::logical_and: case Op::logical_or: case Op::nonzero:
        return require_operands(expr.type);
      case Op::equal: case Op::not_equal: case Op::less: case Op::less_equal:
        return require_operands(operands[0].type);
      case Op::within: case Op::range: return require_operands(Type::integer());
      case Op::field: return require_type(expr, operands[0].type.fields.at(expr.id), "a field");
      // clang-format on
      case Op::select:
        require_type(operands[0], Type::boolean(), "a condition");
        return require_operands(expr.type, 1);
      case Op::call:
        return check_arguments(operands,
                               program_.source.functions[tree::FunctionId(expr.id)].parameters);
      case Op::small_element:
        require_type(expr, operands[0].type.fields.at(0), "an element");
        require(std::uint64_t(constant_of(operands[1]).value_or(0)) <
                        std::uint64_t(operands[0].type.length) ||
                    operands[1].op != Op::literal,
                "a subscript is outside its small array, and has no check");
        return require_operands(Type::integer(), 1);
      case Op::element:
        if (!is_table(expr))
          require_type(expr, program_.arrays[array_of(expr)].info.element, "an element");
        return require_operands(Type::integer());
      default:
        return;
    }
  }

  const Type& type_of(VariableId id) const { return program_.source.variables[id].type; }

  void require_type(const Expr& value, const Type& type, const char* what) const {
    if (!alike(value.type, type)) require(false, fmt::format("{} has the wrong type", what));
  }

  void require(bool holds, std::string_view what) const {
    TESSEL_CHECK(holds, fmt::format("after {}, {} at line {}", pass_, what,
                                    line_of(program_.source.sources, span_)));
  }

  const Program& program_;
  EffectAnalysis effects_;
  std::string_view pass_;
  std::set<VariableId> in_frame_;
  std::set<Label> scopes_;
  Span span_;
};

}  // namespace

void verify(const Program& program, std::string_view after_pass) {
  Verifier verifier(program, after_pass);
  for (const Procedure& procedure : program.procedures) verifier.check(procedure.body);
  const std::optional<std::string> escape = find_escape(program);
  TESSEL_CHECK(!escape, fmt::format("after {}, {}", after_pass, *escape));
}

}  // namespace tessel::ir
