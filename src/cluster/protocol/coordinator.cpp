#include "cluster/protocol/coordinator.h"

#include <algorithm>

#include "base/overloaded.h"
#include "cluster/protocol/failure_domains.h"
#include "cluster/protocol/timing.h"

namespace tessel::protocol {

Coordinator::Coordinator(Relays& messenger, Takeover takeover)
    : messenger_(messenger),
      job_(std::move(takeover.job)),
      self_(takeover.self),
      phase_(Preparing{}),
      term_(takeover.term),
      epoch_{0, takeover.tag},
      highest_promised_(takeover.hard_state.promised.number),
      contacts_(std::move(takeover.contacts)),
      clients_(messenger, takeover.hard_state.promised),
      arrivals_{takeover.expected},
      iteration_(takeover.iteration),
      furthest_saved_(takeover.saved.iteration),
      archiving_(takeover.archiving),
      needs_(takeover.needs),
      accounts_(std::move(takeover.accounts)) {
  const std::optional<Record>& record = takeover.hard_state.record;
  occasion_ = takeover.predecessor             ? Occasion::succession
              : record && record->revision > 0 ? Occasion::restart
                                               : Occasion::first_start;
  record_ = record;
  clients_.note(takeover.saved);
  note_archive(job_.archived);
  pacer_.recall(takeover.failures_s);
  job_.changes.clear();  // They may be stale. The promises and the client bring the true ones.
  if (takeover.predecessor && takeover.predecessor->failure) {
    last_loss_ = now_;
    pacer_.note_failure(0);
    accounts_.charge_loss(takeover.predecessor->machine);
    hastily_dropped_.insert(takeover.predecessor->hastily_dropped);
    clients_.tell({Event::Kind::failed, iteration_, *takeover.predecessor->failure});
  }
  constexpr int kMostWithoutACrowd = 100;
  start_patience_.note(job_.machines + job_.spares > kMostWithoutACrowd &&
                       (occasion_ <= Occasion::restart || takeover.is_crowded));
  prepare();
  invite_contacts();
}

const Leader* Coordinator::leader() const {
  const auto* phase = std::get_if<Leading>(&phase_);
  return phase ? &phase->leader : nullptr;
}

Claim Coordinator::claim() const {
  const bool working = leader() || (is_over() && occasion_ == Occasion::recovery);
  if (working)
    return {.generation = clients_.generation(),
            .working = true,
            .saved = furthest_saved_.iteration,
            .term = epoch_.number,
            .coordinator = self_,
            .terms = job_.hash};
  const auto* phase = std::get_if<Preparing>(&phase_);
  return {.generation = clients_.generation(),
          .ready = phase && phase->ready,
          .term = term_,
          .coordinator = self_,
          .terms = job_.hash};
}

std::optional<Outcome> Coordinator::ended() const {
  const auto* phase = std::get_if<Ending>(&phase_);
  return phase && phase->dismissed ? std::optional(phase->outcome) : std::nullopt;
}

std::optional<Unheard> Coordinator::unheard() const {
  if (!clients_.empty() || is_over() || clients_.generation() == 0) return std::nullopt;
  const auto* phase = std::get_if<Leading>(&phase_);
  return Unheard{{clients_.saved(), 0, clients_.generation(), clients_.witnessed().interim},
                 phase && phase->leader.computing() ? phase->muster : Muster{}};
}

void Coordinator::receive(const Peer& from, Message message) {
  match(
      message, [&](FindCoordinator&) { messenger_.send(from, invitation()); },
      [&](Guests& guests) { invite(guests, from); },
      [&](StatusRequest&) { messenger_.send(from, status()); },
      [&](Join& join) { enrol(from, std::move(join)); }, [&](Attach& what) { attach(from, what); },
      [&](Logged& logged) {
        if (clients_.has(from)) {
          clients_.hear(from, logged);
        } else {
          messenger_.send(from, invitation());
        }
      },
      [&](Memory& memory) {
        note(memory);
        if (leading() && memory.vote.accepted == epoch_) leading()->leader.hear_client_accept();
        if (preparing() && memory.vote.promised == epoch_) try_to_lead(*preparing(), true);
      },
      [&](EndHeard& heard) {
        if (!ending()) return;
        ending()->outcome.heard = heard.is_recorded;
        stoppers_.insert(from);
        dismiss();
      },
      [&](Stop&) {
        stoppers_.insert(from);
        stop();
      },
      [&](Redirect& hint) {
        if (!hint.coordinator.empty()) contacts_.insert(hint.coordinator);
        // The sender may soon find its own coordinator dead, and know more than these disks do.
        arrivals_.refusals[from] = now_;
        clients_.detach(from);
        if (leader() && leader()->is_holder(from)) {
          accounts_.note_false_alarm();
          // A successor has taken over while this one stood still, and tells of that failure
          // itself.
          const bool has_successor = !hint.coordinator.empty() && hint.coordinator != self_;
          if (has_successor && leading() && job_.saves) prepare_anew();
        }
        drop(from, "has left");
      },
      [&](auto&) {
        auto follower = followers_.find(from);
        if (follower != followers_.end()) return hear(from, follower->second, std::move(message));
        if (std::holds_alternative<HeartbeatReply>(message)) messenger_.send(from, invitation());
      });
}

void Coordinator::enrol(const Peer& peer, Join join) {
  // Either the coordinator has given the machine up in vain, or the machine the coordinator.
  if (hastily_dropped_.erase(peer) > 0 || (leader() && leader()->is_holder(peer)))
    accounts_.note_false_alarm();
  drop(peer, "lost touch with the coordinator");
  contacts_.insert(peer);
  if (!join.profile.caveat.empty()) clients_.tell({Event::Kind::notice, 0, join.profile.caveat});
  if (join.profile.resigned) accounts_.include(*join.profile.resigned);
  deafness_.is_ruled_out |= join.profile.resigned.has_value();
  deafness_.signs += deafness_.silenced.erase(peer);
  followers_[peer] = {.profile = std::move(join.profile),
                      .last_heartbeat = now_,
                      .joining = leader() || (occasion_ == Occasion::recovery && !pause_)};
  if (followers_[peer].profile.is_leaving) note_notice(followers_[peer]);
  if (leading()) leading()->followers_changed = true;
  messenger_.send(peer, make_heartbeat());
  arrivals_.last = now_;
  arrivals_.refusals.erase(peer);
  if (occasion_ != Occasion::recovery && !pause_) arrivals_.last_of_first_wave = now_;
  highest_promised_ = std::max(highest_promised_, join.promised.number);
  if (!preparing()) return;
  damaged_.clear();
  if (join.promised < epoch_) {
    ask_for_promise(*preparing(), peer);
  } else {
    prepare();
  }
}

void Coordinator::note(Memory memory) {
  memory.witnessed.include(memory.shown);
  const bool overtaken = is_overtaken(memory);
  if (memory.witnessed.generation > clients_.generation()) {
    furthest_saved_ = memory.witnessed.iteration;
    iteration_ = std::min(iteration_, std::max(furthest_saved_.iteration,
                                               leader() ? leader()->origin().iteration : 0));
  }
  clients_.note(memory.witnessed);
  ceiling_ = memory.ceiling;
  const bool is_latest =
      memory.muster.epoch >= std::max(memory.witnessed.epoch, memory.vote.accepted.number);
  muster_ = is_latest ? memory.muster : Muster{};
  accepted_by_client_ = std::max(accepted_by_client_, memory.vote.accepted);
  highest_promised_ =
      std::max({highest_promised_, memory.vote.promised.number, memory.witnessed.epoch});
  if (overtaken) preparing() ? prepare() : prepare_anew();
}

/// Whether a client knows something that undoes the epoch in hand, or its end.
bool Coordinator::is_overtaken(const Memory& memory) const {
  const bool has_promised_another = memory.vote.promised > epoch_;
  const Witness& witnessed = memory.witnessed;
  return std::visit(
      Overloaded{
          [&](const Preparing&) { return has_promised_another; },
          [&](const Leading& phase) {
            const bool knows_later_save = witnessed.generation == clients_.generation() &&
                                          witnessed.point() > clients_.witnessed().point();
            // An old disk has let a rival begin, and the client has sided with that.
            const Record& record = phase.leader.record();
            const bool has_rival = memory.vote.accepted > epoch_ ||
                                   (knows_later_save && witnessed.generation == record.generation &&
                                    witnessed.point() > record.checkpoint.point());
            return witnessed.generation > record.generation || has_rival ||
                   (phase.leader.awaits_client() && (has_promised_another || knows_later_save));
          },
          // A client that missed the end may have let others go on.
          [&](const auto& phase) {
            return witnessed.generation > phase.outcome.saved.generation ||
                   (has_promised_another && phase.outcome.status == ExitStatus::done);
          }},
      phase_);
}

void Coordinator::note_archive(std::vector<CheckpointId> archived) {
  job_.archived = std::move(archived);
  for (const CheckpointId& one : job_.archived)
    highest_promised_ = std::max(highest_promised_, one.epoch.number);
}

void Coordinator::attach(const Peer& client, const Attach& attach) {
  contacts_.insert(client);
  arrivals_.refusals.erase(client);
  if (attach.archived) note_archive(*attach.archived);
  note(attach.memory);
  take_changes(attach.changes);
  job_.may_shrink = attach.may_shrink;
  // Rank 0 must hear of it before any later save, from which on the client trusts its outputs.
  if (std::exchange(job_.reception, attach.reception) != attach.reception) heartbeat();
  clients_.attach(client, attach);
  messenger_.send(client, make_heartbeat());
  if (ending()) return messenger_.send(client, End{ending()->outcome});
  if (pause_) messenger_.send(client, pause_->event);
  if (leader() && leader()->computing()) return;
  if (attach.consent.named > consent_.named) consent_since_ = now_;
  consent_ = {attach.consent.given,
              attach.consent.named ? std::max(consent_.named, attach.consent.named) : std::nullopt};
  if (occasion_ == Occasion::first_start && clients_.saved() > 0) occasion_ = Occasion::restart;
  if (!preparing()) return;
  const auto is_earlier = [&](const CheckpointId& one) { return one.epoch.number < epoch_.number; };
  if (attach.memory.witnessed.epoch < epoch_.number &&
      std::ranges::all_of(job_.archived, is_earlier)) {
    try_to_lead(*preparing());
  } else {
    prepare();
  }
}

void Coordinator::hear(const Peer& peer, Follower& follower, Message message) {
  if (const auto* reply = std::get_if<HeartbeatReply>(&message)) {
    follower.last_reading = now_;
    follower.reply.health = reply->health;
    if (reply->is_unasked) return;
    follower.reply = *reply;
  }
  follower.silence = 0;
  follower.is_unanswered = false;
  if (const auto* news = std::get_if<Unanswered>(&message)) return note_unanswered(news->silent);
  if (auto* lines = std::get_if<PrintedLines>(&message)) {
    if (leading() && leading()->crash) leading()->crash->idle_for = 0;
    // Late lines of an earlier epoch may be beyond the place of a change.
    if (!job_.changes.empty() && leader() && !leader()->has_seat(peer)) return;
    if (!lines->recalled.empty()) {
      if (leader() && leader()->has_seat(peer)) clients_.broadcast(*lines);
      return;
    }
    if (leading() && lines->closing) leading()->closing_lines = lines->closing;
    if (leading() && lines->profile) leading()->profile = std::move(*lines->profile);
    if (lines->held && leader() && leader()->has_seat(peer)) clients_.note_held(*lines->held);
    clients_.note_applied(lines->changes);
    return clients_.print(std::move(*lines));
  }
  if (std::holds_alternative<Underway>(message) && leading()) leading()->stalled_for = 0;
  if (auto* caveat = std::get_if<Event>(&message)) return clients_.tell(std::move(*caveat));
  if (std::holds_alternative<Leaving>(message)) return note_notice(follower);
  if (auto* fault = std::get_if<Fault>(&message)) {
    if (fault->epoch != epoch_) return;
    if (fault->kind == Fault::Kind::disk) follower.unfit = fault->describe(follower.profile.name);
  }
  if (preparing()) return hear(*preparing(), peer, std::move(message));
  if (leading()) return hear(*leading(), peer, std::move(message));
  if (halting()) hear(*halting(), peer, message);
}

void Coordinator::lost(const Peer& peer) {
  clients_.detach(peer);
  drop(peer, "was lost");
}

void Coordinator::drop(const Peer& peer, const std::string& why) {
  auto gone = followers_.extract(peer);
  if (gone.empty()) return;
  if (gone.mapped().silence >= ticks::recent || gone.mapped().is_unanswered)
    name_if_lossy(gone.mapped(), "It has now fallen silent");
  last_loss_ = now_;
  if (leader() && leader()->is_holder(peer)) accounts_.charge_loss(gone.mapped().profile.name);
  if (preparing()) {
    preparing()->unanswered.erase(peer);
    preparing()->promises.erase(peer);
  }
  if (halting()) halting()->unanswered.erase(peer);
  if (halting() && halting()->salvage) halting()->salvage->lose(peer);
  if (leading()) lose(*leading(), peer, "machine " + gone.mapped().profile.name + " " + why);
}

void Coordinator::tick() {
  ++now_;
  ++archiving_.age;
  tend_patience();
  clients_.tick(start_patience_.silence());
  if (now_ % ticks::second == 0) accounts_.pass_a_second();
  watch_for_silence();
  if (now_ % ticks::heartbeat == 0 || (start_patience_.is_crowded() && woken_ == now_ - 1))
    heartbeat(start_patience_.between_heartbeats());
  if (now_ % ticks::call == 0) invite_contacts();
  if (pause_) ++paused_for_;
  if (last_notice_) drain();
  std::visit([this](auto& phase) { tick(phase); }, phase_);
}

Heartbeat Coordinator::make_heartbeat() const {
  const auto* phase = std::get_if<Leading>(&phase_);
  return {.claim = claim(),
          .iteration = iteration_,
          .saved = clients_.saved(),
          .logged_lines = clients_.logged_lines(),
          .printed_lines = clients_.printed_lines(),
          .probe = phase && phase->stalled_for >= ticks::before_probes,
          .computing = phase && phase->leader.computing(),
          .followers = int(followers_.size()),
          .archiving = archiving_,
          .muster = phase ? phase->muster : Muster{},
          .reception = job_.reception,
          .has_crash = phase && phase->crash,
          .is_stopping = stopping_since_ || last_notice_ || is_over(),
          .needs = needs_,
          .patience = patience_of_probes(),
          .is_crowded = start_patience_.is_crowded()};
}

void Coordinator::heartbeat(Ticks least_gap) {
  const Heartbeat heartbeat = make_heartbeat();
  Heartbeat for_deputies = heartbeat;
  for_deputies.failures_s = pacer_.failures(double(now_) / ticks::second);
  for_deputies.accounts = accounts_;
  std::set<Peer> deputies;
  if (const Leader* epoch = leader()) {
    for (int seat : epoch->roster().deputies())
      deputies.insert(epoch->roster().seats.at(seat).peer);
    for (const auto& [peer, follower] : followers_) {
      if (!epoch->has_seat(peer) && follower.unfit.empty()) for_deputies.newcomers.push_back(peer);
    }
  }
  for (auto& [peer, follower] : followers_) {
    if (now_ - follower.last_heartbeat < least_gap) continue;
    follower.last_heartbeat = now_;
    messenger_.send(peer, deputies.contains(peer) ? for_deputies : heartbeat);
  }
  clients_.broadcast(heartbeat);
}

void Coordinator::invite(const Guests& guests, const Peer& usher) {
  // During an epoch its tree has the routes, and a newcomer is reached directly.
  const bool is_by_usher = preparing() && usher != self_ && followers_.contains(usher);
  for (const Peer& guest : guests.nodes) {
    if (guest == self_ || followers_.contains(guest)) continue;
    if (is_by_usher) messenger_.route(guest, usher);
    messenger_.send(guest, invitation());
  }
}

void Coordinator::invite_contacts() {
  std::set<Peer> peers = contacts_;
  for (Peer& peer : messenger_.look_up()) peers.insert(std::move(peer));
  for (const Peer& peer : peers) {
    if (peer == self_ || followers_.contains(peer) || clients_.has(peer)) continue;
    messenger_.send(peer, invitation());
  }
}

Status Coordinator::status() const {
  Status status{.iteration = std::max(iteration_, clients_.saved()),
                .saved = clients_.saved(),
                .generation = clients_.generation(),
                .terms = job_.hash};
  if (pause_) {
    status.reason = pause_->event.text;
    status.at_stake = pause_->event.at_stake;
  }
  status.state = is_over()                           ? JobState::ending
                 : pause_                            ? JobState::paused
                 : leader() && leader()->computing() ? JobState::running
                 : occasion_ <= Occasion::restart    ? JobState::starting
                                                     : JobState::recovering;
  if (has_last_word() && clients_.empty()) {
    status.state = JobState::paused;
    status.reason = kUnrecordedEnd;
  }
  for (const auto& [peer, follower] : followers_) {
    const NodeProfile& profile = follower.profile;
    if (follower.reply.epoch == epoch_ && follower.reply.spot.file != 0)
      status.spot = follower.reply.spot;
    if (follower.reply.epoch == epoch_) status.members.add(follower.reply.members);
    // What is heard in the first second may have been sent before the sleep.
    const bool may_have_left =
        leader() && woken_ && now_ - follower.silence < *woken_ + ticks::second;
    if (may_have_left && status.state == JobState::running) status.state = JobState::recovering;
    if ((follower.joining || may_have_left) && !pause_) {
      status.joining.push_back(profile.name);
      continue;
    }
    status.machines.push_back(
        {.name = profile.name,
         .scratch = profile.scratch,
         .address = peer,
         .pid = profile.pid,
         .coordinator = peer == self_,
         .workers = leader() ? leader()->workers_of(peer) : std::vector<Status::Worker>(),
         .health = follower.reply.health,
         .stalls = follower.reply.stalls,
         .cost_s = accounts_.of(profile.name).total_s()});
    if (accounts_.is_slow(profile.name))
      status.machines.back().slowness = accounts_.of(profile.name).slowness;
  }
  std::ranges::sort(status.machines, natural_less, &Status::Machine::name);
  return status;
}

void Coordinator::give_way(const Peer& successor) {
  const Redirect redirect{.coordinator = successor, .resigns = resignation_.has_value()};
  for (const auto& [peer, follower] : followers_) {
    if (peer != self_) messenger_.send(peer, redirect);
  }
  clients_.broadcast(redirect);
}

}  // namespace tessel::protocol
