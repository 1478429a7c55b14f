#include "cluster/node/etcd_host.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

namespace tessel::node {
namespace {

using namespace std::chrono_literals;
using State = protocol::EtcdSeat::State;

constexpr auto kCallPatience = 500ms;

}  // namespace

EtcdHost::EtcdHost(net::Loop& loop, const JobDirectory& job, std::filesystem::path directory,
                   std::string host, net::PortRange ports)
    : job_(job),
      options_{.directory = std::move(directory),
               .keys = job.keys(),
               .host = std::move(host),
               .ports = ports},
      checks_(loop.every(1s, [this] { check_health(); })),
      voter_(loop),
      member_thread_(std::in_place, loop) {}

EtcdHost::~EtcdHost() {
  ++tenure_;
  member_thread_.reset();
  own_client_.reset();
  member_.reset();
  std::error_code ignored;
  std::filesystem::remove_all(options_.directory, ignored);
}

etcd::Endpoints EtcdHost::endpoints(std::vector<std::string> urls) const {
  return {std::move(urls), job_.etcd_credentials(), "tessel/" + job_.job_name() + "/"};
}

void EtcdHost::vote(const std::vector<std::string>& urls, const std::string& key,
                    const protocol::Peer& candidate, std::function<void(protocol::Peer)> then) {
  voter_.run([=, this]() -> net::Callback {
    protocol::Peer winner;
    etcd::Client client(endpoints(urls), kCallPatience);
    // etcd may be electing a leader of its own.
    for (auto end = net::Clock::now() + 1s; winner.empty() && net::Clock::now() < end;) {
      try {
        winner = client.put_if_absent(key, candidate);
      } catch (const WorldError&) {
        std::this_thread::sleep_for(50ms);
      }
    }
    return [then, winner] { then(winner); };
  });
}

void EtcdHost::for_member(std::function<void(std::uint64_t)> task, std::function<void(bool)> then) {
  member_thread_->run([=, this, tenure = tenure_.load()]() -> net::Callback {
    bool succeeded = false;
    try {
      if (tenure == tenure_) task(tenure);
      succeeded = true;
    } catch (const std::runtime_error& error) {
      if (tenure == tenure_) fmt::print(stderr, "etcd: {}\n", error.what());
    }
    return [=, this] {
      if (tenure == tenure_) then(succeeded);
    };
  });
}

void EtcdHost::host(const protocol::EtcdCluster& cluster) {
  drop();
  seat_ = {State::joining, cluster.generation};
  auto url = std::make_shared<std::string>();
  for_member(
      [this, cluster, url](std::uint64_t tenure) {
        start_member(cluster, tenure);
        *url = member_->client_url();
      },
      [this, url](bool succeeded) {
        if (!succeeded) return drop();
        seat_.state = State::voting;
        seat_.url = *url;
      });
}

void EtcdHost::drop() {
  ++tenure_;
  seat_ = {};
  checking_ = false;
  failed_checks_ = 0;
  for_member([this](std::uint64_t) { member_.reset(); }, [](bool) {});
}

void EtcdHost::start_member(const protocol::EtcdCluster& cluster, std::uint64_t tenure) {
  etcd::MemberOptions options = options_;
  options.name = unique_suffix();
  member_.reset();
  member_.emplace(std::move(options));
  own_client_.emplace(endpoints({member_->client_url()}), kCallPatience);
  if (cluster.urls.empty()) {
    member_->found(fmt::format("{}-{}", cluster.generation.number, cluster.generation.tag));
  } else {
    etcd::Client client(endpoints(cluster.urls), kCallPatience);
    join(client, cluster.urls, tenure);
  }
  keep_trying(tenure, [&] {
    own_client_->get("health");
    return true;
  });
}

void EtcdHost::join(etcd::Client& client, const std::vector<std::string>& kept,
                    std::uint64_t tenure) {
  std::vector<etcd::MemberInfo> members;
  keep_trying(tenure, [&] {
    for (const etcd::MemberInfo& member : client.members()) {
      if (std::ranges::count(kept, member.client_url) == 0) client.remove(member.id);
    }
    members = client.add_learner(member_->peer_url());
    return true;
  });
  member_->join(members);
  auto self = std::ranges::find(members, member_->peer_url(), &etcd::MemberInfo::peer_url);
  keep_trying(tenure, [&] { return self != members.end() && client.promote(self->id); });
}

void EtcdHost::keep_trying(std::uint64_t tenure, const std::function<bool()>& attempt) {
  std::string why = "it did not catch up";
  for (auto end = net::Clock::now() + 10s; tenure == tenure_ && net::Clock::now() < end;) {
    try {
      if (attempt()) return;
    } catch (const etcd::Unavailable& error) {
      why = error.what();
    }
    std::this_thread::sleep_for(100ms);
  }
  throw WorldError("this machine's member did not start: " + why);
}

/// A read needs a quorum, so this also notices that the cluster has lost its own.
void EtcdHost::check_health() {
  constexpr int kMostFailedChecks = 4;
  if (seat_.state != State::voting || std::exchange(checking_, true)) return;
  auto died = std::make_shared<bool>();
  for_member(
      [this, died](std::uint64_t) {
        *died = !member_->running();
        if (!*died) own_client_->get("health");
      },
      [this, died](bool succeeded) {
        checking_ = false;
        failed_checks_ = succeeded ? 0 : failed_checks_ + 1;
        if (*died || failed_checks_ == kMostFailedChecks) drop();
      });
}

}  // namespace tessel::node
