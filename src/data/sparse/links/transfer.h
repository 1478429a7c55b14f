// The two ways along a Link. Tiles are counted from this worker's first. Functions that take a tile
// may run at once for different tiles; the others are collective, unless they say otherwise.
#pragma once

#include <vector>

#include "data/dense/buffer.h"
#include "data/sparse/links/link.h"
#include "data/sparse/links/mail.h"

namespace tessel::sparse {

/// Whether what the last use gave will still be read while the next is being filled.
enum class Last { finished_with, still_wanted };

/// Carries a vector's elements to their slots: `begin`, `pack` each block, `send`, `wait`, and
/// `unpack` each tile.
class Spread {
 public:
  Spread(collectives::Team& team, const Link& link, std::size_t element_bytes);

  void begin(Last last = Last::finished_with);
  void pack(int tile, std::int64_t block, const char* column);
  void send();
  /// Fills the slots of the positions that this worker owns. It need not follow `wait`.
  void unpack_own(int tile);
  /// Whether `wait` would return at once. Not collective.
  bool has_arrived();
  void wait();
  void unpack(int tile);
  /// The part of `unpack` that `unpack_own` leaves.
  void unpack_remote(int tile);

  char* slots(int tile) { return slots_.data() + offsets_[tile]; }
  const char* slots(int tile) const { return slots_.data() + offsets_[tile]; }

 private:
  void relay();

  const Link& link_;
  const Wiring& wiring_;
  std::size_t element_bytes_;
  std::vector<std::size_t> offsets_;
  dense::Buffer slots_;
  Mail mail_;
  int leg_ = 1;  // The one that was sent last. They are sent from the owners down to leg 1.
  bool takes_shortcut_ = false;
};

/// Adds up the slots of each position: `clear` and fill each tile's slots, `send`, `send_own`,
/// `wait`, and `sum_into` each block. Until the next `begin`, that can be repeated.
///
/// The slots of a replicated vector are added up in the next round.
class Collect {
 public:
  Collect(collectives::Team& team, const Link& link, std::size_t element_bytes);
  Collect(const Collect&) = delete;

  /// Comes before the slots are changed, and before destruction unless the job is over.
  void begin(Last last = Last::finished_with);
  void clear(int tile);
  char* slots(int tile) { return slots_.data() + offsets_[tile]; }

  /// The slots of the positions that this worker owns may still change until `send_own`.
  void send();
  void send_own();
  void wait();
  void sum_into(int tile, std::int64_t block, char* column) const;

 private:
  void take_slots(int leg);
  void join_round();

  collectives::Team& team_;
  const Link& link_;
  const Wiring& wiring_;
  std::size_t element_bytes_;
  std::vector<std::size_t> offsets_;
  dense::Buffer slots_;

  Mail mail_;
  const char* own_sums_ = nullptr;  // With a shortcut: in the slots, or in a copy of them.
  dense::Buffer copy_;

  dense::Buffer sums_;  // Of a replicated vector.
  collectives::Team::Ticket ticket_ = 0;
};

}  // namespace tessel::sparse
