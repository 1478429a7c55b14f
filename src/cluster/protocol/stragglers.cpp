#include "cluster/protocol/stragglers.h"

#include <algorithm>

#include "cluster/protocol/timing.h"

namespace tessel::protocol {

Stragglers::Case* Stragglers::observe(const Peer& peer, std::optional<Slowness> slowness,
                                      std::int64_t now) {
  if (!slowness && !cases_.contains(peer)) return nullptr;
  Case& slow = cases_[peer];
  if (slow.evidence == 0) {
    slow.since = now;
    slow.lost_s = 0;
  }
  const bool is_disk = (slowness ? *slowness : slow.slowness).resource == Resource::disk;
  const int enough = (is_disk ? ticks::sustained_on_disk : ticks::sustained) / ticks::second;
  slow.evidence = std::clamp(slow.evidence + (slowness ? 1 : -1), 0, enough);
  slow.confirmed = slow.evidence == enough || (slow.confirmed && slow.evidence > 0);
  if (!slowness) return nullptr;
  slow.slowness = std::move(*slowness);
  slow.lost_s += slow.slowness.cost;
  return slow.confirmed ? &slow : nullptr;
}

const Slowness* Stragglers::slowness_of(const Peer& peer, std::int64_t now) const {
  const auto found = cases_.find(peer);
  if (found == cases_.end()) return nullptr;
  const Case& slow = found->second;
  return slow.confirmed || slow.benched_until > now ? &slow.slowness : nullptr;
}

Stragglers::Case* Stragglers::case_against_network(const Peer& peer) {
  const auto found = cases_.find(peer);
  if (found == cases_.end() || found->second.evidence == 0) return nullptr;
  return found->second.slowness.resource == Resource::network ? &found->second : nullptr;
}

int Stragglers::suspicion_of(const Peer& peer, std::int64_t now) const {
  if (slowness_of(peer, now)) return 2;
  return cases_.contains(peer) && cases_.at(peer).benched_until;
}

void Stragglers::note_start(std::int64_t now) {
  if (std::exchange(swapping_, false)) last_swap_ = now;
}

int Stragglers::markup_for(const Case& slow) const {
  constexpr int kGreatest = 1 << 10;
  const bool cured_nothing = last_swap_ && slow.since < *last_swap_ + ticks::relapse;
  return cured_nothing ? std::min(2 * markup_, kGreatest) : 1;
}

bool Stragglers::has_cost_enough(const Case& slow, double swap_s) const {
  return slow.lost_s >= markup_for(slow) * swap_s;
}

Benched Stragglers::bench(const Peer& peer, std::int64_t now) {
  const Case& slow = cases_.at(peer);
  const Benched benched{slow.slowness, markup_for(slow)};
  bench(peer, benched, now);
  return benched;
}

void Stragglers::bench(const Peer& peer, const Benched& benched, std::int64_t now) {
  markup_ = benched.markup;
  swapping_ = true;
  Case& slow = cases_[peer];
  slow = {.slowness = benched.slowness,
          .benched_until = now + markup_ * ticks::bench,
          .reported = slow.reported};
}

}  // namespace tessel::protocol
