// List scheduling over a block's dependences. A round is taken only when nothing else on the
// longest chain of rounds can run, so the block ends up with as many rounds as that chain has.

#include <fmt/core.h>

#include <algorithm>

#include "compiler/ir/walk.h"
#include "compiler/passes/branch_rounds.h"
#include "compiler/passes/join_lines.h"
#include "compiler/passes/join_sweeps.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

bool has_long_loop(const Statement& statement) {
  if (const auto* loop = statement.as<Repeat>(); loop && loop->may_be_long) return true;
  if (const auto* branch = statement.as<If>(); branch && branch->asks != If::Asks::the_program)
    return false;
  return std::ranges::any_of(blocks_of(statement), [](const Block* block) {
    return std::ranges::any_of(*block, has_long_loop);
  });
}

class Scheduler {
 public:
  Scheduler(const Program& program, Block block) : program_(program), effects_(program) {
    effects_.trust_library_reductions();
    for (Statement& statement : block)
      nodes_.push_back({effects_.of(statement), std::move(statement)});
    // It may be long, and could not be saved in while a reduction was under way.
    for (Node& node : nodes_) node.effects.barrier |= has_long_loop(node.statement);
    for (std::size_t i = 0; i < nodes_.size(); ++i)
      for (std::size_t j = i; j-- > 0;) {
        if (conflict(nodes_[j].effects, nodes_[i].effects)) nodes_[i].needs.push_back(j);
        if (nodes_[j].effects.barrier) break;  // It needs all the earlier ones itself.
      }
    for (std::size_t i = nodes_.size(); i-- > 0;) {
      nodes_[i].rounds_left +=
          nodes_[i].statement.as<Round>() && is_sure_round(program, nodes_[i].statement);
      for (std::size_t j : nodes_[i].needs)
        nodes_[j].rounds_left = std::max(nodes_[j].rounds_left, nodes_[i].rounds_left);
    }
  }

  Block run() && {
    while (const auto next = choose()) {
      const Statement& statement = nodes_[*next].statement;
      if (statement.as<Sweep>())
        emit_sweep(*next);
      else if (statement.as<Round>())
        emit_together<Round>(*next);
      else if (statement.as<Deliver>())
        emit_together<Deliver>(*next);
      else
        emit(*next);
    }
    for (std::size_t i = 0; i < nodes_.size(); ++i)
      if (nodes_[i].state == State::waiting) emit(i);
    return std::move(scheduled_);
  }

 private:
  enum class State { waiting, in_open_sweep, done };
  struct Node {
    Effects effects;
    Statement statement;
    std::vector<std::size_t> needs;  // Falling.
    int rounds_left = 0;             // On the longest chain that starts here.
    State state = State::waiting;
  };

  /// A light statement is scheduled only when something needs it. So arrays are declared late, and
  /// scalar code between two sweeps does not keep them apart.
  static bool is_light(const Node& node) {
    const auto* branch = node.statement.as<If>();
    return node.statement.as<Scalar>() || node.statement.as<Declare>() ||
           node.statement.as<Settle>() || node.statement.as<Prepare>() ||
           (branch && branch->asks == If::Asks::if_inside);
  }

  /// The statements that wait only for light ones, or if they are sweeps, for the open sweep.
  std::vector<std::size_t> runnable() const {
    std::vector<bool> can_run(nodes_.size());
    std::vector<std::size_t> found;
    for (std::size_t i = 0; i < nodes_.size(); ++i) {
      const Node& node = nodes_[i];
      can_run[i] = node.state == State::waiting && std::ranges::all_of(node.needs, [&](auto j) {
                     if (nodes_[j].state == State::in_open_sweep) return !is_light(node);
                     return nodes_[j].state == State::done || (can_run[j] && is_light(nodes_[j]));
                   });
      if (can_run[i]) found.push_back(i);
    }
    return found;
  }

  std::vector<std::size_t> ready() const {
    std::vector<std::size_t> found = runnable();
    std::erase_if(found, [&](std::size_t i) { return is_light(nodes_[i]); });
    return found;
  }

  /// An error in scalar code should not wait for a later sweep, which may take any time.
  void emit_checks_before(std::size_t sweep) {
    for (std::size_t i : runnable())
      if (i < sweep && nodes_[i].statement.as<Scalar>() && nodes_[i].effects.can_fail) emit(i);
  }

  std::optional<std::size_t> choose() const {
    int longest = 0;
    for (const Node& node : nodes_)
      if (node.state == State::waiting) longest = std::max(longest, node.rounds_left);
    auto lateness = [&](std::size_t i) {
      const Statement& statement = nodes_[i].statement;
      if (statement.as<Multiply>()) return 0;  // Its messages travel while the rest runs.
      if (statement.as<Deliver>()) return 3;
      if (statement.as<Round>()) return 4;
      if (!statement.as<Sweep>()) return 1;
      // No round waits for this sweep yet, so it may still join a later one.
      if (nodes_[i].rounds_left < longest) return 5;
      return gains_by_waiting(i) ? 2 : 1;
    };
    const auto candidates = ready();
    if (candidates.empty()) return std::nullopt;
    return std::ranges::min(candidates, {}, lateness);
  }

  /// Whether a sweep that follows this one and could join it is held back only by other work.
  bool gains_by_waiting(std::size_t first) const {
    enum class Tie { none, joins, blocked };
    std::vector<Tie> ties(nodes_.size());
    ties[first] = Tie::joins;
    for (std::size_t i = first + 1; i < nodes_.size(); ++i) {
      if (nodes_[i].state != State::waiting) continue;
      bool held_back = false;
      for (std::size_t j : nodes_[i].needs) {
        ties[i] = std::max(ties[i], ties[j]);
        held_back |= ties[j] == Tie::none && nodes_[j].state == State::waiting &&
                     !is_light(nodes_[j]) && !lie_together(first, j);
      }
      if (ties[i] != Tie::none && !lie_together(first, i)) ties[i] = Tie::blocked;
      if (ties[i] == Tie::joins && held_back) return true;
    }
    return false;
  }

  bool lie_together(std::size_t i, std::size_t j) const {
    const auto *one = nodes_[i].statement.as<Sweep>(), *other = nodes_[j].statement.as<Sweep>();
    return one && other && same_placement(program_, *one, *other);
  }

  void emit_needs(std::size_t i) {
    for (auto j = nodes_[i].needs.rbegin(); j != nodes_[i].needs.rend(); ++j)
      if (nodes_[*j].state == State::waiting) emit(*j);
  }

  void emit(std::size_t i) {
    emit_needs(i);
    nodes_[i].state = State::done;
    scheduled_.push_back(std::move(nodes_[i].statement));
  }

  void emit_sweep(std::size_t first) {
    if (nodes_[first].effects.trusts_sizes) emit_checks_before(first);
    emit_needs(first);
    nodes_[first].state = State::in_open_sweep;
    Sweep& sweep = *nodes_[first].statement.as<Sweep>();
    while (join_one(sweep)) continue;
    emit(first);
    for (Node& node : nodes_)
      if (node.state == State::in_open_sweep) node.state = State::done;
  }

  bool join_one(Sweep& sweep) {
    for (std::size_t i : ready()) {
      const auto* next = nodes_[i].statement.as<Sweep>();
      if (!next || !join(program_, effects_, sweep, *next)) continue;
      emit_needs(i);
      nodes_[i].state = State::in_open_sweep;
      return true;
    }
    return false;
  }

  template <class Collective>
  void emit_together(std::size_t first) {
    std::vector<std::size_t> members = ready();
    std::erase_if(members, [&](std::size_t i) { return !nodes_[i].statement.as<Collective>(); });
    Collective together;
    for (std::size_t i : members) {
      emit_needs(i);
      nodes_[i].state = State::done;
      std::ranges::copy(nodes_[i].statement.as<Collective>()->reductions,
                        std::back_inserter(together.reductions));
    }
    scheduled_.push_back({together, nodes_[first].statement.span, why_it_ends(members)});
  }

  /// Follows the dependences from a round to the next reduction that could not join it.
  std::string why_it_ends(const std::vector<std::size_t>& round) const {
    auto line = [&](std::size_t i) {
      return line_of(program_.source.sources, nodes_[i].statement.span);
    };
    std::map<std::size_t, std::size_t> origin;
    for (std::size_t i : round) origin[i] = i;
    for (std::size_t i = 0; i < nodes_.size(); ++i) {
      const Statement& statement = nodes_[i].statement;
      const auto from =
          std::ranges::find_if(nodes_[i].needs, [&](auto j) { return origin.contains(j); });
      if (nodes_[i].state != State::waiting || from == nodes_[i].needs.end()) continue;
      const std::size_t source = origin[i] = origin[*from];
      if (statement.as<Iteration>()) return "the iteration ends";
      if (nodes_[i].effects.barrier && !statement.as<Return>())
        return fmt::format("reductions do not move past the loop, call or exit at line {}",
                           line(i));
      if (statement.as<Round>())
        return fmt::format("the reduction at line {} waits for the result of line {}", line(i),
                           line(source));
    }
    return "no reduction follows in this block";
  }

  const Program& program_;
  EffectAnalysis effects_;
  std::vector<Node> nodes_;
  Block scheduled_;
};

}  // namespace

void schedule(Program& program) {
  // The block stays in place meanwhile, because a call's effects are those of its procedure.
  for_each_block(program, [&](Block& block) {
    take_rounds_out_of_branches(program, block);
    block = Scheduler(program, block).run();
  });
  weigh_joint_states(program);
}

}  // namespace tessel::passes
