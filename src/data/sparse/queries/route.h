// Routes join a table on each of this worker's tiles to some elements of a dense array: the table's
// elements are the leaves of a scatter plan.
//
// Tiles count from the worker's first. Calls that are not const are collective.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "data/dense/roots.h"

namespace tessel::sparse {

/// Calls its second argument with the position of each element of that tile's table, in order.
using TableContents = std::function<void(int, const std::function<void(const dense::Point&)>&)>;

/// Fills the tables from arrays with the layout and format of `source`.
class RouteToTables {
 public:
  RouteToTables(collectives::Team& team, const dense::Array& source, const TableContents& contents);

  bool serves(const dense::Array& source) const {
    return source.shared_layout() == layout_ && source.format() == format_;
  }
  /// Gives each tile's table, with only this worker's own elements in it until `finish`. They last
  /// until the next `start`, or until `source` changes.
  std::vector<const char*> start(const dense::Array& source);
  /// As Fetch::has_arrived.
  bool has_arrived() { return fetch_->has_arrived(); }
  void finish();
  /// Where the tables that are copies lie.
  const Buffer& memory() const { return fetch_->memory(); }

  /// For each element of the table, whether another worker owns it. Empty if none does.
  const std::vector<bool>& remote(int tile) const { return tables_[tile].remote; }

 private:
  struct Table {
    /// If the table is just a run of one of this worker's tiles, it is not copied.
    std::optional<scatter::Root> first;
    std::vector<bool> remote;
  };

  dense::SharedLayout layout_;
  dense::Format format_;
  std::vector<Table> tables_;
  std::optional<scatter::Fetch> fetch_;
};

/// A plan whose roots count each tile of `layout` in row-major order, for reducing into it.
scatter::SharedPlan plan_to_owners(collectives::Team& team, const dense::Layout& layout,
                                   std::size_t state_bytes, const TableContents& contents);

}  // namespace tessel::sparse
