#include "cluster/protocol/lookout.h"

#include <utility>

#include "cluster/protocol/timing.h"

namespace tessel::protocol {

void Lookout::begin(const Peer& asker, const Probe& probe) {
  Watch& watch = watches_[probe.silent];
  watch.askers.insert(asker);
  watch.patience = probe.patience * (stutterers_.contains(probe.silent) ? 2 : 1);
  messenger_.send(probe.silent, Ping{});
}

void Lookout::hear_from(const Peer& peer) {
  const auto watch = watches_.extract(peer);
  if (watch && watch.mapped().age >= ticks::heartbeat) stutterers_[peer] = 0;
}

void Lookout::tick(std::int64_t iteration) {
  for (auto& [peer, age] : stutterers_) ++age;
  std::erase_if(stutterers_, [](const auto& one) { return one.second >= ticks::silence; });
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
