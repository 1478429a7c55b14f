#include "cluster/protocol/lookout.h"

#include <utility>

namespace tessel::protocol {

void Lookout::begin(const Peer& asker, const Probe& probe) {
  Watch& watch = watches_[probe.silent];
  watch.askers.insert(asker);
  watch.patience = probe.patience;
  messenger_.send(probe.silent, Ping{});
}

void Lookout::tick(std::int64_t iteration) {
  const bool gets_on = iteration > std::exchange(iteration_, iteration);
  for (auto watch = watches_.begin(); watch != watches_.end();) {
    auto& [askers, patience, age] = watch->second;
    if (!gets_on && ++age >= patience) {
      for (const Peer& asker : askers) messenger_.send(asker, Unanswered{watch->first});
    }
    watch = gets_on || age >= patience ? watches_.erase(watch) : std::next(watch);
  }
}

}  // namespace tessel::protocol
