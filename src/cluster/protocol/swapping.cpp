// A leading coordinator's watch for slow machines. See health.h and accounts.h for the rules.
#include <fmt/format.h>

#include <algorithm>

#include "cluster/protocol/coordinator.h"
#include "cluster/protocol/seating.h"
#include "cluster/protocol/timing.h"

namespace tessel::protocol {

/// A file server may take very long and yet be sound. So the job waits unless a spare may do
/// better, and each swap doubles its patience.
void Coordinator::watch_for_hangs(Leading& phase) {
  if (phase.stopping) return;
  const int patience_s = 120 << std::min(swaps_for_hangs_, 16);
  Follower* hung = nullptr;
  int blocked = 0, most_suspicion = 0;
  std::set<std::string_view> able;
  for (auto& [peer, follower] : followers_) {
    const int blocked_s = follower.reply.epoch == epoch_ ? follower.reply.blocked_s : 0;
    if (blocked_s >= patience_s) hung = &follower;
    if (2 * blocked_s >= patience_s) {
      ++blocked;
    } else if (follower.unfit.empty() && follower.silence < ticks::recent &&
               (follower.suspicion == 0 || phase.leader.has_seat(peer))) {
      able.insert(follower.profile.kernel);
      most_suspicion = std::max(most_suspicion, follower.suspicion + follower.troubles);
    }
  }
  if (!hung) return;
  const std::string what =
      fmt::format("on machine {}, a worker has waited {} s for a disk, a file server or the like",
                  hung->profile.name, patience_s);
  const bool is_shared = 2 * blocked > phase.leader.roster().holders;
  if (job_.saves && !is_shared && std::ssize(able) >= machines_needed(job_)) {
    hung->suspicion = most_suspicion + 1;
    ++swaps_for_hangs_;
    return end_epoch(what);
  }
  if (!std::exchange(phase.has_named_a_hang, true))
    clients_.tell(
        {Event::Kind::notice, iteration_, what + "; no spare can help, so the job waits"});
}

/// One worker that sleeps through hundreds of usual iterations, while all the others wait for it,
/// is not waited for so long. If that recurs on the same line, it is the program's way.
void Coordinator::watch_for_a_sleeper(Leading& phase) {
  constexpr double kIterations = 200, kLeastS = 8;
  constexpr int kBeforeItIsWatchedS = 3;
  const double iteration_s = phase.leader.pace().iteration_s;
  if (phase.stopping || !job_.saves || job_.processes == 1 || iteration_s == 0) return;
  Follower* sleeper = nullptr;
  const Stall* nap = nullptr;
  for (auto& [peer, follower] : followers_) {
    if (!phase.leader.is_holder(peer) || follower.reply.idle) continue;
    if (std::exchange(sleeper, &follower) || follower.reply.epoch != epoch_) return;
    for (const Stall& stall : follower.reply.stalls) {
      if (!stall.waits && (std::exchange(nap, &stall) || stall.end_rank > stall.first_rank + 1))
        return;
    }
  }
  if (!nap || nap->asleep_s + kBeforeItIsWatchedS < std::max(kLeastS, kIterations * iteration_s) ||
      !can_do_without(*sleeper, 1) || !lines_slept_on_.insert(nap->line).second)
    return;
  const std::string& name = sleeper->profile.name;
  const std::string what =
      fmt::format("worker {} has slept for {} s{} while all the others waited", nap->first_rank,
                  nap->seconds, nap->line.empty() ? "" : " at " + nap->line);
  accounts_.charge(name, {Resource::processor, 0, what}, nap->seconds);
  end_epoch(fmt::format("on machine {}, {}", name, what));
}

void Coordinator::keep_accounts(Leading& phase) {
  constexpr std::size_t kReckoningsOfRate = 6;
  if (phase.stopping) return;
  std::deque<std::int64_t>& reached = phase.iterations;
  reached.push_back(iteration_);
  if (reached.size() > kReckoningsOfRate + 1) reached.pop_front();
  const double rate = double(reached.back() - reached.front()) * ticks::second /
                      (ticks::reckoning * std::max<int>(reached.size() - 1, 1));

  if (reached.size() > kReckoningsOfRate) phase.best_rate = std::max(phase.best_rate, rate);

  std::vector<Health> working;
  std::vector<double> debts_s;
  for (const auto& [peer, follower] : followers_) {
    if (follower.reply.epoch != epoch_ || !follower.reply.health || !phase.leader.is_holder(peer))
      continue;
    working.push_back(*follower.reply.health);
    debts_s.push_back(accounts_.of(follower.profile.name).slow_s());
  }
  if (std::ssize(working) < std::max(2, phase.leader.roster().holders)) return;
  const Baseline baseline(working, rate, rate < phase.best_rate ? 1 - rate / phase.best_rate : 0);
  std::vector<std::optional<Slowness>> findings;
  std::vector<double> costs;
  for (const auto& [peer, follower] : followers_) {
    const auto& found = findings.emplace_back(judge(baseline, follower));
    if (found && phase.leader.is_holder(peer)) costs.push_back(found->cost);
  }
  const std::size_t spares = followers_.size() - working.size();
  const double unavoidable = unavoidable_cost(costs, spares);
  // Where machines take turns at being slow, a spare would have its turn too.
  constexpr double kOutlier = 3;
  const auto median = debts_s.begin() + (debts_s.size() - 1) / 2;
  std::ranges::nth_element(debts_s, median);
  const double usual_s = std::max(kOutlier * *median, unavoidable_cost(debts_s, spares));
  for (auto found = findings.begin(); const auto& [peer, follower] : followers_) {
    const bool is_charged = reckon(phase, follower, baseline, *found++, unavoidable);
    const bool matters = phase.leader.is_holder(peer) || peer == self_;
    if (!is_charged || !matters) continue;
    if (swap_if_it_pays(phase, follower, usual_s, rate)) return;
    // Nodes that share their processors mostly share a disk too.
    if (!baseline.is_crowded(*follower.reply.health)) relieve_if_it_pays(phase, follower);
  }
}

/// A spare is judged too, so that it is not swapped in only to be swapped out.
std::optional<Slowness> Coordinator::judge(const Baseline& baseline,
                                           const Follower& follower) const {
  const HeartbeatReply& reply = follower.reply;
  // A machine that is silent is about to be lost, and its last reading is stale.
  if (reply.epoch != epoch_ || !reply.health || now_ - follower.last_reading >= ticks::recent)
    return std::nullopt;
  std::optional<Slowness> slowness = baseline.judge(*reply.health);
  // In a recovery a newcomer stores its copies while the other disks have nothing to do.
  if (slowness && slowness->resource == Resource::disk && reply.health->has_written &&
      !leader()->computing())
    return std::nullopt;
  if (!slowness || follower.profile.peer != self_ || leader()->is_holder(self_)) return slowness;
  // An idle coordinator is in the way only for a few messages of each save.
  constexpr double kMessagesPerIteration = 4.0 / kShortestInterval;
  slowness->cost *= kMessagesPerIteration;
  return slowness->resource == Resource::network && slowness->cost >= kLeastCost ? slowness
                                                                                 : std::nullopt;
}

bool Coordinator::reckon(Leading& phase, const Follower& follower, const Baseline& baseline,
                         const std::optional<Slowness>& found, double unavoidable) {
  const Peer& peer = follower.profile.peer;
  const std::string& name = follower.profile.name;
  if (follower.reply.epoch != epoch_ || !follower.reply.health) return false;
  const Health& health = *follower.reply.health;
  // Once the workers wait for it, what they did while it hung will be lost with it too.
  if (found && found->resource == Resource::disk && baseline.has_hung_disk(health) &&
      health.stuck_s > accounts_.of(name).slow_s()) {
    accounts_.charge(name, *found, health.stuck_s - accounts_.of(name).slow_s());
    phase.reckoned_s[peer] = health.age_s;
    return true;
  }
  float& reckoned_s = phase.reckoned_s.try_emplace(peer, health.age_s - 1).first->second;
  const double seconds = health.age_s - std::exchange(reckoned_s, health.age_s);
  if (seconds <= 0) return false;
  // Such nodes mostly share a disk too, and a swap among them seldom helps.
  const double weight = baseline.is_crowded(health) ? 1.0 / 3 : 1;
  double cost = found && found->cost - unavoidable >= kLeastCost ? found->cost - unavoidable : 0;
  // A reading has ten pings, and often none of them meets a narrow link's queue. So the few between
  // two that show it count too, as far as the job was seen to be slow.
  if (cost > 0 && found->resource == Resource::network) {
    constexpr double kMostMissedS = 3.5;
    float& last_s = phase.slow_link_s.try_emplace(peer, health.age_s).first->second;
    const double missed_s = health.age_s - std::exchange(last_s, health.age_s) - seconds;
    if (missed_s > 0 && missed_s <= kMostMissedS)
      cost += std::min(cost, baseline.slowdown()) * missed_s / seconds;
  }
  if (cost > 0) accounts_.charge(name, *found, weight * cost * seconds);
  if (!phase.leader.is_holder(peer)) return cost > 0;
  if (cost == 0) accounts_.credit(name, seconds);

  const TileRun tiles = phase.leader.roster().tiles_of(phase.leader.seat_of(peer));
  if (health.working == 0) return cost > 0;
  const Slowness lag = baseline.lag_of(health);
  const Trials::Finding trial =
      trials_.observe({name, tiles, lag.cost, cost, weight * seconds, iteration_});
  if (trial.acquitted) {
    accounts_.acquit(*trial.acquitted);
    clients_.tell({Event::Kind::notice, iteration_,
                   fmt::format("machine {} was not slow: its tiles take as long on machine {}",
                               *trial.acquitted, name)});
  }
  // A guess is held against no machine that it cannot be tried on.
  if (trial.due_s == 0 || accounts_.of(name).slow_s() + trial.due_s < kLeastPriceS ||
      !can_do_without(follower, 1))
    return cost > 0;
  accounts_.charge(name, lag, trial.due_s);
  trials_.note_paid(tiles);
  return true;
}

/// Whether the next epoch could make it a spare, with only machines below that `suspicion` at work.
bool Coordinator::can_do_without(const Follower& slow, int suspicion) const {
  std::set<std::string_view> better;
  for (const auto& [peer, follower] : followers_) {
    if (&follower != &slow && follower.unfit.empty() && follower.silence < ticks::recent &&
        suspicion_of(follower) < suspicion)
      better.insert(follower.profile.kernel);
  }
  return std::ssize(better) >= machines_needed(job_);
}

/// A run of lost packets may put a machine out of work before it has cost much. It is then a spare,
/// which is never named.
void Coordinator::name_if_lossy(const Follower& follower, const char* outlook) {
  const Account& account = accounts_.of(follower.profile.name);
  if (account.slow_s() > 0 && account.slowness.cost > 0 &&
      account.slowness.resource == Resource::network && leader() &&
      leader()->is_holder(follower.profile.peer))
    name_straggler(follower, outlook);
}

void Coordinator::name_straggler(const Follower& follower, const char* outlook) {
  const std::string& name = follower.profile.name;
  const Slowness& slowness = accounts_.of(name).slowness;
  if (!named_stragglers_.emplace(name, slowness.resource).second) return;
  clients_.tell({.kind = Event::Kind::straggler,
                 .iteration = iteration_,
                 .text = fmt::format("machine {} holds the job back: {}. {}", name,
                                     slowness.evidence, outlook),
                 .machine = name,
                 .resource = slowness.resource});
}

bool Coordinator::swap_if_it_pays(Leading& phase, const Follower& follower, double usual_s,
                                  double rate) {
  const Peer& peer = follower.profile.peer;
  const std::string& name = follower.profile.name;
  const Slowness slowness = accounts_.of(name).slowness;
  const double debt_s = accounts_.of(name).slow_s() - usual_s;
  // A swap repeats the whole set-up. Until one has ended, nobody knows how long that is.
  const Ticks start = last_start_took_.value_or(now_ - phase.since);
  const double start_s = std::max<Ticks>(start, ticks::second) / double(ticks::second);
  if (debt_s < kLeastPriceS) {
    // If the next reading may bring the swap, a save now leaves little to be repeated.
    if (slowness.resource != Resource::disk && phase.leader.is_holder(peer) &&
        debt_s + slowness.cost >= accounts_.price_for(name, start_s) && can_do_without(follower, 1))
      phase.leader.hasten_at_leisure();
    return false;
  }
  // A slow disk only adds waits, but anything else has slowed the iterations that would be
  // repeated.
  const double iteration_s = phase.leader.pace().iteration_s *
                             (slowness.resource == Resource::disk ? 1 : 1 - slowness.cost);
  // That leaves out a save under way, and before the first save no pace is known.
  const Ticks unsaved = phase.leader.since_save() - (phase.leader.saved() ? 0 : start);
  const double swap_s = start_s + std::max((iteration_ - clients_.saved()) * iteration_s,
                                           (1 - slowness.cost) * double(unsaved) / ticks::second);
  // The gauges may overstate the cost several times, so a swap must promise twice its price.
  const bool ends_soon = job_.iterations >= iteration_ && job_.iterations > 0 &&
                         (job_.iterations - iteration_) * slowness.cost < 2 * swap_s * rate;
  const char* obstacle =
      !job_.saves ? "Without checkpoints it cannot be replaced"
      : phase.leader.is_holder(peer) && !can_do_without(follower, suspicion_of(follower))
          ? "No spare can take its place, unless you add one with `tessel node --join`"
      : ends_soon ? "The job ends too soon for a spare to pay"
                  : nullptr;
  name_straggler(follower, obstacle            ? obstacle
                           : slowness.is_guess ? "If that lasts, a spare will try its tiles"
                                               : "If that lasts, it will be replaced");
  if (obstacle) return false;
  if (debt_s < accounts_.price_for(name, swap_s)) {
    // Unsaved work can grow as fast as the loss does. A save takes it out of the price.
    if (slowness.resource != Resource::disk && debt_s >= accounts_.price_for(name, 2 * start_s))
      phase.leader.hasten();
    return false;
  }

  clients_.tell(
      {Event::Kind::notice, iteration_,
       fmt::format("replacing machine {} at iteration {}; it stays as a spare", name, iteration_)});
  accounts_.note_swap(name, swap_s);
  if (slowness.is_guess && phase.leader.is_holder(peer))
    trials_.note_swap(phase.leader.roster().tiles_of(phase.leader.seat_of(peer)));
  pacer_.note_swap();
  // Coordinating writes nothing, so a slow disk is no reason to stop.
  if (peer == self_ && slowness.resource != Resource::disk) {
    resignation_ = accounts_;
  } else {
    prepare_anew();
  }
  return true;
}

/// To be called when silence or a stall has ended an epoch. Any other machine that loses large
/// packets, as with a wrong MTU, misses its orders and is given up. But a coordinator gets its own
/// without the network, and sees only that the others fail. So after the third time it suspects
/// itself.
void Coordinator::resign_if_deaf() {
  constexpr int kEarlierSigns = 2;
  const bool has_spare =
      std::ssize(followers_) + std::ssize(deafness_.silenced) > machines_needed(job_);
  if (deafness_.signs < kEarlierSigns || deafness_.is_ruled_out || !has_spare) return;
  if (!preparing() || stopping_since_ || pause_ || !followers_.contains(self_)) return;
  clients_.tell(
      {Event::Kind::notice, iteration_,
       fmt::format("machine {} stops coordinating, in case it is the one that loses packets",
                   followers_.at(self_).profile.name)});
  const std::string& name = followers_.at(self_).profile.name;
  accounts_.charge(name, {Resource::network, 0, "the job kept failing while it coordinated"},
                   kLeastPriceS);
  accounts_.note_swap(name, 0);
  resignation_ = accounts_;
}

/// To be called when silence has ended an epoch. A machine that comes straight back each time
/// leaves no shortage, so nothing else would call this a pause, or ever end it.
void Coordinator::pause_if_deaf() {
  constexpr int kEarlierSigns = 4;
  if (deafness_.signs < kEarlierSigns || resignation_) return;
  if (!preparing() || stopping_since_ || !followers_.contains(self_)) return;
  preparing()->resting = true;
  pause(fmt::format(
      "machines keep falling silent and coming back, and the job gets no further. The network may "
      "be losing large packets; check the MTU, first on machine {}, which coordinates",
      followers_.at(self_).profile.name));
}

}  // namespace tessel::protocol
