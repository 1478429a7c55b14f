// Flows of one fact each, between the ends of counted trips.
#include <algorithm>

#include "base/overloaded.h"
#include "compiler/ir/effects.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

using Clock = plan::Iteration::Clock;

/// What the flows share. Their facts only grow, until a round over the program adds none.
class Flow {
 public:
  explicit Flow(Program& program)
      : program_(program), effects_(program), tuned_(program.followers) {
    for (const Parameter& parameter : program.parameters)
      if (parameter.declared.is_tunable) tuned_.insert(parameter.declared.variable);
  }

  void solve(const auto& visit) {
    for (has_grown_ = !tuned_.empty(); std::exchange(has_grown_, false);)
      for (const ProcedureId id : program_.procedures.ids())
        visit(id, program_.procedures[id].body);
  }

  bool grow(bool& fact, bool holds) {
    if (holds && !fact) fact = has_grown_ = true;
    return fact;
  }

  bool is_tuned(VariableId id) const { return tuned_.contains(id); }

  /// Bringing a follower up to date is no use of it.
  bool uses_tunable(const Statement& statement) {
    const auto [read, written] = effects_.of(statement).variables;
    const auto is_one = [&](VariableId id) { return is_tuned(id); };
    return std::ranges::any_of(read, is_one) &&
           !(statement.as<Scalar>() && std::ranges::any_of(written, is_one));
  }

 private:
  Program& program_;
  EffectAnalysis effects_;
  std::set<VariableId> tuned_;
  bool has_grown_ = false;
};

/// Backwards: whether that may come before a counted trip next ends.
class Ahead : Flow {
 public:
  enum class Sought { use_of_a_tunable, end_of_the_program };

  Ahead(Program& program, Sought sought)
      : Flow(program), seeks_use_(sought == Sought::use_of_a_tunable) {}

  void run() && {
    solve([&](ProcedureId id, Block& body) {
      at_return_ = id == kMain ? !seeks_use_ : after_calls_[id];
      grow(at_entry_[id], before(body, at_return_));
    });
  }

 private:
  void bar(Iteration& iteration) const {
    iteration.is_barred = true;
    iteration.clock =
        std::min(iteration.clock, seeks_use_ ? Clock::if_it_costs_no_way_back : Clock::never);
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
          if (after) bar(s);
          return after && s.marks != Iteration::Marks::counted_trip;
        },
        [&](Repeat& s) {
          if (s.offer && at_head_[&s]) bar(*s.offer);
          return grow(at_head_[&s], before(s.body, at_head_[&s]));
        },
        [&](If& s) {
          const bool then = before(s.then, after), otherwise = before(s.otherwise, after);
          return then || otherwise || (seeks_use_ && is_tuned(s.condition));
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
        [&](auto&) { return after || (seeks_use_ && uses_tunable(statement)); });
  }

  bool seeks_use_;
  std::map<const Repeat*, bool> at_head_;
  std::map<Label, bool> at_exit_;
  std::map<ProcedureId, bool> at_entry_, after_calls_;
  bool at_return_ = false;
};

/// Forwards: whether the trip may have used a tunable since the test in its loop's head.
class Behind : Flow {
 public:
  using Flow::Flow;

  void run() && {
    solve([&](ProcedureId id, Block& body) {
      procedure_ = id;
      after(body, at_entry_[id]);
    });
  }

 private:
  static void curb(Iteration& iteration) {
    iteration.clock = std::min(iteration.clock, Clock::if_it_costs_no_way_back);
  }

  bool after(std::span<Statement> block, bool before) {
    for (Statement& statement : block) before = after(statement, before);
    return before;
  }

  bool jump(bool& target, bool before) {
    grow(target, before);
    return false;
  }

  bool after(Statement& statement, bool before) {
    return match(
        statement.node,
        [&](Iteration& s) {
          if (before) curb(s);
          return before && s.marks != Iteration::Marks::counted_trip;
        },
        [&](Repeat& s) {
          const std::span<Statement> body = s.body;
          if (s.head) {
            after(body.subspan(std::min(*s.head, body.size())), false);
          } else if (grow(at_head_[&s], after(body, before || at_head_[&s])) && s.offer) {
            curb(*s.offer);
          }
          return false;
        },
        [&](If& s) {
          const bool has_used = before || is_tuned(s.condition);
          const bool then = after(s.then, has_used), otherwise = after(s.otherwise, has_used);
          return then || otherwise;
        },
        [&](Scope& s) { return after(s.body, before) || at_exit_[s.label]; },
        [&](Exit& s) { return jump(at_exit_[s.label], before); },
        [&](Return&) { return jump(at_return_[procedure_], before); },
        [&](Call& s) {
          grow(at_entry_[s.procedure], before);
          return at_return_[s.procedure];
        },
        [&](auto&) { return before || uses_tunable(statement); });
  }

  ProcedureId procedure_;
  std::map<const Repeat*, bool> at_head_;
  std::map<Label, bool> at_exit_;
  std::map<ProcedureId, bool> at_entry_, at_return_;
};

}  // namespace

void bar_splits(Program& program) {
  Ahead(program, Ahead::Sought::end_of_the_program).run();
  Ahead(program, Ahead::Sought::use_of_a_tunable).run();
  Behind(program).run();
}

}  // namespace tessel::passes
