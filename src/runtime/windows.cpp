#include "runtime/windows.h"

#include <cstring>

#include "data/dense/border.h"

namespace tessel::runtime {

using dense::Box;

Box bounds_of(const kernel::Block& block, int rank) {
  Box box{rank};
  std::copy_n(block.low, rank, box.low.begin());
  std::copy_n(block.high, rank, box.high.begin());
  return box;
}

void Windows::open(std::vector<Subject> subjects, const kernel::View* views, const Strip& strip,
                   const Box& frame, std::int64_t planes) {
  constexpr std::int64_t kLine = 64;
  const int last = sweep_.rank - 1;
  // So no layer wraps round.
  thickness_ = strip.thickness;
  slots_ = dense::divide_up(planes, thickness_) * thickness_;
  first_plane_ = strip.box.low[0];
  brought_ = stored_ = frame.low[0];
  own_views_ = views;
  views_.assign(views, views + sweep_.operands.size());
  shown_.assign(sweep_.stages.size(), {});
  rings_.clear();
  memory_.resize(std::max(memory_.size(), subjects.size()));
  for (const Subject& subject : subjects) {
    const Home& home = subject.home;
    const dense::Format& format = *subject.format;
    const Box held = format.stored_box(home.box);
    Ring ring{subject, home.patch, intersection(frame, held),
              home.patch.step[0] * home.patch.element_bytes};
    Buffer& memory = memory_[rings_.size()];
    memory.reserve(slots_ * ring.plane_bytes + kLine);
    dense::Point corner = held.low;
    corner[0] = 0;
    const auto start = std::uintptr_t(home.patch.at(corner));
    ring.first_slot = std::uintptr_t(memory.data()) + start % kLine + (home.patch.origin - start);
    // The border beyond the rows' ends is the same in each plane, so it is brought only once.
    const Box& region = home.region;
    Box ends = ring.frame, rows = ring.frame;
    if (home.box.low[last] == region.low[last])
      rows.low[last] = std::max(rows.low[last], region.low[last]);
    if (home.box.high[last] == region.high[last])
      rows.high[last] = std::min(rows.high[last], region.high[last]);
    if (!subject.made) {
      ring.frame.low[last] = held.low[last];
      ring.frame.high[last] = held.high[last];
    } else if (!subject.has_old_values || !dense::echoes(format.border)) {
      ring.frame = rows;
      ends.low[0] = rows.low[0] = first_plane_;
      ends.high[0] = rows.high[0] = first_plane_ + slots_;
      if (format.border == Border::constant)
        for_each_outside(ends, rows, [&](const Box& end) {
          fill(patch_at(ring, first_plane_), end, format.border_value.data());
        });
    }
    for (std::uint32_t i = 0; i < sweep_.operands.size(); ++i)
      if (const plan::Operand& operand = sweep_.operands[i]; operand.access.array == subject.name)
        shown_[operand.stage].push_back(
            {i, std::uint32_t(rings_.size()), operand.access.subscripts[0].offset.constant});
    rings_.push_back(ring);
  }
  for (std::uint32_t stage = 0; stage < sweep_.stages.size(); ++stage)
    if (const std::optional<plan::Joint>& joint = sweep_.stages[stage].joint)
      for (std::uint32_t other = stage + 1; other < stage + joint->stages; ++other)
        std::ranges::copy(shown_[other], std::back_inserter(shown_[stage]));
}

std::int64_t Windows::slot_of(std::int64_t plane) const {
  const std::int64_t slot = (plane - first_plane_) % slots_;
  return slot < 0 ? slot + slots_ : slot;
}

dense::Patch Windows::patch_at(const Ring& ring, std::int64_t plane) const {
  dense::Patch patch = ring.array;
  patch.origin = ring.first_slot + std::uintptr_t((slot_of(plane) - plane) * ring.plane_bytes);
  return patch;
}

void Windows::for_each_run(const Ring& ring, std::int64_t begin, std::int64_t end,
                           const auto& visit) const {
  Box run = ring.frame;
  end = std::min(end, run.high[0]);
  for (run.low[0] = std::max(begin, run.low[0]); run.low[0] < end; run.low[0] = run.high[0]) {
    run.high[0] = std::min(end, run.low[0] + slots_ - slot_of(run.low[0]));
    visit(patch_at(ring, run.low[0]), run);
  }
}

void Windows::bring(std::int64_t end) {
  for (const Ring& ring : rings_)
    for_each_run(ring, brought_, end, [&](const dense::Patch& window, const Box& run) {
      if (!ring.subject.made) return copy(ring.array, window, run);
      for_each_outside(run, *ring.subject.made,
                       [&](const Box& rest) { copy(ring.array, window, rest); });
    });
  brought_ = std::max(brought_, end);
}

void Windows::store_shells(std::int64_t end) {
  for (const Ring& ring : rings_)
    for_each_run(ring, stored_ - ring.subject.lag, end - ring.subject.lag,
                 [&](const dense::Patch& window, const Box& run) {
                   for_each_outside(intersection(run, ring.subject.stored), ring.subject.core,
                                    [&](const Box& shell) { copy(window, ring.array, shell); });
                 });
  stored_ = std::max(stored_, end);
}

const kernel::View* Windows::views_at(std::uint32_t stage, std::int64_t plane) {
  for (const auto& [operand, number, shift] : shown_[stage]) {
    const Ring& ring = rings_[number];
    const bool is_old = sweep_.operands[operand].stage < ring.subject.stage;
    const std::uintptr_t moved = is_old && is_first_trip_ && ring.subject.made
                                     ? 0
                                     : patch_at(ring, plane + shift).origin - ring.array.origin;
    kernel::View& view = views_[operand];
    view.origin = reinterpret_cast<char*>(std::uintptr_t(own_views_[operand].origin) + moved);
    view.to_old = is_first_trip_ && ring.subject.has_old_values ? -std::int64_t(moved) : 0;
  }
  return views_.data();
}

void Windows::run(kernel::BlockKernel kernel, const kernel::Context& context, std::uint32_t stage,
                  const kernel::Block& block, const Box& part) {
  const Box whole = bounds_of(block, sweep_.rank);
  const bool has_columns =
      sweep_.stages[stage].skew == plan::Skew{} && !sweep_.columns.items.empty();
  kernel::Block piece = block;
  for (Box run = part; run.low[0] < part.high[0]; run.low[0] = run.high[0]) {
    run.high[0] = part.high[0];
    for (const Shown& shown : shown_[stage])
      run.high[0] = std::min(run.high[0], run.low[0] + slots_ - slot_of(run.low[0] + shown.shift));
    piece.operands = views_at(stage, run.low[0]);
    if (has_columns && run != whole) {
      run_adjacent(kernel, context, piece, whole, run);
      continue;
    }
    std::ranges::copy(run.low, piece.low);
    std::ranges::copy(run.high, piece.high);
    kernel(&context, &piece);
  }
  if (part.extent(0) > 1) views_at(stage, whole.low[0]);  // For whoever feeds a product next.
}

/// Runs it on each stretch of `part` that has no gaps in the columns.
void Windows::run_adjacent(kernel::BlockKernel kernel, const kernel::Context& context,
                           const kernel::Block& block, const Box& whole, const Box& part) {
  int cut = part.rank - 1;
  while (cut > 0 && part.extent(cut) == whole.extent(cut)) --cut;
  Box starts = part;
  for (int d = cut; d < part.rank; ++d) starts.high[d] = starts.low[d] + 1;
  kernel::Block piece = block;
  piece.takers = piece.takers_end = nullptr;
  columns_.resize(sweep_.columns.size());
  piece.columns = columns_.data();
  for_each_row(starts, [&](const dense::Point& start) {
    for (int d = 0; d < part.rank; ++d) {
      piece.low[d] = start[d];
      piece.high[d] = d < cut ? start[d] + 1 : part.high[d];
    }
    const std::int64_t skipped = whole.offset_of(start);
    for (std::size_t i = 0; i < columns_.size(); ++i)
      columns_[i] = block.columns[i] + skipped * sweep_.columns.items[i];
    kernel(&context, &piece);
  });
}

}  // namespace tessel::runtime
