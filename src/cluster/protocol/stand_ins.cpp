// A leading coordinator's help for a holder whose disk is slow.
//
// A holder stores two shares of each save: its own, and its ward's. A spare can stand in for it as
// the keeper of the second, and a disk of half the speed then holds nobody up. The workers go on
// meanwhile, so this is done long before a swap would pay. A disk that is slower still is swapped
// as before. It lasts until the epoch ends. See journal/a-stand-in-for-a-slow-disk.md.
#include <fmt/format.h>

#include "cluster/protocol/coordinator.h"
#include "cluster/protocol/failure_domains.h"
#include "cluster/protocol/timing.h"

namespace tessel::protocol {

void Coordinator::relieve_if_it_pays(Leading& phase, const Follower& follower) {
  constexpr double kLeastDebtS = 0.5;  // More than one second's reading at half the speed.
  Leader& leader = phase.leader;
  const Roster& roster = leader.roster();
  const Account& account = accounts_.of(follower.profile.name);
  if (!job_.saves || !leader.computing() || leader.is_relieving() ||
      account.slowness.resource != Resource::disk || account.slow_s() < kLeastDebtS ||
      !leader.is_holder(follower.profile.peer))
    return;
  const int seat = leader.seat_of(follower.profile.peer);
  if (roster.guarded_by(seat).empty()) return;
  const int ward = roster.seats.at(seat).ward;
  if (leader.partner_of(ward) != seat) return;

  Machines all;
  Machines spares;
  for (const auto& [peer, other] : followers_) {
    if (!leader.has_seat(peer)) continue;
    all.push_back(&other.profile);
    if (!leader.is_holder(peer) && other.unfit.empty() && other.silence < ticks::overdue &&
        suspicion_of(other) == 0)
      spares.push_back(&other.profile);
  }
  std::ranges::stable_partition(spares, [&](auto* one) { return one->peer != self_; });
  const NodeProfile& owner = followers_.at(roster.seats.at(ward).peer).profile;
  const NodeProfile* stand_in = choose_stand_in(owner, follower.profile, spares, all);
  if (stand_in == nullptr) return;
  leader.relieve(seat, stand_in->peer);
  clients_.tell({Event::Kind::notice, iteration_,
                 fmt::format("the spare {} takes over half of what machine {} stores, since {}",
                             stand_in->name, follower.profile.name, account.slowness.evidence)});
}

}  // namespace tessel::protocol
