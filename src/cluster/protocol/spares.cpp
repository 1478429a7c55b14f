// Whether a spare could take a holder's place. It is better to learn that before a recovery.
#include <fmt/format.h>

#include "base/show_bytes.h"
#include "cluster/protocol/coordinator.h"

namespace tessel::protocol {

std::string Coordinator::shortfall_of(const Follower& follower) const {
  const Needs room = follower.reply.room.value_or(needs_);
  for (const auto& [bytes, what] :
       {std::pair(&Needs::scratch_bytes, "scratch"), std::pair(&Needs::memory_bytes, "memory")}) {
    if (room.*bytes < needs_.*bytes)
      return fmt::format("{} of {}, and would need {}", show_bytes(room.*bytes), what,
                         show_bytes(needs_.*bytes));
  }
  return {};
}

void Coordinator::watch_spares(const Leading& phase) {
  needs_ = phase.leader.needs().value_or(needs_);
  for (auto& [peer, follower] : followers_) {
    const std::string shortfall = shortfall_of(follower);
    if (shortfall.empty() || phase.leader.is_holder(peer) ||
        std::exchange(follower.is_named_as_small, true))
      continue;
    clients_.tell(
        {Event::Kind::notice, iteration_,
         fmt::format("the spare {} has {}. Until it has that, other machines will be tried first",
                     follower.profile.name, shortfall)});
  }
}

}  // namespace tessel::protocol
