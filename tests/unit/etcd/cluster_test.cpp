// These tests run the real etcd.
#include <gmock/gmock.h>

#include <thread>

#include "etcd/member.h"
#include "temporary_directory.h"

namespace tessel::etcd {
namespace {

using namespace std::chrono_literals;

void until(auto succeeds) {
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  for (;; std::this_thread::sleep_for(5ms)) {
    try {
      if (succeeds()) return;
    } catch (const Unavailable&) {
      if (std::chrono::steady_clock::now() > deadline) throw;
    }
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
  }
}

struct Etcd : testing::Test {
  Etcd() {
    make_member().found("test");
    client.set_urls({members[0]->client_url()});
    until([&] { return client.put({"ready", "yes"}); });
  }

  net::Credentials keys(const char* name) {
    net::make_keys(directory.path / name);
    return net::credentials_in(directory.path / name);
  }

  Member& make_member() {
    const std::string name = "member" + std::to_string(members.size());
    return *members.emplace_back(std::make_unique<Member>(
        MemberOptions{name, directory.path / name, directory.path / "ours"}));
  }

  void add_member() {
    Member& member = make_member();
    std::vector<MemberInfo> all;
    until([&] { return !(all = client.add_learner(member.peer_url())).empty(); });
    member.join(all);
    const MemberId id = std::ranges::find(all, member.peer_url(), &MemberInfo::peer_url)->id;
    until([&] { return client.promote(id); });
  }

  TemporaryDirectory directory;
  Client client{{.credentials = keys("ours"), .prefix = "job/"}, 5s};
  std::vector<std::unique_ptr<Member>> members;
};

TEST_F(Etcd, KeepsAnyBytesAndListsByPrefix) {
  const std::string bytes("\0\xff\n=", 4);
  client.put({"a/1", bytes});
  client.put({"a/2", ""});
  client.put({"a0", "outside"});
  EXPECT_EQ(client.get("a/1")->value, bytes);
  EXPECT_EQ(client.list("a/").size(), 2);
  client.erase("a/1");
  EXPECT_FALSE(client.get("a/1"));
}

TEST_F(Etcd, OnlyOneCandidateWinsUntilItsLeaseEnds) {
  const LeaseId lease = client.grant(60s);
  const Outcome won = client.put_if({{"leader", 0}}, {{"leader", "one", lease}});
  const Outcome lost = client.put_if({{"leader", 0}}, {{"leader", "two"}});
  EXPECT_TRUE(won.succeeded && client.renew(lease));
  ASSERT_TRUE(!lost.succeeded && lost.found.size() == 1);
  EXPECT_EQ(lost.found[0].value, "one");
  EXPECT_EQ(lost.found[0].modified, won.revision);
  EXPECT_EQ(lost.found[0].lease, lease);

  client.revoke(lease);
  client.revoke(lease);
  EXPECT_FALSE(client.renew(lease));
  EXPECT_TRUE(client.put_if({{"leader", 0}}, {{"leader", "two"}}).succeeded);
}

TEST_F(Etcd, AStrangerIsRefused) {
  net::Credentials stranger = keys("theirs");
  stranger.authority = keys("ours").authority;
  EXPECT_THROW(Client({{members[0]->client_url()}, stranger}).get("ready"), Unavailable);
  EXPECT_THROW(Client({{members[0]->client_url()}, {stranger.authority}}).get("ready"),
               Unavailable);
}

TEST_F(Etcd, ALostFounderIsReplacedByANewMember) {
  const MemberId founder = client.members().at(0).id;
  add_member();
  add_member();
  client.set_urls({members[0]->client_url(), members[1]->client_url(), members[2]->client_url()});
  members[0].reset();
  until([&] { return client.remove(founder), true; });
  add_member();

  Client newcomer({{members[3]->client_url()}, keys("ours"), "job/"}, 5s);
  until([&] { return newcomer.get("ready").has_value(); });
  EXPECT_EQ(newcomer.members().size(), 3);
}

}  // namespace
}  // namespace tessel::etcd
