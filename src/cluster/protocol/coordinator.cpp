#include "cluster/protocol/coordinator.h"

#include <algorithm>

#include "base/overloaded.h"
#include "cluster/protocol/failure_domains.h"
#include "cluster/protocol/timing.h"

namespace tessel::protocol {

Coordinator::Coordinator(Post& post, Mandate mandate)
    : post_(post),
      job_(std::move(mandate.job)),
      self_(mandate.self),
      phase_(Preparing{}),
      term_(mandate.term),
      epoch_{0, mandate.tag},
      highest_promised_(std::max(mandate.hard_state.promised.number, job_.archived.epoch.number)),
      contacts_(std::move(mandate.contacts)),
      audience_(post),
      arrivals_{mandate.expected},
      iteration_(mandate.iteration),
      furthest_saved_(mandate.saved) {
  const std::optional<Record>& record = mandate.hard_state.record;
  occasion_ = mandate.predecessor               ? Occasion::succession
              : record && record->revision > 0 ? Occasion::restart
                                               : Occasion::first_start;
  audience_.tell_saved({mandate.saved});
  if (mandate.predecessor && mandate.predecessor->failure)
    audience_.tell({Event::Kind::failed, iteration_, *mandate.predecessor->failure});
  prepare();
  call_contacts();
}

const Conductor* Coordinator::conductor() const {
  const auto* phase = std::get_if<Leading>(&phase_);
  return phase ? &phase->conductor : nullptr;
}

Claim Coordinator::claim() const {
  const bool working = conductor() || (is_over() && occasion_ == Occasion::recovery);
  return working ? Claim{true, furthest_saved_, epoch_.number, self_}
                 : Claim{false, 0, term_, self_};
}

std::optional<Outcome> Coordinator::ended() const {
  const auto* phase = std::get_if<Ending>(&phase_);
  return phase && phase->dismissed ? std::optional(phase->outcome) : std::nullopt;
}

void Coordinator::receive(const Peer& from, Message message) {
  match(
      message, [&](Seek&) { post_.send(from, Call{claim()}); },
      [&](Ask&) { post_.send(from, status()); }, [&](Join& join) { enrol(from, std::move(join)); },
      [&](Attach& what) { attach(from, what); },
      [&](Logged& logged) {
        if (audience_.has(from)) {
          audience_.hear(from, logged);
        } else {
          post_.send(from, Call{claim()});
        }
      },
      [&](Agree& agreement) {
        if (preparing() && agreement.epoch == epoch_) try_to_lead(*preparing(), true);
      },
      [&](Farewell&) {
        if (!ending()) return;
        ending()->outcome.heard = true;
        dismiss();
      },
      [&](Stop&) {
        stoppers_.insert(from);
        stop();
      },
      [&](Elsewhere& hint) {
        if (!hint.coordinator.empty()) contacts_.insert(hint.coordinator);
        audience_.detach(from);
        drop(from, "has left");
      },
      [&](auto&) {
        auto follower = followers_.find(from);
        if (follower != followers_.end()) return hear(from, follower->second, std::move(message));
        if (std::holds_alternative<Pulse>(message)) post_.send(from, Call{claim()});
      });
}

void Coordinator::enrol(const Peer& peer, Join join) {
  drop(peer, "lost touch with the coordinator");
  contacts_.insert(peer);
  if (!join.profile.caveat.empty()) audience_.tell({Event::Kind::notice, 0, join.profile.caveat});
  if (join.profile.resigned) stragglers_.bench(peer, *join.profile.resigned, now_);
  followers_[peer] = {.profile = std::move(join.profile),
                      .joining = conductor() || (occasion_ == Occasion::recovery && !pause_)};
  if (leading()) leading()->followers_changed = true;
  post_.send(peer, make_beat());
  arrivals_.last = now_;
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

void Coordinator::attach(const Peer& client, const Attach& attach) {
  contacts_.insert(client);
  audience_.attach(client, attach);
  post_.send(client, make_beat());
  if (ending()) return post_.send(client, End{ending()->outcome});
  if (pause_) post_.send(client, pause_->event);
  if (conductor() && conductor()->computing()) return;
  if (attach.consent.named != consent_.named) consent_since_ = now_;
  consent_ = attach.consent;
  if (occasion_ == Occasion::first_start && audience_.saved() > 0) occasion_ = Occasion::restart;
  if (!preparing()) return;
  highest_promised_ = std::max(highest_promised_, attach.witnessed.epoch);
  if (attach.witnessed.epoch < epoch_.number) {
    try_to_lead(*preparing());
  } else {
    prepare();
  }
}

void Coordinator::hear(const Peer& peer, Follower& follower, Message message) {
  follower.silence = 0;
  if (auto* lines = std::get_if<Lines>(&message)) return audience_.print(std::move(*lines));
  if (auto* pulse = std::get_if<Pulse>(&message)) follower.pulse = *pulse;
  if (auto* fault = std::get_if<Fault>(&message)) {
    if (fault->epoch != epoch_) return;
    if (fault->kind == Fault::Kind::disk) follower.unfit = fault->describe(follower.profile.name);
  }
  if (preparing()) return hear(*preparing(), peer, std::move(message));
  if (leading()) return hear(*leading(), peer, std::move(message));
  if (halting()) hear(*halting(), peer, message);
}

void Coordinator::lost(const Peer& peer) {
  // A client that has heard the end may exit before its farewell is out.
  if (audience_.detach(peer) && ending()) return dismiss();
  drop(peer, "was lost");
}

void Coordinator::drop(const Peer& peer, const std::string& why) {
  auto gone = followers_.extract(peer);
  if (gone.empty()) return;
  if (preparing()) {
    preparing()->unanswered.erase(peer);
    preparing()->promises.erase(peer);
  }
  if (halting()) halting()->unanswered.erase(peer);
  if (leading()) lose(*leading(), peer, "machine " + gone.mapped().profile.name + " " + why);
}

void Coordinator::tick() {
  ++now_;
  audience_.tick();
  std::vector<Peer> silent;
  for (auto& [peer, follower] : followers_) {
    if (++follower.silence >= ticks::silence) silent.push_back(peer);
  }
  for (const Peer& peer : silent) drop(peer, "stopped answering");
  if (now_ % ticks::beat == 0) beat();
  if (now_ % ticks::call == 0) call_contacts();
  if (pause_) ++paused_for_;
  std::visit([this](auto& phase) { tick(phase); }, phase_);
}

Beat Coordinator::make_beat() const {
  const auto* phase = std::get_if<Leading>(&phase_);
  return {.claim = claim(),
          .iteration = iteration_,
          .saved = audience_.saved(),
          .logged_lines = audience_.logged_lines(),
          .probe = phase && phase->stalled_for >= ticks::before_probes,
          .computing = phase && phase->conductor.computing(),
          .followers = int(followers_.size())};
}

void Coordinator::beat() {
  const Beat beat = make_beat();
  Beat for_heirs = beat;
  std::set<Peer> heirs;
  if (const Conductor* epoch = conductor()) {
    for (int seat : epoch->roster().heirs()) heirs.insert(epoch->roster().seats.at(seat).peer);
    for (const auto& [peer, follower] : followers_) {
      if (!epoch->has_seat(peer) && follower.unfit.empty()) for_heirs.newcomers.push_back(peer);
    }
  }
  for (const auto& [peer, follower] : followers_)
    post_.send(peer, heirs.contains(peer) ? for_heirs : beat);
  audience_.broadcast(beat);
}

void Coordinator::call_contacts() {
  std::set<Peer> peers = contacts_;
  for (Peer& peer : post_.look_up()) peers.insert(std::move(peer));
  for (const Peer& peer : peers) {
    if (peer == self_ || followers_.contains(peer) || audience_.has(peer)) continue;
    post_.send(peer, Call{claim()});
  }
}

Status Coordinator::status() const {
  Status status{.iteration = std::max(iteration_, audience_.saved()), .saved = audience_.saved()};
  if (pause_) {
    status.reason = pause_->event.text;
    status.at_stake = pause_->event.at_stake;
  }
  status.state = is_over()                                 ? JobState::ending
                 : pause_                                  ? JobState::paused
                 : conductor() && conductor()->computing() ? JobState::running
                 : occasion_ <= Occasion::restart          ? JobState::starting
                                                           : JobState::recovering;
  for (const auto& [peer, follower] : followers_) {
    const Profile& profile = follower.profile;
    if (follower.joining && !pause_) {
      status.joining.push_back(profile.name);
      continue;
    }
    status.machines.push_back(
        {.name = profile.name,
         .scratch = profile.scratch,
         .address = peer,
         .pid = profile.pid,
         .coordinator = peer == self_,
         .workers = conductor() ? conductor()->workers_of(peer) : std::vector<Status::Worker>(),
         .health = follower.pulse.health});
    if (const Slowness* slowness = stragglers_.slowness_of(peer, now_))
      status.machines.back().slowness = *slowness;
  }
  std::ranges::sort(status.machines, natural_less, &Status::Machine::name);
  return status;
}

void Coordinator::give_way(const Peer& successor) {
  const Elsewhere farewell{.coordinator = successor, .resigns = resignation_.has_value()};
  for (const auto& [peer, follower] : followers_) {
    if (peer != self_) post_.send(peer, farewell);
  }
  audience_.broadcast(farewell);
}

}  // namespace tessel::protocol
