#include <gtest/gtest.h>

#include <climits>

#include "cluster/life/job_state.h"

namespace tessel::life {
namespace {

std::vector<Fact> facts_named(const std::vector<std::string>& names) {
  std::vector<Fact> facts;
  for (const std::string& name : names)
    if (auto fact = parse_fact(name)) facts.push_back(*fact);
  return facts;
}

TEST(Facts, AVoteIsReadBackFromItsNameWithOrWithoutACeiling) {
  constexpr checkpoint::Epoch kEpoch{UINT_MAX, UINT_MAX};
  constexpr protocol::Witness kSave{std::int64_t{1} << 50, UINT_MAX, 1000};
  protocol::Memory memory{{kEpoch, kEpoch}, kSave, kSave, {}, 1 << 30, {UINT_MAX, ULONG_MAX}};
  for (int round = 0; round < 2; ++round) {
    const std::string name = make_fact(99'999, Voted{ULONG_MAX, 1 << 30, memory}).name;
    EXPECT_LE(name.size(), NAME_MAX);
    const Fact fact = parse_fact(name).value_or(Fact{});
    ASSERT_TRUE(fact.as<Voted>());
    EXPECT_EQ(fact.as<Voted>()->memory, memory);
    memory.ceiling = checkpoint::CheckpointId{kEpoch, kSave.iteration};
  }
}

TEST(Facts, NamesAreAsTheManualHasThem) {
  EXPECT_EQ(make_fact(3, StopAsked{}).name, "3.stop.");
  EXPECT_EQ(make_fact(3, Ended{4, protocol::JobState::stopped, 120, -1}).name,
            "3.ended.4_7_120_-1+26d33076");
}

TEST(Facts, DraftsAndOtherFilesSayNothing) {
  const std::vector<Fact> facts = facts_named(
      {"1.finished.1_300_1.0123.partial", ".nfs0001", "2020.notes", "", "2.begun.2_5_0"});
  EXPECT_FALSE(fold(facts, 0).finish);
  EXPECT_EQ(superseded(facts), std::vector<std::string>{"1.finished.1_300_1.0123.partial"});
}

TEST(Facts, AnUnknownNameMayHaveBeenTheVoteUnlessThatIsThere) {
  EXPECT_TRUE(fold(facts_named({".nfs0001"}), 0).memory.ceiling);
  EXPECT_FALSE(fold(facts_named({"1.v?ted.0_1"}), 0).memory.ceiling);
  EXPECT_TRUE(fold(facts_named({"notes", make_fact(1, Voted{}).name}), 0).memory.ceiling);
}

TEST(Facts, ARunRemembersAllItsKeepers) {
  const auto facts = facts_named({"1.begun.1_11_0", "2.begun.2_22_0", "2.begun.3_33_0"});
  EXPECT_EQ(fold(facts, 0).keepers, (std::set<std::uint64_t>{22, 33}));
  EXPECT_EQ(superseded(facts), std::vector<std::string>{"1.begun.1_11_0"});
}

}  // namespace
}  // namespace tessel::life
