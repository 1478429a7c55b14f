#include "runtime/recurrence.h"

#include <algorithm>
#include <bit>

#include "runtime/private_operands.h"

namespace tessel::runtime {

using dense::Box;

RecurrenceStep::RecurrenceStep(Worker& worker, const plan::PrivateLoop& step)
    : worker_(worker),
      step_(step),
      recurrence_(step.recurrence.value()),
      kernel_(worker.kernels.block_kernel(step.kernel)),
      views_(step.operands.size()) {
  for (const auto& loop : recurrence_.loops) form_count_ += loop.firsts + loop.ends;
  for (const auto& access : recurrence_.accesses) form_count_ += std::popcount(access.affine);
}

bool RecurrenceStep::run() {
  std::optional<Situation> situation = find_situation();
  if (!situation) return false;
  Schedule& schedule = schedule_for(std::move(*situation));
  if (!schedule.wavefront) return false;

  for (std::size_t i = 0; i < step_.operands.size(); ++i) {
    const plan::Rows& rows = step_.operands[i];
    if (rows.writes) worker_.instances.for_writing(rows.array);
    if (schedule.excerpts[i])
      schedule.excerpts[i]->bring_for_reading(worker_.instances.for_reading(rows.array));
  }
  schedule.wavefront->run(std::bind_front(&RecurrenceStep::run_trips, this, std::cref(schedule)));
  std::fill_n(worker_.frame.at(recurrence_.piece),
              AffineNest::piece_length(int(recurrence_.loops.size())) * sizeof(std::int64_t),
              std::byte{0});
  for (const plan::Rows& rows : step_.operands)
    if (rows.writes)
      mark_stored(worker_.instances.for_writing(rows.array), schedule.nest->window());
  if (step_.can_fail) worker_.traps.suspect();
  return true;
}

std::optional<RecurrenceStep::Situation> RecurrenceStep::find_situation() {
  Situation situation{std::vector<std::int64_t>(form_count_ * (recurrence_.loops.size() + 1))};
  std::memcpy(situation.forms.data(), worker_.frame.at(recurrence_.forms),
              situation.forms.size() * sizeof(std::int64_t));
  for (const plan::Rows& rows : step_.operands) {
    if (is_alias_of_stored(worker_, step_, rows) || !can_be_dense(worker_, rows))
      return std::nullopt;
    situation.layouts.push_back(
        worker_.instances.dense(worker_.instances[rows.array]).shared_layout());
  }
  return situation;
}

RecurrenceStep::Schedule& RecurrenceStep::schedule_for(Situation situation) {
  constexpr std::size_t kMostSchedules = 8;
  const auto known = std::ranges::find(schedules_, situation, &Schedule::situation);
  if (known != schedules_.end()) {
    schedules_.splice(schedules_.begin(), schedules_, known);
    return *known;
  }
  if (schedules_.size() == kMostSchedules) schedules_.pop_back();
  Schedule& schedule = schedules_.emplace_front();
  schedule.situation = std::move(situation);
  plan(schedule);
  return schedule;
}

void RecurrenceStep::plan(Schedule& schedule) {
  const std::vector<dense::SharedLayout>& layouts = schedule.situation.layouts;
  std::vector<AffineNest::Operand> operands;
  std::vector<plan::ArrayId> stored;
  dense::SharedLayout table;
  for (std::size_t i = 0; i < layouts.size(); ++i) {
    const plan::Rows& rows = step_.operands[i];
    const Instance& array = worker_.instances[rows.array];
    operands.push_back({array.region, array.format.border, rows.writes});
    if (!rows.writes) continue;
    if (layouts[i]->is_replicated() || (table && table != layouts[i])) return;
    table = layouts[i];
    stored.push_back(rows.array);
  }
  schedule.nest = AffineNest::analyse(recurrence_, schedule.situation.forms, std::move(operands));
  if (!schedule.nest) return;

  const AffineNest& nest = *schedule.nest;
  const auto needed_by = [&](std::uint32_t operand, TileId tile) {
    return nest.footprint(operand, intersection(table->box(tile), nest.window()));
  };
  std::vector<std::uint32_t> fetched;
  double held_bytes = 0, fetched_bytes = 0;
  for (std::uint32_t i = 0; i < layouts.size(); ++i) {
    const auto element = double(size_of(worker_.plan.arrays[step_.operands[i].array].element));
    held_bytes += double(layouts[i]->fullest()) * element;
    if (step_.operands[i].writes || layouts[i]->is_replicated()) continue;
    std::int64_t most = 0;
    for (int t = 0; t < table->tiles(); ++t)
      if (const Box box = needed_by(i, TileId(t)); !layouts[i]->box(TileId(t)).contains(box))
        most = std::max(most, box.size());
    if (most > 0) fetched.push_back(i);
    fetched_bytes += double(most) * element;
  }
  if (!copies_fit(fetched_bytes, held_bytes)) return;
  schedule.excerpts.resize(layouts.size());
  for (const std::uint32_t i : fetched)
    schedule.excerpts[i] = std::make_unique<dense::Excerpt>(
        worker_.team, worker_.instances.for_reading(step_.operands[i].array),
        std::bind_front(needed_by, i));
  schedule.wavefront.emplace(worker_, std::move(stored), nest.window(), nest.course());
}

void RecurrenceStep::run_trips(const Schedule& schedule, TileId tile, const Box& box,
                               std::span<const dense::Patch> stored) {
  for (std::size_t i = 0, next = 0; i < views_.size(); ++i) {
    const plan::Rows& rows = step_.operands[i];
    views_[i] = view_of(rows.writes            ? stored[next++]
                        : schedule.excerpts[i] ? schedule.excerpts[i]->patch(tile)
                                               : patch_at_home(worker_, rows, tile));
  }
  Workspace& workspace = worker_.workspaces.front();
  const kernel::Block one_index{.high = {1}, .operands = views_.data()};
  schedule.nest->for_each_piece(box, [&](std::span<const std::int64_t> piece) {
    std::memcpy(worker_.frame.at(recurrence_.piece), piece.data(), piece.size_bytes());
    kernel_(&workspace.context, &one_index);
    if (workspace.trap.check != 0) worker_.traps.note(take_trap(worker_, step_, workspace));
  });
}

}  // namespace tessel::runtime
