#include "cluster/net/connection.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <asio/ssl/context.hpp>
#include <random>

#include "base/errors.h"
#include "base/sockets.h"
#include "cluster/net/background.h"
#include "cluster/net/frames.h"
#include "cluster/net/listener.h"
#include "temporary_directory.h"

namespace tessel::net {
namespace {

using namespace std::chrono_literals;

struct Network : testing::Test {
  OwnFolder folder(const char* name) { return OwnFolder::make(directory.path / name); }

  Security keys(const char* name) {
    make_keys(folder(name));
    return Security(credentials_in(folder(name)));
  }

  /// The server sends every frame back.
  void accept(std::unique_ptr<Connection> connection) {
    connection->handle({.on_frame = [to = connection.get()](auto frame) { to->send(frame); }});
    accepted.push_back(std::move(connection));
  }

  /// Returns the replies that came before the connection closed.
  std::vector<std::string> exchange(const Security& security, std::vector<std::string> frames) {
    std::vector<std::string> replies;
    const auto client = connect(loop, security, listener.address());
    client->handle({.on_frame =
                        [&](std::string frame) {
                          replies.push_back(std::move(frame));
                          if (replies.size() == frames.size()) loop.stop();
                        },
                    .on_close = [&](const std::string&) { loop.stop(); }});
    for (const std::string& frame : frames) client->send(frame);
    loop.run();
    return replies;
  }

  TemporaryDirectory directory;
  Loop loop;
  Wait hung = loop.after(60s, [] { throw std::runtime_error("the test hung"); });
  Security ours = keys("ours");
  std::vector<std::unique_ptr<Connection>> accepted;
  Listener listener{loop, ours, kLoopback, {}, [this](auto made) { accept(std::move(made)); }};
};

std::string noise(std::size_t size) {
  std::minstd_rand random(size);
  std::string bytes(size, 0);
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

TEST_F(Network, FramesOfAnySizeArriveWholeAndInOrder) {
  std::vector<std::string> frames = {"", "a", noise(16384), noise(30'000'001), "", noise(70000)};
  for (int i = 0; i < 3000; ++i) frames.push_back(std::to_string(i));
  EXPECT_TRUE(exchange(ours, frames) == frames);
}

TEST_F(Network, AnotherKeyIsRefusedEvenWithTheJobsCertificate) {
  keys("theirs");
  Credentials impostor = credentials_in(folder("theirs"));
  impostor.certificate = credentials_in(folder("ours")).certificate;
  EXPECT_THAT(exchange(Security(impostor), {"order"}), testing::IsEmpty());
  EXPECT_THAT(accepted, testing::IsEmpty());
}

/// Makes it an ordinary end of TLS, which offers no shared key, shows a certificate, and takes
/// anyone.
void do_without_shared_key(const Security& security, const OwnFolder& keys) {
  SSL_CTX* context = security.context().native_handle();
  SSL_CTX_set_psk_client_callback(context, nullptr);
  SSL_CTX_set_psk_server_callback(context, nullptr);
  security.context().use_certificate_file(keys.path(kCertificateFile), asio::ssl::context::pem);
  security.context().use_private_key_file(keys.path(kKeyFile), asio::ssl::context::pem);
}

TEST_F(Network, ACallerWithoutASharedKeyIsRefused) {
  const Security stranger = keys("theirs");
  do_without_shared_key(stranger, folder("theirs"));
  EXPECT_THAT(exchange(stranger, {"order"}), testing::IsEmpty());
  EXPECT_THAT(accepted, testing::IsEmpty());
}

TEST_F(Network, AServerThatTakesAnyoneIsToldNothing) {
  keys("theirs");
  do_without_shared_key(ours, folder("theirs"));  // The listener's.
  std::string why;
  const auto client = connect(loop, keys("ours"), listener.address());
  client->handle({.on_close = [&](const std::string& reason) { why = reason, loop.stop(); },
                  .on_open = [&] { loop.stop(); }});
  loop.run();
  EXPECT_THAT(why, testing::HasSubstr("does not have the job's key"));
  EXPECT_THAT(exchange(keys("ours"), {"secret"}), testing::IsEmpty());
}

TEST_F(Network, AConnectionOutlivesTheSecurityThatMadeIt) {
  const auto client = connect(loop, keys("ours"), listener.address());
  const Security in_its_place = keys("theirs");
  bool is_open = false;
  client->handle({.on_close = [&](const std::string&) { loop.stop(); },
                  .on_open = [&] { is_open = true, loop.stop(); }});
  loop.run();
  EXPECT_TRUE(is_open);
}

TEST_F(Network, KeysThatAreNotWholeAreRefused) {
  const auto [certificate, key] = credentials_in(folder("ours"));
  for (const std::string& bad :
       {std::string(), std::string(key.size(), 0), key.substr(0, 100), certificate})
    EXPECT_THROW(Security({certificate, bad}), WorldError);
  EXPECT_THROW(Security({certificate.substr(0, 100), key}), WorldError);
}

TEST_F(Network, ACallerThatHasHungUpCostsNoHandshake) {
  Loop callers;
  const auto tired = connect(callers, keys("ours"), listener.address(), 50ms);
  tired->handle({.on_close = [&](const std::string&) { callers.stop(); }});
  callers.run();
  EXPECT_THAT(exchange(keys("ours"), {"hello"}), testing::ElementsAre("hello"));
  EXPECT_EQ(SSL_CTX_sess_accept(ours.context().native_handle()), 1);
}

TEST_F(Network, GarbageAndSilenceDoNotKeepAFriendOut) {
  std::vector<FileDescriptor> strangers;
  const sockaddr_in address = socket_address(listener.address());
  for (int i = 0; i < 100; ++i) {
    const int stranger = strangers.emplace_back(::socket(AF_INET, SOCK_STREAM, 0)).get();
    ASSERT_EQ(::connect(stranger, reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
    if (i % 2) strangers.back().write(noise(i * 50));
  }
  EXPECT_THAT(exchange(ours, {"hello"}), testing::ElementsAre("hello"));
  EXPECT_EQ(accepted.size(), 1);
}

TEST_F(Network, APortWithNobodyThereClosesTheConnection) {
  std::string why;
  const std::uint16_t closed = port_of(listen_on(kLoopback, {10000, 32000}));
  const auto client = connect(loop, ours, {kLoopback, closed});
  client->handle({.on_close = [&](const std::string& reason) { why = reason, loop.stop(); }});
  loop.run();
  EXPECT_THAT(why, testing::HasSubstr("refused"));
}

TEST_F(Network, TheLastFramesComeBeforeTheClose) {
  auto [near, far] = socket_pair();
  write_frame(far.get(), "last words");
  far.close();
  std::vector<std::string> heard;
  auto connection = adopt(loop, std::move(near));
  connection->handle({.on_frame = [&](std::string frame) { heard.push_back(frame); },
                      .on_close = [&](const std::string&) { connection.reset(), loop.stop(); }});
  connection->send("too late");
  loop.run();
  EXPECT_THAT(heard, testing::ElementsAre("last words"));
}

TEST_F(Network, AFrameThatIsTooLongEndsTheConnection) {
  auto [near, far] = socket_pair();
  far.write("\xff\xff\xff\x7f");
  std::string why;
  const auto connection = adopt(loop, std::move(near));
  connection->handle({.on_close = [&](const std::string& reason) { why = reason, loop.stop(); }});
  loop.run();
  EXPECT_THAT(why, testing::HasSubstr("too long"));
}

TEST_F(Network, ALongFrameIsQueuedAndThenDrains) {
  auto [near, far] = socket_pair();
  const auto sender = adopt(loop, std::move(near)), reader = adopt(loop, std::move(far));
  const auto body = noise(20'000'000);
  std::string received;
  bool drained = false;
  sender->handle({.on_drained = [&] { drained = true; }});
  reader->handle({.on_frame = [&](std::string frame) { received = frame, loop.stop(); }});
  sender->send(body);
  EXPECT_GT(sender->queued_bytes(), 0);
  loop.run();
  EXPECT_TRUE(drained && received == body);
}

TEST_F(Network, ADroppedWaitIsNeverCalled) {
  int calls = 0;
  Wait repeating = loop.every(1ms, [&] {
    if (++calls == 3) repeating.reset(), hung = loop.after(20ms, [&] { loop.stop(); });
  });
  Wait dropped = loop.after(0ms, [&] { calls = 100; });
  dropped.reset();
  loop.run();
  EXPECT_EQ(calls, 3);
}

TEST_F(Network, BackgroundErrorsComeOutOfTheLoop) {
  BackgroundThread background(loop);
  background.run([]() -> Callback { throw WorldError("the disk is full"); });
  EXPECT_THROW(loop.run(), WorldError);
}

TEST_F(Network, KeysThatOthersCanReadAreRefused) {
  namespace fs = std::filesystem;
  fs::permissions(directory.path / "ours", fs::perms::all);
  EXPECT_NO_THROW(credentials_in(folder("ours")));
  fs::permissions(directory.path / "ours/job.key", fs::perms::all);
  EXPECT_THROW(credentials_in(folder("ours")), UserError);
}

TEST(Addresses, AnInterfaceIsFoundByNameAddressOrSubnet) {
  for (const char* name : {"lo", "127.0.0.1", "127.0.0.0/8"}) EXPECT_EQ(own_host(name), kLoopback);
  EXPECT_THROW(own_host("nothing0"), UserError);
  EXPECT_THROW(PortRange::parse("9-1"), UserError);
  EXPECT_EQ(Address::parse("localhost:80").text(), "127.0.0.1:80");
}

}  // namespace
}  // namespace tessel::net
