// Which network carries an epoch's messages between workers, and its checkpoints. Orders and
// heartbeats keep to the nodes' own addresses.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "cluster/protocol/choice.h"

namespace tessel::protocol {

class NetworkChoice {
 public:
  using Profiles = std::function<const NodeProfile&(const Peer&)>;

  /// Gives the holders their servers on the fastest network that all of them offer, if there is
  /// one. Workers listen where their machine's server does. Returns any news for the user.
  std::string apply(Choice& choice, const Profiles& profile_of);

  /// Data has not got through in this epoch. False if that is on the default route. Otherwise no
  /// machine is to blame, and unless one proves to be lost, the network is not used again.
  bool takes_the_blame() { return is_doubted_ = !in_use_.empty(); }

 private:
  std::string choose(Choice& choice, const Profiles& profile_of);

  std::string in_use_, last_news_;
  std::set<Peer> users_;  // The last epoch's holders.
  bool is_doubted_ = false;
  std::set<std::string> failed_;
};

}  // namespace tessel::protocol
