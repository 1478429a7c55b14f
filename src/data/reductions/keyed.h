#pragma once

#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "comm/scatter/one_off.h"
#include "data/dense/array.h"
#include "data/reductions/bins.h"
#include "data/reductions/operation.h"
#include "data/reductions/records.h"

namespace tessel::reductions {

class StateTable;
class Tallies;

/// A reduction by key or along dimensions, from the sweep that fills a table for each tile to the
/// delivery of the results.
///
/// Within a tile a key's elements are taken in the order given. The tiles that touched it then
/// combine along the fixed tree. Calls that name different tiles may run on different threads.
class KeyedReduction {
 public:
  /// If there is a `whole`, it takes the elements, and the keys are the parts of its one strand.
  /// But if `operation` only records elements, `whole` is the one that its plan runs `at_owners`.
  KeyedReduction(collectives::Team& team, Operation operation, std::optional<Operation> whole = {});
  KeyedReduction(KeyedReduction&&) noexcept;
  ~KeyedReduction();

  struct Source {
    /// The sweep's positions for each of this worker's tiles, in order.
    std::vector<dense::Box> boxes;
    /// Every worker gives all the elements to its first tile, so nothing need be sent.
    bool replicated = false;
    /// The sweep's dimensions whose positions are the target's; or none, if keys come in columns.
    std::vector<int> dimensions;
    /// At most so many come, to all the tiles together.
    double most_elements = std::numeric_limits<double>::infinity();
  };
  void begin(dense::SharedLayout target, const Source& source);

  /// The Group action. `keys` are row-major positions in the target, or null for a strand.
  void add(const kernel::Context& context, TileId tile, const Elements& elements,
           const std::int64_t* keys);
  /// Gives the taker the tile's table, if it has a place for every key. Returns whether the
  /// reducer's `take_strips` is to be used.
  bool lend(TileId tile, kernel::Taker& taker);
  /// Along dimensions: a state for each key in the tile's box, in the target's row-major order.
  char* states(TileId tile);

  struct Delivery {
    KeyedReduction* reduction;
    dense::Array* target;  // Has the layout given to `begin`.
  };
  /// The Deliver step: writes every element of the targets. All share one set of messages.
  static void deliver(collectives::Team& team, std::span<const Delivery> deliveries);

 private:
  /// The one whose states are in the pieces.
  Operation operation_of_pieces() const;
  /// None if pieces combine along the fixed tree.
  scatter::ReduceOnce::Merger merger();
  /// Appends the pieces of all this worker's tiles.
  void cut(int number, Arena& arena, std::vector<Piece>& pieces);
  /// Finalizes into this worker's tiles. Takes all of this reduction's pieces, sorted.
  void finalize(scatter::ReduceOnce& reduce, std::span<const Piece> pieces, dense::Array& target);
  void finalize_bin(const Piece& all, std::int64_t keys, char* results);
  void finalize_exact_bin(std::span<const Piece> pieces, std::int64_t keys, char* results);

  collectives::Team* team_;
  Operation operation_;
  std::optional<Operation> whole_;
  std::optional<Records> records_;
  std::unique_ptr<Tallies> tallies_;
  std::unique_ptr<Bins> bins_;
  bool replicated_ = false, by_dimensions_ = false, in_tallies_ = false;
  std::vector<std::unique_ptr<StateTable>> tables_;
  std::vector<bool> was_thin_;  // For each of those, at one of the latest uses.
  std::uint64_t uses_ = 0;
  std::vector<char> scratch_, bin_of_tallies_;
  std::uint64_t large_deliveries_ = 0;
  bool is_crowded_ = false;
};

}  // namespace tessel::reductions
