#pragma once

#include <atomic>

#include "cluster/etcd/member.h"
#include "cluster/net/background.h"
#include "cluster/node/job_directory.h"
#include "cluster/node/node.h"
#include "cluster/protocol/world.h"

namespace tessel::node {

/// A node's dealings with real etcd, kept off its loop: its ballots, and the member that it may
/// run.
class EtcdHost final : public protocol::Etcd {
 public:
  /// A member keeps its files in `directory`.
  EtcdHost(net::Loop& loop, const JobDirectory& job, std::filesystem::path directory,
           std::string host, net::PortRange ports);
  ~EtcdHost() override;

  void vote(const std::vector<std::string>& urls, const std::string& key,
            const protocol::Peer& candidate, std::function<void(protocol::Peer)> then) override;
  void host(const protocol::EtcdCluster& cluster) override;
  void drop() override;
  protocol::EtcdSeat seat() override { return seat_; }

 private:
  etcd::Endpoints endpoints(std::vector<std::string> urls) const;
  /// Runs `task` on the member's thread and then `then` on the loop, unless the member has been
  /// dropped or replaced by then. The argument of `then` says whether the task got through.
  void for_member(std::function<void(std::uint64_t tenure)> task, std::function<void(bool)> then);
  void start_member(const protocol::EtcdCluster& cluster, std::uint64_t tenure);
  void join(etcd::Client& client, const std::vector<std::string>& kept, std::uint64_t tenure);
  void keep_trying(std::uint64_t tenure, const std::function<bool()>& attempt);
  void check_health();

  const JobDirectory& job_;
  etcd::MemberOptions options_;
  protocol::EtcdSeat seat_;
  std::atomic<std::uint64_t> tenure_ = 0;  // Counts the members, to tell stale tasks.
  bool checking_ = false;
  int failed_checks_ = 0;
  net::Wait checks_;

  // Only for `member_thread_`.
  std::optional<etcd::Member> member_;
  std::optional<etcd::Client> own_client_;

  net::Background voter_;
  std::optional<net::Background> member_thread_;
};

}  // namespace tessel::node
