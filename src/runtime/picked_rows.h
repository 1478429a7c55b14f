// Fetches only the rows of a table that a tile's subscripts name, as in `sound[other[k], f]`.
//
// A tile's copy keeps the whole table's shape, so kernels index it as they would a full one. The
// rest of the copy is never touched. See journal/fetching-only-the-rows-read.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "data/dense/affine.h"
#include "data/dense/transfer.h"

namespace tessel::runtime {

/// An operand whose elements are subscripts of a table.
struct Picker {
  /// All that its values depend on. It is the same on all workers.
  struct Values {
    std::uint64_t version = 0;
    Bytes border;
    dense::Affine indices;
    bool operator==(const Values&) const = default;
  };
  Values values;
  std::vector<dense::Patch> views;  // For each of this worker's tiles, by the sweep's positions.
};

class PickedRows {
 public:
  /// One tile's part of the sweep, and all of the table that it might read.
  struct Reader {
    int tile = 0;  // Among this worker's.
    dense::Box share, needed;
  };
  struct Setting {
    collectives::Team& team;
    const dense::Array& table;
    int dimension;  // The one that the pickers' subscripts are for.
    Reader whole;   // As if one tile ran all of the sweep.
    std::span<const Reader> readers;
    dense::Census& census;
  };

  /// Whether a table is so large that leaving rows out could pay for planning it.
  static bool could_pay(double table_bytes, int workers);

  /// Chooses how the next fetch goes: by rows, unless `are_current` says that the copies have the
  /// table's present values, or the subscripts are both new and many, or name nearly every row.
  /// Without pickers it brings everything. Returns whether the copies may lack rows that are now
  /// read. Collective.
  bool update(const Setting& setting, std::span<const Picker> pickers, bool are_current);

  /// None if the fetch is to bring everything.
  dense::Transfer* transfer() { return transfer_ ? &*transfer_ : nullptr; }

 private:
  std::vector<Picker::Values> seen_;
  bool names_most_ = false;  // Those subscripts, of the rows that the tiles might read.
  std::optional<dense::Transfer> transfer_;
};

}  // namespace tessel::runtime
