#include "cluster/protocol/clients.h"

#include <gtest/gtest.h>

namespace tessel::protocol {
namespace {

struct FailureCounter : Messenger {
  void send(const Peer&, Message message) override {
    const auto* event = std::get_if<Event>(&message);
    failures += event && event->kind == Event::Kind::failed;
  }
  std::vector<Peer> look_up() override { return {}; }
  int failures = 0;
};

TEST(Clients, ASuccessorAtTheSameAddressIsNotToldOldEvents) {
  FailureCounter messenger;
  Clients clients(messenger, {});
  clients.attach("client", {.reception = {.life = "first"}});
  clients.tell({Event::Kind::failed, 7, "a worker was killed"});
  clients.attach("client", {.reception = {.life = "first"}});
  EXPECT_EQ(messenger.failures, 2);
  clients.attach("client", {.reception = {.life = "second"}});
  EXPECT_EQ(messenger.failures, 2);
}

}  // namespace
}  // namespace tessel::protocol
