#pragma once

#include <map>
#include <set>

#include "cluster/protocol/world.h"

namespace tessel::protocol {

/// Archives a stopped job's last checkpoint, if its last commit has not. It needs no epoch, and
/// takes each share from any machine that can read it. So it serves a job that is paused, or has a
/// hung disk or a damaged copy.
class Salvage {
 public:
  /// Asks the machines what they hold. The `request` has no tiles.
  Salvage(Messenger& messenger, ArchiveRequest request, std::set<Peer> machines);

  void hear(const Peer& machine, const ArchiveReply& reply);
  void lose(const Peer& machine);

  bool is_whole() const { return !checkpoint::first_gap(archived_, request_.all_tiles); }
  bool is_over() const { return is_whole() || (unanswered_.empty() && copying_.empty()); }

 private:
  void assign();

  Messenger* messenger_;
  ArchiveRequest request_;
  std::set<Peer> unanswered_;
  std::multimap<TileRun, Peer> offers_;  // That have not been tried.
  std::map<Peer, TileRun> copying_;
  std::vector<TileRun> archived_;
};

}  // namespace tessel::protocol
