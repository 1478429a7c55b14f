#include "runtime/members/dealer.h"

#include <algorithm>

#include "base/errors.h"

namespace tessel::runtime::members {
namespace {

/// A batch should take so long that its messages cost nothing, to its team or to the dealer.
constexpr double kBatchSeconds = 0.005, kDealerSecondsABatch = 0.0001;
constexpr std::int64_t kFastestGrowth = 8, kLastBatchesATeam = 4;

}  // namespace

Dealer::Dealer(Limits limits, std::int64_t applied, const std::vector<Batch>& finished,
               const std::vector<Deal>& under_way)
    : limits_(limits),
      deals_(limits.teams),
      to_resume_(limits.teams),
      applied_(applied),
      finished_before_(applied),
      wanted_end_(limits.members) {
  if (applied < limits.members) undealt_.insert({applied, limits.members});
  for (const Batch batch : finished) {
    take_out(batch);
    note_finished(batch, 0);
    finished_ += batch.size();
  }
  for (const Deal& deal : under_way) {
    take_out(deal.batch);
    to_resume_[deal.team].push_back(deal.batch);
  }
  for (int team = 0; team < limits.teams; ++team) note_free(team);
}

void Dealer::take_out(Batch batch) {
  const auto after = undealt_.lower_bound({batch.first + 1, 0});
  TESSEL_CHECK(after != undealt_.begin() && std::prev(after)->end >= batch.end,
               "a member is dealt twice");
  const Batch whole = undealt_.extract(std::prev(after)).value();
  if (whole.first < batch.first) undealt_.insert({whole.first, batch.first});
  if (batch.end < whole.end) undealt_.insert({batch.end, whole.end});
}

std::int64_t Dealer::batch_size() const {
  const Batch next = *undealt_.begin();
  const double seconds = std::max(kBatchSeconds, kDealerSecondsABatch * limits_.teams);
  const auto by_time = std::int64_t(seconds / std::max(seconds_a_member_, 1e-9));
  const std::int64_t share = (limits_.members - next.first) / kLastBatchesATeam / limits_.teams;
  return std::max<std::int64_t>(
      1,
      std::min({by_time, share, kFastestGrowth * largest_result_, limits_.largest_batch,
                next.size(), room() / limits_.teams, limits_.group - next.first % limits_.group}));
}

std::int64_t Dealer::start_of_last_members() const {
  return limits_.members - kLastBatchesATeam * limits_.teams;
}

void Dealer::use_lengths(Lengths& lengths) {
  for (const auto& [member, seconds] : std::exchange(lengths, {}))
    by_length_.emplace(seconds, member);
  lengths_ = &lengths;
}

std::optional<Batch> Dealer::longest_left() {
  while (!by_length_.empty()) {
    const std::int64_t member = by_length_.extract(std::prev(by_length_.end())).value().second;
    const auto after = undealt_.lower_bound({member + 1, 0});
    if (member < wanted_end_ && after != undealt_.begin() && std::prev(after)->end > member)
      return Batch{member, member + 1};
  }
  return std::nullopt;
}

std::optional<Dealer::Deal> Dealer::next_deal() {
  const std::int64_t first = undealt_.empty() ? limits_.members : undealt_.begin()->first;
  const auto deal_lowest = [&](std::set<int>& teams) {
    const Batch batch{first, first + batch_size()};
    if (batch.size() > 1)
      by_length_.clear();  // What is given back might find team 0 busy for ever.
    take_out(batch);
    return give(teams.extract(teams.begin()).value(), batch);
  };
  if (awaits_save()) return std::nullopt;
  const bool may_run_ahead = waiting_bytes_ <= limits_.window_bytes;
  const bool is_wanted = first < wanted_end_ && (may_run_ahead || first == applied_);
  if (may_run_ahead && first >= start_of_last_members() && !idle_.empty() && *idle_.begin() != 0) {
    if (const std::optional<Batch> longest = longest_left()) {
      take_out(*longest);
      return give(idle_.extract(idle_.begin()).value(), *longest);
    }
  }
  if (is_wanted && !idle_.empty()) return deal_lowest(idle_);

  if (!free_to_resume_.empty()) {
    const int team = *free_to_resume_.begin();
    const Batch own = to_resume_[team].front();
    if (first < own.first) return deal_lowest(free_to_resume_);
    free_to_resume_.erase(team);
    to_resume_[team].pop_front();
    return give(team, own);
  }

  // A second deal hides the wait for the next. Behind a long member it would only lose its turn.
  const bool are_short = largest_result_ > 0 && seconds_a_member_ < kBatchSeconds;
  if (!is_wanted || !are_short) return std::nullopt;
  while (!with_one_deal_.empty() && deals_[*with_one_deal_.begin()].front().first > first)
    with_one_deal_.erase(with_one_deal_.begin());
  if (with_one_deal_.empty()) return std::nullopt;
  return deal_lowest(with_one_deal_);
}

Dealer::Deal Dealer::give(int team, Batch batch) {
  const bool is_second = !deals_[team].empty();
  deals_[team].push_back(batch);
  in_hand_ += batch.size();
  if (!is_second && to_resume_[team].empty()) with_one_deal_.insert(team);
  return {team, batch, is_second};
}

void Dealer::note_free(int team) {
  (to_resume_[team].empty() ? idle_ : free_to_resume_).insert(team);
}

void Dealer::note_result(int team, const Result& result) {
  std::deque<Batch>& deals = deals_[team];
  TESSEL_CHECK(!deals.empty() && deals.front().first == result.batch.first,
               "a team has run members that it was not dealt");
  deals.front().first = result.batch.end;
  in_hand_ -= result.batch.size();
  if (result.batch.size() > 0) {
    note_finished(result.batch, result.bytes);
    if (result.has_failed)
      wanted_end_ = std::min(wanted_end_, result.batch.end);
    else
      finished_ += result.batch.size();
    if (lengths_ && result.batch.first >= start_of_last_members() && result.seconds > kBatchSeconds)
      (*lengths_)[result.batch.first] = result.seconds;
    largest_result_ = std::max(largest_result_, result.batch.size());
    // The estimate rises at once and falls slowly, since too small a batch is the cheaper mistake.
    seconds_a_member_ =
        std::max(result.seconds / double(result.batch.size()), seconds_a_member_ * 0.8);
  }
  if (!result.ends_deal) return;

  const bool gives_back = deals.front().size() > 0;
  if (gives_back) undealt_.insert(deals.front());
  in_hand_ -= deals.front().size();
  deals.pop_front();
  with_one_deal_.erase(team);
  if (deals.empty())
    note_free(team);
  else if (!gives_back)
    with_one_deal_.insert(team);
}

void Dealer::note_finished(Batch batch, std::int64_t bytes) {
  waiting_[batch.first] = {batch.end, bytes};
  waiting_bytes_ += bytes;
  while (waiting_.contains(finished_before_)) finished_before_ = waiting_[finished_before_].end;
}

void Dealer::note_applied(std::int64_t members) {
  applied_ = members;
  while (!waiting_.empty() && waiting_.begin()->first < members)
    waiting_bytes_ -= waiting_.extract(waiting_.begin()).mapped().bytes;
}

}  // namespace tessel::runtime::members
