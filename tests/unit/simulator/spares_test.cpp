#include <gmock/gmock.h>

#include "rehearsal.h"

namespace tessel::simulator {
namespace {

TEST(Spares, OneThatIsTooSmallIsNamedAndTriedLast) {
  for (int seed = 0; seed < 12; ++seed) {  // So each spare is small as each holder is lost.
    SCOPED_TRACE(seed);
    Rehearsal job(3, 2, "", seed);
    ASSERT_TRUE(job.await(Kind::saved));
    std::vector<int> spares{0, 1, 2, 3, 4};
    for (const int holder : job.cluster.holders()) std::erase(spares, holder);
    const int small = spares[seed % 2];
    job.cluster.workshop.small.insert(small);
    ASSERT_TRUE(job.await(Kind::notice));
    EXPECT_THAT(job.cluster.last[Kind::notice].text,
                testing::StartsWith("the spare node" + std::to_string(small)));

    for (const int is_used : {0, 1}) {
      job.run_for(5s);
      job.kill(job.cluster.holders()[seed % 3]);
      ASSERT_TRUE(job.await(Kind::resumed));
      EXPECT_EQ(std::ranges::count(job.cluster.holders(), small), is_used);
    }
  }
}

}  // namespace
}  // namespace tessel::simulator
