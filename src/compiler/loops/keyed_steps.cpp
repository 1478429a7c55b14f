// The step of a reduction by key takes one element at a time, since two may have one key. Its key
// and inputs are usually computed in vectors, and reach it through columns. That pays only if there
// is much to compute: a vector gains nothing at a look-up, or at putting a tuple in a column.
// And if the keys of a row are consecutive, the step itself can be part of the vector loop.
#include <algorithm>
#include <map>

#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/loops/loops.h"

namespace tessel::loops {
namespace {

using ir::Builtin;
using ir::Op;

/// In operations of a scalar loop.
constexpr std::int64_t kColumns = 8, kWordLookedUp = 3, kLongOperation = 8;

std::int64_t words_of(const Type& type) { return std::int64_t(size_of(type) + 7) / 8; }

/// What the outermost operation would gain from vectors.
std::int64_t gain_of(const ir::Program& program, const Expr& expr) {
  if (expr.builtin == Builtin::look_up || expr.builtin == Builtin::look_up_or)
    return -kWordLookedUp * words_of(expr.type);
  if (expr.op == Op::call) {
    const tree::Block& body = program.source.functions[tree::FunctionId(expr.id)].body;
    std::int64_t gain = words_of(expr.type);
    ir::walk(body, [&](const Expr& part) { gain += gain_of(program, part); });
    return gain;
  }
  if (ir::calls_library(expr) || expr.builtin == Builtin::exp) return 4 * kLongOperation;
  if (expr.op == Op::divide || expr.op == Op::select || expr.builtin == Builtin::sqrt)
    return kLongOperation;
  const bool is_free = expr.operands.empty() || expr.op == Op::field ||
                       expr.op == Op::small_element || !expr.type.is_scalar() ||
                       (expr.op == Op::subtract && ir::constant_of(expr.operands[1]) == 0);
  return is_free ? 0 : 1;
}

/// Whether its instructions can run in any order with the steps, and more than once for a key.
bool is_plain(const ir::Program& program, const Instruction& instruction) {
  ir::EffectAnalysis effects(program);
  const auto recurses = [&](const Expr& part) {
    return part.op == Op::call && ir::is_recursive(program.source, tree::FunctionId(part.id));
  };
  return !instruction.mask && !instruction.as<Accumulate>() && !instruction.as<CallInLanes>() &&
         std::ranges::none_of(values_of(instruction), [&](const Expr* value) {
           const ir::Effects own = effects.of(*value);
           return own.may_do_harm() || own.has_open_loop || ir::contains(*value, recurses);
         });
}

bool gains_from_vectors(const ir::Program& program, const Code& code) {
  std::int64_t gain = 0;
  for (const Instruction& instruction : code) {
    for (const Expr* value : values_of(instruction))
      ir::walk(*value, [&](const Expr& part) { gain += gain_of(program, part); });
    if (const auto* write = instruction.as<WriteColumn>())
      gain -= 2 * (words_of(write->value.type) - 1);
  }
  return gain > kColumns;
}

/// Gives each bounds check that is sure to be made an instruction of its own, once.
void isolate_checks(Pipeline& pipeline, Expr& expr, Code& code) {
  for (Expr& operand : ir::sure_operands(expr)) isolate_checks(pipeline, operand, code);
  if (expr.op != Op::within) return;
  const auto earlier = std::ranges::find_if(code, [&](const Instruction& one) {
    const auto* let = one.as<Let>();
    return let != nullptr && let->value.op == Op::within &&
           ir::same(let->value.operands, expr.operands);
  });
  const Expr local = earlier != code.end() ? *earlier->result : pipeline.new_local(expr.type);
  if (earlier == code.end()) code.push_back({Let{expr}, local});
  expr = local;
}

/// By how much an int rises from one index of a row to the next, where its checks hold.
class Slopes {
 public:
  Slopes(ir::VariableId index, const Code& code) : known_{{index.value, 1}} {
    for (const Instruction& instruction : code)
      if (const auto* let = instruction.as<Let>(); instruction.result)
        known_[instruction.result->id] = let != nullptr ? of(let->value) : std::nullopt;
  }

  std::optional<int> of(const Expr& expr) const {
    if (!varies(expr)) return 0;
    if (expr.op == Op::variable) return known_.at(expr.id);
    const auto& parts = expr.operands;
    if (expr.op == Op::within && !varies(parts[1]) && !varies(parts[2])) return of(parts[0]);
    if ((expr.op != Op::add && expr.op != Op::subtract) || expr.type != Type::integer())
      return std::nullopt;
    const auto left = of(parts[0]), right = of(parts[1]);
    if (!left || !right) return std::nullopt;
    const int slope = expr.op == Op::add ? *left + *right : *left - *right;
    return std::abs(slope) <= 1 ? std::optional(slope) : std::nullopt;
  }

 private:
  bool varies(const Expr& expr) const {
    return ir::contains(expr, [&](const Expr& part) {
      return part.op == Op::variable && known_.contains(part.id);
    });
  }

  std::map<std::uint32_t, std::optional<int>> known_;
};

}  // namespace

void take_keys_in_loop(const ir::Program& program, const ir::Region& region, Pipeline& pipeline,
                       Stage& stage) {
  Nest& nest = stage.nests.back();
  if (!nest.has_takers || !nest.limits.empty()) return;
  KeyedLoop loop;
  std::map<ColumnId, Expr> written;
  for (Instruction instruction : nest.per_index) {
    if (!is_plain(program, instruction)) return;
    if (instruction.remembered_along == 0)
      for (Expr* value : values_of(instruction)) isolate_checks(pipeline, *value, loop.per_index);
    if (const auto* write = instruction.as<WriteColumn>())
      written.emplace(write->column, write->value);
    else
      loop.per_index.push_back(std::move(instruction));
  }
  const auto is_written = [&](ColumnId column) { return written.contains(column); };
  for (const plan::Action& action : stage.after) {
    const auto* group = std::get_if<plan::Group>(&action);
    if (group == nullptr || !group->key || !is_written(*group->key) ||
        !std::ranges::all_of(group->inputs, is_written))
      return;
    const ir::Reduction& use = program.reductions[group->reduction];
    // A branch on a mask would be mispredicted.
    if (use.at_owners || ir::mask_of(program.source.reductions[use.declaration]) ||
        ir::EffectAnalysis(program).of(use.declaration).needs_guard())
      return;
    KeyedLoop::Step& step = loop.steps.emplace_back();
    step = {group->reduction, written.at(*group->key)};
    for (const ColumnId column : group->inputs) step.inputs.push_back(written.at(column));
  }
  const Slopes slopes(program.indices[region.rank() - 1], loop.per_index);
  loop.has_ramps = region.axes.back().unit_stride &&
                   std::ranges::all_of(loop.steps, [&](const KeyedLoop::Step& step) {
                     return slopes.of(step.key) == 1;
                   });
  if (loop.has_ramps || (!nest.short_row && !gains_from_vectors(program, nest.per_index)))
    nest.keyed = std::move(loop);
}

}  // namespace tessel::loops
