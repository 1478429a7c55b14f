// Turns   loop { sweep { p = f(p); x += a * p; s = sum(x) };  round;  log(s) }
//
// into    loop { late = due;  due = not late and no branch of this trip will need x
//                sweep { if late { x += kept_a * p; late_s = sum(x) }
//                        p = f(p)
//                        if not due { x += a * p; s = sum(x) } }
//                round
//                if late { log(late_s), with the variables of the trip before }
//                if due { keep the variables } else { log(s) } }
//
// Each way out of the loop first does what is due. All of that is in the frame and in live arrays,
// so a checkpoint may fall on any trip.
#include <algorithm>

#include "compiler/ir/expressions.h"
#include "compiler/ir/guards.h"
#include "compiler/ir/moved_stores.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/deferred_update.h"
#include "compiler/passes/late_uses.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

void append(Block& block, const Block& more) {
  block.insert(block.end(), more.begin(), more.end());
}

/// The scalar statements that make the branches' conditions, if they can go before the sweep.
std::optional<std::set<std::size_t>> makers_of_conditions(const Block& body,
                                                          const std::vector<Effects>& effects,
                                                          std::size_t sweep,
                                                          std::span<const std::size_t> branches) {
  std::set<std::size_t> makers;
  Effects moved;
  for (std::size_t branch : branches) moved.variables.read.insert(body[branch].as<If>()->condition);
  bool all_declare = true;
  for (std::size_t i = branches.empty() ? sweep : branches.back(); i-- > sweep;) {
    Effects passed = effects[i];
    // New variables that cannot fail may be made although the loop is then left.
    passed.barrier &= !all_declare || moved.needs_guard();
    if (!conflict(passed, moved)) continue;
    const auto* scalar = body[i].as<Scalar>();
    if (!scalar || passed.may_do_harm()) return std::nullopt;
    all_declare &= std::holds_alternative<tree::Declare>(scalar->code.node);
    makers.insert(i);
    moved.merge(passed);
  }
  // A variable that is set again between two branches has no one value to look ahead to.
  for (std::size_t branch : branches)
    for (std::size_t maker : makers)
      if (maker > branch &&
          effects[maker].variables.written.contains(body[branch].as<If>()->condition))
        return std::nullopt;
  return makers;
}

/// Rewrites one loop for one update.
class Deferral {
 public:
  Deferral(Program& program, const Block& body, const std::vector<Effects>& effects,
           std::size_t sweep, DeferredUpdate update)
      : program_(program),
        body_(body),
        effects_(effects),
        at_(sweep),
        sweep_(*body[sweep].as<Sweep>()),
        span_(sweep_.tasks[update.tasks[0]].span),
        update_(std::move(update)) {}

  bool is_possible() {
    std::set<VariableId> results;
    for (std::size_t task : update_.tasks) {
      const auto* fold = std::get_if<Fold>(&sweep_.tasks[task].work);
      if (!fold) continue;
      const std::size_t round = round_of(fold->reduction);
      if (round_.value_or(round) != round || !body_[round].as<Round>()) return false;
      round_ = round;
      results.insert(program_.reductions[fold->reduction].result);
    }
    const auto uses =
        round_ ? find_late_uses(program_, body_, effects_, *round_, results) : LateUses{};
    const auto makers = makers_of_conditions(body_, effects_, at_, update_.branches);
    if (!uses || !makers) return false;
    uses_ = *uses;
    makers_ = *makers;
    return true;
  }

  /// Returns the new body, and adds what must precede the loop to `start`.
  Block apply(Block& start, std::optional<Iteration>& offer) {
    for (VariableId* flag : {&due_, &late_, &now_, &uses_due_})
      *flag = new_variable(Type::boolean());
    start = {assign(due_, boolean(false)), assign(uses_due_, boolean(false))};
    make_late_tasks();
    for (VariableId id : uses_.kept)
      if (!kept_for_uses_.contains(id)) kept_for_uses_[id] = new_variable(read(id).type);

    Block body;
    for (std::size_t i = 0; i < body_.size(); ++i) {
      if (i == at_) {
        for (std::size_t maker : makers_) body.push_back(body_[maker]);
        append(body, decide());
        body.push_back(body_[i]);
        *body.back().as<Sweep>() = with_both_versions();
      } else if (std::ranges::binary_search(uses_.statements, i)) {
        if (i == uses_.statements.back()) body.push_back(use_or_keep());
      } else if (!makers_.contains(i)) {
        Block statement{body_[i]};
        for (Iteration* inner : offers_in(statement[0])) {
          inner->deferred.push_back(catch_up_with_results(i));
          hide_passed_uses(*inner, i);
        }
        catch_up_before_exits(statement, i);
        append(body, statement);
      }
      if (i != round_) continue;
      std::ranges::copy(late_round_.reductions,
                        std::back_inserter(body.back().as<Round>()->reductions));
      append(body, late_uses());
    }
    if (offer) offer->deferred.push_back(catch_up_with_results(0));
    return body;
  }

 private:
  std::size_t round_of(ReductionId reduction) const {
    std::size_t i = at_ + 1;
    while (i + 1 < body_.size() && !effects_[i].states.has(reduction)) ++i;
    return i;
  }

  VariableId new_variable(Type type) {
    return program_.procedures[kMain].variables.emplace_back(
        program_.source.variables.add({"", std::move(type)}));
  }
  Expr read(VariableId id) const { return variable(program_, id); }
  Statement assign(VariableId target, Expr value) const {
    return {Scalar{{tree::Assign{read(target), std::move(value)}, span_}}, span_};
  }
  Statement branch(VariableId condition, Block then, Block otherwise = {}) const {
    return {If{condition, std::move(then), std::move(otherwise), If::Asks::if_deferred}, span_};
  }

  /// Copies of the tasks, with variables and reductions of their own.
  void make_late_tasks() {
    Effects loop;
    for (const Effects& each : effects_) loop.merge(each);
    const auto use_kept = [&](Expr& part) {
      const VariableId id(part.id);
      if (part.op != Op::variable || !loop.variables.written.contains(id)) return;
      if (!kept_for_tasks_.contains(id)) kept_for_tasks_[id] = new_variable(part.type);
      part.id = kept_for_tasks_[id].value;
    };
    for (std::size_t number : update_.tasks) {
      Task& task = late_tasks_.emplace_back(sweep_.tasks[number]);
      task.stage = 0;
      for (Expr* value : values_of(task)) rewrite(*value, use_kept);
      auto* fold = std::get_if<Fold>(&task.work);
      if (!fold) continue;
      Reduction late = program_.reductions[fold->reduction];
      const VariableId result = late.result;
      late.result = kept_for_uses_[result] = new_variable(read(result).type);
      late.is_conditional = true;
      late_results_.insert(result);
      late_round_.reductions.push_back(fold->reduction = program_.reductions.add(std::move(late)));
    }
  }

  /// They name their inputs as statement `to` would.
  std::vector<Task> late_tasks_at(std::size_t to) const {
    std::vector<Task> tasks = late_tasks_;
    for (Task& task : tasks)
      for (Expr* value : values_of(task))
        rewrite(*value, [&](Expr& part) {
          if (part.op == Op::element)
            part.id = name_after_swaps(body_, at_, to, array_of(part)).value;
        });
    return tasks;
  }

  Block decide() const {
    Expr is_needed = read(late_);
    for (std::size_t i : update_.branches)
      is_needed = either(is_needed, read(body_[i].as<If>()->condition));
    Block block{assign(late_, read(due_)), assign(now_, is_needed),
                assign(due_, negation(read(now_)))};
    for (const auto& [id, kept] : kept_for_tasks_)
      block.push_back(assign(kept, select(read(due_), read(id), read(kept))));
    return block;
  }

  Sweep with_both_versions() const {
    Sweep sweep = sweep_;
    const std::uint32_t timely = update_.stages_before + 1;
    if (sweep.skews.empty()) sweep.skews.emplace_back();
    sweep.skews.insert(sweep.skews.begin(), {update_.ahead});
    sweep.skews.insert(sweep.skews.begin() + timely, {update_.ahead});
    for (Task& task : sweep.tasks) task.stage += task.stage < update_.stages_before ? 1 : 2;
    for (std::size_t number : update_.tasks) {
      sweep.tasks[number].stage = timely;
      sweep.tasks[number].when = now_;
    }
    for (const Task& task : late_tasks_at(at_)) sweep.tasks.emplace_back(task).when = late_;
    std::ranges::stable_sort(sweep.tasks, {}, &Task::stage);
    return sweep;
  }

  Block uses() const {
    Block block;
    for (std::size_t i : uses_.statements) block.push_back(body_[i]);
    return block;
  }

  Statement use_or_keep() const {
    Block keep{assign(uses_due_, boolean(true))};
    for (VariableId id : uses_.kept)
      if (!late_results_.contains(id)) keep.push_back(assign(kept_for_uses_.at(id), read(id)));
    return branch(due_, std::move(keep), uses());
  }

  /// The statements run as they are written, while their variables hold the kept values. That they
  /// are due shows that the program had passed their guards.
  Block late_uses() {
    if (uses_.statements.empty()) return {};
    Block block{assign(uses_due_, boolean(false))}, restore;
    for (VariableId id : uses_.kept) {
      if (!set_aside_.contains(id)) set_aside_[id] = new_variable(read(id).type);
      block.push_back(assign(set_aside_[id], read(id)));
      block.push_back(assign(id, read(kept_for_uses_.at(id))));
      restore.push_back(assign(id, read(set_aside_[id])));
    }
    Block statements = uses();
    forget_guards(statements);
    append(block, statements);
    append(block, restore);
    return {branch(uses_due_, std::move(block))};
  }

  /// Does what is due at that place in the body.
  Statement catch_up(std::size_t place) {
    Sweep sweep{.region = sweep_.region, .skews = {{update_.ahead}}, .tasks = late_tasks_at(place)};
    Block work{{std::move(sweep), span_}};
    if (round_) work.push_back({late_round_, span_, "the loop is left"});
    append(work, late_uses());
    return branch(due_, std::move(work));
  }

  /// For an epilogue, in which the program's names for the results may still be in scope.
  Statement catch_up_with_results(std::size_t place) {
    Statement all = catch_up(place);
    for (const VariableId result : late_results_)
      all.as<If>()->then.push_back(assign(result, read(kept_for_uses_.at(result))));
    return all;
  }

  /// All the uses run where the last one stood, so a loop between them finds the first ones not yet
  /// made.
  void hide_passed_uses(const Iteration& offer, std::size_t place) {
    Effects passed;
    for (std::size_t i : uses_.statements)
      if (i < place && place < uses_.statements.back()) passed.merge(effects_[i]);
    for (Named& named : program_.scopes[offer.scope]) named.is_changing |= stores(passed, named);
  }

  void catch_up_before_exits(Block& block, std::size_t place, std::set<Label> inside = {}) {
    for (std::size_t i = 0; i < block.size(); ++i) {
      if (const auto* scope = block[i].as<Scope>()) inside.insert(scope->label);
      for (Block* inner : blocks_of(block[i])) catch_up_before_exits(*inner, place, inside);
      if (auto* iteration = block[i].as<Iteration>())
        iteration->deferred.push_back(catch_up_with_results(place));
      const auto* exit = block[i].as<Exit>();
      if (exit && !inside.contains(exit->label)) block.insert(block.begin() + i++, catch_up(place));
    }
  }

  Program& program_;
  const Block& body_;
  const std::vector<Effects>& effects_;
  const std::size_t at_;
  const Sweep& sweep_;
  const Span span_;
  const DeferredUpdate update_;
  std::optional<std::size_t> round_;
  LateUses uses_;
  std::set<std::size_t> makers_;

  /// The tasks have been put off; the trip before put them off; this trip runs its own; and the
  /// statements that use their results have been put off too.
  VariableId due_, late_, now_, uses_due_;
  std::vector<Task> late_tasks_;
  Round late_round_;
  std::set<VariableId> late_results_;  // As the program names them.
  std::map<VariableId, VariableId> kept_for_tasks_, kept_for_uses_, set_aside_;
};

bool calls_or_returns(const Block& body) {
  bool found = false;
  walk(body, [&](const Statement& each) { found |= each.as<Call>() || each.as<Return>(); });
  return found;
}

/// Takes out of a loop's body the declarations of reductions' arguments that no trip changes.
Block take_steady_arguments(const Program& program, EffectAnalysis& analysis, Block& body) {
  std::multiset<VariableId> written;
  for (const Statement& statement : body) written.merge(analysis.of(statement).variables.written);
  const auto is_unsteady = [&](const Statement& statement) {
    const auto* scalar = statement.as<Scalar>();
    const auto* declare = scalar ? std::get_if<tree::Declare>(&scalar->code.node) : nullptr;
    if (!declare || written.count(declare->variable) > 1) return true;
    const Effects effects = analysis.of(statement);
    return effects.needs_guard() || !effects.arrays.read.empty() ||
           std::ranges::any_of(effects.variables.read,
                               [&](VariableId read) { return written.contains(read); }) ||
           std::ranges::none_of(program.reductions, [&](const Reduction& use) {
             return std::ranges::count(use.parameters, declare->variable) > 0;
           });
  };
  const auto steady = std::ranges::stable_partition(body, is_unsteady);
  Block taken(steady.begin(), steady.end());
  body.erase(steady.begin(), steady.end());
  return taken;
}

/// Returns what must precede the loop, if it found an update to put off.
std::optional<Block> defer_one(Program& program, Repeat& loop) {
  if (calls_or_returns(loop.body)) return std::nullopt;
  EffectAnalysis analysis(program);
  analysis.trust_library_reductions();
  Block body = loop.body;
  const Block arguments = take_steady_arguments(program, analysis, body);
  std::vector<Effects> effects;
  for (const Statement& statement : body) effects.push_back(analysis.of(statement));
  for (std::size_t i = 0; i < body.size(); ++i) {
    const auto* sweep = body[i].as<Sweep>();
    for (std::size_t task = 0; sweep && task < sweep->tasks.size(); ++task) {
      auto update = find_deferred_update(program, body, effects, i, task);
      if (!update) continue;
      Deferral deferral(program, body, effects, i, std::move(*update));
      if (!deferral.is_possible()) continue;
      Block start;
      loop.body = deferral.apply(start, loop.offer);
      append(start, arguments);
      return start;
    }
  }
  return std::nullopt;
}

void defer_in(Program& program, Block& block) {
  for (std::size_t i = 0; i < block.size(); ++i) {
    for (Block* inner : blocks_of(block[i])) defer_in(program, *inner);
    while (auto* loop = block[i].as<Repeat>()) {
      const auto start = defer_one(program, *loop);
      if (!start) break;
      block.insert(block.begin() + i, start->begin(), start->end());
      i += start->size();
    }
  }
}

}  // namespace

// A recursive function's array parameters may be main's arrays under other names.
void defer_updates(Program& program) { defer_in(program, program.procedures[kMain].body); }

}  // namespace tessel::passes
