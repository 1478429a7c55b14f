#include "cluster/protocol/replicator.h"

#include <gtest/gtest.h>

namespace tessel::protocol {
namespace {

/// An epoch with the holders "1" and "2". The other stores are spares.
class Replicating : public testing::Test, Messenger {
 protected:
  Replicator& adopt(const std::vector<Voter>& voters) {
    choice_ = {.roster = {.epoch = kEpoch, .holders = 2, .processes = 2, .tiles = 2},
               .voters = voters};
    std::vector<StoreId> stores;
    for (const Voter& voter : voters) {
      choice_.roster.add({std::to_string(voter.store)}, voter.store <= 2);
      stores.push_back(voter.store);
    }
    choice_.record = {.epoch = kEpoch, .configurations = {checkpoint::Configuration(stores)}};
    return replicator_.emplace(static_cast<Messenger&>(*this), JobTerms{}, choice_);
  }

 private:
  static constexpr Epoch kEpoch{2, 1};
  void send(const Peer&, Message) override {}
  std::vector<Peer> look_up() override { return {}; }

  Choice choice_;
  std::optional<Replicator> replicator_;
};

// Spin found this: that holder may have forgotten a promise to a later epoch.
TEST_F(Replicating, AHolderWhoseDiskMayBeOldCountsOnlyOnceTheAdoptionIsChosenWithoutIt) {
  Replicator& replicator = adopt({{1, true}, {2, false}, {3, true}});
  const RecordVersion adoption = replicator.record().version();
  EXPECT_FALSE(replicator.is_chosen(adoption));
  replicator.hear_spare("3", adoption);
  EXPECT_TRUE(replicator.is_chosen(adoption));
  replicator.settle();
  replicator.commit(50);
  EXPECT_TRUE(replicator.is_chosen(replicator.record().version()));
}

TEST_F(Replicating, ASpareIsVotedOutInTwoStepsAndOnlyByAMajority) {
  Replicator& replicator = adopt({{1, true}, {2, true}, {3, true}, {4, true}});
  replicator.settle();
  ASSERT_TRUE(replicator.lose_spare("4"));
  replicator.tick();
  const RecordVersion joint = replicator.record().version();
  replicator.hear_holders(joint);
  replicator.tick();
  EXPECT_EQ(replicator.record().configurations.size(), 2);
  replicator.hear_spare("3", joint);
  replicator.tick();
  ASSERT_EQ(replicator.record().configurations.size(), 1);
  EXPECT_EQ(replicator.record().configurations[0].size(), 3);
  EXPECT_TRUE(replicator.lose_spare("3"));
}

TEST_F(Replicating, HalfOfTheVotersCannotGoOn) {
  Replicator& replicator = adopt({{1, true}, {2, true}, {3, true}, {4, true}});
  replicator.settle();
  EXPECT_TRUE(replicator.lose_spare("3"));
  EXPECT_FALSE(replicator.lose_spare("4"));
}

}  // namespace
}  // namespace tessel::protocol
