// Spares the coordinator and the client of a large job a handshake with each node at the start.
//
//   guest ── Guests{} ──▶ usher ── Guests{all since its last tick} ──▶ coordinator
//   guest ◀───────────── usher ◀── Invitations, in one Bundle ──────── coordinator
//
// The usher is then its guests' relay (relays.h), until the first epoch's tree takes over. It is
// only a short cut: a guest that hears nothing, or loses its usher, seeks the coordinator like any
// node.
#pragma once

#include <set>

#include "cluster/protocol/timing.h"
#include "cluster/protocol/world.h"

namespace tessel::protocol {

/// A node's part, as a guest or as an usher.
class Ushering {
 public:
  explicit Ushering(Messenger& messenger) : messenger_(messenger) {}

  /// For each tick of a node that has no coordinator. False once it should seek one by itself.
  bool waits_as_a_guest() {
    if (waited_ == 0 && !(usher_ = messenger_.usher()).empty()) messenger_.send(usher_, Guests{});
    if (waited_ == ticks::silence) usher_.clear();
    waited_ = std::min(waited_ + 1, ticks::silence);
    return !usher_.empty();
  }
  void note_invitation() {
    waited_ = ticks::silence;
    usher_.clear();
  }

  void take_guest(const Peer& guest) { guests_.insert(guest); }
  void name_guests_to(const Peer& coordinator) {
    if (guests_.empty()) return;
    messenger_.send(coordinator, Guests{{guests_.begin(), guests_.end()}});
    guests_.clear();
  }

  void lost(const Peer& peer) {
    guests_.erase(peer);
    if (peer == usher_) usher_.clear();
  }

 private:
  Messenger& messenger_;
  Peer usher_;
  int waited_ = 0;
  std::set<Peer> guests_;
};

}  // namespace tessel::protocol
