#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/protocol/messages.h"

namespace tessel::protocol {

/// The listings that one seat has heard in an epoch, and who is waiting for which.
///
/// The root's children are given all of them. Any other seat asks its parent for those that it or a
/// child needs, once each. So a machine hears only of the machines that its subtree talks to.
class AddressBook {
 public:
  /// Null if it has not been heard.
  const Listing* find(int seat) const;
  /// Notes that `asker` waits for the listing of `seat`, and says whether it is the first to.
  bool await(int seat, int asker);
  /// Keeps the listing, and returns those who waited for it.
  std::set<int> add(const Listing& listing);

 private:
  std::map<int, Listing> listings_;
  std::map<int, std::set<int>> askers_;
};

}  // namespace tessel::protocol
