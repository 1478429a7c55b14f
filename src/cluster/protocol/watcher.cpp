#include "cluster/protocol/watcher.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/job/kinship.h"
#include "base/overloaded.h"
#include "cluster/protocol/timing.h"
#include "cluster/protocol/tuning.h"

namespace tessel::protocol {
namespace {

constexpr char kNobodyAnswers[] =
    "none of the job's machines answers; start them with `tessel node --join`";

}  // namespace

Watcher::Watcher(Messenger& messenger, ClientDisk& client_disk, JobTerms job, const Memory& memory,
                 Told told, Consent consent, Handlers handlers)
    : messenger_(messenger),
      job_(std::move(job)),
      handlers_(std::move(handlers)),
      client_disk_(client_disk),
      diary_(client_disk, memory),
      next_line_(told.logged_lines),
      logged_lines_(told.logged_lines),
      told_saved_(std::min(told.saved, memory.witnessed.iteration)),
      frontier_(told.frontier.after({.lines = told.logged_lines})),
      replaced_(std::move(told.replaced)),
      consent_(consent),
      look_{.is_wanted = !job_.archive.empty()} {}

void Watcher::receive(const Peer& from, Message message) {
  if (ending_) {
    const auto* end = std::get_if<End>(&message);
    if (!end || !end->dismissal) return;
    if (from == followed_.coordinator && end->outcome.heard) handlers_.on_dismissal(end->outcome);
    return lost(from);
  }
  match(
      message, [&](const FindCoordinator& seek) { introduce(from, seek); },
      [&](const StatusRequest&) {
        messenger_.send(from, Redirect{followed_.coordinator, true});
      },
      [&](const Invitation& invitation) { answer(from, invitation); },
      [&](const Redirect& hint) {
        has_met_job_ |= hint.has_job && !hint.from_client;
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
  if (seek.stop && replaced_.contains(seek.stop->client) &&
      !diary_.latest().is_past(seek.stop->outcome))
    stop();
  if (followed_.coordinator.empty()) {
    if (look_.is_under_way && !look_.is_known && look_.age < ticks::recent) return;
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
  is_appointing_ = true;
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
  patience_.note(invitation.is_crowded);
  has_followed_ = has_met_job_ = true;
  silence_ = 0;
  alone_for_ = 0;
  heed_notes();
  attach();
  note_succession(from);
}

/// A job that keeps changing its coordinator, and saves nothing more, is as good as paused.
void Watcher::note_succession(const Peer& coordinator) {
  constexpr int kMostInVain = 8;
  constexpr char kReason[] =
      "the job keeps changing its coordinator, and gets no further. The network may be losing "
      "large packets; check the MTU";
  Successions& all = successions_;
  if (std::exchange(all.last, coordinator) == coordinator || all.since_last < ticks::silence)
    return;
  const std::int64_t saved = diary_.latest().witnessed.iteration;
  if (saved != all.saved || all.since_last > ticks::settled) all = {coordinator, saved};
  const std::int64_t lasted = std::exchange(all.since_last, 0);
  if (++all.count == kMostInVain) tell({Event::Kind::paused, 0, kReason});
  if (all.count > kMostInVain) all.paused_for += lasted;
  if (all.paused_for <= job_.pause_limit_s * ticks::second) return;
  stop();
  end({ExitStatus::try_later,
       fmt::format("the job was paused for more than {} s: {}", job_.pause_limit_s, kReason),
       true});
}

/// The job may have saved while this client was out of touch. Once the user has agreed to give its
/// machines up, what they go on saving counts for nothing.
bool Watcher::heed_notes() try {
  if (!consent_.given) diary_.latest().include(client_disk_.notes());
  return true;
} catch (const WorldError& error) {
  warn(fmt::format("{}. Until that is mended the job cannot begin", error.what()));
  return false;
}

void Watcher::put_off_changes() {
  for (job::Change& change : job_.changes)
    if (!change.is_placed) change.place = frontier_.after({beyond_writes_, next_line_});
}

void Watcher::attach() {
  attaching_ = true;
  is_appointing_ = false;
  put_off_changes();
  messenger_.send(followed_.coordinator,
                  Attach{diary_.latest(), logged_lines_,
                         look_.is_wanted || look_.is_under_way ? Consent{} : consent_,
                         look_.is_known ? std::optional(job_.archived) : std::nullopt,
                         ++attachments_, job_.reception, job_.changes, job_.may_shrink});
  if (stopping_for_) messenger_.send(followed_.coordinator, Stop{});
}

void Watcher::add_change(job::Change change) {
  job_.changes.push_back(std::move(change));
  if (!ending_ && !is_appointing_ && has_coordinator()) attach();
}

void Watcher::recall(const job::Changes& made) {
  // The workers have judged it by its iteration, but only a client knows what has been shown.
  const job::Kinship kinship = job::kinship(made, /*iteration=*/0, job_.changes, frontier_);
  if (kinship == job::Kinship::own) return;
  if (kinship == job::Kinship::foreign) {
    refusal_ = fmt::format(
        "the job cannot resume, because its checkpoint has a change to the tunables after "
        "iteration {}, "
        "and its log or its outputs go on from there without that. Restore its directory and its "
        "scratch from one backup",
        made[job::count_alike(made, job_.changes)].place.iterations);
    return stop();
  }
  std::optional<job::Changes> mended = handlers_.on_recalled(made);
  if (!mended) return;
  job_.changes = std::move(*mended);
  attach();
}

void Watcher::accept_older() {
  if (!at_stake_ || ending_) return;
  consent_ = {true, at_stake_};
  look_.is_wanted = !job_.archive.empty();
  if (!followed_.coordinator.empty()) attach();
}

void Watcher::allow_resize() {
  if (std::exchange(job_.may_shrink, true)) return;
  if (!ending_ && !is_appointing_ && has_coordinator()) attach();
}

void Watcher::look_at_archive() {
  ++look_.age;
  const auto explain = [this](const std::string& trouble) {
    if (!consent_.given) return warn("the archive cannot be read: " + trouble);
    warn(
        fmt::format("nothing is given up while the archive cannot be read: {}. To give up the "
                    "archive too, stop the job and run it with another --archive",
                    trouble));
  };
  if (look_.is_under_way && look_.age >= ticks::before_unsure_pause)
    explain(job_.archive + " does not answer");
  if (!look_.is_wanted || look_.is_under_way || look_.age < 0) return;
  look_ = {.is_known = look_.is_known, .is_under_way = true};
  client_disk_.list_archive([this, explain](std::vector<CheckpointId> archived, std::string error) {
    look_.is_under_way = false;
    if (ending_) return;
    if (!error.empty()) {
      look_.is_wanted = true;
      look_.age = -ticks::retry;
      return explain(error);
    }
    const bool is_news = !std::exchange(look_.is_known, true) || archived != job_.archived;
    job_.archived = std::move(archived);
    if ((is_news || consent_.given) && has_followed_ && !followed_.coordinator.empty()) attach();
  });
}

void Watcher::hear(Message message) {
  if (auto* attached = std::get_if<Attached>(&message)) {
    attaching_ &= attached->serial != attachments_;
    inputs_heard_ = 0;
  }
  if (attaching_) return;
  silence_ = 0;
  match(
      message, [&](const Heartbeat& heartbeat) { hear(heartbeat); },
      [&](const Event& event) {
        std::uint64_t& last = last_serials_[followed_.coordinator];
        if (event.serial != 0 && event.serial <= last) return;
        last = std::max(last, event.serial);
        pass_on(event);
      },
      [&](PrintedLines& lines) {
        if (!lines.recalled.empty()) return recall(lines.recalled);
        inputs_heard_ += lines.inputs.size();
        if (inputs_heard_ < lines.inputs_told) return attach();  // A message was lost.
        pass_on(std::move(lines));
      },
      [&](const RequestVote& request) { vote(request); },
      [&](const End& what) {
        if (!what.dismissal && what.outcome.saved.generation >= generation()) end(what.outcome);
      },
      [](const auto&) {});
}

void Watcher::hear(const Heartbeat& heartbeat) {
  followed_ = heartbeat.claim;
  patience_.note(heartbeat.is_crowded);
  has_worked_ |= heartbeat.claim.working;
  followers_ = heartbeat.followers;
  is_job_stopping_ = heartbeat.is_stopping;
  if (Muster& muster = diary_.latest().muster;
      heartbeat.muster.epoch > muster.epoch && heartbeat.claim.generation >= generation())
    muster = heartbeat.muster;
  if (heartbeat.computing) {
    consent_ = {};
    at_stake_.reset();
    diary_.latest().note_running(heartbeat.claim.term);
  }
  if (pause_reason_ == kNobodyAnswers && heartbeat.claim.working) {
    pause_reason_.clear();
    tell({Event::Kind::notice, 0, "the job's machines answer again"});
  }
  messenger_.send(followed_.coordinator, Logged{logged_lines_});
  if (heartbeat.claim.working)
    handlers_.on_progress(heartbeat.iteration, diary_.synced().witnessed.iteration);
}

void Watcher::vote(const RequestVote& request) {
  if (!request.adopted && !heed_notes()) return;  // It is asked again.
  if (request.adopted && request.epoch >= diary_.latest().vote.promised &&
      request.generation >= generation()) {
    put_off_changes();
    if (contradicts(request.changes, job_.changes)) return attach();
    pass_on(PrintedLines{.changes = request.changes});
    if (refusal_) return;
  }
  Memory& memory = diary_.latest();
  memory.vote.promised = std::max(memory.vote.promised, request.epoch);
  if (request.adopted && request.epoch == memory.vote.promised &&
      request.generation >= generation() && request.epoch != memory.vote.accepted) {
    memory.vote.accepted = request.epoch;
    has_accepted_ = true;
    memory.ceiling.reset();
    // An origin beyond the last save was found on some disk, and is not saved yet.
    memory.witnessed.include(
        {std::min(memory.witnessed.iteration, request.origin), 0, request.generation});
    told_saved_ = std::min(told_saved_, memory.witnessed.iteration);
  }
  diary_.once_synced(
      [this, asker = followed_.coordinator, memory] { messenger_.send(asker, memory); });
}

void Watcher::witness(const Witness& saved) {
  Memory& memory = diary_.latest();
  const std::int64_t known = memory.witnessed.iteration;
  memory.witnessed.include(saved);
  memory.note_running(memory.witnessed.epoch);
  // What an earlier client left untold may be about to be given up. Or it may be far behind, if the
  // job's directory is an old one, and only machines that are at work would know.
  if (memory.witnessed.iteration > known || (followed_.working && !consent_.given)) tell_saved();
}

void Watcher::tell_saved() {
  const std::int64_t before = std::exchange(told_saved_, diary_.latest().witnessed.iteration);
  if (told_saved_ > before) tell({Event::Kind::saved, told_saved_});
}

void Watcher::tell(Event event) {
  const bool can_wait = event.kind == Event::Kind::saved;
  Diary::Action action = [this, event = std::move(event)] {
    if (!ending_ || ending_->stage != Ending::Stage::over) handlers_.on_event(event);
  };
  if (can_wait) return diary_.once_synced_within_a_tick(std::move(action));
  diary_.once_synced(std::move(action));
}

/// For the client's own troubles, which rest on nothing.
void Watcher::warn(const std::string& text) {
  if (notices_.insert(text).second) handlers_.on_event({Event::Kind::notice, 0, text});
}

/// Drops what a new coordinator, or one that was attached to again, repeats.
void Watcher::pass_on(Event event) {
  witness(event.saved);
  switch (event.kind) {
    case Event::Kind::started:
      tell_failures();
      at_stake_.reset();
      consent_ = {};
      pause_reason_.clear();
      if (!std::exchange(awaits_start_, false)) return;
      break;
    case Event::Kind::saved:
      if (!event.is_interim || event.iteration != told_saved_) return;
      break;
    case Event::Kind::paused:
      tell_failures();
      at_stake_ = event.at_stake;
      if (std::exchange(pause_reason_, event.text) == event.text) return;
      look_.is_wanted = !job_.archive.empty();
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
  tell(std::move(event));
}

void Watcher::tell_failures() {
  if (!failures_.empty() && !consent_.given) tell_saved();
  for (Event& failure : std::exchange(failures_, {})) {
    failure.iteration = std::max(failure.iteration, diary_.latest().witnessed.iteration);
    pause_reason_.clear();  // So that a pause which outlasts the failure is told again.
    tell(std::move(failure));
  }
}

void Watcher::pass_on(const job::Changes& changes) {
  for (std::size_t i = 0; i < std::min(changes.size(), job_.changes.size()) && !refusal_; ++i) {
    job::Change& own = job_.changes[i];
    const job::Change& heard = changes[i];
    const bool is_news =
        own.is_placed ? heard.applied && !own.applied && heard.place == own.place : heard.is_placed;
    if (!is_news || heard.values != own.values) continue;
    refusal_ = handlers_.on_change(i, heard);
    own = heard;
  }
}

void Watcher::pass_on(PrintedLines lines) {
  pass_on(lines.changes);
  if (!refusal_ && !lines.inputs.empty()) refusal_ = handlers_.on_inputs(lines.inputs);
  note_repeated(lines);
  if (refusal_) return stop();
  if (!lines.outputs.empty()) handlers_.on_outputs(lines.outputs);
  if (lines.held) diary_.once_synced([this, held = *lines.held] { handlers_.on_held(held); });
  for (const job::Output& write : lines.outputs)
    beyond_writes_ = std::max(beyond_writes_, write.iteration + 1);
  std::int64_t end = lines.first + std::ssize(lines.lines);
  if (end <= next_line_) return;
  if (const std::int64_t missing = lines.first - next_line_; missing > 0) {
    diary_.latest().missing_lines += missing;
    if (handlers_.on_lost_lines) handlers_.on_lost_lines(missing);
  }
  std::int64_t repeated = std::max<std::int64_t>(next_line_ - lines.first, 0);
  lines.lines.erase(lines.lines.begin(), lines.lines.begin() + repeated);
  next_line_ = end;
  replay_ = {};
  handlers_.on_lines(lines.lines);
}

void Watcher::note_repeated(const PrintedLines& lines) {
  const std::int64_t count = std::min(std::ssize(lines.lines), next_line_ - lines.first);
  if (count <= 0) return;
  std::vector<std::string>& known = replay_.lines;
  if (lines.first < replay_.first || lines.first > replay_.first + std::ssize(known))
    replay_.first = lines.first;
  known.resize(lines.first - replay_.first);
  known.insert(known.end(), lines.lines.begin(), lines.lines.begin() + count);
  if (lines.first + count == next_line_) compare_replay();
}

void Watcher::compare_replay() {
  const PrintedLines replay = std::exchange(replay_, {});
  if (!refusal_ && !replay.lines.empty() && diary_.latest().missing_lines == 0)
    refusal_ = handlers_.on_replayed(replay.first, replay.lines);
}

void Watcher::lost(const Peer& peer) {
  if (peer != followed_.coordinator) return;
  lose_coordinator();
  if (ending_ && ending_->stage == Ending::Stage::answered) leave();
}

void Watcher::lose_coordinator() {
  followed_ = {};
  replay_ = {};
  alone_for_ = 0;
}

void Watcher::stop() {
  if (stopping_for_) return;
  stopping_for_ = 0;
  if (!ending_ && !is_appointing_ && !followed_.coordinator.empty())
    messenger_.send(followed_.coordinator, Stop{});
}

void Watcher::saw_end_mark() {
  if (ending_ || !followed_.coordinator.empty() || alone_for_ < ticks::recent) return;
  end({ExitStatus::try_later, "the job ended while this command was out of touch with it"});
}

bool Watcher::wants_last_word() const {
  return !ending_ &&
         (followed_.coordinator.empty() ? alone_for_ >= ticks::heartbeat : !followed_.working);
}

void Watcher::saw_last_word(LastWord word) {
  if (!wants_last_word() || diary_.latest().is_past(word.outcome)) return;
  // A client that has had no part in a run was started to resume the job, and not to hear of a
  // stop.
  const bool has_had_part = has_accepted_ || (has_worked_ && !awaits_start_) || stopping_for_;
  if (word.outcome.stopped && !has_had_part) return;
  lose_coordinator();
  pass_on(std::move(word.lines));
  // The message of a job that has finished is a warning, which no client may have heard.
  if (word.outcome.status == ExitStatus::done && !word.outcome.message.empty())
    warn(std::exchange(word.outcome.message, {}));
  end(std::move(word.outcome));
}

void Watcher::tick() {
  if (ending_ && ending_->stage == Ending::Stage::over) return;
  diary_.tick();
  if (!diary_.trouble().empty()) {
    warn(diary_.trouble() +
         ". Until that is mended no save is announced, and the job cannot begin or end");
  }
  if (ending_) return tick_ending();
  ++successions_.since_last;
  patience_.tick();
  look_at_archive();
  if (followed_.coordinator.empty()) return tick_alone();
  if (++silence_ >= patience_.silence()) lose_coordinator();
}

void Watcher::tick_alone() {
  hinted_.clear();
  if (alone_for_++ % ticks::call == 0) {
    for (const Peer& peer : messenger_.look_up()) messenger_.send(peer, FindCoordinator{});
  }
  if (stopping_for_ && ++*stopping_for_ >= ticks::recent) {
    if (!has_met_job_)
      return end({ExitStatus::try_later,
                  "stopped before any machine had answered; the same command resumes the job",
                  true});
    if (alone_for_ >= ticks::confirmation) {
      return end(
          {ExitStatus::try_later,
           std::string(kUnconfirmedStop) +
               ": no machine has confirmed the stop, so any that are out of reach may still run; "
               "the same command resumes the job",
           true});
    }
  }
  if (!job_.saves && has_worked_ && alone_for_ >= ticks::recent) {
    tell({Event::Kind::failed, 0, "the coordinator was lost"});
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

void Watcher::end(Outcome outcome) {
  Memory& memory = diary_.latest();
  witness(outcome.saved);
  if (outcome.saved.generation > 0 && !consent_.given) tell_saved();
  memory.note_end(outcome);
  tell_failures();
  if (outcome.status == ExitStatus::done) compare_replay();
  ending_ = Ending{std::move(outcome)};
  if (refusal_) {
    ending_->is_whole = false;
    ending_->outcome = {ExitStatus::try_later, *refusal_, /*stopped=*/true};
  } else if (ending_->outcome.status == ExitStatus::done && memory.missing_lines > 0) {
    ending_->is_whole = false;
    ending_->outcome = {
        ExitStatus::try_later,
        fmt::format("the job has finished and its outputs are complete, but its log lacks {} lines "
                    "that only an earlier copy of its directory had. To get them, run it afresh "
                    "with another --job",
                    memory.missing_lines)};
  }
  diary_.once_synced([this] {
    if (ending_->stage != Ending::Stage::remembering) return;
    ending_->stage = Ending::Stage::recording;
    record_end();
  });
}

void Watcher::record_end() {
  if (handlers_.record_end(ending_->outcome)) answer_end(ending_->is_whole);
}

void Watcher::tick_ending() {
  using enum Ending::Stage;
  Ending& ending = *ending_;
  ++ending.waited;
  if (ending.stage == answered && ending.waited >= ticks::recent) return leave();
  if (ending.waited % ticks::second != 0) return;
  if (ending.stage == recording) record_end();
  const bool fails =
      ending.stage == recording || (ending.stage == remembering && !diary_.trouble().empty());
  const bool is_worth_waiting = ending.outcome.status != ExitStatus::try_later && !stopping_for_ &&
                                ending.waited <= job_.pause_limit_s * ticks::second;
  if (!fails || is_worth_waiting) return;
  if (ending.outcome.status == ExitStatus::done) {
    ending.outcome = {ExitStatus::try_later,
                      "the job has finished, but its log cannot be written; free some space in its "
                      "directory and run the same command again"};
  }
  answer_end(false);
}

/// It stays until the nodes are dismissed, or else its answer might never get out.
void Watcher::answer_end(bool is_recorded) {
  ending_->stage = Ending::Stage::answered;
  ending_->waited = 0;
  if (followed_.coordinator.empty()) return leave();
  messenger_.send(followed_.coordinator, EndHeard{is_recorded});
}

void Watcher::leave() {
  ending_->stage = Ending::Stage::over;
  handlers_.on_end(ending_->outcome);
}

}  // namespace tessel::protocol
