// The referee checks throughout that no more than 50 iterations are lost.
#include "rehearsal.h"

namespace tessel::simulator {
namespace {

/// Destroys `count` living hosts in a row, from the `first` living one.
void lose_a_row(Rehearsal& job, int first, int count) {
  for (int host = 0; host < std::ssize(job.cluster.hosts) && count > 0; ++host) {
    if (!job.cluster.hosts[host].up() || first-- > 0) continue;
    job.kill(host);
    --count;
  }
}

bool goes_on(Rehearsal& job) {
  job.run_for(1s);
  return job.await(Kind::saved) && job.await(Kind::saved) && job.cluster.events[Kind::paused] == 0;
}

TEST(Domains, AnyContiguousThirdMayBeLost) {
  for (int machines = 2; machines <= 12; ++machines) {
    for (int spares = (machines + 1) / 2; spares <= machines + 4; spares += 2) {
      const int third = (machines + spares) / 3;
      for (int first = 0; first + third <= machines + spares; ++first) {
        Rehearsal job(machines, spares, "", first);
        ASSERT_TRUE(job.await(Kind::saved));
        lose_a_row(job, first, third);
        ASSERT_TRUE(goes_on(job)) << machines << " + " << spares << " from " << first;
      }
    }
  }
}

TEST(Domains, AThirdOfTheSurvivorsMayBeLostAfterSparesHaveTakenSeats) {
  for (int first = 0; first <= 12; ++first) {
    for (int second = 0; second <= 8; ++second) {
      Rehearsal job(7, 11, "", second);
      ASSERT_TRUE(job.await(Kind::saved));
      lose_a_row(job, first, 6);
      ASSERT_TRUE(goes_on(job));
      lose_a_row(job, second, 4);
      ASSERT_TRUE(goes_on(job)) << first << " and then " << second;
    }
  }
}

void bring_all_back(Rehearsal& job) {
  for (int host = 0; host < std::ssize(job.cluster.hosts); ++host) job.cluster.start_node(host);
  for (int step = 0; step < 6000 && !job.cluster.all_are_listed(); ++step) job.run_for(10ms);
}

TEST(Domains, AnotherThirdMayBeLostAsSoonAsTheFirstIsListedAgain) {
  for (auto [machines, spares] : {std::pair(2, 1), {3, 3}, {4, 2}, {6, 3}, {6, 6}}) {
    const int third = (machines + spares) / 3, last = machines + spares - third;
    for (int first = 0; first <= last; ++first) {
      for (int second = 0; second <= last; ++second) {
        Rehearsal job(machines, spares, "", first);
        ASSERT_TRUE(job.await(Kind::saved));
        lose_a_row(job, first, third);
        ASSERT_TRUE(goes_on(job));
        for (int host = first; host < first + third; ++host)
          job.cluster.hosts[host].drive.contents = {};
        bring_all_back(job);
        job.cluster.client->kill(false);  // So that half of the votes are not enough.
        lose_a_row(job, second, third);
        const Epoch before = job.cluster.referee.saving_epoch();
        const auto is_lost = [&](int host) { return !job.cluster.hosts[host].up(); };
        const bool holder_is_lost = std::ranges::any_of(job.cluster.holders(), is_lost);
        job.run_for(10s);
        ASSERT_TRUE(!holder_is_lost || job.cluster.referee.saving_epoch() > before)
            << machines << " + " << spares << ": " << first << " and then " << second;
      }
    }
  }
}

TEST(Domains, ANewcomerThatMakesNothingSaferRestartsNoWorker) {
  Rehearsal job(12, 2);
  ASSERT_TRUE(job.await(Kind::saved));
  job.cluster.add_host();
  bring_all_back(job);
  EXPECT_TRUE(job.cluster.all_are_listed());
  EXPECT_FALSE(job.await(Kind::resumed, 20s));
}

/// Rack b loses its holder while what its spare sends is still held back, after a cut.
TEST(Domains, ARecoveryWaitsForALateMachineRatherThanPutBothCopiesInOneRack) {
  for (int seed = 0; seed < 20; ++seed) {
    Rehearsal job(2, 3, "aaabb", seed);
    ASSERT_TRUE(job.await(Kind::saved));
    const int holder = std::ranges::max(job.cluster.holders()), late = holder == 3 ? 4 : 3;
    for (int other = Cluster::kClientHost; other < 5; ++other) {
      if (other != late) job.cluster.network.cut(late, other, Network::Cut::drops);
    }
    job.run_for(3s);
    job.kill(holder);
    job.run_for(4s);
    job.cluster.network.mend_all();
    ASSERT_TRUE(goes_on(job));
    EXPECT_EQ(job.cluster.events[Kind::resumed], 1) << seed;
    EXPECT_EQ(std::ranges::count(job.cluster.holders(), late), 1) << seed;
  }
}

TEST(Domains, ANewcomerRelievesARackThatHasBothCopies) {
  Rehearsal job(4, 0, "aaab");
  ASSERT_TRUE(job.await(Kind::saved));
  const int newcomer = job.cluster.add_host("b");
  bring_all_back(job);
  EXPECT_EQ(std::ranges::count(job.cluster.holders(), newcomer), 1);
  EXPECT_EQ(job.cluster.events[Kind::failed], 0);
}

TEST(Domains, ANewcomerRelievesAJobThatIsSqueezedOntoFewerMachines) {
  for (int lost = 0; lost < 4; ++lost) {
    Rehearsal job(4, 0, "aabb", 1, 50'000, 1);  // Five processes fit on three machines.
    ASSERT_TRUE(job.await(Kind::saved));
    job.kill(lost);
    ASSERT_TRUE(job.await(Kind::resumed));
    ASSERT_EQ(job.cluster.holders().size(), 3);
    job.run_for(2s);
    bring_all_back(job);
    EXPECT_EQ(job.cluster.holders().size(), 4) << lost;
  }
}

TEST(Domains, ALinkThatFailedOnceIsTriedAgainBeforeAPause) {
  for (int seed = 0; seed < 10; ++seed) {
    Rehearsal job(3, 0, "", seed);
    ASSERT_TRUE(job.await(Kind::saved));
    const int one = (job.coordinator() + 1) % 3, other = (job.coordinator() + 2) % 3;
    job.cluster.network.cut(one, other, Network::Cut::rejects);
    ASSERT_TRUE(job.await(Kind::failed));
    ASSERT_NE(job.cluster.last[Kind::failed].text.find("cannot reach"), std::string::npos);
    job.cluster.network.mend_all();
    EXPECT_TRUE(goes_on(job));
  }
}

TEST(Domains, ASuccessorWaitsForANewcomerThatHasNoSeat) {
  for (int seed = 0; seed < 20; ++seed) {
    Rehearsal job(6, 1, "abcabca", seed);
    ASSERT_TRUE(job.await(Kind::saved));
    const int newcomer = job.cluster.add_host("d");
    bring_all_back(job);
    job.run_for(1s);
    ASSERT_EQ(job.cluster.events[Kind::resumed], 0);
    job.kill(job.coordinator());
    ASSERT_TRUE(job.await(Kind::resumed));
    EXPECT_EQ(job.cluster.hosts[newcomer].node->machine.member().roster().size(), 7);
  }
}

TEST(Domains, ASpareThatKeepsComingAndGoingRestartsTheWorkersEverMoreSeldom) {
  Rehearsal job(2, 1);
  ASSERT_TRUE(job.await(Kind::saved));
  for (int round = 0; round < 100; ++round) {
    const int spare = 3 - job.cluster.holders()[0] - job.cluster.holders()[1];
    if (spare != job.coordinator()) job.kill(spare);
    job.run_for(1s);
    job.cluster.start_node(spare);
    job.run_for(4s);
  }
  EXPECT_LE(job.cluster.events[Kind::resumed], 6);
}

TEST(Domains, AnyOfSomeUnevenRacksMayBeLostWhateverTheNames) {
  for (std::string racks : {"aaaaabbbccd", "abcabcabcabc", "abbbbbcccca", "aaaaaabbbbccc"}) {
    for (int machines = 2; machines <= 6; ++machines) {
      for (char lost : {'a', 'b', 'c'}) {
        Rehearsal job(machines, racks.size() - machines, racks, machines);
        ASSERT_TRUE(job.await(Kind::saved));
        for (int host = 0; host < std::ssize(racks); ++host) {
          if (racks[host] == lost) job.kill(host);
        }
        ASSERT_TRUE(goes_on(job)) << racks << ", " << machines << " working, without " << lost;
      }
    }
  }
}

TEST(Domains, WithOneSpareTheCoordinatorWorksWhereverItLies) {
  for (int machines = 2; machines <= 6; ++machines) {
    for (int seed = 0; seed < 30; ++seed) {
      Rehearsal job(machines, 1, "", seed);
      ASSERT_TRUE(job.await(Kind::started));
      EXPECT_EQ(std::ranges::count(job.cluster.holders(), job.coordinator()), 1)
          << machines << ", " << seed;
    }
  }
}

TEST(Domains, TheUserIsToldOfARackThatHasBothCopies) {
  Rehearsal job(4, 0, "aaab");
  ASSERT_TRUE(job.await(Kind::notice));
  EXPECT_NE(job.cluster.last[Kind::notice].text.find("failure domain a"), std::string::npos);
}

TEST(Domains, AThirdOfHundredsMayBeLostWithAllWhoKnowTheWholeRoster) {
  Rehearsal job(200, 100);
  ASSERT_TRUE(job.await(Kind::saved));
  lose_a_row(job, 0, 100);
  EXPECT_TRUE(goes_on(job));
}

TEST(Domains, AWokenCoordinatorListsNoMachines) {
  Rehearsal job(2, 1);
  ASSERT_TRUE(job.await(Kind::saved));
  Node& first = *job.cluster.hosts[job.coordinator()].node;
  first.freeze();
  ASSERT_TRUE(job.await(Kind::resumed));
  first.thaw();
  EXPECT_FALSE(job.cluster.all_are_listed()) << "they do not count yet";
}

}  // namespace
}  // namespace tessel::simulator
