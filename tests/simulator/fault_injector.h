#pragma once

#include <array>

#include "simulator/cluster.h"

namespace tessel::simulator {

/// The faults of a schedule.
class FaultInjector {
 public:
  explicit FaultInjector(Cluster& cluster) : cluster_(cluster), clock_(cluster.clock) {}

  /// Any fault at all. Most are undone after a while. Unless `reckless`, a disk is erased, damaged
  /// or rolled back only if the job has moved on since the last time that one was.
  void any_fault(bool reckless);
  /// One that a job with a spare must survive unaided, and that is never undone.
  void lasting_fault();
  /// For good. Its node goes on answering, but its workers or its copies fail.
  void disable_a_machine();
  /// Puts the two holders on different sides of a lasting cut, and the rest on either.
  void divide();
  /// The same, into equal halves, which it returns. The client stays with both.
  std::array<std::vector<int>, 2> halve();
  /// The client reaches all hosts but these.
  void keep_client_from(const std::vector<int>& hosts);
  /// Cuts one host's workers off from another's, or from all, for good. The nodes can still talk.
  void cut_workers();
  /// Makes a host's processor, disk or network slow, for good.
  void slow_down();
  /// Kills a rack for good, or if there are no labels, a contiguous third of the hosts.
  void destroy_a_domain();
  /// Cuts off, freezes, kills or erases such a domain, until `relent`.
  void take_a_domain_away();
  /// Remembers every disk, for a later rollback.
  void back_up();
  /// Kills the host's node, and gives it the disk that it had then, or else an empty one.
  void replace_disk(int host, bool rolls_back);
  /// Undoes all that can be undone. Dead nodes are left to the caller.
  void relent();

 private:
  /// The coordinator's, more often than its share.
  int pick_host();
  std::vector<int> pick_domain();
  protocol::Resource any_resource();
  void later(Action undo);
  void kill_node(int host);
  void kill_neighbours(int first);
  void freeze_node(int host);
  void cut(const std::vector<int>& side, const std::vector<int>& other_side, bool lasting);
  void partition();
  std::vector<int> all_but(int host) const;
  void fill_disk(int host);
  void spoil_disk(int host);
  void kill_everything();
  void disturb_client();
  void say(const std::string& what, int host) const;

  Cluster& cluster_;
  Clock& clock_;
  std::vector<DiskContents> backups_;
  std::optional<Epoch> last_spoilt_;  // The latest epoch at that time.
};

}  // namespace tessel::simulator
