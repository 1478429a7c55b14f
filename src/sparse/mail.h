#pragma once

#include <array>
#include <optional>
#include <vector>

#include "collectives/exchange.h"
#include "sparse/link.h"

namespace tessel::sparse {

/// The messages of a link in one direction, and where their elements lie.
class Mail {
 public:
  enum class Toward { holders, owners };

  Mail(collectives::Team& team, const Link& link, std::size_t element_bytes, Toward toward);

  /// All are collective, and do nothing for a leg that the link does not use.
  void start(Link::Leg leg);
  void send(Link::Leg leg);
  void wait(Link::Leg leg);

  /// Between `start` and `send`.
  char* outgoing(const Link::Place& place) const {
    return legs_[place.leg].outgoing[place.peer] + place.at * element_bytes_;
  }
  void clear_outgoing(Link::Leg leg);
  /// From `wait` until the next `start`.
  const char* incoming(const Link::Place& place) const {
    return legs_[place.leg].incoming[place.peer] + place.at * element_bytes_;
  }

  /// Let other memory stand in for a direct message, this once.
  void redirect_outgoing(std::uint32_t peer, char* memory) {
    legs_[Link::kDirect].outgoing[peer] = memory;
  }
  void redirect_incoming(std::uint32_t peer, const char* memory) {
    legs_[Link::kDirect].incoming[peer] = memory;
  }

 private:
  struct Leg {
    std::optional<collectives::Exchange> exchange;
    std::vector<char*> outgoing;
    std::vector<const char*> incoming;
  };

  std::size_t element_bytes_;
  std::array<Leg, Link::kLegs> legs_;
};

}  // namespace tessel::sparse
