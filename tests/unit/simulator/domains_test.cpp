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

}  // namespace
}  // namespace tessel::simulator
