// A coordinator at the end of a job.
//
// Machines that lose their coordinator take that for a failure, and begin another epoch. After the
// user has been told that the job is over, that would write the outputs again. So the coordinator
// first halts the holders and a majority of the voters, and only then tells the client. A halted
// machine takes part in a later epoch only if a client agrees, which one that has heard the end
// does not. So the client then knows the last that can have been saved: the outcome's ceiling.
//
// A stop is confirmed once half of the voters have halted. If they do not, the rest may have gone
// on under another coordinator, so this one keeps trying for a while, and then says so.
//
// An end that no client has recorded is a pause: only these machines have the last lines, and the
// checkpoint to repeat them from.
#include <fmt/format.h>

#include <algorithm>

#include "cluster/protocol/coordinator.h"
#include "cluster/protocol/timing.h"

namespace tessel::protocol {

void Coordinator::stop() {
  if (ending() && clients_.empty()) return dismiss();
  if (!stopping_since_) stopping_since_ = now_;
  if (is_over()) return;
  if (Leading* phase = leading()) {
    phase->stopping = true;
    phase->leader.stop();
    if (!phase->leader.stopped()) return;
  }
  halt_and_stop();
}

void Coordinator::halt_and_stop() {
  // Before its first epoch, a coordinator may not have heard of the saves yet.
  std::string message = (leader() && leader()->record().checkpoint.is_start()) || !job_.saves
                            ? "the job was stopped with nothing saved"
                            : fmt::format("the job was stopped{}; the same command resumes it",
                                          words_for_save(clients_.witnessed().point()));
  finish({.status = ExitStatus::try_later, .message = std::move(message), .stopped = true});
}

void Coordinator::finish(Outcome outcome) {
  if (const Leading* phase = leading(); phase && outcome.status != ExitStatus::done) {
    outcome.summary = phase->profile;
    outcome.summary.closing_lines = phase->closing_lines;
  }
  outcome.saved = clients_.witnessed();
  if (leader()) record_ = leader()->record();
  if (record_) outcome.epoch = record_->epoch;
  const bool halts = job_.saves && (leader() || outcome.stopped);
  for (const auto& [peer, follower] : followers_)
    messenger_.send(peer, Halt{halts ? epoch_ : Epoch{}});
  if (!halts) return announce(std::move(outcome));

  Halting phase{.outcome = std::move(outcome),
                .answers = {muster_.epoch},
                .ends_an_epoch = leader() != nullptr};
  for (const auto& [peer, follower] : followers_) {
    if (!leader() || leader()->has_seat(peer)) phase.unanswered.insert(peer);
    if (leader() && leader()->is_holder(peer)) phase.holders.insert(peer);
  }
  if (record_ && record_->generation >= clients_.generation()) {
    for (const checkpoint::Configuration& voters : record_->configurations)
      phase.halted.emplace_back(voters, 0);
  }
  if (is_record_final()) phase.ceiling = record_->checkpoint.iteration;
  phase_ = std::move(phase);
}

/// Whether nothing later is saved, if enough machines now halt. Between two epochs that is so if
/// the next would begin from this record, and lacks only the machines to run on.
bool Coordinator::is_record_final() {
  if (!record_ || record_->revision == 0) return false;
  if (!preparing()) return leader() != nullptr;
  const auto is_later = [&](const CheckpointId& one) {
    return one.point() > record_->checkpoint.point();
  };
  if (!pause_ || consent_.given || !has_latest_record() ||
      std::ranges::any_of(job_.archived, is_later))
    return false;
  Circumstances now = circumstances();
  now.is_contested = true;  // So no restarted node counts, whose disk might be old.
  const auto result = choose(job_, candidates_of(*preparing()), now);
  const auto* shortage = std::get_if<Shortage>(&result);
  return shortage && !shortage->at_stake;
}

void Coordinator::hear(Halting& phase, const Peer& peer, const Message& message) {
  if (phase.salvage) {
    if (const auto* reply = std::get_if<ArchiveReply>(&message)) phase.salvage->hear(peer, *reply);
    if (const auto* beat = std::get_if<HeartbeatReply>(&message); beat && !beat->idle)
      phase.waited = 0;
    return conclude(phase);
  }
  if (!std::holds_alternative<Halted>(message) || phase.unanswered.erase(peer) == 0) return;
  phase.holders.erase(peer);
  phase.answers.add(followers_.at(peer).profile);
  for (auto& [voters, count] : phase.halted)
    count += voters.contains(followers_.at(peer).profile.store);
  const auto is_majority = [](const auto& one) { return 2 * one.second > one.first.size(); };
  if (!phase.holders.empty() || !std::ranges::all_of(phase.halted, is_majority)) return;
  phase.outcome.ceiling = phase.ceiling;
  if (phase.ends_an_epoch) conclude(phase);
}

void Coordinator::conclude(Halting& phase) {
  const CheckpointId last = record_ ? record_->checkpoint : CheckpointId();
  const auto is_archived = [&] {
    return std::ranges::count(job_.archived, last.point(), &CheckpointId::point) > 0;
  };
  if (!phase.salvage && phase.outcome.stopped && !job_.archive.empty() && has_latest_record() &&
      !last.is_start() && !is_archived()) {
    std::set<Peer> machines;
    for (const auto& [peer, follower] : followers_) machines.insert(peer);
    phase.salvage.emplace(messenger_,
                          ArchiveRequest{job_.archive, job_.tiles, last, archiving_.proven},
                          std::move(machines));
    phase.waited = 0;
  }
  if (phase.salvage) {
    // If all machines are idle for so long, a message was lost.
    if (!phase.salvage->is_over() && phase.waited < ticks::silence) return;
    if (phase.salvage->is_whole()) job_.archived.push_back(last);
  }
  // A ceiling names only an iteration, so it would vouch for an earlier save within that.
  if (last.interim > 0 && !is_archived() &&
      (last.iteration == 0 || job_.archived_at(last.iteration)))
    phase.outcome.ceiling.reset();
  announce(std::move(phase.outcome));
}

/// If clients know of a later epoch or save, that may have had other voters.
bool Coordinator::has_latest_record() const {
  const Witness& known = clients_.witnessed();
  return record_ && record_->epoch >= accepted_by_client_ && record_->epoch.number >= known.epoch &&
         (record_->generation > known.generation || record_->checkpoint.point() >= known.point());
}

/// Whether no epoch can begin now without a client. A machine with an erased disk has no say.
bool Coordinator::confirms_stop(const Halting& phase) const {
  if (ceiling_ || clients_.generation() == 0) return true;
  const auto is_half = [](const auto& one) { return 2 * one.second >= one.first.size(); };
  return has_latest_record() && !phase.halted.empty() && std::ranges::all_of(phase.halted, is_half);
}

/// If too few have halted, the job has not finished or stopped. Any other end stands, since nothing
/// is expected of its outputs.
void Coordinator::tick(Halting& phase) {
  if (phase.salvage) {
    ++phase.waited;
    return conclude(phase);
  }
  if (!phase.unanswered.empty() && ++phase.waited < ticks::silence) return;
  if (phase.outcome.stopped && !confirms_stop(phase)) {
    // A job that is paused has waited for the others already.
    if (!pause_ && now_ - *stopping_since_ < ticks::confirmation) return prepare_anew();
    const bool none_is_missing =
        muster_.epoch >= (record_ ? record_->epoch.number : 1) && phase.answers == muster_;
    phase.outcome.message =
        (none_is_missing
             ? fmt::format("{}. Any such", kForgetfulStop)
             : fmt::format("{}: too few of its machines have confirmed the stop, and any that are "
                           "out of reach",
                           kUnconfirmedStop)) +
        " may still run; the same command resumes it";
  }
  if (phase.outcome.status != ExitStatus::done) return conclude(phase);
  clients_.tell({Event::Kind::failed, iteration_, "a machine was lost as the job finished"});
  prepare_anew();
}

/// Whether other machines could not go on from the archive without the user's consent.
bool Coordinator::needs_these_disks(const Outcome& outcome) const {
  const job::Point saved = clients_.witnessed().point();
  if (job_.archive.empty() || saved == job::Point()) return false;
  const std::int64_t last = outcome.ceiling.value_or(ceiling_ ? ceiling_->iteration : 0);
  return std::ranges::none_of(job_.archived, [&](const CheckpointId& one) {
    return one.iteration == last && one.point() >= saved;
  });
}

void Coordinator::announce(Outcome outcome) {
  if (outcome.stopped && needs_these_disks(outcome)) outcome.message += kKeepMachines;
  clients_.broadcast(End{outcome});
  phase_ = Ending{std::move(outcome)};
  if (ending()->outcome.stopped && clients_.empty()) dismiss();
}

void Coordinator::tick(Ending& phase) {
  const Ticks limit =
      phase.outcome.status == ExitStatus::try_later ? 0 : job_.pause_limit_s * ticks::second;
  if (++phase.lingered >= std::max<Ticks>(limit, ticks::linger)) dismiss();
}

bool Coordinator::has_last_word() const {
  const auto* phase = std::get_if<Ending>(&phase_);
  if (!phase || phase->outcome.heard) return false;
  return phase->outcome.is_final() && (phase->dismissed || phase->lingered >= ticks::second);
}

LastWord Coordinator::last_word() const {
  LastWord word{std::get<Ending>(phase_).outcome, clients_.kept_lines()};
  std::string& message = word.outcome.message;
  if (!last_caveat_.empty())
    message += (message.empty() || message.ends_with('\n') ? "" : "\n") + last_caveat_;
  return word;
}

void Coordinator::dismiss() {
  ending()->dismissed = true;
  End end{ending()->outcome, true};
  end.outcome.summary = {.has_pieces = end.outcome.summary.has_pieces,
                         .closing_lines = end.outcome.summary.closing_lines};
  for (const auto& [peer, follower] : followers_) stoppers_.insert(peer);
  for (const Peer& peer : stoppers_) messenger_.send(peer, end);
}

}  // namespace tessel::protocol
