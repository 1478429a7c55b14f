// The coordinator's way from one epoch to the next. Starting a job is the same as recovering it.
#include <fmt/format.h>

#include <algorithm>

#include "cluster/protocol/coordinator.h"
#include "cluster/protocol/timing.h"

namespace tessel::protocol {

void Coordinator::gather() {
  epoch_.number = ++highest_promised_;
  gathering_since_ = now_;
  stalled_for_ = 0;
  for (const auto& [peer, follower] : followers_) invite(peer);
}

void Coordinator::invite(const Peer& peer) {
  Follower& follower = followers_.at(peer);
  follower.promise.reset();
  unanswered_ += std::exchange(follower.answered, false);
  post_.send(peer, Invite{epoch_, follower.profile.store});
}

void Coordinator::try_to_begin() {
  if (conductor_ || ending_ || !hold_.empty()) return;
  std::int64_t quiet = now_ - last_arrival_;
  bool complete = std::ssize(followers_) >= expected_;
  std::int64_t patience = is_new()     ? ticks::first_arrivals(last_arrival_)
                          : appointed_ ? ticks::returns
                                       : ticks::latecomers;
  if (!complete && quiet < patience) return;
  if (unanswered_ > 0 && std::min(quiet, now_ - gathering_since_) < ticks::silence) return;

  std::vector<Candidate> candidates;
  for (const auto& [peer, follower] : followers_) {
    if (!follower.promise) continue;
    candidates.push_back(
        {&follower.profile, &*follower.promise, follower.unfit, follower.suspicion});
  }
  auto result = choose(job_, candidates,
                       {.epoch = epoch_,
                        .coordinator = self_,
                        .watched = !audience_.empty(),
                        .witnessed = audience_.witnessed(),
                        .consent = consent_,
                        .all_have_arrived = (appointed_ && !has_worked_) || quiet >= ticks::recent,
                        .absentees_are_overdue = std::min(quiet, now_ - consent_since_) >=
                                                 ticks::first_arrivals(first_wave_),
                        .damaged = damaged_});
  if (auto* shortage = std::get_if<Shortage>(&result)) {
    if (pardon()) return try_to_begin();
    shortage_ = std::move(*shortage);
    for (const auto& [peer, follower] : followers_) {
      if (follower.promise || follower.unfit.empty()) continue;
      shortage_.reason.insert(0, follower.unfit + "; ");
    }
    return;
  }

  Choice& choice = std::get<Choice>(result);
  const std::int64_t from = choice.record.checkpoint.iteration;
  iteration_ = std::min(iteration_, from);
  if (!choice.caveat.empty()) audience_.tell({Event::Kind::notice, 0, choice.caveat});
  if (consent_.given) audience_.rewind(from);
  furthest_saved_ = consent_.given ? from : std::max(furthest_saved_, from);
  has_record_ = true;
  shortage_ = {};
  expected_ = 0;
  term_ = epoch_.number + 2;  // Above any that a node of this epoch can be elected with.
  conductor_.emplace(post_, audience_, job_, std::move(choice));
  beat();
}

bool Coordinator::pardon() {
  bool any = false;
  for (auto& [peer, follower] : followers_) {
    if (!std::exchange(follower.pardonable, false) || !follower.promise) continue;
    follower.unfit.clear();
    any = true;
  }
  return any;
}

std::int64_t Coordinator::patience_before_pause() const {
  if (!pause_reason_.empty()) return ticks::before_pause;  // Its reason must not go stale.
  bool more_may_come = !has_worked_ && std::ssize(followers_) < expected_;
  if (more_may_come && is_new()) return ticks::before_first_pause(job_.pause_limit_s);
  return more_may_come || shortage_.minority ? ticks::before_unsure_pause : ticks::before_pause;
}

void Coordinator::tick_gathering() {
  try_to_begin();
  if (conductor_) return;
  std::int64_t waited = now_ - std::max(gathering_since_, last_arrival_);
  if (shortage_.at_stake && consent_.named >= shortage_.at_stake && !audience_.empty()) {
    if (std::exchange(warned_, true)) return;
    return audience_.tell(
        {Event::Kind::notice, 0,
         fmt::format("iteration {} will be given up, unless the missing machines come within {} s",
                     *shortage_.at_stake, ticks::first_arrivals(first_wave_) / ticks::second)});
  }
  const bool expired = !pause_reason_.empty() && paused_for_ > job_.pause_limit_s * ticks::second;
  if (!shortage_.reason.empty() && (expired || waited >= patience_before_pause())) {
    // Most pauses pass, and the user should not be tempted to throw work away in one that will.
    const bool lasting = shortage_.final || expired ||
                         (!pause_reason_.empty() && now_ - pause_since_ >= ticks::before_advice);
    pause(shortage_.reason + (lasting ? shortage_.way_out : ""));
  }
  if (expired) {
    return finish({.status = ExitStatus::try_later,
                   .message = fmt::format("the job was paused for more than {} s: {}",
                                          job_.pause_limit_s, pause_reason_)});
  }

  // The only way to learn that a disk has room again, or that a link works, is to try.
  if (pause_reason_.empty() || now_ - gathering_since_ < ticks::retry) return;
  bool hopeful = !std::exchange(hold_, {}).empty();
  for (auto& [peer, follower] : followers_) hopeful |= !std::exchange(follower.unfit, {}).empty();
  hopeful |= !std::exchange(damaged_, {}).empty();
  // A new invitation would only set a slow disk back.
  bool overdue = unanswered_ == 0 && now_ - gathering_since_ >= 3 * ticks::retry;
  if (hopeful || overdue) gather();
}

void Coordinator::pause(const std::string& reason) {
  if (pause_reason_.empty()) pause_since_ = now_;
  if (std::exchange(pause_reason_, reason) != reason) audience_.tell(pause_event());
}

Event Coordinator::pause_event() const {
  return {.kind = Event::Kind::paused,
          .iteration = iteration_,
          .text = pause_reason_,
          .at_stake = shortage_.at_stake};
}

void Coordinator::note_iteration(std::int64_t reached) {
  if (reached <= std::max(iteration_, conductor_->origin().iteration)) return;
  iteration_ = reached;
  stalled_for_ = 0;
}

void Coordinator::note_progress() {
  stalled_for_ = 0;
  if (conductor_->computing()) {
    has_worked_ = true;
    consent_ = {};
    warned_ = false;
    pause_reason_.clear();
  }
  std::int64_t saved = conductor_->saved().value_or(0);
  iteration_ = std::max(iteration_, saved);
  if (saved > furthest_saved_) {
    furthest_saved_ = saved;
    paused_for_ = 0;
    if (!setbacks_.empty()) {
      for (auto& [peer, follower] : followers_) follower.troubles = 0;
    }
    setbacks_.clear();
  }
  if (conductor_->stopped()) stop();
}

/// A long kernel or a slow disk keeps some machine busy. If all are idle, each is waiting for
/// another, and some message between them is not getting through.
void Coordinator::watch_for_stall() {
  bool all_idle = std::ranges::all_of(conductor_->roster().seats, [&](const auto& seat) {
    const Pulse& pulse = followers_.at(seat.second.peer).pulse;
    return pulse.epoch != epoch_ || pulse.idle;
  });
  stalled_for_ = all_idle ? stalled_for_ + 1 : 0;
  // The limit grows, in case the network is merely slow.
  int limit = ticks::stall << std::min(setbacks_.count(Fault::Kind::trouble), 5);
  if (stalled_for_ < limit) return;
  Waits waits;
  for (const auto& [number, seat] : conductor_->roster().seats) {
    if (conductor_->roster().ranks_of(number).size() == 0) continue;
    waits.try_emplace(number);
    note_wait(waits, seat.peer, followers_.at(seat.peer).pulse.awaited);
  }
  suspect(waits);
  fail(Fault::Kind::trouble,
       fmt::format("all workers waited for one another for {} s although their machines answer, so "
                   "the network that carries their data may be down",
                   limit / ticks::second));
}

void Coordinator::note_wait(Waits& waits, const Peer& waiter, const std::vector<int>& ranks) const {
  const int seat = conductor_->seat_of(waiter);
  for (int rank : ranks) {
    if (rank < 0 || rank >= job_.processes) continue;
    if (int owner = conductor_->roster().seat_with(rank); owner != seat) waits[seat].insert(owner);
  }
}

/// Nodes cannot test the workers' network. But suspicion adds up, so if the wrong machine is made a
/// spare, the right one is after the next failure.
void Coordinator::suspect(const Waits& waits) {
  for (auto [seat, weight] : suspects(waits)) {
    followers_.at(conductor_->roster().seats.at(seat).peer).suspicion += weight;
  }
}

void Coordinator::handle(Follower& follower, const Fault& fault) {
  if (fault.epoch != epoch_ || ending_) return;
  std::string what = fmt::format("on machine {}, {}", follower.profile.name, fault.text);
  if (fault.kind == Fault::Kind::disk) follower.unfit = what;
  if (!conductor_) {
    if (!std::exchange(follower.answered, true) && --unanswered_ == 0) try_to_begin();
    return;
  }
  if (!conductor_->has_seat(follower.profile.peer)) return;
  note_iteration(fault.iteration);

  if (fault.kind == Fault::Kind::mistake || fault.kind == Fault::Kind::refusal) {
    bool mistake = fault.kind == Fault::Kind::mistake;
    return finish({mistake ? ExitStatus::mistake : ExitStatus::try_later, false, fault.text});
  }
  if (fault.kind == Fault::Kind::trouble) {
    // Perhaps it is the machine that is broken, or one that it needed, and a spare would do better.
    constexpr int kMostTroubles = 3;
    if (++follower.troubles == kMostTroubles) follower.unfit = what;
    Waits waits;
    note_wait(waits, follower.profile.peer, fault.awaited);
    suspect(waits);
  }
  if (fault.kind == Fault::Kind::unreadable) {
    // Whatever this epoch has saved of it again is no better.
    damaged_.insert({conductor_->origin(), CheckpointId{epoch_, conductor_->origin().iteration}});
  }
  if (fault.kind == Fault::Kind::unreachable && conductor_->has_seat(fault.other)) {
    Follower& accused = followers_.at(fault.other);
    if (accused.silence >= ticks::recent) return drop(fault.other, "stopped answering");
    what = cut_between(follower, accused);
  }
  fail(fault.kind, what);
}

/// Leaves one of the two out of the next epoch: the one more often at the end of a broken link.
std::string Coordinator::cut_between(Follower& accuser, Follower& accused) {
  std::string what =
      fmt::format("machine {} cannot reach machine {}", accuser.profile.name, accused.profile.name);
  (++accuser.blame > ++accused.blame ? accuser : accused).unfit = what;
  return what;
}

void Coordinator::fail(Fault::Kind kind, const std::string& what) {
  Setbacks::Verdict verdict = setbacks_.add(kind);
  if (verdict == Setbacks::Verdict::give_up || (!job_.saves && kind == Fault::Kind::bug)) {
    audience_.tell({Event::Kind::failed, iteration_, what});
    return finish(job_.saves ? setbacks_.diagnose(kind, what, audience_.saved())
                             : Outcome{ExitStatus::bug, false, what});
  }
  end_epoch(what);
  if (verdict != Setbacks::Verdict::pause || ending_) return;
  hold_ = what;
  if (pause_reason_.empty()) pause(what);
}

void Coordinator::end_epoch(const std::string& what) {
  for (auto& [peer, follower] : followers_) {
    follower.pardonable =
        !follower.unfit.empty() && conductor_->computing() && !conductor_->has_seat(peer);
  }
  // An attempt to leave a pause that fails is no news.
  if (pause_reason_.empty()) audience_.tell({Event::Kind::failed, iteration_, what});
  conductor_.reset();
  has_worked_ = true;
  if (stopping_) return stop();
  if (job_.saves) return gather();
  finish({.status = ExitStatus::try_later,
          .message = what + ". Checkpoints are off, so the job must be run again from the start"});
}

}  // namespace tessel::protocol
