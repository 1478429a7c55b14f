#include "cluster/protocol/machine.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/overloaded.h"
#include "cluster/protocol/timing.h"

namespace tessel::protocol {

Machine::Machine(World world, NodeProfile profile, checkpoint::HardState hard_state,
                 std::optional<UnheardStop> earlier_stop, std::uint32_t tag,
                 std::int64_t patience_s)
    : relays_(world.messenger, profile.peer, std::bind_front(&Machine::take, this)),
      world_{relays_, world.disk, world.crew},
      profile_(std::move(profile)),
      tag_(tag),
      last_named_(StoreId{tag} << 32),
      patience_s_(patience_s),
      member_(world_, profile_.peer, std::move(hard_state)),
      earlier_stop_(std::move(earlier_stop)) {}

const JobTerms* Machine::job() const {
  return member_.job() ? &*member_.job() : handed_job_ ? &*handed_job_ : nullptr;
}

void Machine::receive(const Peer& from, Message message) {
  if (!ended_) relays_.receive(from, std::move(message));
}

void Machine::take(const Peer& from, Message message) {
  if (ended_) return;
  if (auto* order = std::get_if<Order>(&message)) return member_.obey(*order);
  if (auto* locate = std::get_if<Locate>(&message)) return member_.hear(from, *locate);
  if (auto* invitation = std::get_if<Invitation>(&message)) return answer(from, *invitation);
  if (auto* ping = std::get_if<Ping>(&message)) {
    lookout_.hear_from(from);
    ushering_.hear_from(from);
    if (ping->answer) return member_.answered_ping(from);
    return world_.messenger.send(from, Ping{true, ping->sent_ns});
  }
  if (auto* guests = std::get_if<Guests>(&message); guests && guests->nodes.empty())
    return ushering_.take_guest(from);
  if (auto* probe = std::get_if<Probe>(&message)) return lookout_.begin(from, *probe);
  if (auto* news = std::get_if<Unanswered>(&message); news && !coordinator_) {
    if (news->silent != followed_.coordinator || !is_coordinator_overdue()) return;
    lose_coordinator("stopped answering");
    predecessor_->hastily_dropped = news->silent;
    return;
  }
  if (is<Underway>(message)) {
    lookout_.hear_from(from);
    member_.answered_ping(from);
    if (from == followed_.coordinator) silence_ = 0;
  }
  if (auto* appoint = std::get_if<SubmitJob>(&message)) {
    if (!followed_.coordinator.empty()) return redirect(from);
    handed_job_ = appoint->job;
    predecessor_.reset();
    coordinate(std::move(appoint->job), 0);
    return world_.messenger.send(from, coordinator_->invitation());
  }
  if (is<Heartbeat, Prepare, Halt, ArchiveRequest, End>(message)) {
    if (from == followed_.coordinator) return obey(std::move(message));
    if (is<Heartbeat>(message)) redirect(from);
    return;
  }
  if (auto* report = std::get_if<Report>(&message); report && !report->to_root) {
    return member_.hear(from, std::move(*report));
  }

  if (coordinator_) {
    auto* join = std::get_if<Join>(&message);
    if (join && join->profile.store == 0) join->profile.store = ++last_named_;
    coordinator_->receive(from, std::move(message));
    ended_ = coordinator_->ended();
  } else if (auto* hint = std::get_if<Redirect>(&message)) {
    take_hint(from, *hint);
  } else if (is<FindCoordinator, StatusRequest, Stop, Join, HeartbeatReply, Attach, Logged>(
                 message)) {
    if (is<FindCoordinator>(message) && followed_.coordinator.empty()) seekers_.insert(from);
    redirect(from);
  }
}

void Machine::redirect(const Peer& asker) {
  world_.messenger.send(asker,
                        Redirect{.coordinator = is_in_touch() ? followed_.coordinator : Peer(),
                                 .has_job = job() != nullptr});
}

void Machine::answer(const Peer& from, const Invitation& invitation) {
  if (from == profile_.peer) return;
  if (coordinator_) followed_ = coordinator_->claim();
  if (from == followed_.coordinator && joining_) return;
  // Otherwise its own coordinator calls only if it has given this node up.
  if (from == followed_.coordinator || followed_.coordinator.empty() ||
      invitation.claim > followed_ || (is_coordinator_overdue() && is_deputy(from))) {
    patience_.note(invitation.is_crowded);
    return follow(invitation.claim);
  }
  if (coordinator_) {
    world_.messenger.send(from, coordinator_->invitation());
  } else {
    redirect(from);
  }
}

void Machine::follow(const Claim& claim) {
  if (coordinator_ && claim.coordinator != profile_.peer) give_way(claim.coordinator);
  member_.leave();
  followed_ = claim;
  silence_ = 0;
  alone_for_ = 0;
  seekers_.clear();
  ushering_.note_invitation();
  joining_ = true;
  profile_.store = member_.hard_state().store;
  world_.messenger.send(claim.coordinator, Join{profile_, member_.hard_state().promised});
}

void Machine::obey(Message message) {
  silence_ = 0;
  match(
      message, [&](const Heartbeat& heartbeat) { hear(heartbeat); },
      [&](const Prepare& request) { member_.prepare(followed_.coordinator, request); },
      [&](const Halt& halt) { member_.halt(halt); },
      [&](const ArchiveRequest& request) { member_.salvage(followed_.coordinator, request); },
      [&](const End& end) {
        member_.leave();
        ended_ = end.outcome;
        lingering_ = relays_.has_just_relayed() ? ticks::second : 0;
      },
      [](const auto&) {});
}

void Machine::hear(const Heartbeat& heartbeat) {
  followed_ = heartbeat.claim;
  joining_ = false;
  patience_.note(heartbeat.is_crowded);
  company_ = heartbeat.followers;
  client_ = heartbeat.reception.life;
  if (heartbeat.claim.working) last_heartbeat_ = heartbeat;
  if (heartbeat.computing) ushering_.note_computing();
  if (heartbeat.computing) profile_.resigned.reset();
  world_.messenger.send(followed_.coordinator, member_.answer(heartbeat));
  if (stopping_) world_.messenger.send(followed_.coordinator, Stop{});
}

void Machine::take_hint(const Peer& from, const Redirect& hint) {
  if (from == followed_.coordinator && hint.resigns) {
    await_successor({});
  } else if (from == followed_.coordinator) {
    lose_coordinator("gave way");
    until_candidacy_ += ticks::turn;
  }
  const Peer& other = hint.coordinator;
  if (!followed_.coordinator.empty() || other.empty() || other == profile_.peer) return;
  if (hinted_.insert(other).second) world_.messenger.send(other, FindCoordinator{});
}

const std::optional<Outcome>& Machine::ended() const {
  static const std::optional<Outcome> kNotYet;
  return lingering_ > 0 ? kNotYet : ended_;
}

void Machine::lost(const Peer& peer) {
  if (lingering_ > 0 && peer != followed_.coordinator) {
    relays_.lost(peer);
    if (!relays_.has_just_relayed()) lingering_ = 0;
  }
  if (ended_) return;
  const Relays::Batch batch(relays_);
  relays_.lost(peer);
  ushering_.lost(peer);
  if (peer == followed_.coordinator) return lose_coordinator("was lost");
  member_.lost(peer);
  if (!coordinator_) return;
  coordinator_->lost(peer);
  ended_ = coordinator_->ended();
}

bool Machine::is_coordinator_overdue() const {
  const int patience = last_heartbeat_.patience;
  return !coordinator_ && followed_.working && patience > 0 && silence_ >= patience;
}

bool Machine::is_deputy(const Peer& peer) const {
  const Roster& roster = member_.roster();
  const std::optional<int> seat = roster.seat_of(peer);
  return seat && roster.seats.contains(0) && std::ranges::count(roster.deputies(), *seat) > 0;
}

void Machine::ask_lookouts() {
  if (!followed_.working || last_heartbeat_.patience == 0 || !is_deputy(profile_.peer)) return;
  const Roster& roster = member_.roster();
  std::set<Peer> holders, spares;
  for (const int seat : roster.acquaintances_of(member_.seat())) {
    const Peer& peer = roster.seats.at(seat).peer;
    if (peer != profile_.peer && peer != followed_.coordinator)
      (roster.is_spare(seat) ? spares : holders).insert(peer);
  }
  for (const Peer& lookout : holders.empty() ? spares : holders)
    world_.messenger.send(lookout, Probe{followed_.coordinator, last_heartbeat_.patience});
}

/// A large job's coordinator could not answer all its machines.
void Machine::anticipate_probes() {
  const Roster& roster = member_.roster();
  if (member_.iteration() == 0 || last_heartbeat_.patience == 0) return;
  const Seat& own = roster.seats.at(member_.seat());
  for (const int seat : {own.partner, own.ward}) lookout_.anticipate(roster.seats.at(seat).peer);
  if (!coordinator_ && roster.holders <= roster.fan_out) lookout_.anticipate(followed_.coordinator);
}

void Machine::lose_coordinator(const std::string& why) {
  std::optional<int> old = member_.roster().seat_of(followed_.coordinator);
  const std::string name = old ? member_.roster().seats.at(*old).name : "";
  await_successor(
      {fmt::format("the coordinator{} {}", old ? ", machine " + name + "," : "", why), name});
  if (job() && !job()->saves && member_.has_begun()) {
    ended_ = Outcome{ExitStatus::try_later, *predecessor_->failure};
  }
}

void Machine::await_successor(Predecessor predecessor) {
  predecessor_ = std::move(predecessor);
  turn_ = member_.roster().turn_of(member_.seat(), member_.roster().seat_of(followed_.coordinator));
  last_followed_ = std::exchange(followed_, {}).coordinator;
  member_.leave();
  until_candidacy_ =
      1 + turn_ * ticks::turn + std::min(turn_, 2) * ticks::calling_all(member_.roster().size());
}

void Machine::give_way(const Peer& successor) {
  coordinator_->give_way(successor);
  coordinator_.reset();
  relays_.route({});
}

void Machine::resign() {
  profile_.resigned = coordinator_->resignation();
  give_way({});
  await_successor({});
  turn_ = 1;
  until_candidacy_ = ticks::silence;
}

void Machine::note_sleep() {
  if (coordinator_) coordinator_->note_sleep();
}

void Machine::tick() {
  if (lingering_ > 0) --lingering_;
  if (ended_) return;
  const Relays::Batch batch(relays_);
  patience_.tick();
  relays_.tick(patience_);
  if (!followed_.coordinator.empty()) ushering_.name_guests_to(followed_.coordinator);
  member_.tick();
  if (lookout_.tick(member_.iteration())) anticipate_probes();
  if (profile_.is_leaving && has_served_its_notice()) {
    member_.leave();
    ended_ = Outcome{ExitStatus::try_later};
  } else if (coordinator_) {
    coordinator_->tick();
    ended_ = coordinator_->ended();
    if (coordinator_->resignation()) resign();
  } else if (!followed_.coordinator.empty()) {
    if (++silence_ >= patience_.silence()) return lose_coordinator("stopped answering");
    if (!patience_.is_crowded() && silence_ >= ticks::second && silence_ % ticks::call == 0)
      member_.tell_health();
    if (silence_ % ticks::overdue == 0) ask_lookouts();
  } else if (alone_for_ > patience_s_ * ticks::second) {
    ended_ = Outcome{ExitStatus::try_later,
                     fmt::format("nothing was heard of the job for {} s", patience_s_)};
  } else if (earlier_stop_ || !ushering_.waits_as_a_guest()) {  // A client must hear of a stop.
    hinted_.clear();
    // After a loss, the successor will call.
    bool awaits_invitation =
        predecessor_ && !profile_.resigned &&
        alone_for_ < ticks::latecomers + ticks::calling_all(member_.roster().size());
    if (alone_for_++ % ticks::call == 0 && !awaits_invitation) seek();
    // The first in line outranks any others who stand.
    if (job() && --until_candidacy_ <= 0)
      coordinate(*job(), member_.roster().epoch.number + (turn_ == 0));
  }
}

/// Without a coordinator it waits only for a successor, which may want its copies.
bool Machine::has_served_its_notice() {
  const bool is_alone = followed_.coordinator.empty() && (!job() || alone_for_ > ticks::silence);
  return ++since_notice_ > ticks::longest_notice || is_alone;
}

void Machine::give_notice() {
  if (std::exchange(profile_.is_leaving, true)) return;
  member_.hurry();
  if (!followed_.coordinator.empty()) world_.messenger.send(followed_.coordinator, Leaving{});
}

void Machine::add_caveat(const std::string& text) {
  profile_.caveat += (profile_.caveat.empty() ? "" : "; ") + text;
  if (!followed_.coordinator.empty())
    world_.messenger.send(followed_.coordinator, Event{.text = profile_.caveat});
}

void Machine::seek() {
  for (const Peer& peer : world_.messenger.look_up()) {
    if (peer != profile_.peer)
      world_.messenger.send(peer, FindCoordinator{.wants_job = !job(), .stop = earlier_stop_});
  }
}

void Machine::coordinate(JobTerms job, std::uint32_t term) {
  Takeover takeover{.self = profile_.peer,
                    .tag = tag_,
                    .term = term,
                    .hard_state = member_.hard_state(),
                    .expected = job.machines + job.spares,
                    .predecessor = predecessor_,
                    .iteration = last_heartbeat_.iteration,
                    .saved = {last_heartbeat_.saved, 0, last_heartbeat_.claim.generation},
                    .archiving = last_heartbeat_.archiving,
                    .needs = last_heartbeat_.needs,
                    .failures_s = last_heartbeat_.failures_s,
                    .accounts = last_heartbeat_.accounts,
                    .is_crowded = patience_.is_crowded()};
  takeover.saved.include(member_.saved());
  takeover.iteration = std::max(takeover.iteration, takeover.saved.iteration);
  takeover.job = std::move(job);
  for (const auto& [number, seat] : member_.roster().seats) takeover.contacts.insert(seat.peer);
  if (!takeover.contacts.empty()) {
    const bool one_is_lost = !predecessor_ || predecessor_->failure;
    const int known = member_.roster().size() + std::ssize(last_heartbeat_.newcomers);
    takeover.expected = std::min(last_heartbeat_.followers, known) - one_is_lost;
  }
  takeover.contacts.insert(last_heartbeat_.newcomers.begin(), last_heartbeat_.newcomers.end());
  takeover.contacts.merge(seekers_);
  relays_.route(member_.roster(), last_followed_);
  coordinator_ = std::make_unique<Coordinator>(relays_, std::move(takeover));
  follow(coordinator_->claim());
}

void Machine::saw_dismissal(const Outcome& outcome) {
  const bool concerns_it = member_.job() && outcome.epoch >= member_.roster().epoch &&
                           outcome.saved.generation >= member_.saved().generation;
  if (ended_ || !concerns_it) return;
  member_.leave();
  ended_ = outcome;
}

std::optional<UnheardStop> Machine::unheard_stop() const {
  if (!ended_ || !ended_->stopped || ended_->heard || client_.empty()) return std::nullopt;
  return UnheardStop{client_, *ended_};
}

void Machine::stop_job() {
  stopping_ = true;
  if (!followed_.coordinator.empty()) world_.messenger.send(followed_.coordinator, Stop{});
}

}  // namespace tessel::protocol
