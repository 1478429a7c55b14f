// A leading coordinator's care of machines that have joined, or come back, during its epoch.
//
// Such a newcomer can take a lost machine's ranks, but it does not vote, and the holders were
// paired without it. Mostly that does no harm, and the workers are left alone. If the epoch would
// not survive the loss of a domain or a third of the machines that are there now, and a new one
// would, that is begun after the next save. tests/model/domains.pml checks this rule. So it is
// if the job has shrunk.
#include <fmt/format.h>

#include <algorithm>

#include "cluster/protocol/coordinator.h"
#include "cluster/protocol/failure_domains.h"
#include "cluster/protocol/seating.h"
#include "cluster/protocol/timing.h"

namespace tessel::protocol {

void Coordinator::review_newcomers(Leading& phase) {
  const Roster& roster = phase.leader.roster();
  Machines holders, spares, newcomers;
  std::vector<int> partners;
  for (int seat = 0; seat < roster.holders; ++seat) {
    holders.push_back(&followers_.at(roster.seats.at(seat).peer).profile);
    partners.push_back(roster.partner_of(seat));
  }
  for (int seat = 0; seat < roster.holders; ++seat) {
    const int partner = phase.leader.partner_of(seat);
    if (!roster.is_spare(partner)) continue;
    partners[seat] = int(holders.size());
    holders.push_back(&followers_.at(roster.seats.at(partner).peer).profile);
    partners.push_back(seat);
  }
  std::set<std::string_view> kernels;
  for (auto& [peer, follower] : followers_) {
    follower.joining = false;
    if (!phase.leader.has_seat(peer)) continue;
    kernels.insert(follower.profile.kernel);
    if (!phase.leader.is_holder(peer)) spares.push_back(&follower.profile);
  }
  for (const auto& [peer, follower] : followers_) {
    // A straggler or a suspect may have been too slow to promise, and would be so again.
    const bool is_able = follower.unfit.empty() && follower.suspicion == 0 &&
                         !follower.profile.is_leaving && !accounts_.is_slow(follower.profile.name);
    if (is_able && kernels.insert(follower.profile.kernel).second)
      newcomers.push_back(&follower.profile);
  }
  const bool has_shrunk = roster.processes < job_.processes;
  if (!job_.saves || newcomers.empty() ||
      !(has_shrunk || is_safer_with(newcomers, holders, partners, spares, machines_needed(job_))))
    return phase.reseating.reset();
  for (const NodeProfile* newcomer : newcomers) followers_.at(newcomer->peer).joining = true;
  if (!phase.reseating) phase.reseating = {.due = now_ + delay_of_reseating(phase)};
}

/// A rack comes back over some time, and a bad machine comes back again and again. So each
/// reseating in a row waits twice as long, beginning with what a restart costs.
Coordinator::Ticks Coordinator::delay_of_reseating(const Leading& phase) {
  if (now_ - last_reseating_ > 2 * ticks::longest_before_reseating) reseatings_in_a_row_ = 0;
  const Ticks restart = std::max<Ticks>(phase.start_took.value_or(0), ticks::heartbeat);
  return std::min<Ticks>(restart << std::min(reseatings_in_a_row_, 16),
                         ticks::longest_before_reseating);
}

void Coordinator::admit_newcomers(Leading& phase) {
  if (std::exchange(phase.followers_changed, false)) review_newcomers(phase);
  if (!phase.reseating || now_ < phase.reseating->due || phase.stopping) return;
  const job::Point saved = phase.leader.saved().value_or(0);
  if (!phase.reseating->last_save) {
    phase.reseating->last_save = saved;
    phase.leader.hasten();
  }
  if (saved == phase.reseating->last_save) return;

  clients_.tell(
      {Event::Kind::notice, saved.iteration,
       fmt::format(
           "restarting the workers at iteration {}, so that the machines that "
           "have joined can {}",
           saved.iteration,
           phase.leader.roster().processes < job_.processes ? "work" : "vote and keep copies")});
  ++reseatings_in_a_row_;
  last_reseating_ = now_;
  prepare_anew();
}

}  // namespace tessel::protocol
