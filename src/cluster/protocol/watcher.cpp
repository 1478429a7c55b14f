#include "cluster/protocol/watcher.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/overloaded.h"
#include "cluster/protocol/timing.h"

namespace tessel::protocol {
namespace {

constexpr char kNobodyAnswers[] =
    "none of the job's machines answers; start them with `tessel node --join`";

}  // namespace

Watcher::Watcher(Messenger& messenger, JobTerms job, Attach memory, Handlers handlers)
    : messenger_(messenger),
      job_(std::move(job)),
      handlers_(std::move(handlers)),
      witnessed_(memory.witnessed),
      next_line_(memory.logged_lines),
      logged_lines_(memory.logged_lines),
      consent_(memory.consent),
      vote_(memory.vote) {}

void Watcher::receive(const Peer& from, Message message) {
  if (ended_) return;
  match(
      message, [&](const FindCoordinator& seek) { introduce(from, seek); },
      [&](const StatusRequest&) {
        messenger_.send(from, Redirect{followed_.coordinator, true});
      },
      [&](const Invitation& invitation) { answer(from, invitation); },
      [&](const Redirect& hint) {
        if (from == followed_.coordinator) lose_coordinator();
        if (!followed_.coordinator.empty() || hint.coordinator.empty()) return;
        if (hinted_.insert(hint.coordinator).second)
          messenger_.send(hint.coordinator, FindCoordinator{});
      },
      [&](const auto&) {
        if (from == followed_.coordinator) return hear(std::move(message));
        if (std::holds_alternative<Heartbeat>(message))
          messenger_.send(from, Redirect{followed_.coordinator});
      });
}

void Watcher::introduce(const Peer& seeker, const FindCoordinator& seek) {
  if (followed_.coordinator.empty()) {
    // Nodes that have the job elect one of themselves, so give them time.
    if (seek.wants_job && (!has_followed_ || alone_for_ >= ticks::silence)) appoint(seeker);
    return;
  }
  if (seek.wants_job && !followed_.working && ++vain_seeks_[seeker] == ticks::silence / ticks::call)
    ++strays_;
  if (followed_.working || !seek.wants_job || strays_ < job_.machines)
    return messenger_.send(seeker, Redirect{followed_.coordinator});
  // Enough machines to run the job cannot reach its coordinator.
  deposed_ = followed_.coordinator;
  appoint(seeker);
}

void Watcher::appoint(const Peer& seeker) {
  if (!has_followed_) awaits_start_ = true;
  followed_ = {.coordinator = seeker};
  vain_seeks_.clear();
  strays_ = 0;
  attaching_ = false;
  silence_ = 0;
  messenger_.send(seeker, SubmitJob{job_});
}

void Watcher::answer(const Peer& from, const Invitation& invitation) {
  if (invitation.claim.terms != job_.hash && !followed_.coordinator.empty())
    return messenger_.send(from, Redirect{followed_.coordinator});
  if (invitation.claim.terms != job_.hash) return handlers_.on_other_terms();
  if (from == followed_.coordinator && attaching_) return;
  const bool is_worse =
      invitation.claim < followed_ || (from == deposed_ && !invitation.claim.working);
  if (from != followed_.coordinator && !followed_.coordinator.empty() && is_worse) {
    return messenger_.send(from, Redirect{followed_.coordinator});
  }
  followed_ = invitation.claim;
  has_followed_ = true;
  silence_ = 0;
  alone_for_ = 0;
  attach();
}

void Watcher::attach() {
  attaching_ = true;
  messenger_.send(followed_.coordinator,
                  Attach{witnessed_, logged_lines_, consent_, vote_, ++attachments_});
  if (stopping_for_) messenger_.send(followed_.coordinator, Stop{});
}

void Watcher::accept_older() {
  if (!at_stake_ || ended_) return;
  consent_ = {true, at_stake_};
  if (!followed_.coordinator.empty()) attach();
}

void Watcher::hear(Message message) {
  if (auto* attached = std::get_if<Attached>(&message))
    attaching_ &= attached->serial != attachments_;
  if (attaching_) return;
  silence_ = 0;
  match(
      message,
      [&](const Heartbeat& heartbeat) {
        followed_ = heartbeat.claim;
        has_worked_ |= heartbeat.claim.working;
        if (heartbeat.computing) {
          consent_ = {};
          at_stake_.reset();
        }
        if (pause_reason_ == kNobodyAnswers && heartbeat.claim.working) {
          pause_reason_.clear();
          handlers_.on_event({Event::Kind::notice, 0, "the job's machines answer again"});
        }
        messenger_.send(followed_.coordinator, Logged{logged_lines_});
        if (heartbeat.claim.working) handlers_.on_progress(heartbeat.iteration, heartbeat.saved);
      },
      [&](const Event& event) { pass_on(event); },
      [&](PrintedLines& lines) { pass_on(std::move(lines)); },
      [&](const RequestVote& request) { vote(request); },
      [&](const End& what) {
        if (what.dismissal) return;
        messenger_.send(followed_.coordinator, EndHeard{});
        end(what.outcome);
      },
      [](const auto&) {});
}

void Watcher::vote(const RequestVote& request) {
  const Vote before = vote_;
  vote_.promised = std::max(vote_.promised, request.epoch);
  if (request.adopted && request.epoch == vote_.promised) {
    vote_.accepted = request.epoch;
    vote_.generation = std::max(vote_.generation, request.generation);
  }
  if (vote_ != before) handlers_.on_vote(vote_);
  messenger_.send(followed_.coordinator, vote_);
}

/// Drops what a new coordinator, or one that was attached to again, repeats.
void Watcher::pass_on(Event event) {
  witnessed_.epoch = std::max(witnessed_.epoch, event.saved.epoch);
  if (event.saved.iteration > witnessed_.iteration)
    pass_on(Event{Event::Kind::saved, event.saved.iteration});
  switch (event.kind) {
    case Event::Kind::started:
      tell_failures();
      at_stake_.reset();
      if (std::exchange(consent_, {}).given) {
        witnessed_.iteration = std::min(witnessed_.iteration, event.iteration);
      }
      pause_reason_.clear();
      if (!std::exchange(awaits_start_, false)) return;
      break;
    case Event::Kind::saved:
      if (event.iteration <= witnessed_.iteration) return;
      witnessed_.iteration = event.iteration;
      break;
    case Event::Kind::paused:
      tell_failures();
      at_stake_ = event.at_stake;
      if (std::exchange(pause_reason_, event.text) == event.text) return;
      break;
    case Event::Kind::notice:
      if (!notices_.insert(event.text).second) return;
      break;
    case Event::Kind::failed:
      if (std::exchange(last_failure_, event.text) == event.text) return;
      failures_.push_back(std::move(event));
      // After a power cut, neither side may know the last save until the job has started again.
      if (!awaits_start_) tell_failures();
      return;
    case Event::Kind::straggler:
      break;
    case Event::Kind::resumed:
      last_failure_.clear();
      break;
  }
  handlers_.on_event(event);
}

void Watcher::tell_failures() {
  for (Event& failure : std::exchange(failures_, {})) {
    failure.iteration = std::max(failure.iteration, witnessed_.iteration);
    pause_reason_.clear();  // So that a pause which outlasts the failure is told again.
    handlers_.on_event(failure);
  }
}

void Watcher::pass_on(PrintedLines lines) {
  std::int64_t end = lines.first + std::ssize(lines.lines);
  if (end <= next_line_) return;
  if (lines.first > next_line_ && handlers_.on_lost_lines)
    handlers_.on_lost_lines(lines.first - next_line_);
  std::int64_t repeated = std::max<std::int64_t>(next_line_ - lines.first, 0);
  lines.lines.erase(lines.lines.begin(), lines.lines.begin() + repeated);
  next_line_ = end;
  handlers_.on_lines(lines.lines);
}

void Watcher::lost(const Peer& peer) {
  if (!ended_ && peer == followed_.coordinator) lose_coordinator();
}

void Watcher::lose_coordinator() {
  followed_ = {};
  alone_for_ = 0;
}

void Watcher::stop() {
  if (stopping_for_ || ended_) return;
  stopping_for_ = 0;
  if (!followed_.coordinator.empty()) messenger_.send(followed_.coordinator, Stop{});
}

void Watcher::saw_end_mark() {
  if (ended_ || !followed_.coordinator.empty() || alone_for_ < ticks::recent) return;
  end({ExitStatus::try_later, "the job ended while this command was out of touch with it"});
}

void Watcher::tick() {
  if (ended_) return;
  if (followed_.coordinator.empty()) return tick_alone();
  if (++silence_ >= ticks::silence) lose_coordinator();
}

void Watcher::tick_alone() {
  hinted_.clear();
  if (alone_for_++ % ticks::call == 0) {
    for (const Peer& peer : messenger_.look_up()) messenger_.send(peer, FindCoordinator{});
  }
  if (stopping_for_ && ++*stopping_for_ >= ticks::recent) {
    return end({ExitStatus::try_later, "the job was stopped while nobody coordinated it", true});
  }
  if (!job_.saves && has_worked_ && alone_for_ >= ticks::recent) {
    handlers_.on_event({Event::Kind::failed, 0, "the coordinator was lost"});
    return end({ExitStatus::try_later,
                "the coordinator was lost. Checkpoints are off, so the job must be run again from "
                "the start"});
  }
  std::int64_t paused_for =
      alone_for_ -
      (has_followed_ ? ticks::before_unsure_pause : ticks::before_first_pause(job_.pause_limit_s));
  if (paused_for == 0) pass_on(Event{Event::Kind::paused, 0, kNobodyAnswers});
  if (paused_for > job_.pause_limit_s * ticks::second) {
    end({ExitStatus::try_later, fmt::format("the job was paused for more than {} s: {}",
                                            job_.pause_limit_s, kNobodyAnswers)});
  }
}

void Watcher::end(const Outcome& outcome) {
  ended_ = true;
  tell_failures();
  handlers_.on_end(outcome);
}

}  // namespace tessel::protocol
