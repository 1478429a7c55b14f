// Spares a coordinator a connection to each machine, and a message for each heartbeat.
//
//   coordinator ══ one Bundle ══ relay ──┬── machine      A machine's relay is its parent in the
//                                        ├── machine      last roster's tree, to which it has a
//                                        └── ...          connection anyway.
//
// The rest of the protocol sees none of this. It sends to a peer as ever, and its messages arrive
// in order and once, or it is told that the peer was lost. For that they are numbered and kept
// until they are acknowledged, as in TCP. If a relay dies or is late they are sent again, directly.
// So a relay is only a short cut, and only the loss of a direct connection counts as a loss.
//
// A relay holds its machines' answers until it has them all, but never beyond its next tick.
// See journal/relays.md.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "cluster/protocol/patience.h"
#include "cluster/protocol/world.h"

namespace tessel::protocol {

class Relays final : public Messenger {
 public:
  using Deliver = std::function<void(const Peer& from, Message)>;

  Relays(Messenger& wire, Peer self, Deliver deliver)
      : wire_(wire), self_(std::move(self)), deliver_(std::move(deliver)) {}

  /// While one lives, what is sent to the same relay is gathered.
  class Batch {
   public:
    explicit Batch(Relays& relays) : relays_(relays) { ++relays_.batches_; }
    Batch(const Batch&) = delete;
    ~Batch() {
      if (--relays_.batches_ == 0) relays_.flush();
    }

   private:
    Relays& relays_;
  };

  /// For a coordinator: from now on it reaches the roster's machines by their parents, unless that
  /// is `lost`. With an empty roster it reaches all directly.
  void route(const Roster& roster, const Peer& lost = {});

  /// Until then it reaches that peer by that relay, unless it has a way already.
  void route(const Peer& peer, const Peer& relay);

  void send(const Peer& to, Message message) override;
  std::vector<Peer> look_up() override { return wire_.look_up(); }
  Peer usher() override { return wire_.usher(); }

  /// Whether the last message was a bundle with some for others, of whom some are not yet lost.
  bool has_just_relayed() const { return !last_served_.empty(); }

  // From the wire.
  void receive(const Peer& from, Message message);
  void lost(const Peer& peer);
  /// A relay is avoided once a message has waited too long for its acknowledgement.
  void tick(const Patience& patience = {});

 private:
  /// The traffic with one peer, once any of it has gone in envelopes.
  struct Line {
    /// The relay, or the peer itself if that is one. If it is empty, messages need no envelopes.
    Peer via;
    bool is_chosen = false;  // By this end. The other answers by the way that it is told.
    int detour = 0;          // For so many more ticks, the relay is not used.
    /// The peer was lost, so only its direct word counts: what a relay brings may be a dead one's.
    bool is_cut = false;
    bool is_connected = false;
    /// The last message had no number, and the next must not overtake it by another way.
    bool must_go_directly = false;

    std::uint64_t sent = 0;
    std::deque<Envelope> unacknowledged;  // Those that went by a relay.
    int waited = 0;                       // For the first of them.

    std::uint64_t heard = 0, latest = 0;         // In order, and at all.
    std::map<std::uint64_t, std::string> early;  // By their numbers.
    bool owes_acknowledgement = false;
  };

  Line& line_to(const Peer& peer);
  Peer way_to(const Peer& peer, const Line& line) const;
  void dispatch(const Peer& peer, Line& line, Envelope envelope);
  void post(const Peer& hop, Line& line, Envelope envelope);
  void resend_directly(const Peer& peer, Line& line);
  void avoid_relay(const Peer& peer, Line& line);
  void await_call(const Peer& peer, Line& line);

  void unpack(const Peer& hop, Bundle bundle);
  void open(const Peer& hop, Envelope envelope);
  void enqueue(const Peer& hop, Envelope envelope);
  void flush();
  void flush(const Peer& hop);

  Messenger& wire_;
  const Peer self_;
  Deliver deliver_;
  std::map<Peer, Line> lines_;
  std::set<Peer> told_plainly_;  // Those without a line, to whom a message may be on its way.

  std::map<Peer, Bundle> outboxes_;
  std::set<Peer> due_;  // Whose outboxes go when the batch ends.
  int batches_ = 0;

  // As a relay.
  std::map<Peer, std::set<Peer>> correspondents_;
  std::set<Peer> last_served_;
  /// For an asker's last question of each kind: who has yet to answer.
  std::map<std::pair<Peer, Envelope::Topic>, std::set<Peer>> awaited_;
};

}  // namespace tessel::protocol
