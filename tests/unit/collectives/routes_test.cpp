#include "comm/collectives/routes.h"

#include <gtest/gtest.h>

#include <set>
#include <tuple>

namespace tessel::collectives {
namespace {

/// Every message that is sent is expected, and no member has more than `most` to send.
void expect_matching(int members, std::size_t most, auto routes_of) {
  using Message = std::tuple<int, int, int>;  // From, to, and the size of their group.
  std::set<Message> scattered, gathered, told, heard;
  for (int member = 0; member < members; ++member) {
    const Routes routes = routes_of(member);
    const std::size_t before = scattered.size();
    for (const RouteStage& stage : routes.stages()) {
      const int size = stage.group.size();
      for (int to = stage.customers().begin; to < stage.customers().end; ++to)
        scattered.emplace(member, to, size);
      for (const int to : stage.audience()) told.emplace(member, to, size);
      for (int subgroup = 0; subgroup < std::ssize(stage.subgroups); ++subgroup) {
        const collectives::Run suppliers = stage.suppliers_in(subgroup);
        for (int from = suppliers.begin; from < suppliers.end; ++from)
          gathered.emplace(from, member, size);
        if (subgroup != stage.own) heard.emplace(stage.informant_in(subgroup), member, size);
      }
    }
    ASSERT_LE(scattered.size() - before, most) << member << " of " << members;
  }
  EXPECT_EQ(scattered, gathered);
  EXPECT_EQ(told, heard);
}

TEST(Routes, AgreeAtBothEndsAndStayFew) {
  for (const int workers : {1, 2, 3, 5, 17, 65, 67, 257, 1000, 1025, 2000}) {
    expect_matching(workers, 40, [&](int rank) { return Routes::narrow(workers, Rank(rank)); });
    for (const int machines : {1, 1 + workers / 50, workers}) {
      const auto placement = transport::Placement::even(workers, machines);
      expect_matching(workers, 100,
                      [&](int rank) { return Routes::between_workers(placement, Rank(rank)); });
      expect_matching(machines, 32,
                      [&](int machine) { return Routes::between_machines(placement, machine); });
    }
  }
}

}  // namespace
}  // namespace tessel::collectives
