#pragma once

#include <vector>

#include "comm/collectives/exchange.h"
#include "data/sparse/kernels/kernels.h"
#include "data/sparse/links/wiring.h"

namespace tessel::sparse {

/// The messages of a wiring in one direction, and the moves between them and local vectors.
///
/// On each leg: `start`, write to the messages, `send`, `wait`, and read them until the next
/// `start`. Those three are collective. The moves may run at once for different tiles.
class Mail {
 public:
  enum class Toward { holders, owners };

  Mail(collectives::Team& team, const Wiring& wiring, std::size_t element_bytes, Toward toward);

  int legs() const { return int(legs_.size()); }
  void start(int leg);
  void send(int leg);
  bool has_arrived(int leg);
  void wait(int leg);

  char* outgoing(const Place& place) const {
    return legs_[place.leg].outgoing[place.peer] + place.at * element_bytes_;
  }
  const char* incoming(const Place& place) const {
    return legs_[place.leg].incoming[place.peer] + place.at * element_bytes_;
  }

  /// Let other memory stand in for the message on the own leg, this once.
  void redirect_outgoing(char* memory) { legs_[Wiring::kOwnLeg].outgoing[0] = memory; }
  void redirect_incoming(const char* memory) { legs_[Wiring::kOwnLeg].incoming[0] = memory; }

  /// Toward the holders.
  void copy_block(const Junction& junction, std::int64_t block, const char* column) const;
  void relay_copies(const Wiring::Relay& relay) const;
  void fill_slots(const Wiring::Holder& holder, int leg, char* slots) const;

  /// Toward the owners. Only sums need the elements to be reals.
  void take_slots(const Wiring::Holder& holder, int leg, const char* slots) const;
  void relay_sums(const Wiring::Relay& relay) const;
  void sum_block(const Junction& junction, std::int64_t block, std::size_t count,
                 char* column) const;

 private:
  struct Leg {
    collectives::Exchange exchange;
    std::vector<char*> outgoing;
    std::vector<const char*> incoming;
  };

  /// Whether the kernels can move elements of this size.
  bool has_kernels() const {
    return element_bytes_ == sizeof(float) || element_bytes_ == sizeof(double);
  }

  std::size_t element_bytes_;
  const Kernels& kernels_;
  std::vector<Leg> legs_;
};

}  // namespace tessel::sparse
