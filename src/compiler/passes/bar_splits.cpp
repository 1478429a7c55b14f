// Backward flows of two facts: whether the program may read a tunable before it next ends a counted
// trip, and whether it may end before then.
#include <algorithm>

#include "base/overloaded.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

enum class Event { use_of_a_tunable, end };

class Bars {
 public:
  Bars(Program& program, Event event)
      : program_(program),
        seeks_end_(event == Event::end),
        effects_(program),
        tuned_(program.followers) {
    for (const Parameter& parameter : program.parameters)
      if (parameter.declared.is_tunable) tuned_.insert(parameter.declared.variable);
  }

  void run() && {
    for (has_grown_ = !tuned_.empty(); std::exchange(has_grown_, false);)
      for (const ProcedureId id : program_.procedures.ids()) {
        at_return_ = (seeks_end_ && id == kMain) || after_calls_[id];
        grow(at_entry_[id], before(program_.procedures[id].body, at_return_));
      }
  }

 private:
  bool& fact_of(Iteration& place) const {
    return seeks_end_ ? place.precedes_the_end : place.precedes_a_tunable;
  }

  bool grow(bool& fact, bool holds) {
    if (holds && !fact) fact = has_grown_ = true;
    return fact;
  }

  /// Bringing a follower up to date is no use of it.
  bool uses_tunable(const Statement& statement) {
    const auto [read, written] = effects_.of(statement).variables;
    const auto is_tuned = [&](VariableId id) { return tuned_.contains(id); };
    return !seeks_end_ && std::ranges::any_of(read, is_tuned) &&
           !(statement.as<Scalar>() && std::ranges::any_of(written, is_tuned));
  }

  bool before(Block& block, bool after) {
    for (auto statement = block.rbegin(); statement != block.rend(); ++statement)
      after = before(*statement, after);
    return after;
  }

  bool before(Statement& statement, bool after) {
    return match(
        statement.node,
        [&](Iteration& s) {
          fact_of(s) = after;
          return after && s.marks != Iteration::Marks::counted_trip;
        },
        [&](Repeat& s) {
          if (s.offer) fact_of(*s.offer) = at_head_[&s];
          return grow(at_head_[&s], before(s.body, at_head_[&s]));
        },
        [&](If& s) {
          const bool then = before(s.then, after), otherwise = before(s.otherwise, after);
          return then || otherwise || (!seeks_end_ && tuned_.contains(s.condition));
        },
        [&](Scope& s) {
          at_exit_[s.label] = after;
          return before(s.body, after);
        },
        [&](Exit& s) { return at_exit_.at(s.label); }, [&](Return&) { return at_return_; },
        [&](Call& s) {
          grow(after_calls_[s.procedure], after);
          return at_entry_[s.procedure];
        },
        [&](auto&) { return after || uses_tunable(statement); });
  }

  Program& program_;
  bool seeks_end_;
  EffectAnalysis effects_;
  std::set<VariableId> tuned_;
  std::map<const Repeat*, bool> at_head_;
  std::map<Label, bool> at_exit_;
  std::map<ProcedureId, bool> at_entry_, after_calls_;
  bool at_return_ = false, has_grown_ = false;
};

void add_retuning(Block& block) {
  for (Statement& statement : block) {
    for (Block* inner : blocks_of(statement)) add_retuning(*inner);
    auto* loop = statement.as<Repeat>();
    if (!loop || !loop->offer) continue;
    const Block retuning = std::exchange(loop->offer->retuning, {});
    if (loop->offer->precedes_a_tunable && !loop->offer->precedes_the_end)
      loop->body.insert(loop->body.begin(), retuning.begin(), retuning.end());
  }
}

}  // namespace

void bar_splits(Program& program) {
  for (const Event event : {Event::use_of_a_tunable, Event::end}) Bars(program, event).run();
  for (Procedure& procedure : program.procedures) add_retuning(procedure.body);
}

}  // namespace tessel::passes
