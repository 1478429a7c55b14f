#include "cluster/protocol/address_book.h"

namespace tessel::protocol {

const Listing* AddressBook::find(int seat) const {
  auto found = listings_.find(seat);
  return found == listings_.end() ? nullptr : &found->second;
}

bool AddressBook::await(int seat, int asker) {
  auto [askers, first] = askers_.try_emplace(seat);
  askers->second.insert(asker);
  return first;
}

std::set<int> AddressBook::add(const Listing& listing) {
  listings_.emplace(listing.number, listing);
  auto askers = askers_.extract(listing.number);
  return askers ? std::move(askers.mapped()) : std::set<int>();
}

}  // namespace tessel::protocol
