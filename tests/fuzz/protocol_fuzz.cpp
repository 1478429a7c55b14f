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
  if (!adopt || !adopt->roster.valid()) return;
  for (int seat = 0; seat < adopt->roster.size(); ++seat) {
    TESSEL_CHECK(adopt->roster.guarded_by(seat).end <= adopt->roster.tiles &&
                     adopt->roster.children_of(seat).end <= adopt->roster.size(),
                 "a valid roster leads outside itself");
  }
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
