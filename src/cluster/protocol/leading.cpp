// A coordinator during an epoch: its leader leads the saves, and it watches for the end.
#include <fmt/format.h>

#include <algorithm>

#include "base/overloaded.h"
#include "cluster/protocol/coordinator.h"
#include "cluster/protocol/timing.h"

namespace tessel::protocol {

void Coordinator::lead(Choice choice) {
  const std::int64_t from = choice.record.checkpoint.iteration;
  iteration_ = std::min(iteration_, from);
  had_caveat_ = !choice.caveat.empty();
  if (had_caveat_) clients_.tell({Event::Kind::notice, 0, last_caveat_ = choice.caveat});
  if (choice.roster.processes < job_.processes) {
    clients_.tell({Event::Kind::notice, from,
                   fmt::format("no spare is left, so the job goes on with {} of its {} processes "
                               "until machines return",
                               choice.roster.processes, job_.processes)});
  }
  if (last_caveat_.empty()) warn_of_earlier_copies(choice);
  // A job that cannot recover could not leave a network that fails.
  const auto profile_of = [&](const Peer& peer) -> const NodeProfile& {
    return followers_.at(peer).profile;
  };
  if (const std::string news = job_.saves ? network_.apply(choice, profile_of) : ""; !news.empty())
    clients_.tell({Event::Kind::notice, 0, news});
  // If that one proves to be damaged, the consent covers it too.
  if (consent_.named) consent_.named = std::max(*consent_.named, from);
  const job::Point origin = choice.record.checkpoint.point();
  furthest_saved_ = consent_.given ? origin : std::max(furthest_saved_, origin);
  if (job_.has_archived(choice.record.checkpoint)) archiving_.proven = choice.record.checkpoint;
  if (archiving_.proven.is_start() && !job_.archived.empty())
    archiving_.proven = std::ranges::max(job_.archived);
  // Nobody knows how long an earlier run had gone without archiving.
  if (occasion_ <= Occasion::restart && from > 0 && !job_.archived_at(from))
    archiving_.age = job_.archive_period_s * ticks::second;
  record_ = choice.record;
  job_.changes = choice.changes;
  arrivals_.expected = 0;
  term_ = epoch_.number + 2;  // Above any that a node of this epoch can stand with.
  Muster muster{epoch_.number};
  for (const auto& [number, seat] : choice.roster.seats)
    muster.add(followers_.at(seat.peer).profile);
  messenger_.route(choice.roster);
  phase_.emplace<Leading>(messenger_, clients_, job_, archiving_, pacer_, std::move(choice), now_)
      .muster = muster;
  heartbeat();
}

/// An earlier coordinator's warning may have reached no client, but the disks still show its cause.
void Coordinator::warn_of_earlier_copies(const Choice& choice) {
  std::map<TileRun, std::multiset<std::string>> domains;
  for (const CopySource& source : choice.sources)
    domains[source.tiles].insert(followers_.at(source.peer).profile.domain);
  for (const auto& [tiles, names] : domains) {
    const std::string& name = *names.begin();
    const auto is_elsewhere = [&](const auto& one) { return one.second.profile.domain != name; };
    if (name.empty() || names.size() < 2 || *names.rbegin() != name ||
        std::ranges::none_of(followers_, is_elsewhere))
      continue;
    last_caveat_ = fmt::format(
        "iteration {} was saved with both copies of some tiles in the failure domain {}",
        choice.record.checkpoint.iteration, name);
    return clients_.tell({Event::Kind::notice, 0, last_caveat_});
  }
}

void Coordinator::hear(Leading& phase, const Peer& peer, Message message) {
  match(
      message,
      [&](HeartbeatReply& reply) {
        if (reply.epoch == epoch_) note_iteration(phase, reply.iteration);
      },
      [&](Report& report) {
        phase.stalled_for = 0;
        phase.leader.hear(peer, std::move(report));
        note_progress(phase);
      },
      [&](Finished& finished) {
        if (finished.epoch != epoch_) return;
        phase.leader.announce_computing();
        finish({.summary = std::move(finished.summary)});
      },
      [&](Fault& fault) { handle(phase, followers_.at(peer), fault); }, [](auto&) {});
}

void Coordinator::tick(Leading& phase) {
  // A client whose disk is slow falls silent while it syncs its vote, and would do so again.
  const bool awaits_client = phase.leader.awaits_client();
  if (awaits_client && clients_.empty() && now_ - phase.since >= ticks::vote) return prepare_anew();
  if (phase.crash) {
    phase.crash->idle_for += are_all_idle(phase);
    return fail_if_crashed(phase);
  }
  phase.leader.tick(reached_by_all(phase), phase.stopping && have_disks_worked(phase));
  // However long the last save takes, time must be left to have the stop confirmed.
  if (stopping_since_) stopping_since_ = std::max(*stopping_since_, now_ - ticks::last_save);
  record_ = phase.leader.record();
  note_progress(phase);
  if (leading() && phase.ailment) return fail_if_copies_are_kept(phase);
  if (leading() && !awaits_client) watch_for_stall(phase);
  if (leading() && now_ % ticks::second == 0) watch_for_hangs(phase);
  if (leading() && now_ % ticks::reckoning == 0) watch_for_a_sleeper(phase);
  if (leading() && now_ % ticks::reckoning == 0) keep_accounts(phase);
  if (leading()) watch_spares(phase);
}

void Coordinator::note_iteration(Leading& phase, std::int64_t reached) {
  if (reached <= std::max(iteration_, phase.leader.origin().iteration)) return;
  iteration_ = reached;
  if (!phase.start_took) {
    last_start_took_ = phase.start_took = now_ - phase.since;
    accounts_.note_restart(double(*phase.start_took) / ticks::second);
  }
  phase.stalled_for = 0;
}

void Coordinator::note_progress(Leading& phase) {
  if (phase.leader.computing()) {
    accounts_.note_computing();
    occasion_ = Occasion::recovery;
    consent_ = {};
    pause_.reset();
  }
  const job::Point point = phase.leader.saved().value_or(0);
  const std::int64_t saved = point.iteration;
  note_iteration(phase, saved);  // The news of a save may outrun that of its iteration.
  iteration_ = std::max(iteration_, saved);
  if (point > furthest_saved_) {
    furthest_saved_ = point;
    paused_for_ = 0;
    deafness_ = {};
    if (crash_loops_.note_save(point)) forget_failures(phase.leader);
  }
  if (const CheckpointId& last = archiving_.proven;
      last.epoch == epoch_ && !job_.has_archived(last)) {
    // The archive has made room by removing all but the one before.
    if (job_.archived.size() > 1) job_.archived = {std::ranges::max(job_.archived)};
    job_.archived.push_back(last);
  }
  if (phase.leader.stopped()) return stop();
  if (phase.leader.at_rest() && !phase.ailment) return prepare_anew();
  if (has_change_to_place()) phase.leader.bring_to_rest();
  if (phase.leader.computing()) admit_newcomers(phase);
}

void Coordinator::forget_failures(const Leader& leader) {
  for (auto& [peer, follower] : followers_) {
    follower.troubles = 0;
    if (leader.is_holder(peer) && leader.saved() > leader.origin().point()) follower.suspicion = 0;
  }
}

std::int64_t Coordinator::reached_by_all(const Leading& phase) const {
  const Roster& roster = phase.leader.roster();
  std::int64_t least = INT64_MAX;
  for (const auto& [number, seat] : roster.seats) {
    if (roster.ranks_of(number).size() == 0) continue;
    const HeartbeatReply& reply = followers_.at(seat.peer).reply;
    least = std::min(least, reply.epoch == epoch_ ? reply.iteration : 0);
  }
  return least;
}

/// Since it was last asked. A machine that has not measured itself yet is taken to be at work.
bool Coordinator::have_disks_worked(Leading& phase) const {
  double written = 0;
  for (const auto& [peer, follower] : followers_) {
    if (!phase.leader.is_holder(peer)) continue;
    const HeartbeatReply& reply = follower.reply;
    if (reply.epoch != epoch_ || !reply.health || reply.health->disk_busy > 0) return true;
    written += reply.health->written_bytes;
  }
  return std::exchange(phase.written_bytes, written) != written;
}

bool Coordinator::are_all_idle(const Leading& phase) const {
  const Roster& roster = phase.leader.roster();
  return std::ranges::all_of(roster.seats, [&](const auto& seat) {
    if (!phase.leader.has_seat(seat.second.peer)) return true;
    const HeartbeatReply& reply = followers_.at(seat.second.peer).reply;
    return reply.epoch != epoch_ || reply.idle ||
           (!phase.leader.is_holder(seat.second.peer) && !phase.leader.awaits_spares());
  });
}

/// A long kernel or a slow disk keeps some machine busy. If all are idle, each is waiting for
/// another, and some message between them is not getting through.
void Coordinator::watch_for_stall(Leading& phase) {
  const Roster& roster = phase.leader.roster();
  phase.stalled_for = are_all_idle(phase) ? phase.stalled_for + 1 : 0;
  // The limit grows, in case the network is merely slow.
  int limit = ticks::stall << std::min(crash_loops_.count(Fault::Kind::trouble), 5);
  if (phase.stalled_for < limit) return;
  Waits waits;
  for (const auto& [number, seat] : roster.seats) {
    if (roster.ranks_of(number).size() == 0) continue;
    waits.try_emplace(number);
    note_wait(waits, seat.peer, followers_.at(seat.peer).reply.awaited);
  }
  const bool blames_machines = !network_.takes_the_blame();
  if (blames_machines) suspect(waits);
  fail(Fault::Kind::trouble,
       fmt::format("all workers waited for one another for {} s although their machines answer, so "
                   "the network that carries their data may be down",
                   limit / ticks::second));
  if (!blames_machines) return;
  resign_if_deaf();
  ++deafness_.signs;
}

void Coordinator::note_wait(Waits& waits, const Peer& waiter, const std::vector<int>& ranks) const {
  const int seat = leader()->seat_of(waiter);
  for (int rank : ranks) {
    if (rank < 0 || rank >= leader()->roster().processes) continue;
    if (int owner = leader()->roster().seat_with(rank); owner != seat) waits[seat].insert(owner);
  }
}

/// Nodes cannot test the workers' network. But suspicion adds up, so if the wrong machine is made a
/// spare, the right one is after the next failure.
void Coordinator::suspect(const Waits& waits) {
  for (auto [seat, weight] : suspects(waits)) {
    followers_.at(leader()->roster().seats.at(seat).peer).suspicion += weight;
  }
}

/// A spare keeps the suspicion that made it one, however long ago that was.
void Coordinator::suspect_most(Follower& suspect) {
  for (const auto& [peer, other] : followers_) {
    if (&other != &suspect)
      suspect.suspicion = std::max(suspect.suspicion, other.suspicion + other.troubles);
  }
  ++suspect.suspicion;
}

void Coordinator::handle(Leading& phase, Follower& follower, const Fault& fault) {
  const Leader& leader = phase.leader;
  const Peer& peer = follower.profile.peer;
  std::string what = fault.describe(follower.profile.name);
  if (fault.kind == Fault::Kind::disk && leader.computing() && leader.has_seat(peer)) {
    if (!leader.is_holder(peer) && lose_spare(phase, peer, what)) return;
    if (!phase.ailment) phase.ailment = {what, now_};
    return;
  }
  if (!leader.is_holder(peer)) return lose(phase, peer, what);
  note_iteration(phase, fault.iteration);

  if (fault.kind == Fault::Kind::bug) {
    const bool is_first = !phase.crash;
    if (is_first || fault.after_line < phase.crash->after_line)
      phase.crash = {what, fault.after_line};
    // Bad memory crashes workers too. Only a crash that follows the ranks to a spare is the job's.
    if (is_first) suspect_most(follower);
    if (is_first) heartbeat();  // Before any machine takes the echo for trouble of its own.
    return fail_if_crashed(phase);
  }
  if (phase.crash && fault.kind == Fault::Kind::trouble) return;  // That is its echo.
  if (fault.kind == Fault::Kind::mistake || fault.kind == Fault::Kind::refusal) {
    bool mistake = fault.kind == Fault::Kind::mistake;
    return finish({mistake ? ExitStatus::mistake : ExitStatus::try_later, fault.text});
  }
  if (fault.kind == Fault::Kind::trouble) {
    // Perhaps it is the machine that is broken, or one that it needed, and a spare would do better.
    // See also `suspicion_of`.
    constexpr int kMostTroubles = 3;
    if (++follower.troubles >= kMostTroubles) follower.unfit = what;
    Waits waits;
    note_wait(waits, peer, fault.awaited);
    suspect(waits);
  }
  if (fault.kind == Fault::Kind::killed) accounts_.charge_kill(follower.profile.name);
  if (fault.kind == Fault::Kind::unreadable) {
    // Whatever this epoch has saved of it again is no better.
    damaged_.insert({leader.origin(), CheckpointId::at(epoch_, leader.origin().point())});
  }
  if (fault.kind == Fault::Kind::unreachable && leader.is_holder(fault.other)) {
    Follower& accused = followers_.at(fault.other);
    if (accused.silence >= ticks::recent) return drop(fault.other, "stopped answering");
    if (network_.takes_the_blame()) return fail(fault.kind, what);
    for (const Follower* end : {&follower, &accused})
      name_if_lossy(*end, "One of its links has now failed");
    what = cut_between(follower, accused);
  }
  fail(fault.kind, what);
}

/// Rank 0 may be far behind the worker that crashed. But it may also wait for that one for ever.
void Coordinator::fail_if_crashed(Leading& phase) {
  const Crash& crash = *phase.crash;
  if (clients_.printed_lines() > crash.after_line || crash.idle_for >= ticks::silence ||
      phase.stopping)
    fail(Fault::Kind::bug, std::string(crash.what));
}

/// Whatever has struck one disk, such as a cleaner of old files, may have struck its partner's. The
/// workers and their nodes' open files are then all that is left of some tiles, and the end of the
/// epoch would take both. So the workers wait at their gate until a node has written its copies
/// anew. tests/model/erasures.pml checks this rule.
void Coordinator::fail_if_copies_are_kept(Leading& phase) {
  Ailment& ailment = *phase.ailment;
  if (now_ - ailment.since < ticks::look_at_copies + 2 * ticks::heartbeat) return;
  const Roster& roster = phase.leader.roster();
  const auto lacks = [&](int seat) {
    const Follower& holder = followers_.at(roster.seats.at(seat).peer);
    return holder.reply.lacks_copies || holder.silence >= ticks::recent;
  };
  for (int seat = 0; seat < roster.holders; ++seat) {
    const int partner = phase.leader.partner_of(seat);
    if (roster.tiles_of(seat).empty() || !lacks(seat) || !lacks(partner)) continue;
    if (std::exchange(ailment.is_told, true)) return;
    return clients_.tell(
        {Event::Kind::notice, iteration_,
         fmt::format("{}. Machines {} and {} have both lost their copies, so the job waits, with "
                     "its workers alive, until the scratch of one can be written",
                     ailment.what, roster.seats.at(seat).name, roster.seats.at(partner).name)});
  }
  fail(Fault::Kind::disk, std::string(ailment.what));
}

/// Leaves one of the two out of the next epoch: the one more often at the end of a broken link.
std::string Coordinator::cut_between(Follower& accuser, Follower& accused) {
  std::string what =
      fmt::format("machine {} cannot reach machine {}", accuser.profile.name, accused.profile.name);
  Follower& left_out = ++accuser.blame > ++accused.blame ? accuser : accused;
  left_out.unfit = what;
  left_out.pardonable = left_out.blame == 1;  // It may be only an old connection that timed out.
  return what;
}

void Coordinator::lose(Leading& phase, const Peer& peer, const std::string& what) {
  phase.followers_changed = true;
  if (!phase.leader.has_seat(peer)) return;
  if (phase.leader.is_holder(peer) || !lose_spare(phase, peer, what)) end_epoch(what);
}

/// False if the epoch can save nothing more without its vote.
bool Coordinator::lose_spare(Leading& phase, const Peer& peer, const std::string& what) {
  phase.followers_changed = true;
  if (!phase.leader.lose(peer)) return false;
  clients_.tell({Event::Kind::notice, iteration_, what + "; it was a spare, so the job goes on"});
  return true;
}

void Coordinator::fail(Fault::Kind kind, const std::string& what) {
  CrashLoopDetector::Verdict verdict = crash_loops_.add(kind, iteration_);
  if (verdict == CrashLoopDetector::Verdict::give_up || (!job_.saves && kind == Fault::Kind::bug)) {
    clients_.tell({Event::Kind::failed, iteration_, what});
    return finish(job_.saves ? crash_loops_.diagnose(kind, what, clients_.saved())
                             : Outcome{ExitStatus::bug, what});
  }
  end_epoch(what);
  if (verdict != CrashLoopDetector::Verdict::pause || !preparing()) return;
  preparing()->resting = true;
  if (!pause_) pause(what);
}

void Coordinator::end_epoch(const std::string& what) {
  for (auto& [peer, follower] : followers_) {
    follower.pardonable |=
        !follower.unfit.empty() && leader()->computing() && !leader()->has_seat(peer);
  }
  // An attempt to leave a pause that fails is no news.
  if (!pause_) clients_.tell({Event::Kind::failed, iteration_, what});
  occasion_ = Occasion::recovery;
  pacer_.note_failure(double(now_) / ticks::second);
  if (job_.saves) return prepare_anew();
  phase_ = Preparing{};
  if (stopping_since_) return stop();
  finish({.status = ExitStatus::try_later,
          .message = what + ". Checkpoints are off, so the job must be run again from the start"});
}

}  // namespace tessel::protocol
