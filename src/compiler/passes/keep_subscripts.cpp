// loop { positions = f(place); scatter }   becomes
// fresh = true; loop { if fresh { positions = f(place); fresh = false }; scatter }
//
// The reading of a single element, which costs a round, is treated likewise.
// The sweep stays where it was, so it fails only if it would have, and then at the same time.
#include <algorithm>

#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

/// Inner blocks first, but not those that an outer loop already runs only once.
void for_each_block(Block& block, const std::function<void(Block&)>& visit) {
  for (Statement& statement : block)
    if (!statement.as<If>() || statement.as<If>()->asks != If::Asks::if_first_trip)
      for (Block* inner : blocks_of(statement)) for_each_block(*inner, visit);
  visit(block);
}

class LoopAnalysis {
 public:
  LoopAnalysis(Program& program, Statement& loop) : program_(program), analysis_(program) {
    walk(loop.as<Repeat>()->body, [&](const Statement& statement) {
      if (blocks_of(statement).empty()) note(statement);
    });
  }

  /// Changes the loop, and returns what must come before it.
  Block keep_subscripts(Block& body) {
    if (has_other_names_) return {};
    find_steady_arrays(body);
    for_each_block(body, [&](Block& block) {
      for (std::size_t i = 0; i + 1 < block.size(); ++i)
        if (stores_invariant_subscripts(block[i], block[i + 1])) {
          subscripts_.erase(block[i].as<Declare>()->array);
          move_out(block[i]);
          block[i + 1] = once({block[i + 1]});
        } else if (picks_invariant_element(block[i], block[i + 1])) {
          moved_.insert(&block[i]);
          block[i + 1] = once({block[i], block[i + 1]});
        }
    });
    for_each_block(body, [&](Block& block) {
      for (std::size_t i = block.size(); i-- > 0;)
        if (moved_.contains(&block[i])) block.erase(block.begin() + i);
    });
    return std::move(before_);
  }

 private:
  void note(const Statement& statement) {
    const Effects effects = analysis_.of(statement);
    for (const VariableId id : effects.variables.written) writers_[id].push_back(&statement);
    for (const ArrayId id : effects.arrays.written) ++array_writes_[id];
    if (const auto* scatter = statement.as<Scatter>()) subscripts_.insert(scatter->positions);
    if (const auto* sweep = statement.as<Sweep>())
      for (const Expr* read : elements_read(sweep->tasks[0]))
        if (std::ranges::count(extents_of(*read), TableExtent::picks) > 0)
          subscripts_.insert(array_of(*read));
    has_other_names_ |= statement.as<Call>() || statement.as<Alias>();
  }

  /// Whether what it reads is the same on every trip, and can be had before the loop.
  bool reads_invariants(const Effects& effects) {
    return !effects.visible && !effects.reads_files && effects.vectors.read.empty() &&
           std::ranges::none_of(effects.arrays.read,
                                [&](ArrayId id) { return array_writes_.contains(id); }) &&
           std::ranges::all_of(effects.variables.read,
                               [&](VariableId id) { return is_invariant(id); });
  }

  bool is_invariant(VariableId id) {
    if (!writers_.contains(id)) return true;
    const Statement& writer = *writers_.at(id).front();
    const auto* scalar = writer.as<Scalar>();
    if (writers_.at(id).size() > 1 || !scalar ||
        !std::holds_alternative<tree::Declare>(scalar->code.node))
      return false;
    const Effects effects = analysis_.of(writer);
    return !effects.needs_guard() && !effects.variables.read.contains(id) &&
           reads_invariants(effects);
  }

  /// An array that each trip declares, and then gives the same values, is as good as unchanged. A
  /// `let` under a prefix is one.
  void find_steady_arrays(const Block& block) {
    std::set<ArrayId> declared;
    for (const Statement& statement : block) {
      for (const Block* inner : blocks_of(statement)) find_steady_arrays(*inner);
      const auto* declare = statement.as<Declare>();
      const auto* sweep = statement.as<Sweep>();
      if ((!declare && !sweep) || !reads_invariants(analysis_.of(statement))) continue;
      if (declare && !subscripts_.contains(declare->array)) declared.insert(declare->array);
      if (!sweep || !target_of(sweep->tasks[0])) continue;
      const ArrayId target = array_of(*target_of(sweep->tasks[0]));
      if (declared.erase(target) && array_writes_[target] == 2) array_writes_.erase(target);
    }
  }

  bool stores_invariant_subscripts(const Statement& first, const Statement& second) {
    const auto* declare = first.as<Declare>();
    if (!declare || !subscripts_.contains(declare->array) || !second.as<Sweep>()) return false;
    const Effects effects = analysis_.of(second);
    return effects.arrays.written == std::set{declare->array} &&
           array_writes_[declare->array] == 2 && reads_invariants(effects) &&
           reads_invariants(analysis_.of(first));
  }

  /// Moves the statement out of the loop, after the declarations that it needs.
  void move_out(const Statement& statement) {
    if (!moved_.insert(&statement).second) return;
    for (const VariableId id : analysis_.of(statement).variables.read)
      if (writers_.contains(id)) move_out(*writers_.at(id).front());
    before_.push_back(statement);
  }

  bool picks_invariant_element(const Statement& first, const Statement& second) {
    const auto* round = second.as<Round>();
    return round && program_.reductions[round->reductions[0]].picks_element && first.as<Sweep>() &&
           reads_invariants(analysis_.of(first));
  }

  /// Runs the statements only on the first trip that reaches them.
  Statement once(Block statements) {
    const VariableId fresh = program_.source.variables.add({"", Type::boolean()});
    program_.procedures[kMain].variables.push_back(fresh);
    const Span span = statements[0].span;
    before_.push_back({Scalar{{tree::Declare{fresh, boolean(true)}, span}}, span});
    statements.push_back(
        {Scalar{{tree::Assign{variable(program_, fresh), boolean(false)}, span}}, span});
    return {If{fresh, std::move(statements), {}, If::Asks::if_first_trip}, span};
  }

  Program& program_;
  EffectAnalysis analysis_;
  std::map<VariableId, std::vector<const Statement*>> writers_;
  std::map<ArrayId, int> array_writes_;
  std::set<ArrayId> subscripts_;
  bool has_other_names_ = false;  // For arrays, which might be written through those.
  std::set<const Statement*> moved_;
  Block before_;
};

/// Outer loops come first, so that subscripts are kept for as long as they can be.
void keep_in(Program& program, Block& block) {
  for (std::size_t i = 0; i < block.size(); ++i) {
    if (auto* loop = block[i].as<Repeat>()) {
      const Block before = LoopAnalysis(program, block[i]).keep_subscripts(loop->body);
      block.insert(block.begin() + i, before.begin(), before.end());
      i += before.size();
    }
    for (Block* inner : blocks_of(block[i])) keep_in(program, *inner);
  }
}

}  // namespace

void keep_subscripts(Program& program) { keep_in(program, program.procedures[kMain].body); }

}  // namespace tessel::passes
