// Spares the coordinator and the client of a large job a handshake with each node at the start.
//
//   guest ── Guests{} ──▶ usher ── Guests{all since its last tick} ──▶ coordinator
//   guest ◀───────────── usher ◀── Invitations, in one Bundle ──────── coordinator
//
// The usher is then its guests' relay (relays.h), until the first epoch's tree takes over. It is
// only a short cut: a guest whose usher is silent or lost seeks the coordinator like any
// node.
#pragma once

#include <set>
#include <utility>

#include "cluster/protocol/timing.h"
#include "cluster/protocol/world.h"

namespace tessel::protocol {

/// A node's part, as a guest or as an usher.
class Ushering {
 public:
  explicit Ushering(Messenger& messenger) : messenger_(messenger) {}

  /// For each tick of a node that has no coordinator. False once it should seek one by itself. It
  /// waits long for an usher that answers, since a slow start would be slower still with its call.
  bool waits_as_a_guest() {
    if (!std::exchange(has_asked_, true) && !(usher_ = messenger_.usher()).empty())
      messenger_.send(usher_, Guests{});
    if (usher_.empty()) return false;
    if (++waited_ % ticks::call == 0) messenger_.send(usher_, Ping{});
    if (++silence_ >= ticks::usher || waited_ >= kLongestWait) usher_.clear();
    return true;
  }
  void hear_from(const Peer& peer) {
    if (peer == usher_) silence_ = 0;
  }
  /// The node follows a coordinator, which may not have heard of its guests.
  void note_invitation() {
    has_asked_ = true;
    usher_.clear();
    guests_.merge(named_);
  }
  void note_computing() { named_.clear(); }

  void take_guest(const Peer& guest) { guests_.insert(guest); }
  void name_guests_to(const Peer& coordinator) {
    if (guests_.empty()) return;
    messenger_.send(coordinator, Guests{{guests_.begin(), guests_.end()}});
    named_.merge(std::exchange(guests_, {}));
  }

  void lost(const Peer& peer) {
    guests_.erase(peer);
    named_.erase(peer);
    if (peer == usher_) usher_.clear();
  }

 private:
  static constexpr int kLongestWait = 60 * ticks::second;

  Messenger& messenger_;
  Peer usher_;
  bool has_asked_ = false;
  int waited_ = 0, silence_ = 0;
  std::set<Peer> guests_, named_;
};

}  // namespace tessel::protocol
