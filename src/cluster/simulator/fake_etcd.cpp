#include "cluster/simulator/fake_etcd.h"

#include <algorithm>

namespace tessel::simulator {

using namespace std::chrono_literals;
using State = protocol::EtcdSeat::State;

std::shared_ptr<FakeCluster> FakeEtcd::reach(const std::vector<std::string>& urls) const {
  if (urls.empty()) return nullptr;
  const std::shared_ptr<FakeCluster>& cluster = clusters_.at(urls.front());
  auto answering = std::ranges::count_if(cluster->members, [&](const auto& member) {
    const auto& [etcd, url] = member;
    return etcd->seat_.url == url && etcd->process_.awake() &&
           network_.connects(process_.host(), etcd->process_.host());
  });
  return 2 * answering > std::ssize(cluster->members) ? cluster : nullptr;
}

void FakeEtcd::vote(const std::vector<std::string>& urls, const std::string& key,
                    const Peer& candidate, std::function<void(Peer)> then) {
  process_.after(clock_.about(50ms), [=, this] {
    std::shared_ptr<FakeCluster> cluster = reach(urls);
    Peer winner = cluster ? cluster->keys.try_emplace(key, candidate).first->second : Peer();
    if (clock_.one_in(20)) winner.clear();  // The write happened, and its answer was lost.
    process_.after(clock_.about(5ms), [=] { then(winner); });
  });
}

void FakeEtcd::host(const protocol::EtcdCluster& wanted) {
  seat_ = {State::joining, wanted.generation};
  process_.after(clock_.up_to(600ms), [=, this, tenure = ++tenure_] {
    if (tenure != tenure_ || seat_.state != State::joining) return;
    auto cluster = wanted.urls.empty() ? std::make_shared<FakeCluster>() : reach(wanted.urls);
    if (!cluster) return drop();
    std::erase_if(cluster->members, [&](auto& member) {
      return std::ranges::count(wanted.urls, member.second) == 0;
    });
    seat_ = {State::voting, wanted.generation, process_.peer() + "/" + std::to_string(tenure)};
    cluster->members.emplace_back(this, seat_.url);
    clusters_[seat_.url] = cluster;
    last_healthy_ = clock_.now();
  });
}

protocol::EtcdSeat FakeEtcd::seat() {
  if (seat_.state != State::voting) return seat_;
  std::shared_ptr<FakeCluster> cluster = reach({seat_.url});
  if (cluster && std::ranges::count(cluster->members, std::pair(this, seat_.url)) > 0) {
    last_healthy_ = clock_.now();
  }
  if (clock_.now() - last_healthy_ > 4s) drop();
  return seat_;
}

}  // namespace tessel::simulator
