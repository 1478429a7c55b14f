#include "cluster/node/mesh.h"

#include <gtest/gtest.h>

#include <random>

#include "base/sockets.h"
#include "temporary_directory.h"

namespace tessel::node {
namespace {

using namespace std::chrono_literals;

/// A mesh, and a peer that the test plays by hand.
struct Meeting : testing::Test {
  static JobFolder with_keys(const std::filesystem::path& path) {
    auto folder = std::make_shared<const OwnFolder>(OwnFolder::make(path / "job"));
    net::make_keys(folder->make_folder("keys"));
    return folder;
  }

  void call_in(const protocol::Peer& as, const protocol::Peer& wanted) {
    call = net::connect(loop, security, net::Address::parse(wanted.substr(0, wanted.find('/'))));
    call->handle({.on_frame = [this](std::string frame) { frames.push_back(frame), loop.stop(); },
                  .on_close = [this](auto&) { loop.stop(); }});
    call->send(as + "\n" + wanted + "\n0");
  }

  TemporaryDirectory temporary;
  JobDirectory directory{with_keys(temporary.path)};
  net::Security security = directory.security();
  net::Loop loop, never_run;
  net::Wait hung = loop.after(60s, [] { throw std::runtime_error("the test hung"); });
  int messages = 0, losses = 0;
  Mesh mesh{loop,
            directory,
            net::kLoopback,
            {},
            {.on_message = [this](auto&, auto) { ++messages, loop.stop(); },
             .on_lost = [this](auto&) { ++losses, loop.stop(); }}};
  std::unique_ptr<net::Connection> call;
  std::vector<std::string> frames;
};

TEST_F(Meeting, ACallFromAPeerTakesThePlaceOfOneThatHangs) {
  const net::Listener deaf(never_run, security, net::kLoopback, {}, [](auto) {});
  const protocol::Peer peer = Mesh::peer(deaf.address(), "nonce");
  mesh.send(peer, protocol::Stop{});
  call_in(peer, mesh.self());
  loop.run();
  EXPECT_EQ(losses, 0);
  EXPECT_EQ(frames, std::vector{protocol::encode(protocol::Stop{})});
}

TEST_F(Meeting, OnlyASeekersRepeatedQuestionIsLeftOutWhileACallHangs) {
  const net::Listener deaf(never_run, security, net::kLoopback, {}, [](auto) {});
  const protocol::Peer peer = Mesh::peer(deaf.address(), "nonce");
  for (int i = 0; i < 2; ++i) {
    mesh.send(peer, protocol::FindCoordinator{});
    mesh.send(peer, protocol::Stop{});
  }
  call_in(peer, mesh.self());
  while (frames.size() < 3) loop.run();
  const std::string stop = protocol::encode(protocol::Stop{});
  EXPECT_EQ(frames, (std::vector{protocol::encode(protocol::FindCoordinator{}), stop, stop}));
}

TEST_F(Meeting, APeerThatHasSpokenAndCallsAgainIsLostAtOnceAndOnlyOnce) {
  std::unique_ptr<net::Connection> old;
  const net::Listener door(loop, security, net::kLoopback, {}, [&](auto made) {
    old = std::move(made);
    old->handle({});
    old->send(protocol::encode(protocol::Ping{}));
  });
  const protocol::Peer peer = Mesh::peer(door.address(), "nonce");
  mesh.send(peer, protocol::Ping{});
  loop.run();
  call_in(peer, mesh.self());
  call->send(protocol::encode(protocol::Ping{}));
  while (messages < 2) loop.run();
  ASSERT_EQ(losses, 1);
  mesh.send(peer, protocol::Stop{});
  loop.run();
  EXPECT_EQ(losses, 1);
  EXPECT_EQ(frames.size(), 1);
}

TEST_F(Meeting, WhatIsMeantForAnEarlierNodeAtTheSameAddressIsNotHeard) {
  call_in("/stop", mesh.self().substr(0, mesh.self().find('/')) + "/earlier");
  call->send(protocol::encode(protocol::Stop{}));
  loop.run();
  EXPECT_EQ(messages, 0);
}

TEST_F(Meeting, HangingUpLosesNoMessageAndKeepsTheirOrder) {
  constexpr int kMessages = 600;
  std::mt19937 chance(1);
  std::optional<Mesh> meshes[2];
  std::int64_t heard[2] = {}, sent = 0;
  for (const int end : {0, 1}) {
    const auto hear = [&, end](auto&, protocol::Message message) {
      EXPECT_EQ(std::get<protocol::Logged>(message).lines, heard[end]++);
      if (heard[0] + heard[1] == 2 * kMessages + 1) loop.stop();
    };
    meshes[end].emplace(loop, directory, net::kLoopback, net::PortRange{},
                        Mesh::Handlers{hear, [&](auto&) { ++losses, loop.stop(); }});
  }
  meshes[0]->send(meshes[1]->self(), protocol::Logged{0});
  net::Wait timer;
  const net::Callback talk = [&] {
    if (heard[1] > 0) {
      meshes[0]->send(meshes[1]->self(), protocol::Logged{sent + 1});
      if (chance() % 3 == 0) meshes[0]->hang_up(meshes[1]->self());
      meshes[1]->send(meshes[0]->self(), protocol::Logged{sent++});
    }
    if (sent < kMessages) timer = loop.after(std::chrono::microseconds(chance() % 1500), talk);
  };
  talk();
  loop.run();
  EXPECT_EQ(losses, 0);
}

}  // namespace
}  // namespace tessel::node
