#include "cluster/protocol/machine.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/overloaded.h"
#include "cluster/protocol/timing.h"

namespace tessel::protocol {
namespace {

template <class... Kinds>
bool is(const Message& message) {
  return (std::holds_alternative<Kinds>(message) || ...);
}

}  // namespace

Machine::Machine(World world, Profile profile, checkpoint::HardState hard_state, std::uint32_t tag,
                 std::int64_t patience_s)
    : world_(world),
      profile_(std::move(profile)),
      tag_(tag),
      last_named_(StoreId{tag} << 32),
      patience_s_(patience_s),
      member_(world, profile_.peer, std::move(hard_state)) {}

const JobTerms* Machine::job() const {
  return member_.job() ? &*member_.job() : handed_job_ ? &*handed_job_ : nullptr;
}

void Machine::receive(const Peer& from, Message message) {
  if (ended_) return;
  if (auto* order = std::get_if<Order>(&message)) return member_.obey(*order);
  if (auto* locate = std::get_if<Locate>(&message)) return member_.hear(from, *locate);
  if (auto* call = std::get_if<Call>(&message)) return answer(from, *call);
  if (auto* ping = std::get_if<Ping>(&message)) {
    if (ping->answer) return member_.answered_ping(from);
    return world_.post.send(from, Ping{true, ping->sent_ns});
  }
  if (auto* appoint = std::get_if<Appoint>(&message)) {
    if (!followed_.coordinator.empty()) return point_elsewhere(from);
    handed_job_ = appoint->job;
    predecessor_.reset();
    coordinate(std::move(appoint->job), 0);
    return world_.post.send(from, Call{followed_});
  }
  if (is<Beat, Prepare, Halt, End>(message)) {
    if (from == followed_.coordinator) return obey(std::move(message));
    if (is<Beat>(message)) point_elsewhere(from);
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
  } else if (auto* elsewhere = std::get_if<Elsewhere>(&message)) {
    hint(from, *elsewhere);
  } else if (is<Seek, Ask, Stop, Join, Pulse, Attach, Logged>(message)) {
    if (is<Seek>(message) && followed_.coordinator.empty()) seekers_.insert(from);
    point_elsewhere(from);
  }
}

void Machine::point_elsewhere(const Peer& asker) {
  world_.post.send(
      asker, Elsewhere{.coordinator = silence_ < ticks::recent ? followed_.coordinator : Peer(),
                       .has_job = job() != nullptr});
}

void Machine::answer(const Peer& from, const Call& call) {
  if (from == profile_.peer) return;
  if (coordinator_) followed_ = coordinator_->claim();
  if (from == followed_.coordinator && joining_) return;
  // Otherwise its own coordinator calls only if it has given this node up.
  if (from == followed_.coordinator || followed_.coordinator.empty() || call.claim > followed_) {
    return follow(call.claim);
  }
  if (coordinator_) {
    world_.post.send(from, Call{followed_});
  } else {
    point_elsewhere(from);
  }
}

void Machine::follow(const Claim& claim) {
  if (coordinator_ && claim.coordinator != profile_.peer) {
    coordinator_->give_way(claim.coordinator);
    coordinator_.reset();
  }
  member_.leave();
  followed_ = claim;
  silence_ = 0;
  alone_for_ = 0;
  seekers_.clear();
  joining_ = true;
  profile_.store = member_.hard_state().store;
  world_.post.send(claim.coordinator, Join{profile_, member_.hard_state().promised});
}

void Machine::obey(Message message) {
  silence_ = 0;
  match(
      message, [&](const Beat& beat) { hear(beat); },
      [&](const Prepare& request) { member_.prepare(followed_.coordinator, request); },
      [&](const Halt& halt) { member_.halt(halt); },
      [&](const End& end) {
        member_.leave();
        ended_ = end.outcome;
      },
      [](const auto&) {});
}

void Machine::hear(const Beat& beat) {
  followed_ = beat.claim;
  joining_ = false;
  if (beat.claim.working) last_beat_ = beat;
  if (beat.computing) profile_.resigned.reset();
  world_.post.send(followed_.coordinator, member_.answer(beat));
  if (stopping_) world_.post.send(followed_.coordinator, Stop{});
}

void Machine::hint(const Peer& from, const Elsewhere& elsewhere) {
  if (from == followed_.coordinator && elsewhere.resigns) {
    await_successor({});
  } else if (from == followed_.coordinator) {
    lose_coordinator("gave way");
    stand_in_ += ticks::turn;
  }
  const Peer& other = elsewhere.coordinator;
  if (!followed_.coordinator.empty() || other.empty() || other == profile_.peer) return;
  if (hinted_.insert(other).second) world_.post.send(other, Seek{});
}

void Machine::lost(const Peer& peer) {
  if (ended_) return;
  if (peer == followed_.coordinator) return lose_coordinator("was lost");
  member_.lost(peer);
  if (!coordinator_) return;
  coordinator_->lost(peer);
  ended_ = coordinator_->ended();
}

void Machine::lose_coordinator(const std::string& why) {
  std::optional<int> old = member_.roster().seat_of(followed_.coordinator);
  std::string name = old ? ", machine " + member_.roster().seats.at(*old).name + "," : "";
  await_successor({fmt::format("the coordinator{} {}", name, why)});
  if (job() && !job()->saves && member_.has_begun()) {
    ended_ = Outcome{ExitStatus::try_later, false, *predecessor_->failure};
  }
}

void Machine::await_successor(Predecessor predecessor) {
  predecessor_ = std::move(predecessor);
  turn_ = member_.roster().turn_of(member_.seat(), member_.roster().seat_of(followed_.coordinator));
  followed_ = {};
  member_.leave();
  stand_in_ = 1 + turn_ * ticks::turn;
}

void Machine::resign() {
  profile_.resigned = coordinator_->resignation();
  coordinator_->give_way({});
  coordinator_.reset();
  await_successor({});
  turn_ = 1;
  stand_in_ = ticks::silence;
}

void Machine::tick() {
  if (ended_) return;
  member_.tick();
  if (coordinator_) {
    coordinator_->tick();
    ended_ = coordinator_->ended();
    if (coordinator_->resignation()) resign();
  } else if (!followed_.coordinator.empty()) {
    if (++silence_ >= ticks::silence) lose_coordinator("stopped answering");
  } else if (alone_for_ > patience_s_ * ticks::second) {
    ended_ = Outcome{ExitStatus::try_later, false,
                     fmt::format("nothing was heard of the job for {} s", patience_s_)};
  } else {
    hinted_.clear();
    // After a loss, the successor will call.
    bool awaits_call = predecessor_ && !profile_.resigned && alone_for_ < ticks::latecomers;
    if (alone_for_++ % ticks::call == 0 && !awaits_call) seek();
    // The first in line outranks any others who stand.
    if (job() && --stand_in_ <= 0) coordinate(*job(), member_.roster().epoch.number + (turn_ == 0));
  }
}

void Machine::seek() {
  for (const Peer& peer : world_.post.look_up()) {
    if (peer != profile_.peer) world_.post.send(peer, Seek{.wants_job = !job()});
  }
}

void Machine::coordinate(JobTerms job, std::uint32_t term) {
  Mandate mandate{.self = profile_.peer,
                  .tag = tag_,
                  .term = term,
                  .hard_state = member_.hard_state(),
                  .expected = job.machines + job.spares,
                  .predecessor = predecessor_,
                  .iteration = last_beat_.iteration,
                  .saved = std::max(last_beat_.saved, member_.saved())};
  mandate.iteration = std::max(mandate.iteration, mandate.saved);
  mandate.job = std::move(job);
  for (const auto& [number, seat] : member_.roster().seats) mandate.contacts.insert(seat.peer);
  if (!mandate.contacts.empty()) {
    const bool one_is_lost = !predecessor_ || predecessor_->failure;
    const int known = member_.roster().size() + std::ssize(last_beat_.newcomers);
    mandate.expected = std::min(last_beat_.followers, known) - one_is_lost;
  }
  mandate.contacts.insert(last_beat_.newcomers.begin(), last_beat_.newcomers.end());
  mandate.contacts.merge(seekers_);
  coordinator_ = std::make_unique<Coordinator>(world_.post, std::move(mandate));
  follow(coordinator_->claim());
}

void Machine::stop_job() {
  stopping_ = true;
  if (!followed_.coordinator.empty()) world_.post.send(followed_.coordinator, Stop{});
}

}  // namespace tessel::protocol
