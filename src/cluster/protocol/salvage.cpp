#include "cluster/protocol/salvage.h"

#include <algorithm>

namespace tessel::protocol {

Salvage::Salvage(Messenger& messenger, ArchiveRequest request, std::set<Peer> machines)
    : messenger_(&messenger), request_(std::move(request)), unanswered_(std::move(machines)) {
  for (const Peer& machine : unanswered_) messenger.send(machine, request_);
}

void Salvage::hear(const Peer& machine, const ArchiveReply& reply) {
  if (unanswered_.erase(machine) > 0) {
    for (const TileRun tiles : reply.held) offers_.emplace(tiles, machine);
  } else if (const auto share = copying_.extract(machine); share && reply.is_archived) {
    archived_.push_back(share.mapped());
  }
  assign();
}

void Salvage::lose(const Peer& machine) {
  std::erase_if(offers_, [&](const auto& offer) { return offer.second == machine; });
  hear(machine, {});
}

void Salvage::assign() {
  std::set<TileRun> taken(archived_.begin(), archived_.end());
  for (const auto& [machine, tiles] : copying_) taken.insert(tiles);
  for (auto offer = offers_.begin(); offer != offers_.end();) {
    const auto [tiles, machine] = *offer;
    if (copying_.contains(machine) || !taken.insert(tiles).second) {
      ++offer;
      continue;
    }
    offer = offers_.erase(offer);
    request_.tiles = copying_[machine] = tiles;
    messenger_->send(machine, request_);
  }
}

}  // namespace tessel::protocol
