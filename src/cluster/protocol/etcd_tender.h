#pragma once

#include <map>

#include "cluster/protocol/world.h"

namespace tessel::protocol {

/// Keeps the job's own etcd at strength, one change at a time, while the job runs.
///
/// etcd holds only ballots, so it is never repaired: a lost member is replaced by a new one with an
/// empty disk, and a cluster that has lost its quorum, and so cannot take one, by a new cluster.
class EtcdTender {
 public:
  EtcdTender(Post& post, Peer self, EtcdCluster cluster)
      : post_(post), self_(std::move(self)), cluster_(std::move(cluster)) {}

  /// None for two machines, because when one of them is lost there is nobody to choose between.
  static int members_wanted(int machines);

  /// `seats` has every node that follows the coordinator of `epoch`.
  void tick(const std::map<Peer, EtcdSeat>& seats, Epoch epoch);
  const EtcdCluster& cluster() const { return cluster_; }

 private:
  void found_anew(Epoch epoch);
  void order_member(const std::map<Peer, EtcdSeat>& seats);

  Post& post_;
  Peer self_;
  EtcdCluster cluster_;
  Peer joiner_;
  int waited_ = 0, rest_ = 0;
  std::map<Peer, int> failures_;
};

}  // namespace tessel::protocol
