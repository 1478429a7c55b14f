// These tests run the real etcd.
#include <gmock/gmock.h>

#include <thread>

#include "cluster/etcd/member.h"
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
    until([&] { return client().put_if_absent("ready", "yes") == "yes"; });
  }

  /// It is given lost members' addresses too.
  Client client(const std::string& prefix = "job/") {
    return Client({urls, keys("ours"), prefix}, 5s);
  }

  net::Credentials keys(const char* name) {
    net::make_keys(directory.path / name);
    return net::credentials_in(directory.path / name);
  }

  Member& make_member() {
    const std::string name = "member" + std::to_string(members.size());
    keys("ours");
    members.push_back(std::make_unique<Member>(
        MemberOptions{name, directory.path / name, directory.path / "ours"}));
    urls.push_back(members.back()->client_url());
    return *members.back();
  }

  void add_member() {
    Member& member = make_member();
    std::vector<MemberInfo> all;
    until([&] { return !(all = client().add_learner(member.peer_url())).empty(); });
    member.join(all);
    const MemberId id = std::ranges::find(all, member.peer_url(), &MemberInfo::peer_url)->id;
    until([&] { return client().promote(id); });
  }

  TemporaryDirectory directory;
  std::vector<std::string> urls;
  std::vector<std::unique_ptr<Member>> members;
};

TEST_F(Etcd, OnlyTheFirstCandidateOfAJobWins) {
  const std::string bytes("\0\xff\n=", 4);
  EXPECT_FALSE(client().get("ballot"));
  EXPECT_EQ(client().put_if_absent("ballot", bytes), bytes);
  EXPECT_EQ(client().put_if_absent("ballot", "second"), bytes);
  EXPECT_EQ(client().get("ballot"), bytes);
  EXPECT_EQ(client("other/").put_if_absent("ballot", "third"), "third");
}

TEST_F(Etcd, AStrangerIsRefused) {
  net::Credentials stranger = keys("theirs");
  stranger.authority = keys("ours").authority;
  EXPECT_THROW(Client({{members[0]->client_url()}, stranger}).get("ready"), Unavailable);
  EXPECT_THROW(Client({{members[0]->client_url()}, {stranger.authority}}).get("ready"),
               Unavailable);
}

TEST_F(Etcd, ALostFounderIsReplacedByANewMember) {
  const MemberId founder = client().members().at(0).id;
  add_member();
  add_member();
  members[0].reset();
  until([&] { return client().remove(founder), true; });
  add_member();

  Client newcomer({{members[3]->client_url()}, keys("ours"), "job/"}, 5s);
  until([&] { return newcomer.get("ready").has_value(); });
  EXPECT_EQ(newcomer.members().size(), 3);
}

}  // namespace
}  // namespace tessel::etcd
