#include "runtime/members/loop.h"

#include "base/kernel/ranges.h"
#include "base/overloaded.h"
#include "base/thresholds.h"
#include "comm/collectives/setup.h"
#include "data/dense/transfer.h"
#include "front/tree/members.h"
#include "runtime/members/changes.h"
#include "runtime/memory_limit.h"

namespace tessel::runtime::members {
namespace {

constexpr std::int64_t kMostBytesOfRows = 8 << 20;  // For a batch of several members.
constexpr std::int64_t kShareOfMemoryForWaiting = 8;

}  // namespace

Loop::Loop(Worker& worker, const plan::Members& step, Runner& runner, Lengths& lengths, Terms terms,
           State state)
    : worker_(worker),
      step_(step),
      body_(worker.plan.bodies[step.body]),
      terms_(std::make_shared<Terms>(std::move(terms))),
      group_(terms_->group),
      wave_(dense::divide_up(std::max(1, worker.team.tiles() / terms_->teams.tiles()), group_) *
            group_),
      position_(state.position),
      waiting_(std::move(state.waiting)),
      slice_totals_(std::move(state.slice_totals)) {
  for (std::size_t i = 0; i < terms_->slices.size(); ++i)
    if (const Slice& slice = terms_->slices[i];
        worker.team.owner_of(slice.tile) == worker.team.rank())
      slice_totals_.try_emplace(i, place_of(slice), place_of(slice) + size_of(slice.type));
  finished_ = position_.applied;
  for (const auto& [first, contribution] : waiting_) finished_ += contribution.report.batch.size();
  std::vector<Dealer::Deal> under_way;
  const bool resumes = worker.progress.members_began != 0;
  if (resumes) under_way = move_to_teams(worker.team, terms_->teams, state.paused);
  std::optional<Dealer> dealer = make_dealer(under_way);
  if (dealer && !resumes) dealer->use_lengths(lengths);
  post_.emplace(worker, runner, terms_, std::move(dealer), state.paused, finished_);
  post_->note_applied(position_.applied);
}

std::optional<Dealer> Loop::make_dealer(const std::vector<Dealer::Deal>& under_way) const {
  collectives::Team& team = worker_.team;
  if (team.rank() != 0) return std::nullopt;

  double bytes_of_rows = 1;
  for (const Terms::Array& array : terms_->arrays) {
    if (!array.goes_by_rows() || array.region.box().empty()) continue;
    const kernel::Range& axis = array.region.ranges[*array.use.own_dimension];
    bytes_of_rows += double(array.region.size()) / double(axis.count) *
                     double(array.format.element_bytes) *
                     std::max(1.0, double(terms_->range.stride) / double(axis.stride));
  }
  static const std::int64_t kMemory = memory_limit();
  const std::int64_t window = kMemory / team.endpoint().seats() / kShareOfMemoryForWaiting;
  std::vector<Batch> finished;
  finished.reserve(waiting_.size());
  for (const auto& [first, contribution] : waiting_) finished.push_back(contribution.report.batch);
  const auto largest_batch =
      terms_->teams.tiles() > 1 ? 1 : std::int64_t(kMostBytesOfRows / bytes_of_rows);
  return Dealer({terms_->range.count, terms_->teams.count(), group_, largest_batch,
                 threshold<std::int64_t>(window, 2000)},
                position_.applied, finished, under_way);
}

Loop::Stop Loop::run_on() {
  if (std::exchange(is_answering_, false)) post_->note_answer();
  auto& [applied, groups, counted, earlier_writes] = position_;
  while (applied < terms_->range.count) {
    const auto next = waiting_.find(applied);
    if (counted < (next == waiting_.end() ? reached_[applied] : next->second.report.iterations)) {
      ++counted;
      ++worker_.progress.splits.count;
      return Stop::iteration;
    }
    if (next == waiting_.end()) {
      if (groups < groups_in(finished_)) return end_group();
      if (wants_interim_save()) return Stop::interim;
      take_bulletin();
      continue;
    }
    const std::int64_t end = next->second.report.batch.end;
    apply(std::move(waiting_.extract(next).mapped()));
    applied = end;
    reached_.erase(reached_.begin(), reached_.lower_bound(applied));
    post_->note_applied(applied);
    if (applied % wave_ == 0) counted = 0;
    if (groups < groups_in(applied)) return end_group();
  }
  if (groups < groups_in(applied)) return end_group();
  finish();
  return Stop::end;
}

std::int64_t Loop::groups_in(std::int64_t members) const {
  return members == terms_->range.count ? dense::divide_up(members, group_) : members / group_;
}

Loop::Stop Loop::end_group() {
  if (terms_->allowance.ends_with_a_save && leeway() == 1 && worker_.host.saves()) {
    if (!std::exchange(has_saved_all_, true)) return Stop::interim;
    post_->await_save();
  }
  ++position_.groups;
  return Stop::iteration;
}

bool Loop::wants_interim_save() {
  if (!std::exchange(is_save_asked_, false)) return false;
  // A restart point can be made only on order, and an iteration's end may have served that since.
  is_answering_ = worker_.host.saves() ||
                  collectives::max_of_all(
                      worker_.team, worker_.team.rank() == 0 && worker_.host.is_save_overdue()) > 0;
  if (!is_answering_) post_->note_answer();
  return is_answering_;
}

void Loop::note_snapshot() {
  post_->note_snapshot(finished_);
  // A member's snapshot may never be saved, but every one of a job's is.
  if (worker_.host.saves() && !worker_.member_files && std::exchange(is_save_asked_, false))
    post_->note_answer();
}

void Loop::take_bulletin() {
  Bulletin bulletin = post_->await_bulletin();
  for (const auto& [member, reached] : bulletin.under_way)
    reached_[member] = std::max(reached_[member], reached.point.iteration);
  is_save_asked_ |= bulletin.asks_for_save;
  for (Report& report : bulletin.reports) {
    if (!report.has_failed()) finished_ += report.batch.size();
    Contribution& contribution = waiting_[report.batch.first];
    contribution.parcels = post_->await_parcels(report);
    contribution.report = std::move(report);
  }
}

void Loop::apply(Contribution contribution) {
  const bool is_first = worker_.team.rank() == 0;
  std::size_t files = 0;
  const std::int64_t writes_before = writes();  // Only a batch's last member writes.
  for (Event& event : contribution.report.events) {
    if (auto* wrote = std::get_if<Wrote>(&event); wrote && is_first)
      wrote->values.bytes = std::move(contribution.parcels.at(0).files.at(files++));
    match(
        event,
        [&](Printed& printed) {
          if (worker_.job.survey) return;
          const std::int64_t number = worker_.progress.lines++;
          if (is_first) worker_.host.print(number, printed.line);
          worker_.host.passed_line(number);
        },
        [&](Opened& opened) {
          refuse_other_members_file(opened, writes_before);
          if (opened.input) refuse_link_to_written(*opened.input);
        },
        [&](Searched& searched) { check_search(searched, writes_before); },
        [&](job::Input& input) {
          worker_.inputs.adopt_from(Rank(contribution.report.leader), input);
        },
        [&](Wrote& wrote) { write(std::move(wrote)); },
        [&](Failed& failed) {
          if (!failed.unread_input.empty())
            blame_if_only_it_lacks(worker_, Rank(contribution.report.leader + failed.origin),
                                   failed.unread_input, failed.error);
          throw Trapped(failed.error, !failed.unread_input.empty());
        });
  }
  apply_to_values(contribution.report);
  apply_changes(worker_, *terms_, contribution, slice_totals_);
}

void Loop::apply_to_values(const Report& report) {
  for (auto rest = bytes_of(report.totals); !rest.empty();) {
    for (std::size_t i = 0; i < step_.values.size(); ++i) {
      const auto& [slot, type, combine] = body_.boundary.values[i];
      if (combine == Combine::none || is_sliced(body_.boundary.values[i])) continue;
      const Bytes total = take_total(rest, terms_->values[i]);
      apply_totals(combine, type, worker_.frame.at(step_.values[i]), total.data());
    }
  }
}

/// Whether the member found such a file depends on when it ran, so this is an error either way.
void Loop::refuse_other_members_file(const Opened& opened, std::int64_t writes_before) {
  const bool is_first = worker_.team.rank() == 0;
  if (is_first) note_opened(worker_, opened);
  if (position_.earlier_writes < 0) return;
  const bool was_written =
      is_first && has_changed(worker_, opened, position_.earlier_writes, writes_before);
  if (collectives::max_of_all(worker_.team, was_written) == 0) return;
  throw Trapped(tree::in_member(tree::reads_other_members_file(to_string(opened.location)),
                                body_.boundary.index_name,
                                kernel::range_index(terms_->range, opened.member)));
}

void Loop::check_search(const Searched& searched, std::int64_t writes_before) {
  const std::optional<std::string> name = files::only_match(searched.pattern);
  if (name && position_.earlier_writes < 0) return;
  const std::string error = dense::from_rank_0(worker_.team, [&]() -> std::string {
    if (name) {
      const std::int64_t write = worker_.folder.first_write(*name);
      const bool is_anothers = position_.earlier_writes < write && write <= writes_before;
      return is_anothers ? tree::looks_for_other_members_file(*name) : "";
    }
    worker_.folder.note_search(searched.pattern);
    return "";
  });
  if (error.empty()) return;
  throw Trapped(tree::in_member(error, body_.boundary.index_name,
                                kernel::range_index(terms_->range, searched.member)));
}

void Loop::refuse_link_to_written(const files::Location& input) {
  if (position_.earlier_writes < 0) return;
  dense::from_rank_0(worker_.team, [&] {
    expect_unwritten(worker_, input);
    return std::string();
  });
}

std::int64_t Loop::writes() const {
  return worker_.member_files ? worker_.member_files->events() : worker_.written.writes();
}

void Loop::write(Wrote wrote) {
  if (worker_.job.survey) return;
  MemberFiles* const outer = worker_.member_files;
  if (position_.earlier_writes < 0) position_.earlier_writes = writes();
  if (outer) {
    wrote.bodies.push_back(step_.body);
    return outer->write(std::move(wrote));
  }
  const plan::Array& array = wrote.array_in(body_);
  Instance instance =
      instance_to_write(worker_.team, std::exchange(wrote.values, {}), wrote.region, array.element);
  post_->set_writing(true);
  write_to(worker_, instance, wrote.location, describe(array, dense::shape_of(wrote.region)));
  post_->set_writing(false);
}

std::byte* Loop::place_of(const Slice& slice) {
  return worker_.frame.at(step_.values[slice.value]) + slice.offset;
}

void Loop::gather_slices() {
  Bytes own;
  for (const auto& [number, total] : slice_totals_)
    own.insert(own.end(), total.begin(), total.end());
  const Bytes all = collectives::concatenate(worker_.team, own);
  for (const std::byte* next = all.data(); const Slice& slice : terms_->slices) {
    std::copy_n(next, size_of(slice.type), place_of(slice));
    next += size_of(slice.type);
  }
}

void Loop::finish() {
  worker_.team.endpoint().progress();  // The runner's last messages may still be on this side.
  worker_.team.endpoint().flush();
  post_.reset();
  if (!terms_->slices.empty()) gather_slices();
  for (const Terms::Array& array : terms_->arrays)
    if (array.use.changes() && !array.is_sparse())
      dense::replicate(worker_.team, worker_.instances.for_writing(array.id));
}

}  // namespace tessel::runtime::members
