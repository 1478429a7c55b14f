#include "cluster/checkpoint/bulk.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <thread>

#include "base/errors.h"
#include "base/hash.h"
#include "base/sockets.h"

namespace tessel::checkpoint::bulk {
namespace {

std::pair<FileDescriptor, FileDescriptor> pair_of_sockets() {
  int ends[2];
  EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
  return {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

Delivery received(const std::string& stream) {
  auto [from, to] = pair_of_sockets();
  from.write(stream);
  from.close();
  static ReceiveWindow window;
  return receive(to, window);
}

TEST(Bulk, DamageToAnyByteOfAWriteIsNoticed) {
  const std::vector<std::byte> page(kPageBytes, std::byte{7});
  auto [from, to] = pair_of_sockets();
  Parcel parcel{{.iteration = 50}};
  parcel.add({.bytes = page.size(), .hash = hash_bytes(page)});
  Sender(from).send(parcel, page, Lifetime::call);
  from.close();
  const std::string stream = to.read_to_end();
  EXPECT_EQ(received(stream).parcel.checkpoint.iteration, 50);
  for (std::size_t at = 0; at < stream.size(); ++at) {
    std::string damaged = stream;
    damaged[at] ^= 0x10;
    EXPECT_THROW(received(damaged), WorldError) << at;
  }
}

TEST(Bulk, ABulkServerThatCanOnlyEchoItsCallerGetsNoTiles) {
  const FileDescriptor listener = net::listen_on(net::kLoopback, {});
  const std::jthread impostor([&] {
    FileDescriptor line;
    while (!(line = FileDescriptor(::accept(listener.get(), nullptr, nullptr)))) continue;
    Hello hello;
    ::recv(line.get(), &hello, sizeof hello, MSG_WAITALL);
    line.write(std::as_bytes(std::span(hello.password)));
  });
  const BulkAddress server{net::Address{net::kLoopback, net::port_of(listener)}.text(),
                           make_token()};
  EXPECT_THROW(call(make_socket(), server, Purpose::deliver, {}), WorldError);
}

}  // namespace
}  // namespace tessel::checkpoint::bulk
