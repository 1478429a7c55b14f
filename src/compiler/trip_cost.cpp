#include "compiler/trip_cost.h"

#include <nlohmann/json.hpp>

#include "compiler/compiler.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/exits.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"
#include "compiler/slow_paths.h"

namespace tessel::compiler {
namespace {

using namespace ir;

/// The blocks inside a statement, but only one of two branches that mean the same.
std::vector<const Block*> distinct_blocks(const Statement& statement) {
  const auto* branch = statement.as<If>();
  if (!branch || branch->asks == If::Asks::the_program) return blocks_of(statement);
  return {branch->asks == If::Asks::if_deferred ? &branch->otherwise : &branch->then};
}

bool makes_checks(const Program& program, const Statement& statement) {
  EffectAnalysis effects(program);
  const auto* sweep = statement.as<Sweep>();
  for (const Task& task : sweep ? std::span(sweep->tasks) : std::span<const Task>())
    for (const Expr* value : values_of(task))
      if (effects.of(*value).can_fail) return true;
  return (statement.as<Deliver>() || statement.as<PrivateLoop>()) && effects.of(statement).can_fail;
}

/// As `k >= 2` does, of a loop's counter.
bool holds_on_later_trips(const Program& program, const Expr& condition) {
  const auto all = definitions(program);
  const std::map<VariableId, Expr> defined(all.begin(), all.end());
  const auto meaning = [&](const Expr* expr) {
    while (expr->op == Op::variable && defined.contains(VariableId(expr->id)))
      expr = &defined.at(VariableId(expr->id));
    return expr;
  };
  const Expr& test = *meaning(&condition);
  if (test.op == Op::logical_or)
    return holds_on_later_trips(program, test.operands[0]) ||
           holds_on_later_trips(program, test.operands[1]);
  return (test.op == Op::less || test.op == Op::less_equal) &&
         meaning(&test.operands[1])->builtin == Builtin::range_index;
}

void add_cost(const Program& program, const Block& block, TripCost& cost) {
  EffectAnalysis effects(program);
  effects.trust_library_reductions();
  for (const Statement& statement : block) {
    if (statement.as<Print>() || statement.as<Write>() || statement.as<Read>() ||
        settles_traps(program, effects, statement))
      cost.rounds += std::exchange(cost.may_have_failed, false);
    cost.may_have_failed =
        !statement.as<Round>() && (cost.may_have_failed || makes_checks(program, statement));
    const auto* round = statement.as<Round>();
    const auto is_begun = [&](ReductionId id) { return cost.begun.contains(id); };
    cost.rounds += is_sure_round(program, statement) ||
                   (round && std::ranges::any_of(round->reductions, is_begun));
    if (statement.as<Sweep>()) cost.begun.merge(effects.of(statement).states.written);
    if (const auto* sweep = statement.as<Sweep>())
      if (const auto* lines = std::get_if<Lines>(&sweep->tasks[0].work))
        cost.rounds += program.reductions[lines->reduction].is_scan();
    cost.passes +=
        statement.as<Sweep>() || statement.as<PrivateLoop>() || statement.as<Traversal>();
    if (const auto* bands = statement.as<Bands>()) cost.passes -= int(bands->dimensions.size()) - 1;
    const auto* branch = statement.as<If>();
    if (!branch ||
        (branch->asks != If::Asks::the_program && branch->asks != If::Asks::if_first_trip))
      for (const Block* inner : distinct_blocks(statement)) add_cost(program, *inner, cost);
    if (branch && branch->asks == If::Asks::the_program) {
      const std::span rest(&statement, block.data() + block.size());
      const bool then_ends = leads_out(rest, true);
      if (then_ends != leads_out(rest, false))
        add_cost(program, then_ends ? branch->otherwise : branch->then, cost);
      else if (holds_on_later_trips(program, variable(program, branch->condition)))
        add_cost(program, branch->then, cost);
    }
  }
}

void list_loops(const Program& program, const Block& block, nlohmann::json& loops) {
  for (const Statement& statement : block) {
    if (const auto* loop = statement.as<Repeat>(); loop && loop->iterate) {
      const TripCost cost = cost_of(program, *loop);
      loops.push_back({{"line", line_of(program.source.sources, statement.span)},
                       {"rounds", cost.rounds},
                       {"passes", cost.passes}});
    }
    for (const Block* inner : distinct_blocks(statement)) list_loops(program, *inner, loops);
  }
}

}  // namespace

TripCost cost_of(const Program& program, const Repeat& loop) {
  TripCost before;
  add_cost(program, loop.body, before);
  TripCost cost{.may_have_failed = before.may_have_failed};
  add_cost(program, loop.body, cost);
  return cost;
}

std::string explain_json(const Compiled& compiled, const Settings& settings) {
  const Program& program = compiled.program;
  auto loops = nlohmann::json::array();
  for (const Procedure& procedure : program.procedures) list_loops(program, procedure.body, loops);
  TripCost whole;
  add_cost(program, program.procedures[kMain].body, whole);
  nlohmann::json all{{"loops", loops}, {"rounds", whole.rounds}, {"passes", whole.passes}};
  auto& warnings = all["warnings"] = nlohmann::json::array();
  for (const auto& [span, problem, cure] : find_slow_paths(program, settings))
    warnings.push_back(
        {{"line", line_of(program.source.sources, span)}, {"problem", problem}, {"cure", cure}});
  return all.dump(2) + "\n";
}

}  // namespace tessel::compiler
