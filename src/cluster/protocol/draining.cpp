// A coordinator's care of machines that are about to be taken away.
//
// Slurm's notice, and that of a shutdown, is SIGTERM. If most machines get it, the allocation is
// ending: the job stops, and so saves and archives. If only a few do, it saves and goes on with
// spares. The leavers stay until that is done, since they vote and have copies to give.
#include <fmt/format.h>

#include <algorithm>
#include <climits>

#include "cluster/protocol/coordinator.h"
#include "cluster/protocol/timing.h"

namespace tessel::protocol {

void Coordinator::note_notice(Follower& follower) {
  follower.profile.is_leaving = true;
  last_notice_ = now_;
}

void Coordinator::drain() {
  std::vector<Peer> leavers;
  for (const auto& [peer, follower] : followers_) {
    if (follower.profile.is_leaving) leavers.push_back(peer);
  }
  if (leavers.empty()) return last_notice_.reset();
  if (leading()) leading()->leader.hurry();
  if (stopping_since_ || halting()) return;
  const Ticks quiet = now_ - *last_notice_;
  if (Leading* phase = leading(); phase && job_.saves) {
    // Only this epoch is stopped. If it fails first, the next has another try at the archive.
    phase->stopping |= 2 * leavers.size() > followers_.size();
    if (phase->stopping) return phase->leader.stop();
    if (quiet >= ticks::more_notices && phase->leader.computing()) hand_over(*phase, leavers);
  } else if (!job_.saves || pause_ || is_over() ||
             std::min(quiet, now_ - preparing()->since) >= ticks::silence) {
    let_go(leavers);  // No epoch is about to begin that could use them.
  }
}

void Coordinator::hand_over(Leading& phase, const std::vector<Peer>& leavers) {
  const auto matters = [&](const Peer& one) { return phase.leader.is_holder(one) || one == self_; };
  const auto needed = std::ranges::find_if(leavers, matters);
  if (needed == leavers.end()) return let_go(leavers);
  const bool has_spares = can_do_without(followers_.at(*needed), INT_MAX);
  // Without spares the job will pause, and could then not archive if the others' notice is late.
  if (phase.ailment || (!has_spares && now_ - *last_notice_ < ticks::silence)) return;
  if (!phase.handover) phase.handover = {now_, phase.leader.saved()};
  if (phase.leader.saved() == phase.handover->last_save &&
      now_ - phase.handover->since < ticks::hurried)
    return phase.leader.hasten();
  if (!has_spares) return let_go(leavers);

  clients_.tell({Event::Kind::notice, iteration_,
                 fmt::format("machine {} was told to leave, so the job goes on without it",
                             followers_.at(*needed).profile.name)});
  if (std::ranges::count(leavers, self_) == 0) return prepare_anew();
  resignation_ = accounts_;
}

void Coordinator::let_go(const std::vector<Peer>& leavers) {
  for (const Peer& peer : leavers) messenger_.send(peer, End{{ExitStatus::try_later}, true});
}

}  // namespace tessel::protocol
