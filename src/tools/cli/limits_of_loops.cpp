#include "tools/cli/limits_of_loops.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/types/values.h"
#include "compiler/lower/program_facts.h"
#include "front/tree/walk.h"

namespace tessel::cli {
namespace {

using Variables = std::set<tree::VariableId>;

/// Looks for a loop with iterations whose end depends on some variables. Arguments follow a
/// tunable, and a `let` does not.
class Search {
 public:
  enum class Among { all_loops, last_loops, loops_under_way };

  Search(const tree::Program& program, const lower::ProgramFacts& facts, Among among)
      : program_(program), facts_(facts), among_(among) {}

  bool finds(const tree::Block& block, const Variables& tuned) {
    for (const tree::Stmt& stmt : std::views::reverse(block)) {
      if (!iterates(stmt)) continue;
      if (finds(stmt, tuned)) return true;
      if (among_ != Among::all_loops) break;
    }
    return false;
  }

  bool finds(const tree::Stmt& stmt, const Variables& tuned) {
    const auto is_tuned = [&](const tree::Expr& expr) {
      return expr.op == tree::Op::variable && tuned.contains(tree::VariableId(expr.id));
    };
    if (const auto* branch = std::get_if<tree::If>(&stmt.node))
      return finds(branch->then, tuned) || finds(branch->otherwise, tuned);
    if (const auto* loop = std::get_if<tree::Loop>(&stmt.node))
      return (loop->counter && tree::find_expr(loop->counter->range, is_tuned) != nullptr) ||
             (loop->condition && tree::find_expr(*loop->condition, is_tuned) != nullptr) ||
             tree::any_expr(loop->prelude, is_tuned) ||
             ((among_ != Among::loops_under_way ||
               (!loop->iterate && facts_.holds_iterate(stmt))) &&
              finds(loop->body, tuned));
    const auto& call = std::get<tree::Call>(stmt.node);
    const tree::Function& function = program_.functions[call.function];
    Variables inner = tuned;
    for (std::size_t i = 0; i < call.values.size(); ++i)
      if (tree::find_expr(call.values[i], is_tuned) != nullptr)
        inner.insert(function.parameters[i]);
    return entered_.emplace(call.function, inner).second && finds(function.body, inner);
  }

  bool iterates(const tree::Stmt& outer) {
    bool found = false;
    tree::for_each_statement(outer, [&](const tree::Stmt& stmt) {
      if (const auto* loop = std::get_if<tree::Loop>(&stmt.node))
        found = found || loop->iterate ||
                (!program_.sources[stmt.span.file].library && facts_.has_parallel_work(stmt));
      if (const auto* call = std::get_if<tree::Call>(&stmt.node))
        found = found || iterates(call->function);
    });
    return found;
  }

  bool iterates(tree::FunctionId function) {
    if (iterating_.emplace(function, false).second)
      iterating_[function] =
          std::ranges::any_of(program_.functions[function].body,
                              [this](const tree::Stmt& stmt) { return iterates(stmt); });
    return iterating_[function];
  }

 private:
  const tree::Program& program_;
  const lower::ProgramFacts& facts_;
  Among among_;
  std::set<std::pair<tree::FunctionId, Variables>> entered_;
  std::map<tree::FunctionId, bool> iterating_;
};

/// Whether its only use before the end of the last iteration is as in `iterate k in 0..limit`.
bool is_plain(const tree::Program& program, tree::VariableId variable, Search search) {
  const auto is_it = [&](const tree::Expr& expr) {
    return expr.op == tree::Op::variable && tree::VariableId(expr.id) == variable;
  };
  const auto last = std::find_if(program.main.rbegin(), program.main.rend(),
                                 [&](const tree::Stmt& stmt) { return search.iterates(stmt); });
  const auto* loop = last == program.main.rend() ? nullptr : std::get_if<tree::Loop>(&last->node);
  if (loop == nullptr || loop->members || !loop->counter || loop->counter->downward ||
      loop->counter->range.op != tree::Op::range || !is_it(loop->counter->range.operands[1]))
    return false;
  int uses = 0;
  const auto count = [&](const tree::Expr& expr) {
    uses += int(is_it(expr));
    return false;
  };
  tree::any_expr(tree::Block(program.main.begin(), last.base()), count);
  for (const tree::Function& function : program.functions) tree::any_expr(function.body, count);
  return uses == 1;
}

std::optional<std::int64_t> preset_of(const tree::Program& program, tree::VariableId variable) {
  for (const tree::Stmt& stmt : program.main) {
    const auto* declare = std::get_if<tree::Declare>(&stmt.node);
    if (declare != nullptr && declare->variable == variable && declare->value &&
        declare->value->op == tree::Op::literal)
      return from_bytes<std::int64_t>(declare->value->value.data());
  }
  return std::nullopt;
}

}  // namespace

life::Limits limits_of_loops(const tree::Program& program) {
  life::Limits limits;
  if (std::ranges::none_of(program.parameters, &tree::Parameter::is_tunable)) return limits;
  const lower::ProgramFacts facts(program);
  for (const tree::Parameter& parameter : program.parameters) {
    const auto ends_one = [&](Search::Among among) {
      return Search(program, facts, among).finds(program.main, {parameter.variable});
    };
    if (!parameter.is_tunable || !ends_one(Search::Among::all_loops)) continue;
    const tree::Variable& variable = program.variables[parameter.variable];
    const bool plain =
        is_plain(program, parameter.variable, Search(program, facts, Search::Among::all_loops));
    auto ends = life::Limit::Ends::earlier_loop;
    if (ends_one(Search::Among::last_loops)) ends = life::Limit::Ends::inner_loop;
    if (ends_one(Search::Among::loops_under_way)) ends = life::Limit::Ends::last_loop;
    limits[variable.name] = {ends, plain,
                             plain ? preset_of(program, parameter.variable) : std::nullopt};
  }
  return limits;
}

}  // namespace tessel::cli
