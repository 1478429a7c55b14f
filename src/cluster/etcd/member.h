// Running etcd itself. A member never restarts from its disk: one with an old disk can form a
// quorum that has silently lost acknowledged writes. It always starts empty.
#pragma once

#include <filesystem>
#include <optional>

#include "base/address.h"
#include "base/process.h"
#include "cluster/etcd/client.h"

namespace tessel::etcd {

struct MemberOptions {
  std::string name;                 // Never used for another member of the same cluster.
  std::filesystem::path directory;  // Emptied first. Holds its data, certificate and etcd.log.
  std::filesystem::path keys;       // From net::make_keys.
  std::string host = net::kLoopback;
  net::PortRange ports;
  std::chrono::milliseconds election_timeout{500};
};

/// An etcd process, killed when this is destroyed or the thread that started it ends.
///
/// A cluster is founded by one member, which leads at once; members started together take two
/// seconds to elect one. Each other member is made, then `Client::add_learner(peer_url())`,
/// `join`, and `Client::promote` until it returns true. etcd allows one learner at a time.
class Member {
 public:
  /// Picks ports and makes a certificate. Throws a UserError if etcd is not installed.
  explicit Member(MemberOptions options);
  ~Member();

  const std::string& peer_url() const { return peer_url_; }
  const std::string& client_url() const { return client_url_; }

  /// Starts a new cluster of one. `token` tells it from all other clusters of the job.
  /// Neither this nor `join` waits for etcd to answer.
  void found(const std::string& token);
  /// Starts as the learner that `members`, the answer of `Client::add_learner`, includes.
  void join(const std::vector<MemberInfo>& members);

  /// False before it is started, and once the process has ended.
  bool running();

 private:
  void start(std::vector<std::string> cluster_options);

  MemberOptions options_;
  std::string program_, peer_url_, client_url_;
  net::Credentials credentials_;
  std::optional<Process> process_;
};

}  // namespace tessel::etcd
