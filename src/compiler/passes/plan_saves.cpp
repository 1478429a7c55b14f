// Lowering proposes to make saves smaller by saving at the end of an outer loop's trip (see
// plan::Iteration). This pass drops the proposals that are not valid.
#include <ranges>

#include "compiler/ir/effects.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

/// A loop's last trip may be left to the loop around it only if nothing else can end an iteration
/// first. `outer_is_next` says that after the block, the next Iteration ends an outer trip.
void check_last_trips(EffectAnalysis& effects, Block& block, bool outer_is_next) {
  for (Statement& statement : block | std::views::reverse) {
    if (auto* iteration = statement.as<Iteration>()) {
      iteration->is_last.reset();
      outer_is_next = iteration->marks == Iteration::Marks::outer_trip;
    } else if (auto* loop = statement.as<Repeat>()) {
      auto* end = loop->body.empty() ? nullptr : loop->body.back().as<Iteration>();
      const auto is_last = end && outer_is_next ? end->is_last : std::nullopt;
      check_last_trips(effects, loop->body, false);
      if (end) end->is_last = is_last;
      outer_is_next = false;
    } else {
      for (Block* inner : blocks_of(statement)) check_last_trips(effects, *inner, outer_is_next);
      outer_is_next = outer_is_next && !effects.of(statement).barrier;
    }
  }
}

/// `stored` is what the outermost loop around the block stores, if there is one.
void list_changing(EffectAnalysis& effects, Block& block, const std::set<ArrayId>* stored) {
  for (Statement& statement : block) {
    if (auto* iteration = statement.as<Iteration>(); iteration && stored)
      std::ranges::set_intersection(iteration->live, *stored,
                                    std::back_inserter(iteration->changing));
    const bool is_outermost = !stored && statement.as<Repeat>();
    const Effects all = is_outermost ? effects.of(statement) : Effects();
    for (Block* inner : blocks_of(statement))
      list_changing(effects, *inner, is_outermost ? &all.arrays.written : stored);
  }
}

}  // namespace

void plan_saves(Program& program) {
  EffectAnalysis effects(program);
  for (Procedure& procedure : program.procedures) {
    check_last_trips(effects, procedure.body, false);
    list_changing(effects, procedure.body, nullptr);
  }
}

}  // namespace tessel::passes
