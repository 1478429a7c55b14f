// A costly value that varies along a row, but ignores some other index, is the same in many rows:
//
//   [r in Traces, t in Time] y = x * exp(gain * t)
//
// It gets an instruction of its own, which the kernel runs only for the first of those rows.
// Short rows keep such values on the stack, which repays even a load at a stride.
#include <algorithm>
#include <bit>
#include <ranges>

#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/loops/loops.h"

namespace tessel::loops {
namespace {

using ir::Op;

/// What it takes to compute a value at each index. Sets of dimensions have a bit for each.
struct Making {
  unsigned follows = 0;
  unsigned long_calls_follow = 0;
  bool must_stay = false;  // It may not be computed ahead of its nest, or not be skipped.

  void add(const Making& part) {
    follows |= part.follows;
    long_calls_follow |= part.long_calls_follow;
    must_stay |= part.must_stay;
  }
};

class Rememberer {
 public:
  Rememberer(const ir::Program& program, int rank, unsigned visited, Pipeline& pipeline)
      : program_(program),
        effects_(program),
        visited_(visited),
        last_(1U << (rank - 1)),
        pipeline_(pipeline) {
    for (int d = 0; d < rank; ++d) known_[program.indices[d].value] = {.follows = 1U << d};
  }

  void run(Nest& nest) {
    has_short_rows_ = nest.short_row.has_value();
    for (const Instruction& instruction : nest.per_index)
      if (const auto* store = instruction.as<Store>()) stored_.insert(ir::array_of(store->element));
    for (const Instruction& instruction : nest.per_row)
      if (instruction.result) known_[instruction.result->id] = {making_of(instruction).follows};
    for (const Instruction& instruction : nest.per_index)
      if (instruction.result) known_[instruction.result->id] = making_of(instruction);

    // Backwards, so that what only a remembered value needs is not remembered too.
    Code code;
    for (Instruction& instruction : nest.per_index | std::views::reverse) {
      if (!instruction.result || needed_.contains(instruction.result->id)) choose_in(instruction);
      code.push_back(std::move(instruction));
      std::ranges::move(std::exchange(lifted_, {}), std::back_inserter(code));
    }
    nest.per_index.assign(code.rbegin(), code.rend());
  }

 private:
  void choose_in(Instruction& instruction) {
    if (instruction.mask) needed_.insert(instruction.mask->id);
    const bool always_runs = !instruction.mask && !instruction.idle_unless;
    if (const auto* let = instruction.as<Let>(); let && always_runs && is_worth_it(let->value)) {
      instruction.remembered_along = making_of(let->value).follows;
      return;
    }
    if (const auto* load = instruction.as<Load>();
        load && !ir::is_table(load->element) &&
        is_same_in_short_rows(making_of(instruction), load->element.type))
      instruction.remembered_along = last_;
    for (Expr* value : values_of(instruction)) {
      if (always_runs) lift_parts(*value);
      ir::walk(*value, [&](const Expr& part) {
        if (pipeline_.is_local(part)) needed_.insert(part.id);
      });
    }
  }

  void lift_parts(Expr& expr) {
    const Making making = making_of(expr);
    if (making.long_calls_follow == 0 && !has_short_rows_) return;
    if (!is_worth_it(expr)) {
      for (Expr& operand : ir::sure_operands(expr)) lift_parts(operand);
      return;
    }
    const Expr local = pipeline_.new_local(expr.type);
    lifted_.push_back({.work = Let{std::exchange(expr, local)},
                       .result = local,
                       .remembered_along = making.follows});
  }

  /// Cheap work that brings in another dimension is left out, since it would multiply the bytes.
  bool is_worth_it(const Expr& expr) {
    if (expr.operands.empty() || !expr.type.is_number()) return false;
    const Making making = making_of(expr);
    const auto [follows, long_calls_follow, must_stay] = making;
    return is_same_in_short_rows(making, expr.type) ||
           (!must_stay && follows == long_calls_follow && (follows & last_) &&
            (visited_ & ~follows));
  }

  bool is_same_in_short_rows(const Making& making, const Type& type) const {
    return has_short_rows_ && !making.must_stay && making.follows == last_ && type.is_number() &&
           !type.is_complex();
  }

  Making making_of(const Instruction& instruction) {
    const bool always_runs = !instruction.mask && !instruction.idle_unless;
    if (const auto* let = instruction.as<Let>(); let && always_runs) return making_of(let->value);
    const auto* load = instruction.as<Load>();
    if (!load || !always_runs || stored_.contains(ir::array_of(load->element)))
      return {.follows = visited_, .must_stay = true};
    Making making;
    for (const Expr& subscript : load->element.operands) making.add(making_of(subscript));
    // An array with many rows is seldom small enough, and its short rows are better joined.
    making.must_stay |= std::popcount(making.follows) > 1;
    return making;
  }

  Making making_of(const Expr& expr) {
    if (expr.op == Op::variable) return known_.contains(expr.id) ? known_.at(expr.id) : Making();
    Making making;
    for (const Expr& operand : expr.operands) making.add(making_of(operand));
    const Traits traits = traits_of(expr);
    if (traits.is_long) making.long_calls_follow = making.follows;
    making.must_stay |= traits.must_stay;
    return making;
  }

  struct Traits {
    bool is_long = false, must_stay = false;
  };
  /// Of one operation, without its operands.
  Traits traits_of(const Expr& expr) {
    const tree::FunctionId callee(expr.id);
    ir::Effects effects = expr.op == Op::call ? effects_.of(callee) : effects_.of_operation(expr);
    effects.trusts_subscripts = false;  // It is computed only at the nest's own indices.
    Traits traits{ir::is_long_call(expr),
                  effects.needs_guard() || effects.has_shortcut || effects.visible};
    if (expr.op != Op::call || traits.must_stay) return traits;
    if (functions_.contains(callee)) return functions_.at(callee);
    ir::walk(program_.source.functions[callee].body, [&](const Expr& part) {
      const Traits inner = traits_of(part);
      traits = {traits.is_long || inner.is_long, traits.must_stay || inner.must_stay};
    });
    return functions_[callee] = traits;
  }

  const ir::Program& program_;
  ir::EffectAnalysis effects_;
  const unsigned visited_, last_;
  bool has_short_rows_ = false;
  Pipeline& pipeline_;
  std::map<std::uint32_t, Making> known_;  // Of indices and locals.
  std::map<tree::FunctionId, Traits> functions_;
  std::set<ir::ArrayId> stored_;
  std::set<std::uint32_t> needed_;  // Locals that something not remembered reads.
  Code lifted_;
};

}  // namespace

void remember_rows(const ir::Program& program, int rank, unsigned visited, Pipeline& pipeline,
                   Nest& nest) {
  const bool calls_in_lanes = !nest.per_index.empty() && nest.per_index.back().as<CallInLanes>();
  if (rank > 1 && nest.limits.empty() && !calls_in_lanes)
    Rememberer(program, rank, visited, pipeline).run(nest);
}

}  // namespace tessel::loops
