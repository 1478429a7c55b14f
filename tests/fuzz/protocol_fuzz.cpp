// Whatever a node or a worker reads from another machine gives a value or an error: the protocol's
// messages, the stream that delivers tiles, and the manifest of a copy.
#include <sys/socket.h>

#include "base/hash.h"
#include "checkpoint/bulk.h"
#include "net/frames.h"
#include "protocol/messages.h"

namespace {

using namespace tessel;

void read_message(std::string_view bytes) {
  std::optional<protocol::Message> message = protocol::decode(bytes);
  if (!message) return;
  TESSEL_CHECK(protocol::decode(protocol::encode(*message)), "a message cannot be passed on");
  const auto* order = std::get_if<protocol::Order>(&*message);
  const auto* adopt = order ? std::get_if<protocol::Adopt>(&order->what) : nullptr;
  if (!adopt || adopt->roster.seats.empty()) return;
  const protocol::Roster& roster = adopt->roster;
  const int seat = roster.seats.rbegin()->first;
  if (!roster.serves(seat)) return;
  TESSEL_CHECK(roster.guarded_by(seat).end <= roster.tiles && roster.has(roster.partner_of(seat)),
               "a roster leads outside itself");
}

void read_delivery(std::string_view bytes) {
  auto [sender, receiver] = net::socket_pair();
  ::send(sender.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
  sender.close();
  static checkpoint::Pages buffer;
  try {
    while (true) checkpoint::bulk::receive_write(receiver, buffer);
  } catch (const WorldError&) {
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  if (size == 0) return 0;
  const std::string_view bytes(data + 1, size - 1);
  if (data[0] % 3 == 0) read_message(bytes);
  if (data[0] % 3 == 1) read_delivery(bytes);
  if (data[0] % 3 == 2) checkpoint::decode_manifest(bytes, {.hash = hash_text(bytes)});
  return 0;
}
