// etcd as far as ballots need it, in place of node/etcd_host.h.
#pragma once

#include <memory>

#include "cluster/simulator/network.h"
#include "cluster/simulator/referee.h"

namespace tessel::simulator {

class FakeEtcd;

/// One generation of etcd. It works while most of its members are awake and connected.
struct FakeCluster {
  std::vector<std::pair<FakeEtcd*, std::string>> members;  // With the URL that each had.
  std::map<std::string, Peer> keys;
};
using FakeClusters = std::map<std::string, std::shared_ptr<FakeCluster>>;  // By a member's URL.

class FakeEtcd final : public protocol::Etcd {
 public:
  FakeEtcd(Clock& clock, Network& network, Process& process, FakeClusters& clusters)
      : clock_(clock), network_(network), process_(process), clusters_(clusters) {}

  void vote(const std::vector<std::string>& urls, const std::string& key, const Peer& candidate,
            std::function<void(Peer)> then) override;
  void host(const protocol::EtcdCluster& cluster) override;
  void drop() override { seat_ = {}; }
  protocol::EtcdSeat seat() override;

 private:
  /// The cluster, if this host can reach most of its members.
  std::shared_ptr<FakeCluster> reach(const std::vector<std::string>& urls) const;

  Clock& clock_;
  Network& network_;
  Process& process_;
  FakeClusters& clusters_;
  protocol::EtcdSeat seat_;
  Time last_healthy_{};
  int tenure_ = 0;
};

}  // namespace tessel::simulator
