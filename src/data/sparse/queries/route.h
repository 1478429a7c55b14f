// Routes join a table on each of this worker's tiles to the owners of some elements of a dense
// array. They are wired as an operator's links are, with the same relays, but their elements may be
// of any size, and an element's address is its row-major offset in its tile.
//
// Tiles count from the worker's first. Calls that are not const are collective.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "data/dense/array.h"
#include "data/sparse/links/transfer.h"

namespace tessel::sparse {

/// Calls its second argument with the position of each element of that tile's table, in order.
using TableContents = std::function<void(int, const std::function<void(const dense::Point&)>&)>;

/// Fills the tables. An element enters a machine once, however many of its tiles want it.
class RouteToTables {
 public:
  RouteToTables(collectives::Team& team, const dense::SharedLayout& layout, std::size_t bytes,
                const TableContents& contents);
  RouteToTables(const RouteToTables&) = delete;

  /// Gives each tile's table, with only this worker's own elements in it until `finish`. They last
  /// until the next `start`, or until `source` changes.
  std::vector<const char*> start(const dense::Array& source);
  /// Whether `finish` would return at once. It passes on what has come for others, so it should be
  /// called often. Not collective.
  bool has_arrived() { return spread_->has_arrived(); }
  void finish();

  /// For each element of the table, whether another worker owns it. Empty if none does.
  const std::vector<bool>& remote(int tile) const { return tables_[tile].remote; }

 private:
  struct Table {
    /// If the table is just a run of one of this worker's tiles, it is not copied.
    std::optional<int> within;
    Address first = 0;

    Places originals, repeats;  // An element that the table has again is fetched only once.
    std::vector<bool> remote;
  };

  void copy_repeats(int tile);

  std::size_t bytes_;
  std::vector<Table> tables_;
  Link link_;
  std::optional<Spread> spread_;
  std::vector<dense::Buffer> without_ghosts_;  // The source's tiles, if it has any.
  dense::Buffer scratch_;
};

/// Combines tables of a reduction's states along the fixed tree. As with an operator's sums, a
/// machine sends one state of an element for each node that its tiles make up.
class RouteToOwners {
 public:
  /// No table has an element twice.
  RouteToOwners(collectives::Team& team, const dense::Layout& layout, std::size_t bytes,
                const TableContents& contents);

  void deliver(const reductions::Operation& operation, std::span<const dense::Buffer> tables);
  /// After `deliver`, the states of all `count` elements of a tile's box. They last until the next
  /// call. Not collective.
  const char* totals(const reductions::Operation& operation, int tile, std::int64_t count);

 private:
  void send_tables(int leg, std::span<const dense::Buffer> tables);
  char* combine(const reductions::Operation& operation, const Bracket& bracket, std::int64_t count);

  Wiring wiring_;
  Mail mail_;
  dense::Buffer row_, scratch_;
};

}  // namespace tessel::sparse
