// Loop-invariant code motion. The C++ compiler does this too, but not for checks, which would keep
// the loop from vectorising, nor for loads that it cannot tell apart from the stores.
#include <algorithm>

#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/loops/loops.h"

namespace tessel::loops {
namespace {

using ir::Op;

/// How often a value changes.
enum class Level { call, row, index };

class Hoister {
 public:
  Hoister(const ir::Program& program, int rank, Pipeline& pipeline, Nest& nest)
      : effects_(program), pipeline_(pipeline), nest_(nest) {
    for (int d = 0; d < rank; ++d)
      levels_[program.indices[d].value] = d + 1 < rank ? Level::row : Level::index;
    for (const Instruction& instruction : nest.per_index)
      if (const auto* store = instruction.as<Store>()) stored_.insert(ir::array_of(store->element));
  }

  void run() {
    for (Instruction& instruction : std::exchange(nest_.per_index, {}))
      place(std::move(instruction));
  }

 private:
  void place(Instruction instruction) {
    const Level level = level_of(instruction);
    if (instruction.result) levels_[instruction.result->id] = level;
    // What runs under a mask might fail, or never end, where the mask is false.
    if (!instruction.mask)
      for (Expr* value : values_of(instruction)) lift_parts(*value, level);
    code_at(level).push_back(std::move(instruction));
  }

  Code& code_at(Level level) {
    return level == Level::call  ? nest_.per_call
           : level == Level::row ? nest_.per_row
                                 : nest_.per_index;
  }

  Level level_of(const Instruction& instruction) {
    if (instruction.mask) return Level::index;
    if (const auto* let = instruction.as<Let>()) return level_of(let->value);
    const auto* load = instruction.as<Load>();
    if (!load || stored_.contains(ir::array_of(load->element))) return Level::index;
    return std::max(Level::row, level_of(load->element));  // Each row has its own pointers.
  }

  Level level_of(const Expr& expr) {
    Level level = effects_.of(expr).calls_extern ? Level::index : Level::call;
    ir::walk(expr, [&](const Expr& part) {
      if (part.op == Op::variable && levels_.contains(part.id))
        level = std::max(level, levels_.at(part.id));
    });
    return level;
  }

  /// Moves out the largest parts that change less often than `level`, and are sure to be evaluated.
  void lift_parts(Expr& expr, Level level) {
    if (level == Level::call || expr.operands.empty()) return;
    const Level own = level_of(expr);
    const bool moves = own < level && ir::is_small(expr.type);
    for (Expr& operand : ir::sure_operands(expr)) lift_parts(operand, moves ? own : level);
    if (!moves) return;
    for (const Instruction& earlier : code_at(own))
      if (const auto* let = earlier.as<Let>(); let && ir::same(let->value, expr)) {
        expr = *earlier.result;
        return;
      }
    const Expr local = pipeline_.new_local(expr.type);
    levels_[local.id] = own;
    code_at(own).push_back({Let{std::exchange(expr, local)}, local});
  }

  ir::EffectAnalysis effects_;
  Pipeline& pipeline_;
  Nest& nest_;
  std::map<std::uint32_t, Level> levels_;  // Of indices and locals.
  std::set<ir::ArrayId> stored_;
};

}  // namespace

void hoist_invariants(const ir::Program& program, int rank, Pipeline& pipeline, Nest& nest) {
  Hoister(program, rank, pipeline, nest).run();
}

}  // namespace tessel::loops
