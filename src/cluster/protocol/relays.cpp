#include "cluster/protocol/relays.h"

#include <algorithm>

#include "cluster/protocol/timing.h"

namespace tessel::protocol {
namespace {

using Topic = Envelope::Topic;

/// What a coordinator and its followers say to one another, unless it may be long.
bool may_be_relayed(const Message& message) {
  return is<Invitation, Join, Redirect, Heartbeat, HeartbeatReply, Prepare, Promise, Fault, Probe,
            Unanswered, Leaving, Stop, Halt, Halted, ArchiveRequest, ArchiveReply, End, Event>(
      message);
}

Topic topic_of(const Message& message) {
  return is<Invitation, Join, Redirect>(message)  ? Topic::joining
         : is<Heartbeat, HeartbeatReply>(message) ? Topic::heartbeat
         : is<Prepare, Promise>(message)          ? Topic::promise
         : is<Halt, Halted>(message)              ? Topic::halt
                                                  : Topic::other;
}

/// Who is reached by whom. The deputies must notice the coordinator's loss at once, and its own
/// acquaintances have connections to it anyway.
std::map<Peer, Peer> routes_in(const Roster& roster, const Peer& self, const Peer& lost) {
  if (!roster.seats.contains(0)) return {};
  std::set<int> near{roster.deputies().front(), roster.deputies().back()};
  if (const std::optional<int> own = roster.seat_of(self); own && !roster.is_spare(*own))
    near.insert(
        {*own, roster.partner_of(*own), roster.seats.at(*own).ward, roster.parent_of(*own)});
  std::map<Peer, Peer> routes;
  for (const auto& [number, seat] : roster.seats) {
    const auto parent = roster.seats.find(roster.parent_of(number));
    if (parent == roster.seats.end() || near.contains(number) || seat.peer == lost) continue;
    const Peer& relay = parent->second.peer;
    if (relay == self || relay == lost) continue;
    routes[seat.peer] = relay;
    routes[relay] = relay;  // So there is only one hop, however deep the tree.
  }
  return routes;
}

}  // namespace

void Relays::route(const Roster& roster, const Peer& lost) {
  for (auto& [peer, line] : lines_) {
    line.via.clear();
    line.is_chosen = false;
  }
  for (auto& [peer, relay] : routes_in(roster, self_, lost)) {
    Line& line = line_to(peer);
    line.via = std::move(relay);
    line.is_chosen = true;
    line.detour = 0;
  }
}

void Relays::route(const Peer& peer, const Peer& relay) {
  for (const Peer& each : {relay, peer}) {
    Line& line = line_to(each);
    if (std::exchange(line.is_chosen, true)) continue;
    line.via = relay;
  }
}

Relays::Line& Relays::line_to(const Peer& peer) {
  const auto [place, is_new] = lines_.try_emplace(peer);
  if (is_new) place->second.must_go_directly = told_plainly_.erase(peer) > 0;
  return place->second;
}

Peer Relays::way_to(const Peer& peer, const Line& line) const {
  return line.via.empty() || line.detour > 0 || line.is_cut ? peer : line.via;
}

void Relays::send(const Peer& to, Message message) {
  const Batch batch(*this);
  const auto found = lines_.find(to);
  if (found == lines_.end()) {
    if (!is<Ping>(message)) told_plainly_.insert(to);
    return wire_.send(to, std::move(message));
  }
  Line& line = found->second;
  if (!line.via.empty() && may_be_relayed(message)) {
    return dispatch(
        to, line, {.number = ++line.sent, .topic = topic_of(message), .message = encode(message)});
  }
  if (!is<Ping>(message)) {  // That one tests the direct link, and its place does not matter.
    resend_directly(to, line);
    flush(to);
    line.must_go_directly = true;
  }
  line.is_connected = true;
  wire_.send(to, std::move(message));
}

void Relays::dispatch(const Peer& peer, Line& line, Envelope envelope) {
  envelope.from = self_;
  envelope.to = peer;
  const Peer way = way_to(peer, line);
  if (line.must_go_directly || way == peer) {
    line.must_go_directly &= envelope.message.empty();
    resend_directly(peer, line);
    post(peer, line, std::move(envelope));
  } else {
    if (line.unacknowledged.empty()) line.waited = 0;
    if (!envelope.message.empty()) line.unacknowledged.push_back(envelope);
    post(way, line, std::move(envelope));
  }
  if (line.is_chosen && way != peer && std::exchange(line.is_connected, false)) {
    flush(peer);
    wire_.hang_up(peer);
  }
}

void Relays::post(const Peer& hop, Line& line, Envelope envelope) {
  envelope.heard = line.heard;
  envelope.answer_by = line.is_chosen ? way_to(envelope.to, line) : Peer();
  line.owes_acknowledgement = false;
  line.is_connected |= hop == envelope.to;
  enqueue(hop, std::move(envelope));
}

/// Nothing goes directly before this has been done. So a direct envelope never follows a gap that
/// will be filled, and needs no acknowledgement.
void Relays::resend_directly(const Peer& peer, Line& line) {
  for (Envelope& envelope : std::exchange(line.unacknowledged, {}))
    post(peer, line, std::move(envelope));
}

/// It sends something in any case, since only that shows whether the peer is dead.
void Relays::avoid_relay(const Peer& peer, Line& line) {
  line.detour = ticks::detour;
  dispatch(peer, line, {.number = line.sent});
}

/// The coordinator calls the machines of a relay that it has lost, and two calls would cross.
void Relays::await_call(const Peer& peer, Line& line) {
  line.unacknowledged.push_back({.from = self_, .to = peer, .number = line.sent});
  line.waited = ticks::silence - ticks::relay;
}

void Relays::receive(const Peer& from, Message message) {
  const Batch batch(*this);
  if (auto* bundle = std::get_if<Bundle>(&message)) return unpack(from, std::move(*bundle));
  last_served_.clear();
  if (const auto found = lines_.find(from); found != lines_.end()) {
    Line& line = found->second;
    line.is_connected = true;
    line.is_cut = false;
    if (!line.is_chosen && may_be_relayed(message)) line.via.clear();
  }
  deliver_(from, std::move(message));
}

/// Its own come last, since one of them may end this node.
void Relays::unpack(const Peer& hop, Bundle bundle) {
  std::map<Topic, std::set<Peer>> asked;
  for (const Envelope& envelope : bundle.envelopes) {
    if (envelope.from == hop && !envelope.answer_by.empty() && envelope.topic != Topic::other)
      asked[envelope.topic].insert(envelope.to);
  }
  for (auto& [topic, peers] : asked) awaited_[{hop, topic}] = std::move(peers);
  last_served_.clear();
  for (const Envelope& envelope : bundle.envelopes) {
    if (envelope.to == self_) continue;
    last_served_.insert(envelope.to);
    correspondents_[envelope.from].insert(envelope.to);
    correspondents_[envelope.to].insert(envelope.from);
    enqueue(envelope.to, envelope);
  }
  for (Envelope& envelope : bundle.envelopes)
    if (envelope.to == self_) open(hop, std::move(envelope));
}

void Relays::open(const Peer& hop, Envelope envelope) {
  const Peer& peer = envelope.from;
  Line& line = line_to(peer);
  if (envelope.topic == Topic::loss) {
    if (way_to(peer, line) == hop) avoid_relay(peer, line);
    return;
  }
  const bool is_direct = hop == peer;
  if (line.is_cut && !is_direct) return;
  if (is_direct) {
    line.is_connected = true;
    line.is_cut = false;
    line.heard = std::max(line.heard, envelope.number - !envelope.message.empty());
    line.early.erase(line.early.begin(), line.early.upper_bound(line.heard));
  }
  if (!envelope.message.empty() && envelope.number > line.heard)
    line.early.emplace(envelope.number, std::move(envelope.message));
  std::vector<std::string> messages;
  for (; line.early.contains(line.heard + 1); ++line.heard)
    messages.push_back(std::move(line.early.extract(line.heard + 1).mapped()));

  // After a gap the acknowledgement is withheld, so that the loss is noticed at either end.
  if (line.heard >= envelope.number) {
    const auto has_arrived = [&](const Envelope& one) { return one.number <= envelope.heard; };
    if (std::erase_if(line.unacknowledged, has_arrived) > 0) line.waited = 0;
  }
  if (!envelope.answer_by.empty()) {
    line.owes_acknowledgement |= !is_direct && !messages.empty();
    if (!line.is_chosen && (is_direct || envelope.number > line.latest)) {
      line.via = envelope.answer_by == self_ ? peer : envelope.answer_by;
      line.detour = 0;
      if (line.via == peer) resend_directly(peer, line);
    }
  }
  line.latest = std::max(line.latest, envelope.number);
  for (const std::string& bytes : messages)
    if (std::optional<Message> message = decode(bytes)) deliver_(peer, std::move(*message));
}

void Relays::lost(const Peer& peer) {
  const Batch batch(*this);
  outboxes_.erase(peer);
  told_plainly_.erase(peer);
  last_served_.erase(peer);
  for (auto& [other, line] : lines_) {
    if (other == peer) {
      // An empty envelope tells the peer to drop any earlier one that a relay may yet bring.
      line.unacknowledged = {{.from = self_, .to = peer, .number = line.sent}};
      line.is_cut = line.must_go_directly = true;
      line.is_connected = line.owes_acknowledgement = false;
    } else if (line.via == peer) {
      const bool was_used = way_to(other, line) == peer;
      line.via = other;
      if (was_used && line.is_chosen) avoid_relay(other, line);
      if (was_used && !line.is_chosen) await_call(other, line);
    }
  }
  const auto others = correspondents_.extract(peer);
  for (const Peer& other : others ? others.mapped() : std::set<Peer>()) {
    correspondents_[other].erase(peer);
    enqueue(other, {.from = peer, .to = other, .topic = Topic::loss});
  }
  for (auto& [question, peers] : awaited_)
    if (peers.erase(peer) > 0 && peers.empty()) due_.insert(question.first);
}

void Relays::tick(const Patience& patience) {
  const Batch batch(*this);
  // If it is this node that is late, thousands of calls at once would make it later still.
  int calls_left = 100;
  for (auto& [peer, line] : lines_) {
    if (line.detour > 0) --line.detour;
    if (line.is_cut) continue;
    if (line.owes_acknowledgement) dispatch(peer, line, {.number = line.sent});
    // A follower's messages are acknowledged only by the next heartbeat. If that is merely late,
    // a call from each follower would make it later still.
    const int limit = line.is_chosen ? patience.relay() : patience.silence();
    if (!line.unacknowledged.empty() && ++line.waited >= limit && calls_left-- > 0)
      avoid_relay(peer, line);
  }
  for (const auto& [hop, outbox] : outboxes_) due_.insert(hop);
}

void Relays::enqueue(const Peer& hop, Envelope envelope) {
  const auto question = awaited_.find({hop, envelope.topic});
  const bool others_are_to_come = question != awaited_.end() && envelope.answer_by.empty() &&
                                  question->second.erase(envelope.from) > 0 &&
                                  !question->second.empty();
  if (!others_are_to_come) due_.insert(hop);
  outboxes_[hop].envelopes.push_back(std::move(envelope));
}

void Relays::flush() {
  for (const Peer& hop : std::exchange(due_, {})) flush(hop);
}

void Relays::flush(const Peer& hop) {
  if (auto outbox = outboxes_.extract(hop)) wire_.send(hop, std::move(outbox.mapped()));
}

}  // namespace tessel::protocol
