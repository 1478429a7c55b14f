// `--accept-older`. Unless it is excused, the referee forbids any step back.
#include "rehearsal.h"

namespace tessel::simulator {
namespace {

/// Four machines and three spares. `pair` has both copies of the first tiles.
class Consent : public testing::Test, protected Rehearsal {
 protected:
  Consent() : Rehearsal(4, 3) { get_further(); }

  void get_further() {
    for (int i = 0; i < 3; ++i) ASSERT_TRUE(await(Kind::saved));
    const int first = cluster.holders()[0];
    const int partner = cluster.hosts[first].node->machine.member().roster().partner_of(0);
    pair = {first, cluster.holders()[partner]};
  }
  void lose_the_pair() {
    for (int host : pair) kill(host);
  }
  void restart_without_the_pair(protocol::Consent consent) {
    cluster.kill_nodes(false);
    cluster.client->kill(false);
    cluster.start_client(consent);
    for (int host = 0; host < std::ssize(cluster.hosts); ++host) {
      if (!pair.contains(host)) cluster.start_node(host);
    }
  }
  void bring_back_the_pair() {
    for (int host : pair) cluster.start_node(host);
  }
  bool is_advised() { return cluster.last[Kind::paused].text.find("--accept-older") != npos; }
  std::int64_t resumed_from() {
    return await(Kind::resumed) ? cluster.last[Kind::resumed].iteration : -1;
  }

  static constexpr auto npos = std::string::npos;
  std::set<int> pair;
};

TEST_F(Consent, APauseThatOutlastsItsCoordinatorIsToldAgain) {
  lose_the_pair();
  ASSERT_TRUE(await(Kind::paused));
  for (int host = 0; host < std::ssize(cluster.hosts); ++host) {
    if (!cluster.hosts[host].up()) continue;
    const int failures = cluster.events[Kind::failed], pauses = cluster.events[Kind::paused];
    kill(host);
    cluster.start_node(host);
    run_for(20s);
    EXPECT_TRUE(cluster.events[Kind::failed] == failures || cluster.events[Kind::paused] > pauses);
  }
}

TEST_F(Consent, LeftInTheCommandItNeverGivesUpHoldersThatAreLate) {
  for (Time late : {4s, 6s, 20s, 200s}) {
    const std::int64_t saved = cluster.memory.witnessed.iteration;
    restart_without_the_pair({.given = true});
    EXPECT_FALSE(await(Kind::resumed, late));
    bring_back_the_pair();
    EXPECT_GE(resumed_from(), saved);
    get_further();
  }
}

TEST_F(Consent, EvenANamedCheckpointIsKeptIfItsHoldersAreJustBehindTheOthers) {
  const std::int64_t saved = cluster.memory.witnessed.iteration;
  restart_without_the_pair({true, saved + 50});
  EXPECT_FALSE(await(Kind::resumed, 10s));
  bring_back_the_pair();
  EXPECT_GE(resumed_from(), saved);
}

TEST_F(Consent, ItIsAdvisedOnlyOnceAPauseHasLasted) {
  lose_the_pair();
  ASSERT_TRUE(await(Kind::paused));
  EXPECT_FALSE(await(Kind::paused, 20s) || is_advised());
  ASSERT_TRUE(await(Kind::paused));
  EXPECT_TRUE(is_advised());
  EXPECT_GE(cluster.last[Kind::paused].at_stake, cluster.memory.witnessed.iteration);
}

TEST_F(Consent, ItEndsAPauseButOnlyOne) {
  lose_the_pair();
  ASSERT_TRUE(await(Kind::paused));
  cluster.referee.excuse_going_back();
  cluster.client->watcher.accept_older();
  EXPECT_EQ(resumed_from(), 0);

  for (int i = 0; i < 4; ++i) cluster.start_node(cluster.add_host());
  get_further();
  lose_the_pair();
  EXPECT_TRUE(await(Kind::paused));
  EXPECT_FALSE(await(Kind::resumed, 100s));
}

TEST_F(Consent, GivenToAJobThatRunsItIsNotKeptForLater) {
  cluster.client->kill(false);
  cluster.start_client({true, 10'000});
  get_further();
  const int first = coordinator();
  lose_the_pair();
  kill(first);
  for (int i = 0; i < 3; ++i) cluster.start_node(cluster.add_host());
  EXPECT_FALSE(await(Kind::resumed, 100s));
}

}  // namespace
}  // namespace tessel::simulator
