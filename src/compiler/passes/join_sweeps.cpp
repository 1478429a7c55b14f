// Joining is loop fusion with skewing. Where one task needs another done at a neighbouring index,
// they go in different stages, and the distances of all such dependences give each stage its skew.
//
//   p = r + beta * p          stage 0, one ahead, on ghosts too
//   r -= a * (p@-1 + p@1)     stage 1
//   sum(r * r@-1)             stage 2, with a seam of one below
#include "compiler/passes/join_sweeps.h"

#include <algorithm>

#include "compiler/ir/affine.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/liveness.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/join_lines.h"

namespace tessel::passes {
namespace {

using namespace ir;
using plan::Offsets;

/// Beyond this many, a kernel runs out of registers and its columns out of cache.
constexpr std::size_t kMostTasks = 24;
/// Computing on ghosts takes the halos of all the inputs, so it must not trade one exchange for
/// many.
constexpr std::size_t kMostGhostInputs = 3;

/// At any index, task `later` needs task `earlier` to have run at that index plus `distance`.
struct Dependence {
  std::size_t earlier, later;
  Offsets distance{};
  bool reads_result = false;  // If not, it overwrites what the earlier one reads.

  bool is_shifted() const { return distance != Offsets{}; }
};

/// Whether it has columns, which only the blocks themselves fill.
bool needs_blocks(const Program& program, const Task& task) {
  const auto* fold = std::get_if<Fold>(&task.work);
  return !(target_of(task) || (fold && runs_in_lanes(program, fold->reduction))) ||
         std::ranges::any_of(elements_read(task), [&](const Expr* read) {
           return program.arrays[array_of(*read)].product.has_value();
         });
}

class Arrangement {
 public:
  Arrangement(const Program& program, EffectAnalysis& analysis, Sweep& sweep)
      : program_(program), sweep_(sweep), tasks_(sweep.tasks) {
    for (const Task& task : tasks_) effects_.push_back(analysis.of(task, sweep.region));
  }

  /// Gives the tasks stages, and those skews. Returns false if no pipeline will do.
  bool arrange() {
    for (std::size_t j = 0; j < tasks_.size(); ++j)
      for (std::size_t i = 0; i < j; ++i)
        if (!add_dependences(i, j)) return false;
    if (std::ranges::none_of(dependences_, &Dependence::is_shifted)) return true;
    assign_stages(tasks_on_ghosts());
    find_skews();
    const bool at_edges = std::ranges::any_of(dependences_, [&](const Dependence& dependence) {
      return dependence.reads_result && may_repeat_elements(*target_of(tasks_[dependence.earlier]));
    });
    for (plan::Skew& skew : sweep_.skews) skew.at_edges = at_edges && skew.has_seam();
    if (!settle_skews()) return false;
    std::ranges::stable_sort(tasks_, {}, &Task::stage);
    return true;
  }

 private:
  bool add_dependences(std::size_t i, std::size_t j) {
    if (!conflict(effects_[i], effects_[j])) return true;
    // The check must have held at every index, on every worker.
    if (effects_[i].can_fail && effects_[j].may_do_harm()) return false;
    if (may_store_outside(tasks_[i]) || may_store_outside(tasks_[j])) return false;
    const Expr *first = target_of(tasks_[i]), *second = target_of(tasks_[j]);
    if (first && second && first->id == second->id && !same(*first, *second)) return false;
    dependences_.push_back({i, j});
    return add_shifted({i, j, {}, true}, first, tasks_[j]) &&
           add_shifted({i, j}, second, tasks_[i]);
  }

  /// Adds a dependence for each read by `reader` of the array of `target`, at other subscripts.
  /// Returns false if one of them is not a short, constant shift.
  bool add_shifted(Dependence dependence, const Expr* target, const Task& reader) {
    for (const Expr* read : target ? elements_read(reader) : std::vector<const Expr*>()) {
      if (read->id != target->id || same(*read, *target)) continue;
      const auto shift = shift_of(program_, *read, sweep_.region.rank());
      if (!shift || is_table(*read) || !can_pass_between_stages(*target)) return false;
      for (int d = 0; const std::int64_t distance : *shift) {
        if (!plan::is_near(distance)) return false;
        dependence.distance[d++] = dependence.reads_result ? distance : -distance;
      }
      dependences_.push_back(dependence);
    }
    return true;
  }

  /// A masked store may reach outside its array, where there is no element for another task to
  /// read.
  bool may_store_outside(const Task& task) const {
    return task.mask && target_of(task) && !is_aligned(program_, *target_of(task), sweep_.region);
  }

  bool may_repeat_elements(const Expr& target) const {
    const auto border = constant_of(program_.arrays[array_of(target)].border);
    return border != int(Border::none) && border != int(Border::constant);
  }

  bool can_pass_between_stages(const Expr& target) const {
    const Array& array = program_.arrays[array_of(target)];
    const int rank = sweep_.region.rank();
    return constant_of(array.border) && !array.info.is_operator &&
           std::ranges::all_of(array.region.axes, &Axis::unit_stride) &&
           std::ranges::all_of(sweep_.region.axes, &Axis::unit_stride) &&
           shift_of(program_, target, rank) == std::vector<std::int64_t>(rank);
  }

  /// Whether computing the task on a tile's ghosts gives what their owners compute, and is cheap.
  bool can_run_on_ghosts(std::size_t i) const {
    const Task& task = tasks_[i];
    const auto is_plain = [&](const Expr* element) {
      const Array& named = program_.arrays[array_of(*element)];
      return is_aligned(program_, *element, sweep_.region) && !named.product &&
             !named.info.is_operator;
    };
    return overwritten_by(program_, task, sweep_.region) && !effects_[i].needs_guard() &&
           can_pass_between_stages(*target_of(task)) && !may_repeat_elements(*target_of(task)) &&
           std::ranges::all_of(elements_read(task), is_plain) &&
           !contains(std::get<Store>(task.work).value,
                     [](const Expr& part) { return part.op == Op::call; });
  }

  /// The tasks to compute redundantly on ghosts, so that their readers need no seam; and all the
  /// tasks that those depend on.
  std::set<std::size_t> tasks_on_ghosts() const {
    std::set<std::size_t> chosen;
    for (const Dependence& wanted : dependences_) {
      if (!wanted.reads_result) continue;
      std::set<std::size_t> more = chosen;
      if (!more.insert(wanted.earlier).second) continue;
      for (auto other = dependences_.rbegin(); other != dependences_.rend(); ++other)
        if (more.contains(other->later)) more.insert(other->earlier);
      ArraySet inputs;
      for (std::size_t i : more)
        inputs.insert(effects_[i].arrays.read.begin(), effects_[i].arrays.read.end());
      if (inputs.size() <= kMostGhostInputs &&
          std::ranges::all_of(more, [&](std::size_t i) { return can_run_on_ghosts(i); }))
        chosen = std::move(more);
    }
    return chosen;
  }

  /// Stage 0 is for the tasks on ghosts. Each of the others goes as early as it can.
  void assign_stages(const std::set<std::size_t>& on_ghosts) {
    for (std::size_t i = 0; i < tasks_.size(); ++i) tasks_[i].stage = on_ghosts.contains(i) ? 0 : 1;
    for (const Dependence& dependence : dependences_) {
      std::uint32_t& stage = tasks_[dependence.later].stage;
      stage = std::max(stage, tasks_[dependence.earlier].stage + dependence.is_shifted());
    }
    sweep_.skews.assign(std::ranges::max(tasks_, {}, &Task::stage).stage + 1, {});
    sweep_.skews[0].on_ghosts = true;
  }

  /// Stages stay far enough ahead of later ones, and seams cover what waits for earlier seams.
  void find_skews() {
    std::vector<plan::Skew>& skews = sweep_.skews;
    for (std::size_t pass = 1; pass < skews.size(); ++pass) {
      for (const auto& [i, j, distance, reads_result] : dependences_) {
        plan::Skew &earlier = skews[tasks_[i].stage], &later = skews[tasks_[j].stage];
        const bool needs_halo = reads_result && !earlier.on_ghosts;
        for (int d = 0; d < sweep_.region.rank(); ++d) {
          earlier.ahead[d] = std::max(earlier.ahead[d], later.ahead[d] + distance[d]);
          if (needs_halo || earlier.seam_below[d] > 0)
            later.seam_below[d] =
                std::max(later.seam_below[d], earlier.seam_below[d] - distance[d]);
          if (needs_halo || earlier.seam_above[d] > 0)
            later.seam_above[d] =
                std::max(later.seam_above[d], earlier.seam_above[d] + distance[d]);
        }
      }
    }
  }

  /// Only the differences between skews matter, so this shifts them all until the stages that use
  /// columns have none. Returns false if it cannot, or if two stages store to one array.
  bool settle_skews() {
    std::optional<Offsets> origin;
    std::map<ArrayId, std::uint32_t> writers;
    for (const Task& task : tasks_) {
      if (const Expr* target = target_of(task))
        if (writers.emplace(array_of(*target), task.stage).first->second != task.stage)
          return false;
      if (!needs_blocks(program_, task)) continue;
      const plan::Skew& skew = sweep_.skews[task.stage];
      if (skew.has_seam() || (origin && origin != skew.ahead)) return false;
      origin = skew.ahead;
    }
    for (plan::Skew& skew : sweep_.skews)
      for (int d = 0; origin && d < sweep_.region.rank(); ++d) skew.ahead[d] -= (*origin)[d];
    return true;
  }

  const Program& program_;
  Sweep& sweep_;
  std::vector<Task>& tasks_;
  std::vector<Effects> effects_;
  std::vector<Dependence> dependences_;  // By rising later task.
};

}  // namespace

bool join(const Program& program, EffectAnalysis& effects, Sweep& sweep, const Sweep& next) {
  const Task& task = next.tasks[0];
  if (!same_placement(program, sweep, next) || sweep.tasks.size() >= kMostTasks) return false;
  if (runs_alone(task) || runs_alone(sweep.tasks[0])) {
    if (!can_join_lines(program, effects, sweep, task)) return false;
    sweep.tasks.push_back(task);
    return true;
  }
  // A product takes all its scales before the sweep that feeds it starts.
  const auto* feed = std::get_if<Feed>(&task.work);
  if (feed && program.products[feed->product].info.scales) return false;
  Sweep joined = sweep;
  joined.tasks.push_back(task);
  if (!Arrangement(program, effects, joined).arrange()) return false;
  sweep = std::move(joined);
  return true;
}

void group_as_in(const Program& fused, Program& program) {
  for (const ReductionId id : program.reductions.ids())
    program.reductions[id].joint_bytes = fused.reductions[id].joint_bytes;
  std::map<ReductionId, plan::Skew> skews;
  for_each_statement(fused, [&](const Statement& statement) {
    const auto* sweep = statement.as<Sweep>();
    for (const Task& task : sweep ? std::span(sweep->tasks) : std::span<const Task>())
      if (const auto* fold = std::get_if<Fold>(&task.work))
        skews[fold->reduction] = skew_of(*sweep, task);
  });
  for_each_block(program, [&](Block& block) {
    for (Statement& statement : block) {
      auto* sweep = statement.as<Sweep>();
      if (const auto* fold = sweep ? std::get_if<Fold>(&sweep->tasks[0].work) : nullptr)
        sweep->skews = {skews[fold->reduction]};
    }
  });
}

}  // namespace tessel::passes
