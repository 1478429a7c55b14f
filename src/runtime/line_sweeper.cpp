#include "runtime/line_sweeper.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

#include "base/errors.h"
#include "base/rounding.h"
#include "base/thresholds.h"

namespace tessel::runtime {
namespace {

using dense::Box;
using dense::Point;

constexpr int kOuterOrder = 2;  // Of traps. See `catch_trap`.

bool has(const std::vector<int>& dimensions, int d) {
  return std::ranges::count(dimensions, d) > 0;
}

Point extents_of(const Box& box) {
  Point extents{};
  for (int d = 0; d < box.rank; ++d) extents[d] = box.extent(d);
  return extents;
}

/// Shrinks `shape` in these dimensions, the first of them most, to at most `room` positions.
void fit(Point& shape, const std::vector<int>& dimensions, std::int64_t room) {
  for (auto d = dimensions.rbegin(); d != dimensions.rend(); ++d) {
    const bool is_whole = shape[*d] <= room;
    shape[*d] = std::min(shape[*d], room);
    room = is_whole ? room / shape[*d] : 1;
  }
}

/// A box cut into boxes of one shape, but for those at its far edges.
class Cutting {
 public:
  Cutting(const Box& box, const Point& shape) : box_(box), shape_(shape), grid_{box.rank} {
    for (int d = 0; d < box.rank; ++d)
      grid_.high[d] = shape[d] >= box.extent(d) ? 1 : dense::divide_up(box.extent(d), shape[d]);
  }

  std::int64_t count() const { return grid_.size(); }
  /// In row-major order.
  Box operator[](std::int64_t number) const {
    const Point cell = number == 0 ? Point{} : grid_.position_at(number);
    Box part{box_.rank};
    for (int d = 0; d < box_.rank; ++d) {
      part.low[d] = box_.low[d] + cell[d] * shape_[d];
      part.high[d] = std::min(box_.high[d], part.low[d] + shape_[d]);
    }
    return part;
  }

 private:
  Box box_;
  Point shape_;
  Box grid_;
};

/// Of states that lie in the order of these dimensions of the sweep.
kernel::View view_of(const dense::Patch& states, const std::vector<int>& dimensions) {
  kernel::View view{reinterpret_cast<char*>(states.origin)};
  for (std::size_t k = 0; k < dimensions.size(); ++k) view.step[dimensions[k]] = states.step[k];
  return view;
}

plan::Sweep anchored_on_target(plan::Sweep sweep, const plan::Lines& lines) {
  sweep.sharing = plan::Sharing::by_layout;
  sweep.anchor = results_of(lines, sweep.rank);
  return sweep;
}

/// A scan's sweep, for reading all that comes before each of a tile's runs.
plan::Sweep over_whole_lines(plan::Sweep sweep, const plan::Lines& lines) {
  sweep.sharing = plan::Sharing::whole_lines;
  sweep.ordered = lines.reduced;
  for (plan::Operand& operand : sweep.operands) operand.writes = false;
  return sweep;
}

}  // namespace

Box projection(const Box& box, const std::vector<int>& dimensions) {
  Box part{std::max<int>(1, dimensions.size()), {}, {1}};
  for (std::size_t k = 0; k < dimensions.size(); ++k) {
    part.low[k] = box.low[dimensions[k]];
    part.high[k] = box.high[dimensions[k]];
  }
  return part;
}

bool cuts_any(const dense::Layout& layout, const std::vector<int>& dimensions) {
  return !layout.is_replicated() &&
         std::ranges::any_of(dimensions, [&](int d) { return layout.cuts(d); });
}

plan::Access results_of(const plan::Lines& lines, int rank) {
  plan::Access access{lines.target};
  for (const int d : lines.kept) {
    plan::Subscript& subscript = access.subscripts.emplace_back();
    subscript.factors.resize(rank);
    subscript.factors[d].constant = 1;
  }
  return access;
}

std::vector<const plan::Lines*> members_of(const plan::Sweep& sweep) {
  std::vector<const plan::Lines*> members;
  for (const plan::Action& action : sweep.stages[0].actions)
    if (const auto* lines = std::get_if<plan::Lines>(&action);
        lines != nullptr && (members.empty() || lines->fold == members[0]->fold))
      members.push_back(lines);
  return members;
}

double slowest(const dense::Partition& partition,
               const std::function<double(TileId, const Box&)>& cost) {
  double greatest = 0;
  partition.search(
      [](const Box&) { return true; },
      [&](TileId tile, const Box& share) { greatest = std::max(greatest, cost(tile, share)); },
      dense::Partition::Extent::one_of_each_group);
  return greatest;
}

LineSweeper::LineSweeper(Worker& worker, const plan::Sweep& sweep, const plan::Lines& lines)
    : worker_(worker),
      sweep_(sweep),
      lines_(lines),
      operation_(worker.operation(lines.reduction)),
      other_sweep_((lines.scan ? over_whole_lines : anchored_on_target)(sweep, lines)),
      with_elements_(worker, sweep),
      elsewhere_(worker, other_sweep_),
      fold_(worker.kernels.block_kernel(lines.fold)) {
  if (lines.scan) scan_ = worker.kernels.block_kernel(*lines.scan);
  for (const plan::Lines* member : members_of(sweep)) {
    members_.push_back({*member, worker.operation(member->reduction)});
    state_bytes_ += std::int64_t(members_.back().operation.state_bytes());
  }
  for (const plan::Action& action : std::span(sweep.stages[0].actions).subspan(members_.size())) {
    const auto& inner = std::get<plan::Lines>(action);
    inners_.push_back(
        {inner, worker.operation(inner.reduction), worker.kernels.block_kernel(inner.fold)});
    inner_dimensions_ = inner.reduced;
  }
}

void LineSweeper::run_on(Sweeper& sweeper, const std::function<void(const Binding&)>& work) {
  sweeper.run_instead([&](const Binding& binding) {
    // The trial of a search folds each line into a state that nobody reads.
    if (binding.tables().is_searching())
      binding.tables().search(0, [&](bool) {
        run_pass(binding, [&](const Binding::Share&) { return Pass{fold_, lines_.kept}; });
      });
    work(binding);
  });
}

void LineSweeper::run() {
  if (scan_) {
    run_on(with_elements_, [this](const Binding& binding) { scan(binding); });
  } else if (prefers_results()) {
    run_on(elsewhere_, [this](const Binding& binding) {
      ByMember<dense::Array*> targets{};
      for (std::size_t m = 0; m < members_.size(); ++m) {
        targets[m] = &worker_.instances.for_writing(members_[m].lines.target);
        TESSEL_CHECK(targets[m]->shared_layout() == targets[0]->shared_layout(),
                     "the results of one loop lie differently");
      }
      run_pass(binding, [&](const Binding::Share& share) {
        Pass pass{fold_, lines_.kept};
        for (std::size_t m = 0; m < members_.size(); ++m)
          pass.results[m] = &targets[m]->tile(share.tile).patch;
        return pass;
      });
      for (std::size_t m = 0; m < members_.size(); ++m) targets[m]->mark_written();
    });
  } else {
    run_on(with_elements_, [this](const Binding& binding) {
      begin_states(binding);
      run_pass(binding, [&](const Binding::Share& share) {
        return Pass{fold_, lines_.kept, states_of(share.tile)};
      });
    });
  }
  worker_.note_trap();
}

void LineSweeper::open_for_bands(bool is_with_results,
                                 const std::function<void(const Binding&)>& work) {
  if (scan_) return with_elements_.run_instead(work);
  if (is_with_results) return elsewhere_.run_instead(work);
  with_elements_.run_instead([&](const Binding& binding) {
    begin_states(binding);
    work(binding);
  });
}

/// Lines across rows fetch their states for each band, and a scan's rows go side by side.
std::int64_t LineSweeper::least_band(int dimension) const {
  if (!has(lines_.kept, dimension)) return scan_ ? 1 : 2 * kernel::kLanes;
  return scan_ && !has(lines_.kept, sweep_.rank - 1) ? kernel::kLanes : 1;
}

void LineSweeper::run_band(Workspace& workspace, const Binding& binding,
                           const Binding::Share& share, const Box& band,
                           const ByMember<const dense::Patch*>& results, bool is_cached) {
  Pass pass{scan_ ? scan_ : fold_, lines_.kept, {}, results, is_cached};
  const Box all = projection(share.blocks.box(), lines_.reduced),
            part = projection(band, lines_.reduced);
  if (!scan_ && results[0] == nullptr) {
    pass.states = states_of(share.tile);
  } else if (part != all) {
    const std::int64_t count = projection(band, lines_.kept).size();
    pass.states = lay_out_states(lasting_states_, count);
    if (part.low == all.low) reset(workspace, pass.states, count);
    if (part.high != all.high) pass.results = {};
  }
  const Cutting batches(band, shape_of_batch(band, pass));
  for (std::int64_t number = 0; number < batches.count(); ++number)
    run_lines(workspace, binding, share, pass, batches[number]);
}

bool LineSweeper::prefers_results() {
  constexpr std::size_t kMostChoices = 32;
  const dense::Region region = worker_.frame.region(sweep_.region, sweep_.rank);
  // An empty sweep still has results, which Deliver fills.
  if (dense::checked_size(region).value_or(0) == 0) return false;
  dense::Registry& registry = worker_.instances.registry();
  Situation situation{
      region,
      registry.layout_of(sweep_.anchor ? worker_.instances[sweep_.anchor->array].region : region),
      registry.layout_of(worker_.instances[lines_.target].region),
      sweep_.anchor ? indices_of(*sweep_.anchor, region, worker_.frame)
                    : dense::Affine::indices_of(region),
      indices_of(*other_sweep_.anchor, region, worker_.frame)};
  for (const plan::Operand& operand : sweep_.operands)
    if (!operand.anywhere.empty())
      situation.tables.emplace_back(worker_.instances[operand.access.array].region,
                                    indices_of(operand.access, region, worker_.frame).slope);
  const auto known = std::ranges::find(choices_, situation, &std::pair<Situation, bool>::first);
  if (known != choices_.end()) return known->second;
  if (choices_.size() == kMostChoices) choices_.erase(choices_.begin());
  return choices_.emplace_back(situation, is_cheaper_with_results(situation)).second;
}

bool LineSweeper::is_cheaper_with_results(const Situation& situation) const {
  constexpr double kMoved = 0.5;  // The cost of moving a byte, where taking an element costs 1.
  const dense::Layout& layout = *situation.elements;
  const Box all = situation.region.box();
  const auto table_bytes = [&](const Box& share) {
    double total = 0;
    for (const plan::Operand& operand : sweep_.operands) {
      if (operand.anywhere.empty() || !operand.picked_by.empty()) continue;
      const Instance& array = worker_.instances[operand.access.array];
      double bytes =
          double(indices_of(operand.access, situation.region, worker_.frame).image(share).size()) *
          array.format.element_bytes;
      for (const int d : operand.anywhere) bytes *= array.region.ranges[d].count;
      total += bytes;
    }
    return total;
  };
  const double with_elements = slowest({all, layout, situation.anchor}, [&](TileId,
                                                                            const Box& share) {
    if (projection(share, inner_dimensions_) != projection(all, inner_dimensions_))
      return std::numeric_limits<double>::infinity();
    const double tiles_per_line =
        double(projection(all, lines_.reduced).size()) / projection(share, lines_.reduced).size();
    const double state_bytes = double(projection(share, lines_.kept).size()) *
                               std::max<double>(lines_.joint_bytes, state_bytes_);
    return share.size() + kMoved * (std::bit_width(std::uint64_t(tiles_per_line)) * state_bytes +
                                    table_bytes(share));
  });

  const auto positions = to_positions(situation.anchor, layout.region());
  const auto foreign_elements = [&](TileId tile, const Box& share) {
    if (!positions) return share.size();
    const Box needed = intersection(positions->image(share), layout.region().box());
    return needed.size() -
           intersection(needed, layout.box(layout.is_replicated() ? TileId(0) : tile)).size();
  };
  const dense::Affine& result = situation.result;
  return slowest({all, *situation.results, result}, [&](TileId tile, const Box& share) {
           return share.size() + kMoved * (foreign_elements(tile, share) * lines_.element_bytes +
                                           table_bytes(share));
         }) <= with_elements;
}

void LineSweeper::begin_states(const Binding& binding) {
  const bool replicated = binding.layout().is_replicated();
  const reductions::KeyedReduction::Source source{binding.boxes(), replicated, lines_.kept};
  for (const Member& member : members_) {
    const SharedInstance& target = worker_.instances.name(member.lines.target);
    worker_.groupings[member.lines.reduction] = {target, replicated};
    worker_.keyed(member.lines.reduction)
        .begin(worker_.instances.dense(*target).shared_layout(), source);
  }
}

LineSweeper::ByMember<char*> LineSweeper::states_of(TileId tile) const {
  ByMember<char*> states{};
  for (std::size_t m = 0; m < members_.size(); ++m)
    states[m] = worker_.keyed(members_[m].lines.reduction).states(tile);
  return states;
}

LineSweeper::ByMember<char*> LineSweeper::lay_out_states(Buffer& memory, std::int64_t count) const {
  constexpr std::size_t kLine = 64;
  memory.reserve(count * state_bytes_ + members_.size() * kLine);
  ByMember<char*> states{memory.data()};
  for (std::size_t m = 1; m < members_.size(); ++m)
    states[m] = states[m - 1] + round_up(count * members_[m - 1].operation.state_bytes(), kLine);
  return states;
}

void LineSweeper::reset(Workspace& workspace, const ByMember<char*>& states,
                        std::int64_t count) const {
  for (std::size_t m = 0; m < members_.size(); ++m)
    members_[m].operation.reducer->identity(&workspace.context, states[m], count);
}

/// Threads share out batches of whole lines, so they change no bit.
void LineSweeper::run_pass(const Binding& binding, const PassFor& pass_for) {
  const std::int64_t kLeastForThreads = threshold<std::int64_t>(8192, 8);
  struct Work {
    std::int64_t first;
    const Binding::Share* share;
    Pass pass;
    Cutting batches;
  };
  std::vector<Work> works;
  std::int64_t count = 0;
  for (const Binding::Share& share : binding.shares()) {
    std::optional<Pass> pass = pass_for(share);
    if (!pass) continue;
    const Cutting batches(share.blocks.box(), shape_of_batch(share.blocks.box(), *pass));
    works.push_back({std::exchange(count, count + batches.count()), &share, *pass, batches});
  }
  const auto run_batch = [&](int thread, std::int64_t number) {
    const Work& work = std::ranges::upper_bound(works, number, {}, &Work::first)[-1];
    run_lines(worker_.workspaces[thread], binding, *work.share, work.pass,
              work.batches[number - work.first]);
  };
  worker_.note_trap();
  if (count > 1 && worker_.threads.count() > 1 && binding.elements() >= kLeastForThreads)
    worker_.threads.run(count, run_batch);
  else
    for (std::int64_t number = 0; number < count; ++number) run_batch(0, number);
  for (Workspace& workspace : worker_.workspaces) {
    if (workspace.first_trap) worker_.traps.note(std::exchange(workspace.first_trap, {}));
    worker_.note_trap(workspace);
  }
}

/// A batch's states fit the L1 cache if one call finishes them, and otherwise the L2 cache.
Point LineSweeper::shape_of_batch(const Box& share, const Pass& pass) const {
  constexpr std::int64_t kNear = 32 << 10, kFar = 256 << 10, kMost = 8 << 20, kCacheLine = 8;
  const std::int64_t bytes = std::max<std::int64_t>(1, state_bytes_);
  Point shape = extents_of(share);
  const bool is_one_call = shape_of_call(share, {.keys = lines_.kept}) == shape;
  std::int64_t room = (is_one_call ? kNear : kFar) / bytes;
  if (has(lines_.kept, share.rank - 1)) room = std::max(room, std::min(kCacheLine, kMost / bytes));
  fit(shape, pass.keys, std::max<std::int64_t>(1, room));
  return shape;
}

/// Where lines run across rows, the kernel goes down them a few at a time. So that memory is still
/// read nearly in order, a call has only so many rows; but enough to repay fetching the states.
Point LineSweeper::shape_of_call(const Box& lines, const Pass& pass) const {
  constexpr std::int64_t kRowsOfScan = 1, kShortLine = 128, kLeastElements = 2048;
  const auto rows = std::clamp<std::int64_t>(state_bytes_ / 8, 16, 32);
  Point shape = extents_of(lines);
  for (const int d : lines_.reduced)
    if (has(pass.keys, d)) shape[d] = 1;
  if (!inners_.empty()) return shape_for_inners(shape);
  if (!has(lines_.kept, lines.rank - 1)) return shape;
  if (!scan_ && projection(lines, lines_.reduced).size() <= kShortLine) return shape;
  fit(shape, lines_.reduced,
      std::max(scan_ && pass.kernel == scan_ ? kRowsOfScan : rows,
               kLeastElements / lines.extent(lines.rank - 1)));
  return shape;
}

/// An expanded operand needs memory for all of a call. To cut a line changes its grouping, so that
/// is done whatever the operands are; to take fewer lines changes no bit.
Point LineSweeper::limited(Point shape, bool expands) const {
  constexpr std::int64_t kMostElements = 1 << 16;
  fit(shape, lines_.reduced, kMostElements);
  if (!expands) return shape;
  std::int64_t room = kMostElements;
  for (int d = 0; d < sweep_.rank; ++d)
    if (!has(lines_.kept, d)) room /= shape[d];
  fit(shape, lines_.kept, std::max<std::int64_t>(1, room));
  return shape;
}

/// The inner reductions' states fit the L1 cache, and so do the rows that they read again and
/// again.
Point LineSweeper::shape_for_inners(Point shape) const {
  constexpr std::int64_t kStateBytes = 16 << 10, kLongestRow = 256;
  std::int64_t bytes = 1;
  for (const Inner& inner : inners_) bytes += inner.operation.state_bytes();
  const int last = sweep_.rank - 1;
  if (has(lines_.kept, last)) shape[last] = std::min(shape[last], kLongestRow);
  fit(shape, inners_[0].lines.kept,
      std::max<std::int64_t>(1, std::bit_floor(std::uint64_t(kStateBytes / bytes))));
  return shape;
}

/// Fills a column for each inner reduction, and leaves the block one position deep along them.
void LineSweeper::run_inners(Workspace& workspace, const Binding& binding, const Box& box,
                             kernel::Block& block) const {
  const Box keys = projection(box, inners_[0].lines.kept);
  thread_local std::vector<Buffer> buffers;
  buffers.resize(std::max(buffers.size(), inners_.size() + 1));
  workspace.columns.clear();
  for (const Inner& inner : inners_) {
    const reductions::Operation operation{inner.operation.plan, inner.operation.reducer,
                                          &workspace.context};
    Buffer &states = buffers.back(), &column = buffers[workspace.columns.size()];
    states.reserve(keys.size() * operation.state_bytes());
    column.reserve(keys.size() * operation.plan->result_bytes);
    const kernel::View view = view_of(
        dense::Patch::packed(states.data(), keys, operation.state_bytes()), inner.lines.kept);
    kernel::Block own = block;
    own.states = &view;
    operation.identity(states.data(), keys.size());
    binding.tables().form_of(inner.fold)(&workspace.context, &own);
    operation.finalize(states.data(), column.data(), keys.size());
    if (workspace.trap.check != 0) catch_trap(workspace, binding, inner.lines, own);
    workspace.columns.push_back(column.data());
  }
  block.columns = workspace.columns.data();
  for (const int d : inner_dimensions_) block.high[d] = block.low[d] + 1;
}

void LineSweeper::run_lines(Workspace& workspace, const Binding& binding,
                            const Binding::Share& share, const Pass& pass, const Box& lines) const {
  const bool are_given = pass.states[0] != nullptr;
  const Box keys = projection(are_given ? share.blocks.box() : lines, pass.keys);
  const ByMember<char*> memory =
      are_given ? pass.states : lay_out_states(workspace.memory, keys.size());
  if (!are_given) reset(workspace, memory, keys.size());
  const auto states_of = [&](std::size_t m) {
    return dense::Patch::packed(memory[m], keys, members_[m].operation.state_bytes());
  };
  ByMember<kernel::View> views;
  for (std::size_t m = 0; m < members_.size(); ++m) views[m] = view_of(states_of(m), pass.keys);

  kernel::Block block{.operands = share.views, .states = views.data(), .is_cached = pass.is_cached};
  const Cutting calls(lines, limited(shape_of_call(lines, pass), binding.expands()));
  bool has_failed = false;
  for (std::int64_t number = 0; number < calls.count(); ++number) {
    const Box box = calls[number];
    std::ranges::copy(box.low, block.low);
    std::ranges::copy(box.high, block.high);
    if (binding.expands()) binding.expand(workspace, share.tile, 0, block);
    if (!inners_.empty()) run_inners(workspace, binding, box, block);
    const bool inner_failed = workspace.first_trap && workspace.first_trap.stage < kOuterOrder;
    workspace.run(inner_failed,
                  [&] { binding.tables().form_of(pass.kernel)(&workspace.context, &block); });
    has_failed |= inner_failed || workspace.trap.check != 0;
    if (workspace.trap.check != 0) catch_trap(workspace, binding, lines_, block);
  }
  if (pass.results[0] == nullptr) return;
  // An earlier band may have left stand-ins in these states.
  has_failed |= are_given && workspace.first_trap;
  const Box own = projection(lines, pass.keys);
  workspace.run(has_failed, [&] {
    for (std::size_t m = 0; m < members_.size(); ++m) {
      const dense::Patch states = states_of(m);
      dense::for_each_row(own, [&](const Point& start) {
        members_[m].operation.reducer->finalize(&workspace.context, states.at(start),
                                                pass.results[m]->at(start),
                                                own.extent(own.rank - 1));
      });
    }
  });
  if (workspace.trap.check != 0) catch_trap(workspace, binding, lines_, block);
}

/// An input's failure has an index, and comes before any step's. An inner reduction's come first.
void LineSweeper::catch_trap(Workspace& workspace, const Binding& binding, const plan::Lines& lines,
                             const kernel::Block& block) const {
  const int order = &lines == &lines_ ? kOuterOrder : 0;
  Trap trap{worker_.progress.moment, order + 1, std::exchange(workspace.trap, {})};
  std::ranges::copy(block.low, trap.details.position);
  if (trap.details.check == kernel::kSomeInputFailed) {
    binding.tables().form_of(worker_.kernels.block_kernel(*lines.check))(&workspace.context,
                                                                         &block);
    trap = {worker_.progress.moment, order, std::exchange(workspace.trap, {}), binding.region()};
  }
  workspace.first_trap.keep_first(trap);
}

}  // namespace tessel::runtime
