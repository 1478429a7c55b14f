#include <gtest/gtest.h>

#include "base/control_group.h"

namespace tessel {
namespace {

TEST(ControlGroup, MayHaveColonsInItsPath) {
  EXPECT_EQ(control_group_in("0::/"), "/");
  EXPECT_EQ(control_group_in("0::/pod.slice:runtime:7"), "/pod.slice:runtime:7");
  EXPECT_EQ(control_group_in("4:memory:/pod.slice:runtime:7"), "/pod.slice:runtime:7");
}

}  // namespace
}  // namespace tessel
