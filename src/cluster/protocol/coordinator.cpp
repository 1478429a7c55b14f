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
      term_(mandate.term),
      epoch_{0, mandate.tag},
      highest_promised_(std::max(mandate.pledge.promised.number, job_.archived.epoch.number)),
      has_record_(mandate.pledge.record && mandate.pledge.record->settled),
      contacts_(std::move(mandate.contacts)),
      audience_(post),
      expected_(mandate.expected),
      appointed_(mandate.succession.empty()),
      iteration_(mandate.iteration),
      furthest_saved_(mandate.saved) {
  audience_.tell_saved({mandate.saved});
  if (!appointed_) audience_.tell({Event::Kind::failed, iteration_, mandate.succession});
  gather();
  call_contacts();
}

Claim Coordinator::claim() const {
  bool working = conductor_ || (ending_ && has_worked_);
  return working ? Claim{true, furthest_saved_, epoch_.number, self_}
                 : Claim{false, 0, term_, self_};
}

void Coordinator::receive(const Peer& from, Message message) {
  if (ended_) return;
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
      [&](Farewell&) {
        if (!ending_) return;
        ending_->heard = true;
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
  followers_[peer] = {.profile = std::move(join.profile), .answered = true};
  post_.send(peer, make_beat());
  last_arrival_ = now_;
  if (!has_worked_ && pause_reason_.empty()) first_wave_ = now_;
  highest_promised_ = std::max(highest_promised_, join.promised.number);
  if (conductor_ || ending_) return;
  damaged_.clear();
  if (join.promised < epoch_) {
    invite(peer);
  } else {
    gather();
  }
}

void Coordinator::attach(const Peer& client, const Attach& attach) {
  contacts_.insert(client);
  audience_.attach(client, attach);
  post_.send(client, make_beat());
  if (ending_) return post_.send(client, End{*ending_});
  if (!pause_reason_.empty()) post_.send(client, pause_event());
  if (conductor_ && conductor_->computing()) return;
  if (attach.consent.named != consent_.named) consent_since_ = now_;
  consent_ = attach.consent;
  if (conductor_) return;
  highest_promised_ = std::max(highest_promised_, attach.witnessed.epoch);
  if (attach.witnessed.epoch < epoch_.number) {
    try_to_begin();
  } else {
    gather();
  }
}

void Coordinator::hear(const Peer& peer, Follower& follower, Message message) {
  follower.silence = 0;
  match(
      message,
      [&](Pulse& pulse) {
        if (conductor_ && pulse.epoch == epoch_) note_iteration(pulse.iteration);
        follower.pulse = std::move(pulse);
      },
      [&](Promise& promise) {
        if (promise.epoch != epoch_ || follower.answered) return;
        follower.profile.store = promise.store;
        follower.promise = std::move(promise);
        follower.answered = true;
        if (--unanswered_ == 0) try_to_begin();
      },
      [&](Report& report) {
        if (!conductor_) return;
        conductor_->hear(peer, std::move(report));
        note_progress();
      },
      [&](Lines& lines) { audience_.print(std::move(lines)); },
      [&](Finished& finished) {
        if (!conductor_ || finished.epoch != epoch_) return;
        conductor_->announce_computing();
        finish({.summary = std::move(finished.summary)});
      },
      [&](Fault& fault) { handle(follower, fault); }, [](auto&) {});
}

void Coordinator::lost(const Peer& peer) {
  if (ended_) return;
  // A client that has heard the end may exit before its farewell is out.
  if (audience_.detach(peer) && ending_) return dismiss();
  drop(peer, "was lost");
}

void Coordinator::drop(const Peer& peer, const std::string& why) {
  auto gone = followers_.extract(peer);
  if (gone.empty()) return;
  unanswered_ -= !gone.mapped().answered;
  if (!conductor_ || !conductor_->has_seat(peer)) return;
  end_epoch("machine " + gone.mapped().profile.name + " " + why);
}

void Coordinator::tick() {
  if (ended_) return;
  ++now_;
  audience_.tick();
  std::vector<Peer> silent;
  for (auto& [peer, follower] : followers_) {
    if (++follower.silence >= ticks::silence) silent.push_back(peer);
  }
  for (const Peer& peer : silent) drop(peer, "stopped answering");
  if (now_ % ticks::beat == 0) beat();
  if (now_ % ticks::call == 0) call_contacts();

  if (!pause_reason_.empty()) ++paused_for_;
  if (ending_) {
    if (++lingered_ >= (audience_.expects_one() ? ticks::long_linger : ticks::linger)) dismiss();
  } else if (conductor_) {
    conductor_->tick();
    if (conductor_->stopped()) {
      stop();
    } else {
      watch_for_stall();
    }
  } else {
    tick_gathering();
  }
}

Beat Coordinator::make_beat() const {
  return {.claim = claim(),
          .iteration = iteration_,
          .saved = audience_.saved(),
          .logged_lines = audience_.logged_lines(),
          .probe = stalled_for_ >= ticks::before_probes,
          .computing = conductor_ && conductor_->computing()};
}

void Coordinator::beat() {
  Message beat = make_beat();
  for (const auto& [peer, follower] : followers_) post_.send(peer, beat);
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
  Status status{.reason = pause_reason_,
                .iteration = std::max(iteration_, audience_.saved()),
                .saved = audience_.saved()};
  if (!pause_reason_.empty()) status.at_stake = shortage_.at_stake;
  status.state = ending_                                 ? "ending"
                 : !pause_reason_.empty()                ? "paused"
                 : conductor_ && conductor_->computing() ? "running"
                 : appointed_ && !has_worked_            ? "starting"
                                                         : "recovering";
  for (const auto& [peer, follower] : followers_) {
    const Profile& profile = follower.profile;
    status.machines.push_back(
        {.name = profile.name,
         .scratch = profile.scratch,
         .address = peer,
         .pid = profile.pid,
         .coordinator = peer == self_,
         .workers = conductor_ ? conductor_->workers_of(peer) : std::vector<Status::Worker>()});
  }
  std::ranges::sort(status.machines, natural_less, &Status::Machine::name);
  return status;
}

void Coordinator::stop() {
  if (ending_) return dismiss();
  stopping_ = true;
  if (conductor_) conductor_->stop();
  if (conductor_ && !conductor_->stopped()) return;
  std::string saved = std::to_string(audience_.saved());
  finish({.status = ExitStatus::try_later,
          .stopped = true,
          .message = audience_.saved() > 0 ? "the job was stopped with iteration " + saved +
                                                 " saved; the same command resumes it"
                                           : "the job was stopped with nothing saved"});
  if (audience_.empty()) dismiss();
}

void Coordinator::finish(Outcome outcome) {
  if (ending_) return;
  ending_ = std::move(outcome);
  conductor_.reset();
  audience_.broadcast(End{*ending_});
  for (const auto& [peer, follower] : followers_) post_.send(peer, Halt{});
}

void Coordinator::dismiss() {
  ended_ = ending_;
  End end{*ended_, true};
  end.outcome.summary.clear();
  for (const auto& [peer, follower] : followers_) stoppers_.insert(peer);
  for (const Peer& peer : stoppers_) post_.send(peer, end);
}

void Coordinator::give_way(const Peer& successor) {
  for (const auto& [peer, follower] : followers_) {
    if (peer != self_) post_.send(peer, Elsewhere{successor});
  }
  audience_.broadcast(Elsewhere{successor});
}

}  // namespace tessel::protocol
