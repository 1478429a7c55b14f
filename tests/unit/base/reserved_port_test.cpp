#include <gtest/gtest.h>

#include "base/sockets.h"

namespace tessel::net {
namespace {

TEST(ReservedPort, IsNeverFreeBeforeItIsUsed) {
  const std::uint16_t port = reserve_port(kLoopback, {}).value_or(0);
  EXPECT_FALSE(reserve_port(kLoopback, {port, port}));
  EXPECT_EQ(port_of(listen_on(kLoopback, {port, port})), port);
}

}  // namespace
}  // namespace tessel::net
