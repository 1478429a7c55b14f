// A coordinator's care of machines that do not answer. See lookout.h.
#include <algorithm>

#include "cluster/protocol/coordinator.h"
#include "cluster/protocol/seating.h"
#include "cluster/protocol/timing.h"

namespace tessel::protocol {

/// A job that would only pause without a machine gains nothing by haste.
int Coordinator::patience_of_probes() const {
  const int needed = job_.may_shrink ? 2 : machines_needed(job_);
  const bool can_recover = job_.saves && occasion_ >= Occasion::succession && !is_over();
  if (!can_recover || start_patience_.is_crowded() ||
      (leader() && std::ssize(followers_) <= needed))
    return 0;
  return int(accounts_.patience_s() * ticks::second);
}

void Coordinator::note_sleep() {
  woken_ = now_;
  // Its followers have had the ticks that it has missed.
  for (auto& [peer, follower] : followers_) follower.last_heartbeat -= ticks::sleep;
}

void Coordinator::tend_patience() {
  if (!start_patience_.is_crowded()) return;
  if (!pause_) start_patience_.tick();
  if (!(leader() && leader()->computing()) && !is_over()) return;
  start_patience_.note(false);
  for (auto& [peer, follower] : followers_) follower.silence = 0;  // They were seldom asked.
}

void Coordinator::watch_for_silence() {
  const int patience = patience_of_probes();
  std::vector<Peer> silent;
  for (auto& [peer, follower] : followers_) {
    // A spare holds up only the next epoch.
    const bool matters = preparing() || (leader() && leader()->is_holder(peer));
    if (++follower.silence >= start_patience_.silence_of_a_follower() ||
        (follower.is_unanswered && matters))
      silent.push_back(peer);
    else if (patience > 0 && follower.silence % ticks::overdue == 0)
      for (const Peer& lookout : lookouts_for(peer))
        messenger_.send(lookout, Probe{peer, patience});
  }
  for (const Peer& peer : silent) {
    const bool ends_epoch = leader() && leader()->is_holder(peer);
    if (ends_epoch && followers_.at(peer).silence < ticks::silence) hastily_dropped_.insert(peer);
    drop(peer, "stopped answering");
    if (!ends_epoch) continue;
    deafness_.silenced.insert(peer);
    resign_if_deaf();
    pause_if_deaf();
  }
}

/// Its partner and its ward have connections to it already, and lie in other failure domains.
std::set<Peer> Coordinator::lookouts_for(const Peer& silent) const {
  constexpr std::size_t kLookouts = 2;
  std::set<Peer> lookouts;
  const auto consider = [&](const Peer& peer) {
    const auto found = followers_.find(peer);
    if (peer != self_ && found != followers_.end() && found->second.silence < ticks::overdue)
      lookouts.insert(peer);
  };
  if (leader() && leader()->is_holder(silent)) {
    const auto& seats = leader()->roster().seats;
    const Seat& seat = seats.at(leader()->seat_of(silent));
    for (const int other : {seat.partner, seat.ward}) consider(seats.at(other).peer);
    if (!lookouts.empty()) return lookouts;
  }
  auto next = followers_.upper_bound(silent);
  for (std::size_t tried = 0; tried < followers_.size() && lookouts.size() < kLookouts; ++tried) {
    if (next == followers_.end()) next = followers_.begin();
    const Peer& peer = next++->first;
    // Only a holder sees whether the workers go on.
    if (!leader() || leader()->is_holder(peer) || leader()->roster().holders == 2) consider(peer);
  }
  return lookouts;
}

void Coordinator::note_unanswered(const Peer& silent) {
  const auto found = followers_.find(silent);
  const int patience = patience_of_probes();
  if (found != followers_.end() && patience > 0 && found->second.silence >= patience)
    found->second.is_unanswered = true;
}

}  // namespace tessel::protocol
