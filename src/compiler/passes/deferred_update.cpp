#include "compiler/passes/deferred_update.h"

#include <algorithm>

#include "compiler/ir/affine.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/liveness.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/ir/walk.h"

namespace tessel::passes {
namespace {

using namespace ir;

/// Also if the value stays in a register, which is no effect.
bool stores(const Task& task, ArrayId array) {
  return target_of(task) && array_of(*target_of(task)) == array;
}

class Finder {
 public:
  Finder(const Program& program, const Block& body, const std::vector<Effects>& effects,
         std::size_t at)
      : program_(program),
        body_(body),
        effects_(effects),
        at_(at),
        sweep_(*body[at].as<Sweep>()),
        analysis_(program) {
    for (const Effects& each : effects) loop_.merge(each);
  }

  std::optional<DeferredUpdate> find(std::size_t store) && {
    const auto array = overwritten_by(program_, sweep_.tasks[store], sweep_.region);
    if (!array || !of(store).arrays.read.contains(*array)) return std::nullopt;
    update_ = {*array, {store}};
    for (std::size_t i = 0; i < sweep_.tasks.size(); ++i) {
      if (i == store || !(of(i).arrays.has(*array) || stores(sweep_.tasks[i], *array))) continue;
      if (i < store || !std::holds_alternative<Fold>(sweep_.tasks[i].work)) return std::nullopt;
      update_.tasks.push_back(i);
    }
    const auto can_wait = [&](std::size_t task) { return this->can_wait(task); };
    if (!std::ranges::all_of(update_.tasks, can_wait) || !find_stages() || !find_branches())
      return std::nullopt;
    return update_;
  }

 private:
  Effects of(std::size_t task) { return analysis_.of(sweep_.tasks[task], sweep_.region); }

  bool is_plain(ArrayId id) const {
    const Array& array = program_.arrays[id];
    bool has_other_name = false;
    for_each_statement(program_, [&](const Statement& statement) {
      const auto* alias = statement.as<Alias>();
      has_other_name |= alias && (alias->from == id || alias->to == id);
    });
    return array.is_swappable() && !array.may_be_sparse && !has_other_name;
  }

  /// Only the variables that its own expressions name can be kept for the next trip.
  bool has_steady_code(const Task& task) {
    Effects hidden;
    for (const Expr* value : values_of(task))
      walk(*value, [&](const Expr& part) {
        if (part.op == Op::call) hidden.merge(analysis_.of(tree::FunctionId(part.id)));
        if (part.op == Op::variable && !is_small(part.type)) hidden.merge(analysis_.of(part));
      });
    if (const auto* fold = std::get_if<Fold>(&task.work)) {
      const Reduction& use = program_.reductions[fold->reduction];
      if (!runs_in_lanes(program_, fold->reduction) || !use.strands.empty()) return false;
      hidden.merge(analysis_.of(use.declaration));
      hidden.variables.read.insert(use.parameters.begin(), use.parameters.end());
    }
    hidden.variables.read.insert(sweep_.region.variable);
    return std::ranges::none_of(hidden.variables.read, [&](VariableId variable) {
      return loop_.variables.written.contains(variable);
    });
  }

  bool can_wait(std::size_t number) {
    const Task& task = sweep_.tasks[number];
    const plan::Skew skew = skew_of(sweep_, task);
    const auto* store = std::get_if<Store>(&task.work);
    if (task.mask || task.when || !task.checks.empty() || (store && !store->kept) ||
        skew.on_ghosts || skew.has_seam() || of(number).needs_guard() || !has_steady_code(task))
      return false;
    return std::ranges::all_of(elements_read(task), [&](const Expr* read) {
      return is_plain(array_of(*read)) && is_aligned(program_, *read, sweep_.region) &&
             !is_table(*read) &&
             (array_of(*read) == update_.array || lasts(array_of(*read), number));
    });
  }

  /// Whether the input that a task sees is still there for the next trip, and costs it no traffic.
  bool lasts(ArrayId input, std::size_t reader) {
    if (!loop_.arrays.written.contains(input) &&
        std::ranges::none_of(sweep_.tasks, [&](const Task& task) { return stores(task, input); }))
      return true;
    const ArrayId later = name_after_swaps(body_, at_, at_, input);
    bool is_read_anyway = false;
    for (std::size_t i = 0; i < sweep_.tasks.size(); ++i) {
      const Task& task = sweep_.tasks[i];
      if (stores(task, input)) {
        if (i > reader || task.when || !std::get<Store>(task.work).kept) return false;
        makers_.insert(task.stage);
      }
      if (stores(task, later)) overwriters_.insert(task.stage);
      is_read_anyway |= !task.when && std::ranges::count(update_.tasks, i) == 0 &&
                        of(i).arrays.read.contains(later);
    }
    inputs_.insert(input);
    return is_read_anyway && later != update_.array && is_plain(later);
  }

  /// A reduction's bits depend on its stage's skew, so one skew must serve early and late.
  bool find_stages() {
    if (sweep_.skews.empty()) {
      update_.stages_before = 1;
      return true;
    }
    for (const std::set<std::uint32_t>* stages : {&makers_, &overwriters_})
      for (std::uint32_t stage : *stages)
        std::ranges::transform(update_.ahead, sweep_.skews[stage].ahead, update_.ahead.begin(),
                               std::ranges::max);
    update_.stages_before = makers_.empty() ? 0 : *makers_.rbegin() + 1;
    return std::ranges::all_of(makers_, [&](std::uint32_t stage) {
      return sweep_.skews[stage].ahead == update_.ahead && !sweep_.skews[stage].has_seam();
    });
  }

  bool find_branches() {
    for (std::size_t i = 0; i < body_.size(); ++i) {
      if (i == at_) continue;
      const bool changes_input = std::ranges::any_of(inputs_, [&](ArrayId input) {
        return effects_[i].arrays.written.contains(name_after_swaps(body_, at_, i, input));
      });
      if (!effects_[i].arrays.has(update_.array) && (!changes_input || body_[i].as<Swap>()))
        continue;
      const If* const branch = body_[i].as<If>();
      if (i < at_ || !branch || branch->asks != If::Asks::the_program || !branch->otherwise.empty())
        return false;
      update_.branches.push_back(i);
    }
    return true;
  }

  const Program& program_;
  const Block& body_;
  const std::vector<Effects>& effects_;
  const std::size_t at_;
  const Sweep& sweep_;
  EffectAnalysis analysis_;
  Effects loop_;
  DeferredUpdate update_;
  ArraySet inputs_;  // Those that the loop changes.
  /// The stages that store those, and that store over them on the next trip.
  std::set<std::uint32_t> makers_, overwriters_;
};

}  // namespace

std::optional<DeferredUpdate> find_deferred_update(const Program& program, const Block& body,
                                                   const std::vector<Effects>& effects,
                                                   std::size_t sweep, std::size_t task) {
  return Finder(program, body, effects, sweep).find(task);
}

ArrayId name_after_swaps(const Block& body, std::size_t from, std::size_t to, ArrayId array) {
  for (std::size_t i = (from + 1) % body.size(); i != to; i = (i + 1) % body.size())
    if (const auto* swap = body[i].as<Swap>())
      array = array == swap->first ? swap->second : array == swap->second ? swap->first : array;
  return array;
}

}  // namespace tessel::passes
