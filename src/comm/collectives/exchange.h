#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"
#include "comm/collectives/team.h"

namespace tessel::collectives {

/// The same messages between the same workers, over and over: a halo, or a sparse product's
/// entries. Inside a machine the sender packs straight into memory that the receiver reads.
///
///   exchange.start();
///   inside Endpoint::send_together, for each i:  fill exchange.outgoing(i);  exchange.send(i);
///   ... other work, and other exchanges ...
///   for each j:  read exchange.incoming(j);
///
/// Every worker constructs each exchange, in the same order, even if it has no peers in it.
/// That waits for nobody, and neither does destroying one.
class Exchange {
 public:
  /// A rank appears at most once in a list. It may be this worker's own.
  struct Peer {
    Rank rank;
    std::size_t bytes = 0;
  };

  /// Each send must be among its peer's `receives`, with the same size.
  Exchange(Team& team, std::vector<Peer> sends, std::vector<Peer> receives);
  Exchange(Exchange&&) noexcept;
  Exchange& operator=(Exchange&&) noexcept;
  ~Exchange();

  const std::vector<Peer>& sends() const { return sends_; }
  const std::vector<Peer>& receives() const { return receives_; }

  /// Begins a use, and gives up the bytes that came in the last one.
  void start();
  /// Where to put the bytes for `sends()[i]`, aligned to 64. Waits if that peer is far behind.
  std::span<std::byte> outgoing(std::size_t i);
  void send(std::size_t i);
  /// Waits for the bytes from `receives()[j]`, aligned to 64. They stay until the next `start`.
  std::span<const std::byte> incoming(std::size_t j);
  /// Whether `incoming(j)` would return at once, from what the endpoint has seen so far.
  bool has_arrived(std::size_t j);

 private:
  struct Outlet;
  struct Inlet;

  void wait_for_room(std::size_t i);

  transport::Endpoint* endpoint_;
  transport::Tag data_tag_, credit_tag_;
  std::vector<Peer> sends_, receives_;
  std::vector<Outlet> outlets_;
  std::vector<Inlet> inlets_;
  std::uint64_t use_ = 0;  // Counts from 1.
};

}  // namespace tessel::collectives
