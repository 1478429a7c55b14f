// A convergence test is usually written with `and`, `or` or one `if ... break` after another:
//
//   a = norm(r); Round; if a > tol { b = max(r); Round; ... }
//
// Nothing is fused across a branch, so each reduction takes a round. Computed whether or not it is
// wanted, `b` shares the pass and the round of `a`.
#include <algorithm>
#include <ranges>

#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

class Hoister {
 public:
  explicit Hoister(const Program& program) : program_(program), effects_(program) {
    effects_.trust_library_reductions();
  }

  /// From the back, so that what has passed one test goes on to pass the one before.
  void hoist_in(Block& block) {
    for (std::size_t at = block.size(); at-- > 0;) {
      If* const test = block[at].as<If>();
      if (!test || test->asks != If::Asks::the_program) continue;
      const Statement* const companion = reduction_before(std::span(block).first(at));
      if (!companion) continue;

      Block moved;
      if (only_leaves(*test)) take_reductions(block, at + 1, *companion, moved);
      for (Block* branch : {&test->then, &test->otherwise})
        if (only_computes(*branch)) take_reductions(*branch, 0, *companion, moved);
      block.insert(block.begin() + at, moved.begin(), moved.end());
    }
  }

 private:
  /// Whether control comes out of it only if it has done nothing.
  static bool only_leaves(const If& test) {
    const auto leaves = [](const Block& branch) {
      return !branch.empty() && (branch.back().as<Exit>() || branch.back().as<Return>());
    };
    return (test.then.empty() && leaves(test.otherwise)) ||
           (test.otherwise.empty() && leaves(test.then));
  }

  bool is_whole_reduction(const Statement& statement) const {
    const auto* sweep = statement.as<Sweep>();
    return sweep && std::ranges::all_of(sweep->tasks, [&](const Task& task) {
             const auto* fold = std::get_if<Fold>(&task.work);
             return fold && program_.reductions[fold->reduction].form == Reduction::Form::whole;
           });
  }

  /// The last version of a whole reduction that has several, or else the statement's own sweep.
  const Sweep* plain_reduction(const Statement& statement) const {
    if (is_whole_reduction(statement)) return statement.as<Sweep>();
    const Sweep* found = nullptr;
    if (const auto* choice = statement.as<If>(); choice && chooses_a_version(*choice))
      for (const Statement& inner : choice->otherwise)
        if (const Sweep* sweep = plain_reduction(inner)) found = sweep;
    return found;
  }

  static bool chooses_a_version(const If& branch) {
    return branch.asks == If::Asks::if_listable || branch.asks == If::Asks::if_less_moves;
  }

  /// As the operand of `and` does. A branch that also prints or stores may be rare, and its
  /// reductions dear.
  bool only_computes(const Statement& statement) const {
    if (plain_reduction(statement) || statement.as<TestPattern>()) return true;
    if (const auto* test = statement.as<If>())
      return only_computes(test->then) && only_computes(test->otherwise);
    return statement.as<Scalar>() || statement.as<Round>();
  }
  bool only_computes(const Block& block) const {
    return std::ranges::all_of(block, [&](const Statement& each) { return only_computes(each); });
  }

  /// The last one, if only the computing of a condition lies after it.
  const Statement* reduction_before(std::span<const Statement> statements) const {
    for (const Statement& statement : statements | std::views::reverse) {
      if (plain_reduction(statement)) return &statement;
      if (!only_computes(statement)) break;
    }
    return nullptr;
  }

  bool is_over(const Region& region, ArrayId array) const {
    return program_.arrays[array].region.axes == region.axes;
  }

  /// Whether a leaf has an element for each index, and can be listed unless those are many anyway.
  bool covers(const Expr& leaf, const Region& region) const {
    const Array& array = program_.arrays[array_of(leaf)];
    if (!is_over(region, array_of(leaf))) return false;
    if (runs_over_axes(program_, leaf, program_.indices, region))
      return !is_slice(leaf, std::span(program_.indices).first(region.rank()));
    const auto outside = program_.constants.find(array.border_value);
    return shift_of(program_, leaf, region.rank()) &&
           constant_of(array.border) == int(Border::constant) &&
           outside != program_.constants.end() && same(outside->second, zero(leaf.type));
  }

  /// Whether it takes no longer than its companion, or than a pass over memory. The region of a
  /// sparse array may be vast, and the companion have visited little of it.
  bool is_affordable(const Statement& statement, const Statement& companion) {
    if (const auto* test = statement.as<TestPattern>()) {
      bool all = true;
      test->pattern.for_each_leaf([&](const Expr& leaf) { all &= covers(leaf, test->region); });
      return all;
    }
    const std::set<ArrayId> arrays = effects_.of(statement).arrays.read;
    const Sweep* const sweep = plain_reduction(statement);
    if (!sweep || asks_for_a_list(statement)) return true;
    const auto is_dense = [&](ArrayId id) {
      return is_over(sweep->region, id) && !program_.arrays[id].may_be_sparse;
    };
    const std::optional<Expr>&own = sweep->tasks[0].mask,
          &other = plain_reduction(companion)->tasks[0].mask;
    return std::ranges::any_of(arrays, is_dense) ||
           (companion.as<Sweep>() && (!other || (own && same(*own, *other))));
  }

  static bool asks_for_a_list(const Statement& statement) {
    return statement.as<If>() && statement.as<If>()->asks == If::Asks::if_listable;
  }

  /// The version over a list means the same as the one that visits every index. Its arrays are its
  /// own, and the checks that it has besides are of indices that were listed, so they hold. But it
  /// may go through the zeros one by one.
  Effects effects_as_meant(const Statement& statement) {
    if (!asks_for_a_list(statement)) return effects_.of(statement);
    const If& choice = *statement.as<If>();
    const auto lists = [](const Statement& each) { return each.as<ListPattern>(); };
    if (std::ranges::none_of(choice.then, lists)) return effects_.of(statement);
    Effects meant = effects_.of(Statement{Scope{.body = choice.otherwise}});
    meant.may_not_end = effects_.of(statement).may_not_end;
    return meant;
  }

  /// Whether it sets only names of its own, and does no harm where the program would not run it.
  bool may_run_unasked(const Statement& statement, const Statement& companion) {
    const auto* scalar = statement.as<Scalar>();
    const Sweep* const sweep = plain_reduction(statement);
    const bool is_of_its_kind = scalar ? std::holds_alternative<tree::Declare>(scalar->code.node)
                                : sweep
                                    ? same_placement(program_, *sweep, *plain_reduction(companion))
                                    : statement.as<Round>() || statement.as<TestPattern>();
    if (!is_of_its_kind) return false;
    const Effects effects = effects_as_meant(statement);
    // Without an array, the region may be vast, and only the companion's mask make that cheap.
    return !effects.needs_guard() && !effects.trusts_sizes && !effects.settles &&
           effects.arrays.written.empty() && is_affordable(statement, companion);
  }

  /// Moves the statements from `first` on, up to the last round that leaves no reduction under way.
  void take_reductions(Block& block, std::size_t first, const Statement& companion, Block& moved) {
    std::size_t end = first;
    std::ptrdiff_t under_way = 0;
    for (std::size_t at = first; at < block.size() && may_run_unasked(block[at], companion); ++at) {
      if (const auto* sweep = block[at].as<Sweep>()) under_way += sweep->tasks.size();
      const auto* round = block[at].as<Round>();
      if (round) under_way -= round->reductions.size();
      if ((round || block[at].as<If>()) && under_way == 0) end = at + 1;
    }
    moved.insert(moved.end(), block.begin() + first, block.begin() + end);
    block.erase(block.begin() + first, block.begin() + end);
  }

  const Program& program_;
  EffectAnalysis effects_;
};

}  // namespace

void hoist_tests(Program& program) {
  Hoister hoister(program);
  for_each_block(program, [&](Block& block) { hoister.hoist_in(block); });
}

}  // namespace tessel::passes
