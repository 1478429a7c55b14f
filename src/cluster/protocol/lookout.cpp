#include "cluster/protocol/lookout.h"

#include <utility>

namespace tessel::protocol {

void Lookout::begin(const Peer& asker, const Probe& probe) {
  Watch& watch = watches_[probe.silent];
  watch.askers.insert(asker);
  watch.patience = probe.patience * (stutterers_.contains(probe.silent) ? 2 : 1);
  messenger_.send(probe.silent, Ping{});
}

void Lookout::anticipate(const Peer& peer) {
  if (watches_.try_emplace(peer).second) messenger_.send(peer, Ping{});
}

void Lookout::hear_from(const Peer& peer) {
  const auto watch = watches_.extract(peer);
  if (watch && watch.mapped().age >= ticks::heartbeat) stutterers_[peer] = 0;
}

bool Lookout::tick(std::int64_t iteration) {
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
  return std::exchange(got_on_, gets_on) && !gets_on;
}

}  // namespace tessel::protocol
