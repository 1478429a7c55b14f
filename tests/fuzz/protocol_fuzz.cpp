// Whatever a node or a worker reads from another machine gives a value or an error: the protocol's
// messages, both ends of the streams that carry tiles, and the root and manifest of a copy.
#include <fcntl.h>
#include <sys/socket.h>

#include "base/hash.h"
#include "cluster/checkpoint/bulk.h"
#include "cluster/net/frames.h"
#include "cluster/protocol/messages.h"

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

/// A socket from which these bytes come, and then the end.
FileDescriptor socket_with(std::string_view bytes, FileDescriptor& other_end) {
  auto [sender, receiver] = net::socket_pair();
  ::send(sender.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
  ::shutdown(sender.get(), SHUT_WR);
  ::fcntl(receiver.get(), F_SETFL, O_NONBLOCK);  // Nobody reads its answers.
  other_end = std::move(sender);
  return std::move(receiver);
}

void serve_requests(std::string_view bytes) {
  struct Zeros final : checkpoint::CopyReader {
    bool read(std::uint64_t offset, std::span<std::byte>) override { return offset % 2 == 0; }
  } copy;
  FileDescriptor caller;
  try {
    checkpoint::bulk::serve(socket_with(bytes, caller), copy);
  } catch (const WorldError&) {
  }
}

void read_delivery(std::string_view bytes) {
  FileDescriptor sender, receiver = socket_with(bytes, sender);
  static checkpoint::ReceiveWindow buffer;
  try {
    while (true) checkpoint::bulk::receive(receiver, buffer);
  } catch (const WorldError&) {
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  if (size == 0) return 0;
  const std::string_view bytes(data + 1, size - 1);
  const int kind = static_cast<unsigned char>(data[0]) % 5;
  if (kind == 0) read_message(bytes);
  if (kind == 1) read_delivery(bytes);
  if (kind == 2) checkpoint::decode_manifest(bytes, {.hash = hash_text(bytes)});
  if (kind == 3) checkpoint::Superblock::parse(std::as_bytes(std::span(bytes)));
  if (kind == 4) serve_requests(bytes);
  return 0;
}
