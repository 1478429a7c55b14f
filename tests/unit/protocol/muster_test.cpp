#include <gtest/gtest.h>

#include "cluster/protocol/memory.h"

namespace tessel::protocol {
namespace {

TEST(Muster, FindsItsErasedMachinesAmongNewOnesUnlessOneIsMissing) {
  for (const auto& [erased, fresh] : {std::pair(1, 3), {10, 10}, {2, 2000}, {2000, 2}, {200, 4}}) {
    std::vector<NodeProfile> machines(2 + erased + fresh);
    std::vector<const NodeProfile*> all;
    Muster muster;
    for (NodeProfile& machine : machines) {
      machine.name = std::to_string(all.size());
      all.push_back(&machine);
      if (std::ssize(all) <= 2 + erased) muster.add(machine);
    }
    const std::span present(all);
    EXPECT_TRUE(muster.is_among(present.first(2), present.subspan(2)));
    EXPECT_FALSE(muster.is_among(present.first(1), present.subspan(2)));
    EXPECT_FALSE(muster.is_among(present.first(2), present.subspan(3)));
  }
}

}  // namespace
}  // namespace tessel::protocol
