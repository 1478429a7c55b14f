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
///   for each i:  fill exchange.outgoing(i);  exchange.send(i);
///   ... other work, and other exchanges ...
///   for each j:  read exchange.incoming(j);
///
/// Every worker constructs each exchange, in the same order, even if it has no peers in it.
/// That waits for nobody, and neither does destroying one.
class Exchange {
 public:
  /// A rank appears at most once in a list. It may be this worker's own.
  struct Peer {
    Rank rank = 0;
    std::size_t bytes = 0;
    std::size_t in_place = 0;  // How many more bytes are read from the sender's window.
  };
  /// So many windows take turns.
  static constexpr int kWindows = 2;

  /// Each send must be among its peer's `receives`, with the same sizes. A window is memory that
  /// the receivers on this machine can all read, once a message has told them that it is ready.
  Exchange(Team& team, std::vector<Peer> sends, std::vector<Peer> receives,
           std::size_t window_bytes = 0);
  Exchange(Exchange&&) noexcept;
  Exchange& operator=(Exchange&&) noexcept;
  ~Exchange();

  const std::vector<Peer>& sends() const { return sends_; }
  const std::vector<Peer>& receives() const { return receives_; }

  /// The window for the use that the next `start` begins. Waits until nobody is reading it.
  std::byte* next_window();
  /// Begins a use, and gives up the bytes that came in the last one.
  void start();
  /// Where to put the bytes for `sends()[i]`, aligned to 64. Waits if that peer is far behind.
  std::span<std::byte> outgoing(std::size_t i);
  void send(std::size_t i);
  /// Waits for the bytes from `receives()[j]`, aligned to 64. They stay until the next `start`.
  std::span<const std::byte> incoming(std::size_t j);
  /// The same for that peer's window.
  const std::byte* window_of(std::size_t j);
  /// Whether `incoming(j)` would return at once.
  bool has_arrived(std::size_t j);

 private:
  struct Outlet;
  struct Inlet;

  bool poll(std::size_t j);
  void wait_for_last_use();
  void wait_for_room(std::size_t i, std::uint64_t use);

  transport::Endpoint* endpoint_;
  transport::Tag data_tag_, credit_tag_;
  std::vector<Peer> sends_, receives_;
  std::vector<Outlet> outlets_;
  std::vector<Inlet> inlets_;
  transport::Buffer windows_;
  std::uint64_t use_ = 0;  // Counts from 1.
};

}  // namespace tessel::collectives
