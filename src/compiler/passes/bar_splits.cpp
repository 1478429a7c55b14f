// A backward flow of one fact: whether the program may read a tunable, or end, before it next ends
// a counted trip.
#include <algorithm>

#include "base/overloaded.h"
#include "compiler/ir/effects.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

class Bars {
 public:
  explicit Bars(Program& program)
      : program_(program), effects_(program), tuned_(program.followers) {
    for (const Parameter& parameter : program.parameters)
      if (parameter.declared.is_tunable) tuned_.insert(parameter.declared.variable);
  }

  void run() && {
    for (has_grown_ = !tuned_.empty(); std::exchange(has_grown_, false);)
      for (const ProcedureId id : program_.procedures.ids()) {
        at_return_ = id == kMain || after_calls_[id];
        grow(at_entry_[id], before(program_.procedures[id].body, at_return_));
      }
  }

 private:
  bool grow(bool& fact, bool holds) {
    if (holds && !fact) fact = has_grown_ = true;
    return fact;
  }

  /// Bringing a follower up to date is no use of it.
  bool uses_tunable(const Statement& statement) {
    const auto [read, written] = effects_.of(statement).variables;
    const auto is_tuned = [&](VariableId id) { return tuned_.contains(id); };
    return std::ranges::any_of(read, is_tuned) &&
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
          s.is_barred = after;
          return after && s.marks != Iteration::Marks::counted_trip;
        },
        [&](Repeat& s) {
          if (s.offer) s.offer->is_barred = at_head_[&s];
          return grow(at_head_[&s], before(s.body, at_head_[&s]));
        },
        [&](If& s) {
          const bool then = before(s.then, after), otherwise = before(s.otherwise, after);
          return then || otherwise || tuned_.contains(s.condition);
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
  EffectAnalysis effects_;
  std::set<VariableId> tuned_;
  std::map<const Repeat*, bool> at_head_;
  std::map<Label, bool> at_exit_;
  std::map<ProcedureId, bool> at_entry_, after_calls_;
  bool at_return_ = false, has_grown_ = false;
};

}  // namespace

void bar_splits(Program& program) { Bars(program).run(); }

}  // namespace tessel::passes
