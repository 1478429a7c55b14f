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
#include "compiler/ir/exits.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

class Hoister {
 public:
  Hoister(Program& program, Procedure& procedure)
      : program_(program), procedure_(procedure), effects_(program) {
    effects_.trust_library_reductions();
    for (const auto& [id, value] : definitions(program)) steady_.insert(id);
  }

  /// From the inside and from the back, so that what has passed one test goes on to pass the one
  /// before.
  void hoist_in(Block& block) {
    for (Statement& statement : block)
      for (Block* inner : blocks_of(statement)) hoist_in(*inner);
    for (std::size_t at = 0; at < block.size(); ++at) at += join_guarded(block, at);
    for (std::size_t at = block.size(); at-- > 0;) {
      If* const test = programs_test(block[at]);
      if (!test) continue;
      const Companions companions = reductions_before(std::span(block).first(at));
      if (companions.empty()) continue;

      Block moved;
      Block* const onward = way_on(*test);
      if (only_computes(block, at)) take_those_after(block, at, companions, moved);
      for (Block* branch : {&test->then, &test->otherwise}) {
        const bool is_else = branch == &test->otherwise;
        if (branch == onward || only_computes(*branch) || (is_else && is_another_test(*branch)))
          take_reductions(*branch, 0, companions,
                          branch == onward || is_else ? Wanted::usually : Wanted::perhaps, moved);
      }
      if (moved.empty()) continue;
      // Beside their companions, they can pass an earlier test together.
      const Effects effects = effects_.of(Statement{Scope{.body = moved}});
      std::size_t place = at;
      while (place > 0 && block[place - 1].as<Scalar>() &&
             !conflict(effects_.of(block[place - 1]), effects))
        --place;
      block.insert(block.begin() + place, moved.begin(), moved.end());
      at = place;
    }
  }

 private:
  using Companions = std::vector<const Statement*>;  // Reductions that run anyway.
  enum class Wanted {
    usually,           // So it may have a pass of its own.
    perhaps,           // So it must share a companion's.
    by_another_guard,  // The companions may not have been asked for, so they prove nothing.
  };

  static If* programs_test(Statement& statement) {
    If* const test = statement.as<If>();
    return test && test->asks == If::Asks::the_program ? test : nullptr;
  }

  /// The branch by which control comes out of a test whose other branch leaves.
  static Block* way_on(If& test) {
    if (leaves(test.then) == leaves(test.otherwise)) return nullptr;
    return leaves(test.then) ? &test.otherwise : &test.then;
  }

  /// As what follows `else` in `else if`.
  bool is_another_test(const Block& branch) const {
    return !branch.empty() && branch.back().as<If>() &&
           only_computes(std::span(branch).first(branch.size() - 1));
  }

  /// For tests such as `if k >= 2 and norm(r) < tol { break }`, of which the first is at `first`,
  /// and has no companion. Puts their reductions before it, to run if any is wanted. Gives the
  /// count of new statements.
  std::size_t join_guarded(Block& block, std::size_t first) {
    If* const head = programs_test(block[first]);
    if (!head || !only_computes(std::span(block).subspan(first, 1)) ||
        !reductions_before(std::span(block).first(first)).empty())
      return 0;
    const Block model = head->then;
    const Companions companions = reductions_before(model);
    if (companions.empty()) return 0;

    Wanted wanted = Wanted::usually;
    auto tests = guarded_tests(block, first, companions, wanted);
    if (!std::ranges::all_of(tests,
                             [&](const auto& one) { return same(one.second, tests[0].second); })) {
      wanted = Wanted::by_another_guard;
      tests = guarded_tests(block, first, companions, wanted);
    }
    if (tests.size() < 2 || tests[0].first != &head->then) return 0;
    Block moved;
    Expr is_wanted = boolean(false);
    for (const auto& [branch, guard] : tests) {
      if (branch) take_reductions(*branch, 0, companions, wanted, moved);
      is_wanted = either(std::move(is_wanted), guard);
    }
    if (tests.back().first) {
      const Span span = block[first].span;
      const VariableId flag = program_.source.variables.add({"", Type::boolean(), span});
      procedure_.variables.push_back(flag);
      moved = {{Scalar{{tree::Declare{flag, std::move(is_wanted)}, span}}, span},
               {If{flag, std::move(moved)}, span}};
    }
    block.insert(block.begin() + first, moved.begin(), moved.end());
    return moved.size();
  }

  /// The branches of such tests whose reductions could run at `first`, each with its guard as it
  /// would be written there. The last has no branch if it is a reduction with no guard.
  std::vector<std::pair<Block*, Expr>> guarded_tests(Block& start, std::size_t first,
                                                     const Companions& companions, Wanted wanted) {
    std::vector<std::pair<Block*, Expr>> tests;
    std::set<VariableId> set_since;
    const auto is_ready = [&](const Effects& effects) {
      return std::ranges::none_of(effects.variables.read,
                                  [&](VariableId id) { return set_since.contains(id); });
    };
    std::map<VariableId, Expr> declared;
    Block* block = &start;
    const bool follows_its_guard = first > 0 && start[first - 1].as<Scalar>();
    for (std::size_t at = first - follows_its_guard; at < block->size();) {
      Statement& statement = (*block)[at];
      If* const test = programs_test(statement);
      if (!test && !statement.as<Scalar>()) {
        if (movable_end(*block, at, companions, wanted) > at)
          tests.emplace_back(nullptr, boolean(true));
        break;
      }
      ++at;
      if (Block* const onward = test ? way_on(*test) : nullptr) {
        if (!onward->empty()) std::tie(block, at) = std::pair(onward, 0);
        continue;
      }
      if (!only_computes({&statement, 1})) break;
      if (test) {
        const Expr guard = declared.contains(test->condition) ? declared.at(test->condition)
                                                              : variable(program_, test->condition);
        const std::span own(test->then.data(), movable_end(test->then, 0, companions, wanted));
        if (!own.empty() && is_ready(effects_.of(guard)) && !effects_.of(guard).needs_guard() &&
            std::ranges::all_of(own,
                                [&](const Statement& one) { return is_ready(effects_.of(one)); }))
          tests.emplace_back(&test->then, guard);
      }
      for (const VariableId id : effects_.of(statement).variables.written) {
        set_since.insert(id);
        declared.erase(id);
      }
      if (const auto* scalar = statement.as<Scalar>())
        if (const auto* declare = std::get_if<tree::Declare>(&scalar->code.node);
            declare && declare->value)
          declared[declare->variable] = *declare->value;
    }
    return tests;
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

  /// Whether the statement at `at` declares an array, or fills the one just declared, as for a
  /// formula that is passed to a function.
  bool makes_temporary(std::span<const Statement> statements, std::size_t at) const {
    const std::size_t first = statements[at].as<Declare>() || at == 0 ? at : at - 1;
    const auto* declare = statements[first].as<Declare>();
    const auto* sweep = first + 1 < statements.size() ? statements[first + 1].as<Sweep>() : nullptr;
    if (!declare || !sweep || sweep->tasks.size() != 1) return false;
    const Expr* const target = target_of(sweep->tasks[0]);
    return target && array_of(*target) == declare->array &&
           is_over(sweep->region, declare->array) && !program_.arrays[declare->array].may_be_sparse;
  }

  /// As the operand of `and` does. A branch that also prints or stores may be rare, and its
  /// reductions dear. What a test does on its way out of the loop does not count.
  bool only_computes(std::span<const Statement> statements, std::size_t at) const {
    const Statement& statement = statements[at];
    if (plain_reduction(statement) || statement.as<TestPattern>()) return true;
    if (const auto* test = statement.as<If>())
      return (leaves(test->then) || only_computes(test->then)) &&
             (leaves(test->otherwise) || only_computes(test->otherwise));
    return statement.as<Scalar>() || statement.as<Round>() || makes_temporary(statements, at);
  }
  bool only_computes(std::span<const Statement> statements) const {
    for (std::size_t at = 0; at < statements.size(); ++at)
      if (!only_computes(statements, at)) return false;
    return true;
  }

  /// Those after which lies only the computing of a condition.
  Companions reductions_before(std::span<const Statement> statements) const {
    Companions found;
    for (std::size_t at = statements.size(); at-- > 0 && only_computes(statements, at);)
      if (plain_reduction(statements[at])) found.push_back(&statements[at]);
    return found;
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

  /// Whether it takes no longer than a pass over memory. The region of a sparse array may be vast.
  bool is_affordable(const Statement& statement) {
    if (const auto* test = statement.as<TestPattern>()) {
      bool all = true;
      test->pattern.for_each_leaf([&](const Expr& leaf) { all &= covers(leaf, test->region); });
      return all;
    }
    const Sweep* const sweep = plain_reduction(statement);
    return !sweep || asks_for_a_list(statement) || is_over_dense(statement, sweep->region);
  }

  bool is_over_dense(const Statement& statement, const Region& region) {
    return std::ranges::any_of(effects_.of(statement).arrays.read, [&](ArrayId id) {
      return is_over(region, id) && !program_.arrays[id].may_be_sparse;
    });
  }

  /// Whether it means the same in a companion, whatever is assigned in between.
  bool is_steady(const Expr& expr) const {
    return !contains(expr, [&](const Expr& part) {
      return part.op == Op::variable && !steady_.contains(VariableId(part.id));
    });
  }

  bool visits_no_more(const Sweep& sweep, const Statement& companion) const {
    const auto* model = companion.as<Sweep>();
    if (!model) return false;
    const std::optional<Expr>&own = sweep.tasks[0].mask, &other = model->tasks[0].mask;
    return !other || (own && same(*own, *other) && is_steady(*own));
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
  bool may_run_unasked(const Statement& statement, const Statement& companion, Wanted wanted) {
    const Effects effects = effects_as_meant(statement);
    if (effects.settles || !effects.arrays.written.empty()) return false;
    const bool is_vouched_for = wanted != Wanted::by_another_guard;
    const bool is_harmless = !effects.needs_guard() && !effects.trusts_sizes;
    const Sweep* const sweep = plain_reduction(statement);
    if (!sweep) {
      const auto* scalar = statement.as<Scalar>();
      if (scalar) return is_harmless && std::holds_alternative<tree::Declare>(scalar->code.node);
      return is_harmless &&
             (statement.as<Round>() ||
              (is_vouched_for && statement.as<TestPattern>() && is_affordable(statement)));
    }
    const bool shares_pass =
        is_vouched_for && same_placement(program_, *sweep, *plain_reduction(companion));
    if (shares_pass && visits_no_more(*sweep, companion) &&
        (is_harmless ||
         (statement.as<Sweep>() && (!effects.needs_guard() || fails_only_with(*sweep, companion)))))
      return true;
    const bool may_have_pass = shares_pass || (wanted != Wanted::perhaps && statement.as<Sweep>());
    return may_have_pass && is_harmless && is_affordable(statement);
  }

  /// Whether it has no mask, and can fail only by reading outside an array.
  bool has_only_bounds_to_check(const Sweep& sweep) {
    const Task& task = sweep.tasks[0];
    Effects effects =
        effects_.of(program_.reductions[std::get<Fold>(task.work).reduction].declaration);
    for (const Expr* value : values_of(task)) effects.merge(effects_.of(*value));
    return sweep.tasks.size() == 1 && !task.mask && task.checks.empty() && !effects.needs_guard();
  }

  /// As over the inside of a grid, where the companion reads the same places of an array of that
  /// shape.
  bool fails_only_with(const Sweep& sweep, const Statement& companion) {
    const Sweep& model = *companion.as<Sweep>();
    const auto is_checked = [&](const Expr* read) {
      const auto is_alike = [&](const Expr* other) {
        const Array& array = program_.arrays[array_of(*other)];
        return constant_of(array.border) == int(Border::none) &&
               is_over(array.region, array_of(*read)) && same(read->operands, other->operands) &&
               std::ranges::all_of(read->operands, std::bind_front(&Hoister::is_steady, this));
      };
      return always_readable(program_, *read, sweep.region) ||
             std::ranges::any_of(elements_read(model.tasks[0]), is_alike);
    };
    return has_only_bounds_to_check(sweep) && has_only_bounds_to_check(model) &&
           std::ranges::all_of(elements_read(sweep.tasks[0]), is_checked);
  }

  /// The same for the sweep that fills a temporary, which must be no larger than an array that it
  /// reads.
  bool may_fill_unasked(const Statement& statement) {
    const Effects effects = effects_.of(statement);
    return !effects.needs_guard() && !effects.settles && effects.vectors.read.empty() &&
           is_over_dense(statement, statement.as<Sweep>()->region);
  }

  /// Of the statements from `first` on that may move: after the last round that leaves no reduction
  /// under way.
  std::size_t movable_end(const Block& block, std::size_t first, const Companions& companions,
                          Wanted wanted) {
    std::size_t end = first;
    std::ptrdiff_t under_way = 0;
    for (std::size_t at = first; at < block.size(); ++at) {
      if (block[at].as<Declare>() && makes_temporary(block, at) &&
          may_fill_unasked(block[at + 1])) {
        ++at;
        continue;
      }
      const auto suits = [&](const Statement* one) {
        return may_run_unasked(block[at], *one, wanted);
      };
      if (std::ranges::none_of(companions, suits)) break;
      if (const auto* sweep = block[at].as<Sweep>()) under_way += sweep->tasks.size();
      const auto* round = block[at].as<Round>();
      if (round) under_way -= round->reductions.size();
      if ((round || block[at].as<If>()) && under_way == 0) end = at + 1;
    }
    return end;
  }

  void take_reductions(Block& block, std::size_t first, const Companions& companions, Wanted wanted,
                       Block& moved) {
    const std::size_t end = movable_end(block, first, companions, wanted);
    // Their bounds are checked by a companion, which the verifier cannot see.
    for (Statement& statement : std::span(block).subspan(first, end - first))
      if (auto* sweep = statement.as<Sweep>())
        for (Expr* value : values_of(sweep->tasks[0]))
          rewrite(*value, [](Expr& part) {
            if (part.op == Op::element) part.mark = 0;
          });
    moved.insert(moved.end(), block.begin() + first, block.begin() + end);
    block.erase(block.begin() + first, block.begin() + end);
  }

  /// Those that follow the test at `at`, and perhaps some assignments that they do not need.
  void take_those_after(Block& block, std::size_t at, const Companions& companions, Block& moved) {
    const Block* const onward = way_on(*block[at].as<If>());
    const bool is_bare_exit = onward != nullptr && onward->empty();
    Effects passed = is_bare_exit ? Effects() : effects_.of(block[at]);
    for (std::size_t first = at + 1; first < block.size(); ++first) {
      const auto needs_passed = [&](const Statement& statement) {
        return std::ranges::any_of(effects_.of(statement).variables.read, [&](VariableId id) {
          return passed.variables.written.contains(id);
        });
      };
      const std::size_t end = movable_end(block, first, companions, Wanted::usually);
      if (end > first && std::none_of(block.begin() + first, block.begin() + end, needs_passed))
        return take_reductions(block, first, companions, Wanted::usually, moved);
      if (!block[first].as<Scalar>()) return;
      passed.merge(effects_.of(block[first]));
    }
  }

  Program& program_;
  Procedure& procedure_;
  EffectAnalysis effects_;
  std::set<VariableId> steady_{program_.indices.begin(), program_.indices.end()};
};

}  // namespace

void hoist_tests(Program& program) {
  for (Procedure& procedure : program.procedures)
    Hoister(program, procedure).hoist_in(procedure.body);
}

}  // namespace tessel::passes
