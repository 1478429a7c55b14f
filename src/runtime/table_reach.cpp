#include "runtime/table_reach.h"

#include <algorithm>

#include "compiler/plan/sparseness.h"
#include "runtime/access.h"
#include "runtime/memory_limit.h"

namespace tessel::runtime {
namespace {

using Way = TableReach::Way;

double volume_of(const dense::Box& box) {
  double volume = 1;
  for (int d = 0; d < box.rank; ++d) volume *= double(box.high[d]) - double(box.low[d]);
  return volume;
}

/// A store to a sparse array may skip nearly all of its indices.
double visits_of(const plan::Sweep& sweep, const dense::Region& region) {
  const auto* append = std::get_if<plan::Append>(&sweep.stages.back().actions.back());
  return append != nullptr && append->support ? 0 : volume_of(region.box());
}

/// All that the sweep might read, unless no view could show that.
std::optional<TableReach> outline_of(const Worker& worker, const plan::Sweep& sweep,
                                     const plan::Operand& operand, const Instance& array) {
  const dense::Region region = worker.frame.region(sweep.region, sweep.rank);
  if (!operand.reads || operand.is_snapshot || region.box().empty() || array.region.box().empty() ||
      !dense::checked_size(array.region))
    return std::nullopt;
  const auto positions =
      to_positions(indices_of(operand.access, region, worker.frame), array.region);
  if (!positions || positions->is_cut_off(region.box())) return std::nullopt;
  dense::Box box = positions->image(region.box());
  const bool moves = box.size() > 1;
  for (const int a : operand.anywhere) box.high[a] = array.region.ranges[a].count;
  // A kernel tells where a row starts by its address.
  if (moves && volume_of(box) * double(array.format.element_bytes) >= 0x1p63) return std::nullopt;
  return TableReach{.positions = *positions, .box = box};
}

bool stays_sparse(const Worker& worker, const plan::Sweep& sweep, const Instance& array) {
  const double few_cells = threshold<double>(1 << 21, 4) * worker.team.tiles();
  const double visits = visits_of(sweep, worker.frame.region(sweep.region, sweep.rank));
  return array.is_sparse() && volume_of(array.region.box()) > std::max(few_cells, 2 * visits);
}

}  // namespace

bool are_copies_local(const collectives::Team& team) {
  static const bool can_share = !has_low_thresholds() && !process_memory_limit();
  return can_share && team.endpoint().placement().machines() == 1;
}

bool is_local_copy_cheap(double bytes, double reads) {
  constexpr double kBytesLikeOneRead = 256, kBytesLikeOnePlan = 1 << 20;
  return bytes <= kBytesLikeOneRead * reads + kBytesLikeOnePlan;
}

bool is_lasting_copy_cheap(const collectives::Team& team, double bytes) {
  static const double share_of_memory = double(memory_limit()) / 8;
  return bytes <= (are_copies_local(team) ? share_of_memory : threshold(0x1p23, 1024.0));
}

TableReach reach_of(Worker& worker, const plan::Sweep& sweep, const plan::Search::Table& table,
                    const Instance& array) {
  const plan::Operand& operand = sweep.operands[table.operand];
  const std::optional<TableReach> outline = outline_of(worker, sweep, operand, array);
  if (!outline) return {};
  TableReach reach = *outline;
  const int last = array.region.rank - 1;
  reach.way = Way::searched;
  if ((array.sparse && !array.dense) ||
      (operand.anywhere.back() == last && reach.box.extent(last) >= kernel::kLongestTable))
    return reach;

  const dense::SharedLayout layout =
      array.layout ? array.layout : worker.instances.registry().layout_of(array.region);
  const collectives::Team& team = worker.team;
  const double all = volume_of(reach.box);
  if ((all <= double(plan::small_table()) && !are_copies_local(team)) || layout->is_replicated() ||
      (team.tiles() == 1 && array.region.box().contains(reach.box)))
    return {};

  // A tile would copy all of each row that it reads, and is taken to read about as many as it owns.
  const dense::Box tile = layout->box(TileId(0));
  double by_tile = 1;
  bool has_own_rows = false, are_rows_cut = false;
  for (int a = 0; a <= last; ++a) {
    const bool is_anywhere = std::ranges::count(operand.anywhere, a) > 0;
    const std::int64_t extent = reach.box.extent(a);
    by_tile *= double(is_anywhere ? extent : std::clamp<std::int64_t>(tile.extent(a), 1, extent));
    has_own_rows |= !is_anywhere && extent > 1 && layout->cuts(a);
    are_rows_cut |= is_anywhere && layout->cuts(a);
  }
  if (has_own_rows && !are_rows_cut && (reach.box == array.region.box() || table.look_ups == 0))
    return {};

  // From here on, all is for one worker.
  const double workers = team.size(), element_bytes = double(array.format.element_bytes);
  const double shared = all * team.endpoint().placement().machines() / workers;
  const double reads = visits_of(sweep, worker.frame.region(sweep.region, sweep.rank)) *
                       double(std::max<std::int64_t>(1, table.look_ups)) / workers;
  by_tile *= team.tiles() / workers;
  const bool fits = is_lasting_copy_cheap(team, all * element_bytes);
  reach.may_copy = true;
  reach.may_rent = fits && (are_copies_local(team) || table.look_ups > 0);
  if (are_copies_local(team)) {
    if (fits && is_local_copy_cheap(shared * element_bytes, reads)) reach.way = Way::shared;
  } else if (by_tile < shared) {
    if (table.look_ups == 0 || by_tile <= 2 * reads) return {};
    reach.may_copy = reach.may_rent = false;
  } else if (table.look_ups > 0 ? shared <= reads / 2 : all <= 4.0 * plan::small_table()) {
    reach.way = Way::shared;
  }
  return reach;
}

bool is_searched_sparsely(Worker& worker, const plan::Sweep& sweep, std::uint32_t operand,
                          const Instance& array) {
  return sweep.search &&
         std::ranges::count(sweep.search->tables, operand, &plan::Search::Table::operand) > 0 &&
         stays_sparse(worker, sweep, array) &&
         outline_of(worker, sweep, sweep.operands[operand], array);
}

bool may_search(Worker& worker, const plan::Sweep& sweep) {
  return sweep.search && std::ranges::any_of(sweep.search->tables, [&](const auto& table) {
           const plan::ArrayId name = sweep.operands[table.operand].access.array;
           return reach_of(worker, sweep, table, worker.instances.declared(name)).way ==
                  Way::searched;
         });
}

}  // namespace tessel::runtime
