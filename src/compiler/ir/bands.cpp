#include "compiler/ir/bands.h"

#include <algorithm>

#include "compiler/ir/affine.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"

namespace tessel::ir {
namespace {

/// A bit for each dimension of the array.
using Dimensions = unsigned;

struct Use {
  bool writes = false;
  Dimensions in_band = ~0U;  // Those in which every subscript is just the band's index.
};

Dimensions in_band(const Program& program, const Expr& element, BandMember member) {
  const Region& region = member.sweep->region;
  const Axes& axes = program.arrays[array_of(element)].region.axes;
  const std::vector<TableExtent> extents = extents_of(element);
  // Rows are picked, from a copy, before the first band.
  if (std::ranges::any_of(extents, [](TableExtent extent) { return extent > TableExtent::whole; }))
    return 0;
  Dimensions found = 0;
  for (std::size_t a = 0;
       const Affine& subscript : subscripts_of(program, element, region.rank())) {
    if (subscript.offset.is(0) && subscript.dimensions() == std::vector{member.dimension} &&
        subscript.factors[member.dimension].is(1) && axes[a] == region.axes[member.dimension] &&
        (extents.empty() || extents[a] == TableExtent::followed))
      found |= 1U << a;
    ++a;
  }
  return found;
}

std::map<ArrayId, Use> uses_of(const Program& program, BandMember member) {
  std::map<ArrayId, Use> uses;
  const auto note = [&](ArrayId array, bool writes, Dimensions dimensions) {
    uses[array].writes |= writes;
    uses[array].in_band &= dimensions;
  };
  for (const Task& task : member.sweep->tasks) {
    const Expr* const target = target_of(task);
    if (target) note(array_of(*target), true, in_band(program, *target, member));
    for (const Expr* read : elements_read(task)) {
      // The sweep would have to copy such an element before it starts.
      const bool is_overwritten = target && target->id == read->id && !same(*target, *read);
      note(array_of(*read), false, is_overwritten ? 0 : in_band(program, *read, member));
    }
    if (const auto* group = std::get_if<Group>(&task.work))
      note(program.reductions[group->reduction].target, true, 0);
    if (const auto* lines = std::get_if<Lines>(&task.work)) {
      const Reduction& use = program.reductions[lines->reduction];
      const auto kept = std::ranges::find(lines->kept, member.dimension) - lines->kept.begin();
      note(use.target, true,
           use.is_scan()                ? 1U << member.dimension
           : ends_lines_in_band(member) ? 1U << kept
                                        : 0);
    }
  }
  return uses;
}

/// Of the arrays that are shared.
std::map<ArrayId, Use> shared_uses(const Program& program, std::span<const BandMember> members) {
  std::map<ArrayId, Use> all;
  std::map<ArrayId, int> users;
  for (const BandMember member : members)
    for (const auto& [array, use] : uses_of(program, member)) {
      all[array].writes |= use.writes;
      all[array].in_band &= use.in_band;
      ++users[array];
    }
  std::erase_if(all, [&](const auto& one) { return !one.second.writes || users[one.first] < 2; });
  return all;
}

}  // namespace

bool ends_lines_in_band(BandMember member) {
  const auto* lines = std::get_if<Lines>(&member.sweep->tasks[0].work);
  return lines != nullptr && std::ranges::count(lines->kept, member.dimension) > 0;
}

bool can_cut_into_bands(const Program& program, BandMember member) {
  const Sweep& sweep = *member.sweep;
  const auto can_cut = [&](const Task& task) {
    const auto is_product = [&](const Expr* read) {
      return program.arrays[array_of(*read)].product.has_value();
    };
    if (task.when || task.stage != sweep.tasks[0].stage || skew_of(sweep, task) != plan::Skew{} ||
        std::ranges::any_of(elements_read(task), is_product))
      return false;
    // Lines across rows take their elements one by one, so they may pause after any row.
    if (const auto* lines = std::get_if<Lines>(&task.work))
      return lines->inners.empty() &&
             (ends_lines_in_band(member) ||
              (lines->reduced.front() == member.dimension &&
               std::ranges::count(lines->kept, sweep.region.rank() - 1) > 0));
    if (std::holds_alternative<Fold>(task.work) || std::holds_alternative<Group>(task.work))
      return member.dimension == 0;
    return target_of(task) != nullptr;
  };
  return sweep.sharing == Sharing::by_layout && sweep.replayed.empty() && !sweep.may_be_put_off &&
         !listed_in(program, sweep.region) && std::ranges::all_of(sweep.tasks, can_cut);
}

std::set<ArrayId> shared_by(const Program& program, std::span<const BandMember> members) {
  std::set<ArrayId> shared;
  for (const auto& [array, use] : shared_uses(program, members)) shared.insert(array);
  return shared;
}

bool keep_to_their_band(const Program& program, std::span<const BandMember> members) {
  return std::ranges::all_of(shared_uses(program, members),
                             [](const auto& one) { return one.second.in_band != 0; });
}

std::vector<BandMember> members_of(const Bands& bands) {
  std::vector<BandMember> members;
  for (const Statement& statement : bands.body)
    if (const auto* sweep = statement.as<Sweep>())
      members.push_back({sweep, bands.dimensions.at(members.size())});
  return members;
}

}  // namespace tessel::ir
