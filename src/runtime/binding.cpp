#include "runtime/binding.h"

#include <fmt/core.h>

#include "base/errors.h"
#include "base/kernel/ranges.h"
#include "comm/collectives/setup.h"
#include "front/tree/outside.h"

namespace tessel::runtime {
namespace {

/// Whether going through the tiles in turn meets the elements of each result in order.
bool keeps_order(const dense::Layout& layout, const plan::Sweep& sweep) {
  return layout.is_ordered() || std::none_of(sweep.ordered.begin() + 1, sweep.ordered.end(),
                                             [&](int dimension) { return layout.cuts(dimension); });
}

/// As "(_, 3)". In a renumbered mesh, only what lies outside is sure to be the program's own.
std::string part_outside(const dense::Point& index, const dense::Region& region) {
  std::string text;
  for (int d = 0; d < region.rank; ++d) {
    if (d > 0) text += ", ";
    text += kernel::range_contains(region.ranges[d], index[d]) ? "_" : std::to_string(index[d]);
  }
  return region.rank == 1 ? text : "(" + text + ")";
}

const dense::Format& format_of(const Instance& array) {
  return array.dense ? array.dense->format() : array.format;
}

}  // namespace

Binding::Binding(Worker& worker, const plan::Sweep& sweep, std::span<Instance* const> arrays)
    : worker_(worker),
      sweep_(sweep),
      region_(worker.frame.region(sweep.region, sweep.rank)),
      indices_(sweep.operands.size()),
      has_moved_(sweep.operands.size()),
      operands_(sweep.operands.size()),
      tables_(std::make_unique<LargeTables>(worker, sweep)) {
  if (!dense::checked_size(region_))
    worker.traps.raise(
        {.code = "run",
         .message = fmt::format("the region {} has more than 2^63 indices", to_string(region_))});
  for (const Instance* array : arrays)
    shapes_.push_back({array->layout, format_of(*array), array->region, array->dense.has_value()});

  dense::Registry& registry = worker.instances.registry();
  layout_ = sweep.anchor ? arrays.back()->layout : registry.layout_of(region_);
  if (sweep.sharing == plan::Sharing::replicated)
    layout_ = std::make_shared<dense::Layout>(dense::Layout::replicated(region_, registry.tiles()));
  if (sweep.sharing == plan::Sharing::in_order && !keeps_order(*layout_, sweep))
    layout_ = std::make_shared<dense::Layout>(dense::Layout::in_order(region_, registry.tiles()));

  for (std::uint32_t i = 0; i < operands_.size(); ++i)
    if (sweep.operands[i].writes) written_.push_back(i);
  for (std::uint32_t i = 0; i < operands_.size(); ++i) {
    const plan::Operand& operand = sweep.operands[i];
    if (const auto producer = producer_of(i); producer && !skew_of(*producer).on_ghosts)
      if (operand.before + operand.after > 0 || operand.access != sweep.operands[*producer].access)
        awaited_.push_back(i);
  }
}

std::optional<std::uint32_t> Binding::producer_of(std::uint32_t operand) const {
  for (std::uint32_t i : written_)
    if (name_of(i) == name_of(operand) && sweep_.operands[i].stage < sweep_.operands[operand].stage)
      return i;
  return std::nullopt;
}

bool Binding::suits(std::span<Instance* const> arrays) const {
  if (worker_.frame.region(sweep_.region, sweep_.rank) != region_) return false;
  for (std::size_t i = 0; i < arrays.size(); ++i) {
    const Shape& shape = shapes_[i];
    if (arrays[i]->layout != shape.layout || !format_of(*arrays[i]).lies_like(shape.format) ||
        arrays[i]->dense.has_value() != shape.is_dense ||
        (!shape.is_dense && arrays[i]->region != shape.region))
      return false;
  }
  return true;
}

void Binding::update(std::span<Instance* const> arrays, std::span<const std::int64_t> values) {
  if (is_bound_ && std::ranges::equal(values, values_)) return;
  values_.assign(values.begin(), values.end());

  const dense::Affine anchor = sweep_.anchor ? indices_of(*sweep_.anchor, region_, worker_.frame)
                                             : dense::Affine::indices_of(region_);
  const bool anchor_moved = !is_bound_ || anchor != partition_.anchor();
  find_moved_operands(anchor_moved, arrays);
  if (!anchor_moved && moved_.empty()) return;
  refuse_strays(arrays);
  if (anchor_moved) {
    partition_ = {
        region_.box(), *layout_, anchor,
        sweep_.sharing == plan::Sharing::whole_lines ? sweep_.ordered : std::vector<int>()};
    share_out();
  }
  bind_operands(anchor_moved, arrays);
  is_bound_ = true;
}

bool Binding::slide(std::uint32_t operand, const dense::Affine& indices, const Instance& array) {
  return array.dense && sweep_.operands[operand].picked_by.empty() &&
         operands_[operand].slide({worker_.team, partition_, boxes_, true}, indices, *array.dense);
}

/// Operands of one array may share copies, so they move together.
void Binding::find_moved_operands(bool all, std::span<Instance* const> arrays) {
  moved_.clear();
  for (std::uint32_t i = 0; i < operands_.size(); ++i) {
    const dense::Affine indices = indices_of(sweep_.operands[i].access, region_, worker_.frame);
    has_moved_[i] = all || (indices != indices_[i] && !slide(i, indices, *arrays[i]));
    indices_[i] = indices;
  }
  for (std::uint32_t i = 0; i < operands_.size(); ++i) {
    bool moved = has_moved_[i];
    for (std::uint32_t j = 0; j < operands_.size() && !moved; ++j)
      moved = has_moved_[j] && name_of(i) == name_of(j);
    if (moved) moved_.push_back(i);
  }
}

void Binding::refuse_strays(std::span<Instance* const> arrays) const {
  std::optional<Stray> first;
  std::size_t culprit = 0;
  for (std::uint32_t i : moved_) {
    if (sweep_.operands[i].guarded) continue;
    const auto stray = find_stray(sweep_.operands[i], indices_[i], region_, *arrays[i]);
    if (stray && (!first || stray->position < first->position)) {
      first = stray;
      culprit = i;
    }
  }
  if (!first) return;
  const plan::Operand& operand = sweep_.operands[culprit];
  const dense::Region& region = arrays[culprit]->region;
  const plan::Array& array = worker_.plan.arrays[operand.access.array];
  const std::vector<std::string> notes =
      sweep_.listed ? std::vector<std::string>() : index_note(region_, first->position);
  const std::string index = worker_.traps.hides_indices()
                                ? part_outside(first->index, region)
                                : dense::to_string(first->index, region.rank);
  worker_.traps.raise(
      {.code = "run",
       .message = fmt::format("the index {} is outside {}, whose region is {}", index, operand.name,
                              to_string(region)),
       .labels = {{operand.span, ""}},
       .notes = notes,
       .help = operand.writes && !array.is_temporary
                   ? ""
                   : tree::cure_for_reading_outside(!array.is_temporary, !notes.empty(),
                                                    first->index[0] < 0)});
}

void Binding::share_out() {
  const TileRun owned = worker_.team.own_tiles();
  const bool in_order = sweep_.sharing != plan::Sharing::by_layout && region_.rank > 1;
  boxes_.clear();
  shares_.clear();
  slabs_ = elements_ = largest_block_ = 0;
  for (int i = 0; i < owned.size(); ++i) {
    const TileId tile = owned.begin + i;
    const TileId stored = layout_->is_replicated() && i == 0 ? TileId(0) : tile;
    const dense::Box& box = boxes_.emplace_back(partition_.share(stored));
    if (box.empty()) continue;
    Share& share = shares_.emplace_back(
        Share{tile, dense::Blocks(box, in_order, layout_->grain(stored)), slabs_});
    if (std::ranges::any_of(sweep_.stages, &plan::Skew::has_seam, &plan::Stage::skew))
      share.between_neighbours = between_neighbours(tile);
    slabs_ += share.blocks.slabs();
    elements_ += box.size();
    largest_block_ = std::max(largest_block_, share.blocks.most_elements());
  }
  views_.resize(shares_.size() * operands_.size());
  for (std::size_t i = 0; i < shares_.size(); ++i)
    shares_[i].views = views_.data() + i * operands_.size();
}

bool Binding::is_written(const Instance* array, std::span<Instance* const> arrays) const {
  return std::ranges::any_of(written_, [&](std::uint32_t i) { return arrays[i] == array; });
}

/// A sweep with seams has unit strides, and an anchor that is a shift.
dense::Box Binding::between_neighbours(TileId tile) const {
  constexpr std::int64_t kFar = std::int64_t{1} << 62;
  dense::Box box = layout_->box(layout_->is_replicated() ? TileId(0) : tile);
  const bool at_edges =
      std::ranges::any_of(sweep_.stages, &plan::Skew::at_edges, &plan::Stage::skew);
  for (int d = 0; d < box.rank; ++d) {
    const kernel::Range& range = layout_->region().ranges[d];
    const std::int64_t to_sweep = range.first - partition_.anchor().base[d];
    box.low[d] = at_edges || box.low[d] > 0 ? box.low[d] + to_sweep : -kFar;
    box.high[d] = at_edges || box.high[d] < range.count ? box.high[d] + to_sweep : kFar;
  }
  return box;
}

void Binding::bind_operands(bool shares_moved, std::span<Instance* const> arrays) {
  const BoundOperand::Setting setting{worker_.team, partition_, boxes_, is_bound_, shares_moved};
  for (std::uint32_t i : moved_)
    if (tables_->bind(i, *arrays[i])) {
      start_afresh(operands_[i]);
    } else if (!arrays[i]->dense && arrays[i]->sparse) {
      expanded_.erase(i);
      expanded_.try_emplace(i, sweep_.operands[i], indices_[i], *arrays[i]);
    }
  for (std::uint32_t i : moved_)
    if (const plan::Operand& table = sweep_.operands[i]; !table.picked_by.empty()) {
      picked_.erase(i);
      picked_.try_emplace(i, table, indices_[i], arrays[i]->region, region_, boxes_);
    }
  std::erase_if(moved_, [&](std::uint32_t i) { return !is_dense(i, arrays); });
  for (std::uint32_t i : moved_) {
    if (!sweep_.operands[i].anywhere.empty())
      worker_.instances.check_table(*arrays[i], sweep_.operands[i]);
    const bool is_produced = producer_of(i).has_value();
    TESSEL_CHECK(!(sweep_.operands[i].writes || is_produced || skew_of(i).on_ghosts) ||
                     arrays[i]->layout == layout_,
                 "an operand that is written, or used on ghosts, must lie with the anchor");
    operands_[i].aim(setting, sweep_.operands[i], indices_[i], *arrays[i]->dense, is_produced);
    // A copy would not show what the sweep itself writes, so a written array's stay apart.
    for (std::uint32_t j = 0; j < i && !is_written(arrays[i], arrays); ++j)
      if (name_of(j) == name_of(i) && is_dense(j, arrays) &&
          shapes_[j].layout == shapes_[i].layout && operands_[j].share_copies_with(operands_[i]))
        break;
  }
  const TileId first_tile = worker_.team.own_tiles().begin;
  for (std::uint32_t i : moved_) {
    operands_[i].bind(setting, *arrays[i]->dense);
    for (const Share& share : shares_)
      operands_[i].set_steps(share.tile - first_tile, share.views[i]);
  }

  with_ghosts_.clear();
  fetched_.clear();
  for (std::uint32_t i = 0; i < operands_.size(); ++i) {
    if (sweep_.operands[i].reads && (operands_[i].needs_ghosts() || skew_of(i).on_ghosts))
      with_ghosts_.push_back(i);
    if (operands_[i].fetches()) fetched_.push_back(i);
  }
}

std::vector<Picker> Binding::pickers_of(std::uint32_t table,
                                        std::span<Instance* const> arrays) const {
  std::vector<Picker> pickers;
  for (const std::uint32_t i : sweep_.operands[table].picked_by) {
    const dense::Array& array = arrays[i]->dense.value();
    Picker& picker = pickers.emplace_back(
        Picker{array.version(), indices_[i], std::vector<dense::Patch>(boxes_.size())});
    for (const Share& share : shares_) {
      const std::size_t own = share.tile - worker_.team.own_tiles().begin;
      kernel::View view{};
      operands_[i].set_steps(own, view);
      picker.views[own] = {
          std::uintptr_t(operands_[i].origin(own, array)), {}, sizeof(std::int64_t)};
      std::ranges::copy(view.step, picker.views[own].step.begin());
    }
  }
  return pickers;
}

/// The pickers' own elements must have come.
void Binding::pick_rows(std::span<Instance* const> arrays) {
  for (auto& [table, rows] : picked_)
    rows.plan(worker_.team, *arrays[table]->dense, pickers_of(table, arrays));
  worker_.team.endpoint().send_together([&] {
    for (auto& [table, rows] : picked_) rows.start(*arrays[table]->dense);
  });
  for (auto& [table, rows] : picked_) {
    rows.finish(*arrays[table]->dense);
    for (const Share& share : shares_) {
      const std::size_t own = share.tile - worker_.team.own_tiles().begin;
      share.views[table] = rows.view_of_table(own);
      for (std::size_t p = 0; const std::uint32_t picker : sweep_.operands[table].picked_by)
        share.views[picker] = rows.view_of_distances(own, p++);
    }
  }
}

void Binding::open(std::span<Instance* const> arrays) {
  for (Workspace& workspace : worker_.workspaces) workspace.memo.forget();
  for (auto& [i, expansion] : expanded_) expansion.fetch(worker_.team, partition_, *arrays[i]);
  worker_.team.endpoint().send_together([&] {
    for (std::uint32_t i : with_ghosts_) worker_.instances.start_halo(*arrays[i]);
    for (std::uint32_t i : fetched_) operands_[i].start_fetch(worker_.team, *arrays[i]->dense);
  });
  for (std::uint32_t i : with_ghosts_) Instances::finish_halo(*arrays[i]);
  for (std::uint32_t i : written_) Instances::finish_halo(*arrays[i]);
  for (std::uint32_t i : fetched_) operands_[i].finish_fetch();

  const TileId first_tile = worker_.team.own_tiles().begin;
  for (const Share& share : shares_)
    for (std::size_t i = 0; i < operands_.size(); ++i)
      if (is_dense(i, arrays))
        share.views[i].origin = operands_[i].origin(share.tile - first_tile, *arrays[i]->dense);
  if (!picked_.empty()) pick_rows(arrays);
  if (!tables_->empty()) tables_->open(arrays, views_);
}

void Binding::expand(Workspace& workspace, TileId tile, std::uint32_t stage,
                     kernel::Block& block) const {
  dense::Box box{region_.rank};
  std::copy_n(block.low, box.rank, box.low.begin());
  std::copy_n(block.high, box.rank, box.high.begin());
  const kernel::View* const views =
      std::ranges::lower_bound(shares_, tile, {}, &Share::tile)->views;
  workspace.views.assign(views, views + operands_.size());
  workspace.expanded.resize(std::max(workspace.expanded.size(), operands_.size()));
  for (const auto& [i, expansion] : expanded_)
    if (sweep_.operands[i].stage == stage)
      workspace.views[i] =
          expansion.expand(tile - worker_.team.own_tiles().begin, box, workspace.expanded[i]);
  block.operands = workspace.views.data();
}

void Binding::close(std::uint32_t stage, std::span<Instance* const> arrays) {
  for (std::uint32_t i : written_) {
    if (sweep_.operands[i].stage != stage) continue;
    dense::Array& array = *arrays[i]->dense;
    if (operands_[i].fetches()) operands_[i].put_back(array);
    array.mark_partly_written();
    for (const Share& share : shares_)
      array.mark_box_written(share.tile, operands_[i].written(share.tile - array.owned().begin));
    // A stage computes only the ghosts of near shifts.
    if (skew_of(i).on_ghosts && worker_.plan.arrays[arrays[i]->declared_as].far_shifts.empty())
      array.mark_ghosts_fresh();
  }
  worker_.team.endpoint().send_together([&] {
    for (std::uint32_t i : awaited_)
      if (sweep_.operands[*producer_of(i)].stage == stage)
        worker_.instances.start_halo(*arrays[i], urgent_sides(arrays[i], arrays));
  });
  if (stage + 1 == sweep_.stages.size())
    for (std::uint32_t i : fetched_) operands_[i].drop_copies();
}

/// The sides on which seams read its ghosts. A sum over the links between cells reads only half.
dense::Sides Binding::urgent_sides(const Instance* array, std::span<Instance* const> arrays) const {
  if (std::ranges::count(written_, array, [&](std::uint32_t i) { return arrays[i]; }) > 1)
    return dense::kAllSides;
  dense::Sides read = 0, all = 0;
  const dense::Format& format = array->dense->format();
  for (int d = 0; d < region_.rank; ++d) {
    if (format.below[d] > 0) all |= dense::side_below(d);
    if (format.above[d] > 0) all |= dense::side_above(d);
    for (const std::uint32_t i : awaited_) {
      if (arrays[i] == array && skew_of(i).seam_below[d] > 0) read |= dense::side_below(d);
      if (arrays[i] == array && skew_of(i).seam_above[d] > 0) read |= dense::side_above(d);
    }
  }
  return read == 0 || (all & ~read) == 0 ? dense::kAllSides : read;
}

void Binding::await_halos(std::uint32_t stage, std::span<Instance* const> arrays) {
  const auto is_awaited = [&](std::uint32_t i) { return sweep_.operands[i].stage == stage; };
  if (std::ranges::any_of(awaited_, is_awaited)) worker_.team.send_long_fields_ahead();
  for (const std::uint32_t i : awaited_)
    if (is_awaited(i) && arrays[i]->halo) arrays[i]->halo->await_urgent(*arrays[i]->dense);
}

}  // namespace tessel::runtime
