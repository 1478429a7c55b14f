#include "compiler/loops/obstacles.h"

#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"

namespace tessel::loops {
namespace {

using namespace ir;

/// Of the outermost operation alone. Empty if it is no obstacle.
std::string why_scalar(const Program& program, EffectAnalysis& analysis, const Expr& expr) {
  if (expr.op == Op::extern_call)
    return "`" + program.source.externs[expr.id].symbol + "` is an extern function";
  if (expr.builtin == Builtin::power && expr.operands[1].type.is_integer() &&
      !analysis.of(expr.operands[1]).variables.read.empty())
    return "a whole power that is not a constant takes a loop";
  if (expr.op != Op::call) return "";
  const tree::FunctionId id(expr.id);
  const std::string& given = program.source.functions[id].name;
  const std::string name = given.find(' ') == std::string::npos ? "`" + given + "`" : "this block";
  const Effects& effects = analysis.of(id);
  if (effects.calls_extern) return name + " calls an extern function";
  if (is_recursive(program.source, id)) return name + " is recursive";
  if (!effects.has_open_loop && !effects.may_not_end) return "";
  return name + " has a loop of unknown length, and " +
         (effects.can_fail ? "a check that may fail" : "more than plain numbers or one such loop");
}

}  // namespace

std::optional<Obstacle> find_obstacle(const Program& program, const Nest& nest) {
  EffectAnalysis analysis(program);
  std::optional<Obstacle> found;
  bool checks = false;
  for (const Instruction& instruction : nest.per_index) {
    if (instruction.as<CallInLanes>()) continue;
    for (const Expr* value : values_of(instruction)) {
      checks |= analysis.of(*value).can_fail;
      walk(*value, [&](const Expr& part) {
        const std::string why = found ? "" : why_scalar(program, analysis, part);
        const bool is_own = part.span != Span{} && !program.source.sources[part.span.file].library;
        if (!why.empty()) found = {is_own ? part.span : nest.span, why};
      });
    }
  }
  if (!found && checks && !is_repeatable(nest))
    return {{nest.span, "it overwrites what it reads, so its checks cannot wait for its end"}};
  return found;
}

}  // namespace tessel::loops
