// How a node learns that a network which is faster than its default route will carry the job. Being
// in the same subnet proves nothing: a firewall may close it, or each machine may have a private
// one for its containers. So the submitter listens on each of its faster networks, and a node
// offers those on which its call is taken. protocol/networks.h chooses among them.
#pragma once

#include <list>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/links.h"
#include "cluster/net/loop.h"
#include "cluster/node/job_directory.h"

namespace tessel::node {

/// The submitter's part. It hangs up on each caller, and reads nothing.
class Beacons {
 public:
  /// Lists them in the job's directory.
  Beacons(net::Loop& loop, const JobDirectory& directory, const std::vector<net::Link>& links,
          net::PortRange ports);

 private:
  struct Beacon {
    FileDescriptor socket;
    net::Wait wait;
  };
  std::list<Beacon> beacons_;
};

struct ProvedLink {
  net::Link link;
  std::string beacon;  // The submitter's address on that network.
};

/// Those of `links` that reach a beacon. Each that does not may take a second.
std::vector<ProvedLink> links_to_beacons(const JobDirectory& directory,
                                         const std::vector<net::Link>& links);

}  // namespace tessel::node
