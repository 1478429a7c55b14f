// Greedy loop fusion, of outer loops only. From each sweep, it takes the axis along which the most
// sweeps can follow. What stands between two of them either moves ahead of the loop, or is of a
// kind that the runtime may put off until the loop has ended.
#include "compiler/passes/loop_over_bands.h"

#include <algorithm>

#include "compiler/ir/bands.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/liveness.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

/// The runtime has a bit for each.
constexpr std::size_t kMostMembers = 32;
/// An axis with no more indices makes bands that are too wide for the cache.
constexpr std::int64_t kShortAxis = 16;

/// Places are in one block.
struct Run {
  std::vector<BandMember> members;
  std::vector<std::size_t> places;  // Of the members.
  std::set<std::size_t> hoisted;
};

class Finder {
 public:
  Finder(const Program& program, const Block& block) : program_(program), block_(block) {
    EffectAnalysis analysis(program);
    analysis.trust_library_reductions();
    for (const Statement& statement : block)
      effects_.push_back(blocks_of(statement).empty() || is_check(statement)
                             ? analysis.of(statement)
                             : Effects{.barrier = true});
  }

  std::vector<Run> find_all() const {
    std::vector<Run> runs;
    for (std::size_t first = 0; first < block_.size(); ++first) {
      Run run = best_from(first);
      if (run.members.size() < 2 || !gains(run, 0)) continue;
      first = run.places.back();
      runs.push_back(std::move(run));
    }
    return runs;
  }

 private:
  static bool is_check(const Statement& statement) {
    const auto* branch = statement.as<If>();
    return branch != nullptr && branch->asks == If::Asks::if_inside;
  }

  Run best_from(std::size_t first) const {
    const auto* sweep = block_[first].as<Sweep>();
    Run best;
    bool is_best_short = false;
    for (int d = 0; sweep != nullptr && d < sweep->region.rank(); ++d) {
      Run run;
      if (!add(run, first, d)) continue;
      const Axis axis = sweep->region.axes[d];
      extend(run, axis);
      const bool is_short = program_.known_count(axis).value_or(INT64_MAX) <= kShortAxis;
      if (run.members.size() + (is_best_short && !is_short) <= best.members.size()) continue;
      best = std::move(run);
      is_best_short = is_short;
    }
    return best;
  }

  /// A later member runs before an earlier one's checks have all been made, so none may do harm.
  bool add(Run& run, std::size_t place, int dimension) const {
    const BandMember member{block_[place].as<Sweep>(), dimension};
    if (effects_[place].may_do_harm() || !can_cut_into_bands(program_, member)) return false;
    run.members.push_back(member);
    if (!keep_to_their_band(program_, run.members)) {
      run.members.pop_back();
      return false;
    }
    run.places.push_back(place);
    return true;
  }

  void extend(Run& run, Axis axis) const {
    Effects body = effects_[run.places[0]], put_off;
    for (std::size_t i = run.places[0] + 1; i < block_.size(); ++i) {
      const Statement& statement = block_[i];
      const auto* sweep = statement.as<Sweep>();
      bool has_joined = false;
      if (sweep != nullptr && run.members.size() < kMostMembers && !conflict(put_off, effects_[i]))
        for (int d = 0; d < sweep->region.rank() && !has_joined; ++d)
          has_joined = sweep->region.axes[d] == axis && add(run, i, d);
      if (has_joined) {
        body.merge(effects_[i]);
      } else if (!conflict(body, effects_[i])) {
        run.hoisted.insert(i);
      } else if (statement.as<Deliver>() || statement.as<Release>() || statement.as<Swap>() ||
                 statement.as<StartHalo>()) {
        body.merge(effects_[i]);
        put_off.merge(statement.as<Deliver>() ? unfinished(run, effects_[i]) : effects_[i]);
      } else {
        break;
      }
    }
    while (run.members.size() > 1 && !gains(run, run.members.size() - 1)) {
      run.members.pop_back();
      run.places.pop_back();
    }
    run.hoisted.erase(run.hoisted.upper_bound(run.places.back()), run.hoisted.end());
  }

  /// What a Deliver has left to do, once the members have finished the lines that lie in a band.
  Effects unfinished(const Run& run, Effects delivery) const {
    for (const BandMember member : run.members) {
      if (!ends_lines_in_band(member)) continue;
      for (const Task& task : member.sweep->tasks) {
        const ReductionId id = std::get<Lines>(task.work).reduction;
        if (!delivery.states.written.contains(id)) continue;
        delivery.arrays.read.erase(program_.reductions[id].target);
        delivery.arrays.written.erase(program_.reductions[id].target);
      }
    }
    return delivery;
  }

  /// Whether it shares with another member an array that has more than a number for each index of
  /// the axis.
  bool gains(const Run& run, std::size_t member) const {
    const Touched<ArrayId>& own = effects_[run.places[member]].arrays;
    const Axis axis = run.members[member].sweep->region.axes[run.members[member].dimension];
    const auto is_shared = [&](ArrayId id) {
      const Axes& axes = program_.arrays[id].region.axes;
      return axes.size() > 1 && std::ranges::count(axes, axis) > 0 &&
             std::ranges::count_if(run.places,
                                   [&](std::size_t i) { return effects_[i].arrays.has(id); }) > 1;
    };
    return std::ranges::any_of(own.read, is_shared) || std::ranges::any_of(own.written, is_shared);
  }

  const Program& program_;
  const Block& block_;
  std::vector<Effects> effects_;
};

void put_in_loop(Block& block, const Run& run) {
  const std::size_t first = run.places.front(), end = run.places.back() + 1;
  const Span span = block[first].span;
  Bands bands;
  for (const BandMember member : run.members) bands.dimensions.push_back(member.dimension);
  Block replacement;
  for (std::size_t i = first; i < end; ++i)
    (run.hoisted.contains(i) ? replacement : bands.body).push_back(std::move(block[i]));
  replacement.push_back({std::move(bands), span});
  const auto at =
      block.erase(block.begin() + std::ptrdiff_t(first), block.begin() + std::ptrdiff_t(end));
  block.insert(at, replacement.begin(), replacement.end());
}

/// Whether the first thing that the loop does with the array is to give it all new values.
bool is_born_in(const Program& program, const Bands& bands, ArrayId array) {
  EffectAnalysis effects(program);
  for (const BandMember member : members_of(bands))
    for (const Task& task : member.sweep->tasks) {
      if (effects.of(task, member.sweep->region).arrays.read.contains(array)) return false;
      if (const auto* lines = std::get_if<Lines>(&task.work);
          lines != nullptr && program.reductions[lines->reduction].target == array)
        return true;
      if (target_of(task) != nullptr && array_of(*target_of(task)) == array)
        return std::get<Store>(task.work).kept &&
               overwritten_by(program, task, member.sweep->region);
    }
  return false;
}

void shrink_temporaries(const Program& program, Bands& bands, const ArraySet& live) {
  for (const ArrayId array : shared_by(program, members_of(bands))) {
    const auto swaps_it = [&](const Statement& statement) {
      const auto* swap = statement.as<Swap>();
      return swap != nullptr && (swap->first == array || swap->second == array);
    };
    if (!live.contains(array) && is_born_in(program, bands, array) &&
        std::ranges::none_of(bands.body, swaps_it))
      bands.shrunk.insert(array);
  }
}

}  // namespace

std::set<const Statement*> sweeps_in_bands(const Program& program) {
  std::set<const Statement*> sweeps;
  const auto search = [&](const Block& block) {
    for (const Run& run : Finder(program, block).find_all())
      for (const std::size_t place : run.places) sweeps.insert(&block[place]);
  };
  for (const Procedure& procedure : program.procedures) search(procedure.body);
  for_each_statement(program, [&](const Statement& statement) {
    for (const Block* block : blocks_of(statement)) search(*block);
  });
  return sweeps;
}

void loop_over_bands(Program& program) {
  for_each_block(program, [&](Block& block) {
    const std::vector<Run> runs = Finder(program, block).find_all();
    for (auto run = runs.rbegin(); run != runs.rend(); ++run) put_in_loop(block, *run);
  });
  const Liveness liveness(program);
  for_each_block(program, [&](Block& block) {
    for (Statement& statement : block)
      if (auto* bands = statement.as<Bands>())
        shrink_temporaries(program, *bands, liveness.after(statement));
  });
}

}  // namespace tessel::passes
