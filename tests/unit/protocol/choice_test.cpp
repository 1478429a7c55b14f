#include "cluster/protocol/choice.h"

#include <gmock/gmock.h>

#include <deque>
#include <numeric>

namespace tessel::protocol {
namespace {

using testing::HasSubstr;

constexpr Epoch old_epoch{4, 1};
constexpr CheckpointId saved{old_epoch, 100};

class Choosing : public testing::Test {
 protected:
  /// A machine of the configuration 1 to `voters`, or a newcomer if its number is higher.
  Promise& add(StoreId store, bool current = true) {
    std::string name = "m" + std::to_string(store);
    profiles_.push_back({.peer = name, .store = store, .name = name, .kernel = name});
    Promise& promise = promises_.emplace_back();
    if (store <= voters) {
      std::vector<StoreId> configuration(voters);
      std::iota(configuration.begin(), configuration.end(), 1);
      promise = {.record = Record{old_epoch, 1, saved, {checkpoint::Configuration(configuration)}},
                 .current = current};
      if (store <= 2) promise.holdings = {{saved, {0, 2}}, {saved, {2, 4}}};
    }
    candidates_.push_back({&profiles_.back(), &promise});
    return promise;
  }

  std::string shortage() {
    auto result = choose(job, candidates_, now);
    return result.index() == 0 ? "" : std::get<Shortage>(result).reason;
  }
  Choice choice() { return std::get<Choice>(choose(job, candidates_, now)); }

  JobTerms job{.processes = 4, .tiles = 4};
  StoreId voters = 3;
  Circumstances now{.epoch = {5, 1}, .all_have_arrived = true};

 private:
  std::deque<NodeProfile> profiles_;
  std::deque<Promise> promises_;
  std::vector<Candidate> candidates_;
};

TEST_F(Choosing, NewcomersDoNotVote) {
  add(1), add(7), add(8);
  EXPECT_THAT(shortage(), HasSubstr("only 1 of the 3"));
  add(3);
  EXPECT_EQ(choice().record.checkpoint, saved);
  EXPECT_EQ(choice().record.configurations.size(), 2);
}

TEST_F(Choosing, ARestartedNodeVotesOnlyBesideAClient) {
  add(1), add(3, false);
  EXPECT_THAT(shortage(), HasSubstr("majority"));
  now.watched = true;
  EXPECT_EQ(shortage(), "");
}

TEST_F(Choosing, AClientBreaksATie) {
  voters = 2;
  add(1), add(7);
  EXPECT_THAT(shortage(), HasSubstr("majority"));
  now.watched = true;
  EXPECT_EQ(shortage(), "");
  now.witnessed = {saved.iteration, old_epoch.number + 1};  // It has sided with the other half.
  EXPECT_THAT(shortage(), HasSubstr("majority"));
}

TEST_F(Choosing, NeverGoesBackUnasked) {
  add(1), add(2), add(3);
  now.watched = true;
  now.witnessed = {150};
  EXPECT_THAT(shortage(), HasSubstr("iteration 150 was saved"));
  now.consent.given = true;
  EXPECT_EQ(choice().record.checkpoint, saved);
}

TEST_F(Choosing, RanksGoToTheMachinesThatHoldTheirTiles) {
  add(2).holdings = {};
  add(7);
  add(3).holdings = {{saved, {0, 2}}};
  add(1).holdings = {{saved, {2, 4}}};
  Roster roster = choice().roster;
  EXPECT_EQ(roster.seats[0].name, "m3");
  EXPECT_EQ(roster.seats[1].name, "m1");
  EXPECT_EQ(roster.ranks_of(2).size(), 0);
}

TEST(Roster, TheTreeReachesTwoThousandMachinesInThreeSteps) {
  Roster roster{.rows = {{2000, 1}}, .holders = 2000};
  std::vector<int> depth(2000);
  for (int seat = kRootSeat; seat < roster.size(); ++seat) {
    collectives::Run children = roster.children_of(seat);
    EXPECT_LE(children.size(), 32);
    for (int child = children.begin; child < children.end; ++child) {
      EXPECT_EQ(roster.parent_of(child), seat);
      depth[child] = 1 + (seat == kRootSeat ? 0 : depth[seat]);
    }
  }
  EXPECT_EQ(std::ranges::min(depth), 1);
  EXPECT_EQ(std::ranges::max(depth), 3);
}

TEST(Roster, AnExcerptServesItsSeatAndYieldsThoseOfItsChildren) {
  Roster whole{.holders = 1998, .processes = 3 * 1990 + 8, .tiles = 6000};
  for (int seat = 0; seat < 2000; ++seat)
    whole.add({std::to_string(seat)}, seat < 1990 ? 3 : seat < 1998 ? 1 : 0);
  std::map<int, Roster> excerpts{{kRootSeat, whole}};
  for (int seat = 0; seat < whole.size(); ++seat) {
    const Roster& own = excerpts[seat] = excerpts.at(whole.parent_of(seat)).excerpt_for(seat);
    EXPECT_TRUE(own.serves(seat));
    EXPECT_EQ(own.seat_of(std::to_string(seat)), seat);
    EXPECT_LE(own.seats.size(), seat < whole.fan_out ? 2000 : 50);
    const collectives::Run ranks = own.ranks_of(seat);
    for (int rank = ranks.begin; rank < ranks.end; ++rank) EXPECT_EQ(own.seat_with(rank), seat);
  }
  EXPECT_FALSE(excerpts[100].serves(101));
  EXPECT_EQ(whole.parent_of(1999), kRootSeat);
}

TEST(Messages, NoPrefixOfAMessageIsOne) {
  std::string bytes = encode(Order{{1, 2}, Introduce{{{.addresses = {"a", "bc"}}}}});
  EXPECT_TRUE(decode(bytes));
  for (std::size_t length = 0; length < bytes.size(); ++length) {
    EXPECT_FALSE(decode(bytes.substr(0, length)));
  }
}

}  // namespace
}  // namespace tessel::protocol
