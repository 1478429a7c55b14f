// Moving boxes of an array between workers.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "comm/collectives/exchange.h"
#include "comm/scatter/relay.h"
#include "data/dense/array.h"
#include "data/dense/border.h"

namespace tessel::dense {

/// Finds out whether a transfer has so many short messages between machines that they are better
/// relayed. That takes a round. An operand that moves makes a new transfer on every trip, so it
/// keeps one census, which counts only the 1st, 2nd, 4th, 8th... and takes the rest to be alike.
class Census {
 public:
  /// Takes how many this worker sends and receives. Collective.
  bool finds_many(collectives::Team& team, std::size_t sends, std::size_t receives);

 private:
  std::uint64_t transfers_ = 0;
  bool many_ = false;
};

/// Some sides of a tile, a bit for each.
using Sides = std::uint32_t;
constexpr Sides kAllSides = ~Sides{0};
constexpr Sides side_below(int dimension) { return Sides{1} << 2 * dimension; }
constexpr Sides side_above(int dimension) { return Sides{2} << 2 * dimension; }

/// Copies boxes of a distributed array to the workers that want them, with the array's border
/// applied. Halos, fetches and changes of layout are all transfers.
///
/// Both ends work out each message from the layout, and a use is one message between each pair of
/// workers that have something to say. A plan suits any array with that layout, element size and
/// border. Every worker makes and uses each transfer.
class Transfer {
 public:
  struct Request {
    TileId tile;  // Who wants it.
    Box box;
    int target = 0;           // Which of that worker's targets it goes to.
    Sides sides = kAllSides;  // Of that tile, on which the box lies.
  };

  /// `requests` has all of this worker's, and at least those of others that concern its tiles. Any
  /// two workers list a worker's requests in the same order. Without a `census`, planning sends
  /// nothing and every message goes straight to its worker, which suits a few neighbours. Those for
  /// other machines may then go in instalments (instalments.h).
  Transfer(collectives::Team& team, const Layout& layout, const Format& format,
           std::span<const Request> requests, Census* census = nullptr);

  /// From now on the short messages between two machines go as one, if that saves many packets. It
  /// takes a dozen rounds to plan. Only for a transfer without a census, between two uses.
  void join_short_messages(collectives::Team& team);

  /// Whether a box of one of this worker's tiles has the values that it will have at `start`.
  using IsFinal = std::function<bool(TileId, const Box&)>;

  /// Whether this worker sends or receives anything that could go ahead.
  bool has_instalments() const { return instalments_.size() > 1; }
  /// Sends those instalments of the next use that are final. Not collective.
  void send_ahead(const Array& source, const IsFinal& is_final);
  /// Reads the source, which may change afterwards. Fills the parts that need no message.
  /// It may leave out the messages that have nothing for these `sides`, until `send_rest`.
  void start(const Array& source, std::span<const Patch> targets, Sides sides = kAllSides);
  /// Waits for the other parts on these sides.
  void finish(std::span<const Patch> targets, Sides sides = kAllSides);

  // These never wait, and are not collective. They return whether there was anything to do.
  bool send_rest(const Array& source);
  bool take_what_has_come(std::span<const Patch> targets);
  /// Whether neither can have anything more to do in this use.
  bool is_idle() const;

 private:
  struct Part {
    Echo echo;
    TileId source_tile;
    int target = 0;
    Sides sides = kAllSides;
    std::size_t offset = 0;  // In the message, where the echo's source is packed.
  };
  struct Message {
    std::vector<Part> parts;
    std::size_t bytes = 0;
    Sides sides = 0;
    bool is_due = false;  // To be packed, or unpacked, in this use.

    void add(Part part, std::size_t element_bytes);
    void pack_into(std::byte* packed, const Array& source) const;
    void unpack_from(const std::byte* packed, std::span<const Patch> targets) const;
  };
  using ByRank = std::map<Rank, Message>;
  struct Instalment {
    Instalment(collectives::Team& team, ByRank to_rank, ByRank from_rank);
    void begin();
    bool send(const Array& source, Sides sides);
    void take(std::size_t message, std::span<const Patch> targets);

    collectives::Exchange exchange;
    std::vector<Message> outgoing, incoming;
  };

  /// Takes all that can go ahead out of these.
  void plan_instalments(collectives::Team& team, const Layout& layout, std::size_t element_bytes,
                        ByRank& to_rank, ByRank& from_rank);

  bool is_short_and_far(collectives::Exchange::Peer peer) const;
  std::size_t count_short_and_far(std::span<const collectives::Exchange::Peer> peers) const;
  /// Takes those messages out of these.
  void plan_relay(collectives::Team& team, ByRank& to_rank, ByRank& from_rank);

  transport::Endpoint* endpoint_;
  std::vector<Part> local_;
  std::vector<Request> constant_;        // What lies beyond a constant border.
  std::vector<Instalment> instalments_;  // The last has whatever is not cut up.
  std::size_t sent_ahead_ = 0;
  bool is_relaying_ = false;
  std::vector<Message> relayed_out_, relayed_in_;
  std::unique_ptr<scatter::Relay> relay_;
};

/// Copies one box of a distributed array to every worker. Rank 0 fetches it and passes it down a
/// tree, so that no owner need plan or send a message for each worker. All calls are collective.
class BoxBroadcast {
 public:
  BoxBroadcast(collectives::Team& team, const Layout& layout, const Format& format, const Box& box,
               Census& census);

  /// Returns the box's elements, packed.
  Bytes run(collectives::Team& team, const Array& source);

 private:
  Box box_;
  Transfer to_first_;
};

/// Copies all values to an array of the same region and element, which has any other layout.
void redistribute(collectives::Team& team, const Array& from, Array& to);

/// The same, for arrays of one format. For small ones it keeps its plan while the layouts stay.
class Redistribution {
 public:
  void run(collectives::Team& team, const Array& from, Array& to);

 private:
  SharedLayout from_, to_;
  std::optional<Transfer> transfer_;
};

/// Copies tile 0 of a replicated array to every other worker. Does nothing to other arrays.
void replicate(collectives::Team& team, Array& array);

}  // namespace tessel::dense
