// A coordinator between epochs: it gathers promises, and begins the next as soon as it may.
#include <fmt/format.h>

#include <algorithm>
#include <climits>

#include "cluster/protocol/coordinator.h"
#include "cluster/protocol/timing.h"

namespace tessel::protocol {

void Coordinator::prepare_anew() {
  phase_ = Preparing{};
  prepare();
}

void Coordinator::prepare() {
  Preparing& phase = *preparing();
  epoch_.number = ++highest_promised_;
  phase.since = now_;
  phase.promises.clear();
  for (const auto& [peer, follower] : followers_) ask_for_promise(phase, peer);
}

void Coordinator::ask_for_promise(Preparing& phase, const Peer& peer) {
  phase.unanswered.insert(peer);
  messenger_.send(peer, Prepare{epoch_, followers_.at(peer).profile.store});
}

/// A fault is an answer too: that node cannot write its promise.
void Coordinator::hear(Preparing& phase, const Peer& peer, Message message) {
  auto* promise = std::get_if<Promise>(&message);
  const bool answers = promise ? promise->epoch == epoch_ : std::holds_alternative<Fault>(message);
  if (!answers || phase.unanswered.erase(peer) == 0) return;
  if (promise) {
    followers_.at(peer).profile.store = promise->store;
    if (promise->record && !promise->record->awaits_client)
      clients_.note({.generation = promise->record->generation});
    const auto& record = promise->record;
    if (record && record->generation >= clients_.generation() &&
        (!record_ || record_->generation < clients_.generation() ||
         record->version() > record_->version()))
      record_ = record;
    phase.promises[peer] = std::move(*promise);
  }
  if (phase.unanswered.empty()) try_to_lead(phase);
}

void Coordinator::tick(Preparing& phase) {
  if (stopping_since_) {
    if (now_ - phase.since >= ticks::call) halt_and_stop();
    return;
  }
  try_to_lead(phase);
  if (preparing()) tend_pause(phase);
  if (preparing() && pause_ && now_ - phase.since >= ticks::retry) retry(phase);
}

/// A small job needs each spare's vote. Among many a few make no difference, and the more machines
/// there are, the likelier it is that one never comes. It can still join later, as a newcomer.
Coordinator::Ticks Coordinator::patience_with_arrivals() const {
  if (occasion_ == Occasion::restart) return ticks::returns;
  if (occasion_ != Occasion::first_start) return ticks::latecomers;
  constexpr int kNodesForEachAbsentee = 16;
  const int present = int(followers_.size());
  const bool few_are_missing =
      present >= job_.machines && (arrivals_.expected - present) * kNodesForEachAbsentee <= present;
  return few_are_missing ? ticks::last_spares : ticks::first_arrivals(arrivals_.last);
}

/// Whoever is not in an epoch has no vote after it, so it is worth waiting a little for all.
bool Coordinator::has_waited_enough(const Preparing& phase) const {
  const Ticks quiet = now_ - arrivals_.last;
  if (std::ssize(followers_) < arrivals_.expected && quiet < patience_with_arrivals()) return false;
  // A node that has yet to hear of a resignation is alive. Without it the slow machine might work
  // on.
  const auto has_resigned = [](const auto& one) { return one.second.profile.resigned.has_value(); };
  if (std::ssize(followers_) < arrivals_.expected &&
      std::ranges::any_of(followers_, has_resigned) && circumstances().is_contested)
    return false;
  if (phase.unanswered.empty()) return true;
  const auto is_slow = [&](const Peer& peer) {
    return accounts_.is_slow(followers_.at(peer).profile.name);
  };
  return std::min(quiet, now_ - phase.since) >=
         (std::ranges::all_of(phase.unanswered, is_slow) ? ticks::heartbeat : ticks::silence);
}

/// Whether to wait rather than put both copies in one domain. After a cut has healed, TCP may hold
/// a machine back for as long again as it lasted. Nothing is gained if that was so already.
bool Coordinator::expects_absentees() const {
  if (std::ssize(followers_) < arrivals_.expected) return now_ - arrivals_.last < ticks::absentees;
  return occasion_ == Occasion::recovery && !had_caveat_ && last_loss_ &&
         now_ - *last_loss_ < ticks::absentees;
}

/// A client cannot tell a job that has died from one that goes on without it, however long it has
/// lived. It knows only from a stop, or from the notes in its directory. Failing those, a later
/// save may lie on any machine of the last epoch that is not back.
bool Coordinator::may_lack_a_save() const {
  const auto can_note = [](auto& one) { return one.second.profile.shares_directory; };
  if (ceiling_ || std::ranges::all_of(followers_, can_note)) return false;
  const bool knows_voters = record_ && record_->epoch.number == muster_.epoch;
  std::vector<const NodeProfile*> voters, others;
  for (const auto& [peer, follower] : followers_) {
    const bool votes =
        knows_voters && record_->configurations.back().contains(follower.profile.store);
    (votes ? voters : others).push_back(&follower.profile);
  }
  return !muster_.is_among(voters, others);
}

Circumstances Coordinator::circumstances() const {
  const Ticks quiet = now_ - arrivals_.last;
  const auto is_recent = [&](auto& refusal) { return now_ - refusal.second < ticks::recent; };
  std::set<Peer> last_resorts;
  for (const auto& [peer, follower] : followers_) {
    if (accounts_.is_last_resort(follower.profile.name)) last_resorts.insert(peer);
  }
  return {
      .epoch = epoch_,
      .coordinator = self_,
      .watched = !clients_.empty(),
      .witnessed = clients_.witnessed(),
      .accepted_by_client = accepted_by_client_,
      .ceiling = ceiling_,
      .consent = consent_,
      .all_have_arrived = occasion_ <= Occasion::restart || quiet >= ticks::recent,
      .absentees_are_overdue = std::min(quiet, now_ - consent_since_) >=
                               ticks::first_arrivals(arrivals_.last_of_first_wave),
      .damaged = damaged_,
      .is_contested = quiet < ticks::refusals && std::ranges::any_of(arrivals_.refusals, is_recent),
      .has_missed_saves = may_lack_a_save(),
      .may_shrink = job_.may_shrink && (occasion_ >= Occasion::succession ||
                                        (occasion_ == Occasion::restart && pause_)),
      .last_resorts = std::move(last_resorts)};
}

/// A slow machine is better than one that may stop the job altogether. A first trouble may be
/// chance. Later ones count here because a pause forgets who is `unfit`, and a suspect is still
/// used if there is no other.
int Coordinator::suspicion_of(const Follower& follower) const {
  if (follower.profile.is_leaving) return INT_MAX;
  const int repeats = std::max(follower.troubles - 1, 0);
  const int smallness = shortfall_of(follower).empty() ? 0 : 5;
  return Accounts::kRanks * (3 * (follower.suspicion + repeats) + smallness) +
         accounts_.rank_of(follower.profile.name);
}

std::vector<Candidate> Coordinator::candidates_of(const Preparing& phase) const {
  std::vector<Candidate> candidates;
  for (const auto& [peer, promise] : phase.promises) {
    const Follower& follower = followers_.at(peer);
    candidates.push_back({&follower.profile, &promise, follower.unfit, suspicion_of(follower)});
  }
  return candidates;
}

void Coordinator::try_to_lead(Preparing& phase, bool client_agrees) {
  if (stopping_since_ || phase.resting || !has_waited_enough(phase)) return;
  const std::vector<Candidate> candidates = candidates_of(phase);
  Circumstances now = circumstances();
  auto result = choose(job_, candidates, now);
  phase.ready = std::holds_alternative<Choice>(result) ||
                (!std::exchange(now.watched, true) &&
                 std::holds_alternative<Choice>(choose(job_, candidates, now)));
  if (auto* choice = std::get_if<Choice>(&result)) {
    if (!choice->caveat.empty() && expects_absentees()) {
      phase.shortage = {};
      return;
    }
    if (epoch_.number < choice->least_number) {
      phase.shortage = {};
      highest_promised_ = std::max(highest_promised_, choice->least_number - 1);
      return prepare();
    }
    job::Changes changes = place_changes(choice->changes, choice->record.checkpoint.point());
    choice->record.awaits_client |= changes != choice->changes;
    choice->changes = std::move(changes);
    if (!choice->record.awaits_client || client_agrees) return lead(std::move(*choice));
    phase.shortage = {};
    return clients_.broadcast(RequestVote{epoch_});
  }
  if (pardon(phase)) return try_to_lead(phase);
  phase.shortage = std::get<Shortage>(std::move(result));
  for (const auto& [peer, follower] : followers_) {
    if (phase.promises.contains(peer) || follower.unfit.empty()) continue;
    phase.shortage.reason.insert(0, follower.unfit + "; ");
  }
}

bool Coordinator::pardon(const Preparing& phase) {
  bool any = false;
  for (auto& [peer, follower] : followers_) {
    if (!std::exchange(follower.pardonable, false) || !phase.promises.contains(peer)) continue;
    follower.unfit.clear();
    any = true;
  }
  return any;
}

Coordinator::Ticks Coordinator::patience_before_pause(const Preparing& phase) const {
  if (pause_) return ticks::before_pause;  // Its reason must not go stale.
  const bool more_may_come = std::ssize(followers_) < arrivals_.expected;
  if (more_may_come && occasion_ == Occasion::first_start)
    return ticks::before_first_pause(job_.pause_limit_s);
  // A node that follows but has not yet promised may only have a slow disk, and a client that has
  // gone silent may be back as soon as TCP sends again.
  return more_may_come || phase.shortage.minority || !phase.unanswered.empty() || clients_.empty()
             ? ticks::before_unsure_pause
             : ticks::before_pause;
}

void Coordinator::tend_pause(Preparing& phase) {
  const Shortage& shortage = phase.shortage;
  if (shortage.at_stake && consent_.named >= shortage.at_stake && !clients_.empty()) {
    if (now_ % ticks::second != 0) return;  // A client shows each notice once.
    const Ticks grace = ticks::first_arrivals(arrivals_.last_of_first_wave);
    return clients_.tell(
        {Event::Kind::notice, 0,
         fmt::format("iteration {} will be given up, unless the missing machines come within {} s",
                     *shortage.at_stake, grace / ticks::second)});
  }
  const Ticks waited = now_ - std::max(phase.since, arrivals_.last);
  const bool is_due = !shortage.reason.empty() && waited >= patience_before_pause(phase);
  // A job that computes between its pauses, but never saves, must reach the limit too, even if each
  // pause ends within its tick.
  if (is_due && !pause_) paused_for_ += paused_for_ > 0 ? waited : 1;
  const bool expired = (pause_ || is_due) && paused_for_ > job_.pause_limit_s * ticks::second;
  if (is_due || (expired && !shortage.reason.empty())) {
    // Most pauses pass, and the user should not be tempted to throw work away in one that will.
    const bool lasting =
        shortage.final || expired || (pause_ && now_ - pause_->since >= ticks::before_advice);
    pause(shortage.reason + (lasting ? shortage.way_out : ""), shortage.at_stake);
  }
  if (!expired) return;
  finish({.status = ExitStatus::try_later,
          .message = fmt::format("the job was paused for more than {} s: {}", job_.pause_limit_s,
                                 pause_->event.text)});
}

void Coordinator::pause(const std::string& reason, std::optional<std::int64_t> at_stake) {
  if (pause_ && pause_->event.text == reason && pause_->event.at_stake == at_stake) return;
  pause_ = Pause{{.kind = Event::Kind::paused, .text = reason, .at_stake = at_stake},
                 pause_ ? pause_->since : now_};
  clients_.tell(pause_->event);
}

/// The only way to learn that a disk has room again, or that a link works, is to try.
void Coordinator::retry(Preparing& phase) {
  bool hopeful = std::exchange(phase.resting, false);
  for (auto& [peer, follower] : followers_) hopeful |= !std::exchange(follower.unfit, {}).empty();
  hopeful |= !std::exchange(damaged_, {}).empty();
  // A new request would only set a slow disk back.
  const bool overdue = phase.unanswered.empty() && now_ - phase.since >= 3 * ticks::retry;
  if (hopeful || overdue) prepare();
}

}  // namespace tessel::protocol
