#include "runtime/members/dealer.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace tessel::runtime::members {
namespace {

struct Outcome {
  double busy = 0;  // The share of the teams' time.
  int batches = 0;
  std::int64_t most_waiting = 0;  // Members.
};

/// Plays a loop in simulated time. Each batch takes a byte, and is cut short as a team would.
Outcome play(const std::vector<double>& seconds, int teams, std::int64_t window,
             Lengths* lengths = nullptr) {
  const std::int64_t members = std::ssize(seconds), group = (members + 255) / 256;
  Dealer dealer({members, teams, group, members, window});
  if (lengths) dealer.use_lengths(*lengths);
  std::multimap<double, std::pair<int, Dealer::Result>> due;
  std::vector<double> free_at(teams);
  std::vector<int> runs(members);
  Outcome outcome;
  double now = 0;
  for (std::int64_t finished = 0;;) {
    while (const auto deal = dealer.next_deal()) {
      EXPECT_EQ(deal->batch.first / group, (deal->batch.end - 1) / group);
      Dealer::Result result{.batch = {deal->batch.first, deal->batch.first}, .bytes = 1};
      while (result.batch.end < deal->batch.end && result.seconds < 0.05) {
        ++runs[result.batch.end];
        result.seconds += seconds[result.batch.end++];
      }
      free_at[deal->team] = std::max(now, free_at[deal->team]) + result.seconds;
      due.emplace(free_at[deal->team], std::pair(deal->team, result));
      ++outcome.batches;
    }
    if (due.empty()) break;
    now = due.begin()->first;
    const auto [team, result] = due.extract(due.begin()).mapped();
    dealer.note_result(team, result);
    dealer.note_applied(dealer.finished_before());
    finished += result.batch.size();
    outcome.most_waiting = std::max(outcome.most_waiting, finished - dealer.finished_before());
  }
  EXPECT_EQ(runs, std::vector<int>(members, 1));
  outcome.busy = std::reduce(seconds.begin(), seconds.end()) / now / teams;
  return outcome;
}

std::vector<double> tenfold(int members, double shortest) {
  std::mt19937 random(members);
  std::vector<double> seconds(members);
  for (double& one : seconds) one = shortest * double(1 + random() % 10);
  return seconds;
}

TEST(Dealer, WaitsForASaveOnceEnoughMembersHaveFinished) {
  Dealer dealer({.members = 100, .teams = 2, .window_bytes = 100});
  dealer.set_most_dealt(6);
  ASSERT_TRUE(dealer.next_deal());  // The first member does not end.
  const auto run_the_others = [&] {
    while (const auto deal = dealer.next_deal())
      dealer.note_result(deal->team, {.batch = deal->batch, .seconds = 1});
    return dealer.finished();
  };
  EXPECT_EQ(run_the_others(), 5);
  dealer.set_most_dealt(9);
  EXPECT_EQ(run_the_others(), 8);
}

TEST(Allowance, NestedLoopsRiskFiftyMembersInAllOrOneForEachWorker) {
  for (std::int64_t teams = 1; teams <= 120; ++teams) {
    for (const std::int64_t team_size : {1, 2, 7, 60}) {
      const Allowance outer = share_out(50, {1000, teams, 1, true});
      const Allowance inner = share_out(outer.for_inner_loops, {200, team_size});
      const std::int64_t when_finished = 1 + (inner.ends_with_a_save ? 0 : inner.at_risk);
      EXPECT_LE(outer.at_risk * std::max(inner.at_risk, when_finished),
                std::max<std::int64_t>(50, teams * team_size));
      EXPECT_GE(outer.at_risk, teams);
      EXPECT_GE(inner.at_risk, team_size);
    }
  }
}

TEST(Dealer, LongMembersGoOneAtATime) {
  const Outcome outcome = play(tenfold(256, 1), 32, 1000);
  EXPECT_EQ(outcome.batches, 256);
  EXPECT_GT(outcome.busy, 0.87);
}

TEST(Dealer, AMillionShortOnesGoInAFewThousandBatches) {
  const Outcome outcome = play(tenfold(1'000'000, 1e-6), 32, 1000);
  EXPECT_LT(outcome.batches, 3000);
  EXPECT_GT(outcome.busy, 0.95);
}

TEST(Dealer, LongMembersAmongShortOnesAreSharedOut) {
  std::vector<double> seconds(100'000, 1e-6);
  std::fill_n(seconds.begin() + 50'000, 300, 1.0);
  EXPECT_GT(play(seconds, 8, 100'000).busy, 0.8);
}

TEST(Dealer, ALoopThatRunsAgainEndsWithItsShortMembers) {
  std::vector<double> seconds(256);
  for (int member = 0; member < 256; ++member) seconds[member] = 1 + member * 101 % 256 * 9 / 255.0;
  Lengths lengths;
  EXPECT_LT(play(seconds, 32, 256, &lengths).busy, 0.93);
  EXPECT_GT(play(seconds, 32, 256, &lengths).busy, 0.97);
}

TEST(Dealer, FewWaitBehindAVeryLongMember) {
  std::vector<double> seconds(200, 1);
  seconds[3] = 1000;
  EXPECT_LE(play(seconds, 4, 10).most_waiting, 10 + 4);
}

TEST(Dealer, LongMembersThatNeverEndDoNotHoldUpEarlierOnes) {
  Lengths lengths;
  for (int member = 0; member < 12; ++member) lengths[member] = 1 + member;
  Dealer dealer({.members = 12, .teams = 3, .window_bytes = 100});
  dealer.use_lengths(lengths);
  while (const auto deal = dealer.next_deal()) {
    while (dealer.next_deal()) continue;  // The other teams' members never end.
    if (deal->batch.first < 5) dealer.note_result(deal->team, {.batch = deal->batch, .seconds = 1});
  }
  EXPECT_EQ(dealer.finished_before(), 5);
}

TEST(Dealer, NoneIsDealtAgainOnResumingOrAfterAFailure) {
  Dealer dealer({9, 2, 1, 1, 100}, 2, {{3, 5}}, {{0, {2, 3}}});
  const Dealer::Deal deal = dealer.next_deal().value_or(Dealer::Deal());
  EXPECT_EQ(deal.team, 1);
  EXPECT_EQ(deal.batch, (Batch{5, 6}));
  const Dealer::Deal resumed = dealer.next_deal().value_or(Dealer::Deal());
  EXPECT_EQ(resumed.team, 0);
  EXPECT_EQ(resumed.batch, (Batch{2, 3}));
  dealer.note_result(1, {.batch = {5, 6}, .has_failed = true, .seconds = 1});
  EXPECT_FALSE(dealer.next_deal());
  dealer.note_result(0, {.batch = {2, 3}, .seconds = 1});
  EXPECT_EQ(dealer.finished_before(), 6);
  EXPECT_TRUE(dealer.awaits_applying());
}

/// Teams report in any order and cut their batches anywhere. Some members were under way.
TEST(Dealer, NoMemberWaitsForALaterOneThatNeverEnds) {
  for (int seed = 0; seed < 3000; ++seed) {
    std::mt19937 random(seed);
    const auto below = [&](std::int64_t end) { return int(random() % end); };
    const int teams = 1 + below(4), endless = 1 + below(300);  // And all after it.
    std::vector<Dealer::Deal> under_way;
    for (int member = below(600); member < 300; member += 1 + below(40))
      under_way.push_back({below(teams), {member, member + 1}});
    Dealer dealer({300, teams, 1 + below(50), 300, 1 + below(20)}, 0, {}, under_way);

    std::vector<std::deque<Dealer::Deal>> tasks(teams);
    std::vector<bool> has_given_back(teams);
    for (int turn = 0; turn < 20'000 && dealer.finished_before() < endless; ++turn) {
      while (const auto deal = dealer.next_deal()) tasks[deal->team].push_back(*deal);
      const int team = below(teams);
      if (tasks[team].empty()) continue;
      const Dealer::Deal task = tasks[team].front();
      Batch done{task.batch.first, task.batch.first};
      if (!task.is_second || !has_given_back[team]) {
        if (done.first >= endless) continue;
        done.end = std::min<std::int64_t>({done.first + 1 + below(12), task.batch.end, endless});
      }
      has_given_back[team] = done.end < task.batch.end;
      tasks[team].pop_front();
      dealer.note_result(team, {.batch = done, .bytes = 1});
      dealer.note_applied(dealer.finished_before());
    }
    ASSERT_EQ(dealer.finished_before(), endless) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tessel::runtime::members
