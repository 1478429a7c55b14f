#pragma once

#include <set>

#include "cluster/launch/client_disk.h"
#include "cluster/launch/reception.h"
#include "cluster/node/beacons.h"
#include "cluster/node/mesh.h"
#include "cluster/protocol/watcher.h"

namespace tessel::launch {

/// Joins the client's side of the protocol to real sockets and to the job's directory.
///
/// It attaches to the job if that is running, and otherwise hands it to the nodes, which may be
/// started before or after this is made.
class Client {
 public:
  /// The machines know it by the name `keeper`. `on_restart` is as for a Mesh.
  Client(net::Loop& loop, const Request& request, const job::Submitter& submitter,
         const std::string& keeper, protocol::Watcher::Told told,
         protocol::Watcher::Handlers handlers, std::function<void(int)> on_restart);
  ~Client() { directory_.withdraw(node::JobDirectory::kClientName, mesh_.self()); }

  protocol::Watcher& watcher() { return watcher_; }
  const node::JobDirectory& directory() const { return directory_; }
  /// The same end, with any warning that the archive calls for.
  Outcome with_advice(Outcome outcome) const;

 private:
  void hear(const protocol::Peer& from, protocol::Message message);
  void tick();

  node::JobDirectory directory_;
  job::Job job_;
  std::string host_;
  node::Beacons beacons_;
  /// It listens on the first, if there are any. Any client of the job on one of these has the same
  /// name, and all are published, so that old copies of `addresses/` still lead to it. No promise
  /// rests on which client is which.
  std::vector<std::uint16_t> lasting_ports_;
  std::set<protocol::Peer> noted_;
  std::int64_t ticks_ = 0;
  ClientDisk client_disk_;
  node::Mesh mesh_;
  protocol::Watcher watcher_;
  net::BackgroundThread syncer_;
  net::Wait timer_;
};

}  // namespace tessel::launch
