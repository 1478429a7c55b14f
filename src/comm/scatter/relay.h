#pragma once

#include <optional>
#include <span>
#include <vector>

#include "comm/collectives/framing.h"
#include "comm/scatter/scatter.h"

namespace tessel::scatter {

/// Carries the same short messages over and over between many pairs of workers, who would each need
/// a connection if they spoke directly.
///
/// Most are used only once, so the first use is an `all_to_all`, which needs no plan. It also tells
/// each receiver where its message lies in the sender's outbox. From the second use on, the outbox
/// is the roots of a Fetch. A use goes: fill `outgoing`, `start`, `finish`, and read `incoming`.
/// `start` and `finish` are collective.
class Relay {
 public:
  /// `all_to_all` would send a longer message directly.
  static constexpr std::size_t kMostBytes = collectives::RoutedParcel::kDirectBytes - 64;

  /// The same bytes for several ranks. A Fetch takes them to each machine once.
  struct Send {
    std::vector<Rank> ranks;
    std::size_t bytes = 0;
  };
  using Receive = collectives::Exchange::Peer;

  /// A rank appears at most once in each list, and `receives` are in order of rank.
  Relay(collectives::Team& team, std::vector<Send> sends, std::vector<Receive> receives);

  std::byte* outgoing(std::size_t i) { return &outbox_[starts_[i]]; }
  void start();
  void finish();
  /// Aligned to 8. It lasts until the next `start`.
  const std::byte* incoming(std::size_t j) const { return incoming_[j]; }

 private:
  void deliver_without_plan();
  void plan();

  collectives::Team& team_;
  std::vector<Send> sends_;
  std::vector<Receive> receives_;
  collectives::Bytes outbox_;
  std::vector<std::size_t> starts_;  // Of each send, in the outbox.
  std::vector<const std::byte*> incoming_;

  std::optional<std::vector<collectives::Parcel>> first_use_;
  std::optional<Fetch> fetch_;
};

}  // namespace tessel::scatter
