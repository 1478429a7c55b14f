#include "compiler/ir/verify.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/errors.h"
#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"

namespace tessel::ir {
namespace {

class Verifier {
 public:
  Verifier(const Program& program, std::string_view pass)
      : program_(program), effects_(program), pass_(pass) {
    for (const Procedure& procedure : program.procedures)
      in_frame_.insert(procedure.variables.begin(), procedure.variables.end());
  }

  /// A reduction begins and ends in one block, with no barrier between.
  void check(const Block& block) {
    std::set<ReductionId> under_way;
    for (const Statement& statement : block) {
      span_ = statement.span;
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
      if (statement.as<Scalar>())
        require(effects.arrays.read.empty(), "scalar code reads an array");
      if (const auto* exit = statement.as<Exit>())
        require(scopes_.contains(exit->label), "an exit is outside its scope");

      const auto* scope = statement.as<Scope>();
      if (scope) scopes_.insert(scope->label);
      for (const Block* inner : blocks_of(statement)) check(*inner);
      if (scope) scopes_.erase(scope->label);
    }
    require(under_way.empty(), "a reduction never ends");
  }

 private:
  void check(const Sweep& sweep) {
    for (const Task& task : sweep.tasks) {
      for (const Expr* value : values_of(task))
        walk(*value, [&](const Expr& part) { check(part, sweep.region.rank()); });
      const auto* store = std::get_if<Store>(&task.work);
      if (!store) continue;
      check(store->target, sweep.region.rank());
      require(store->value.type == store->target.type, "a store has the wrong type");
      require(sweep.sharing == Sharing::by_layout, "an ordered sweep stores");
      for (const Task& other : sweep.tasks) {
        if (other.stage != task.stage) {
          require(!target_of(other) || target_of(other)->id != store->target.id,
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
}

}  // namespace tessel::ir
