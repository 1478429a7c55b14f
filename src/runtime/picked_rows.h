// Brings each tile just the rows of a table that it reads, as in `sound[other[k], f]`. A row may be
// a single element. This is an inspector and an executor, as with PETSc's scatters.
//
// An earlier sweep has stored the row of each read (plan::Operand::picked_by). A tile's own rows
// are read where they lie, and the others are fetched into a packed buffer. The kernel finds both
// through a kept array of distances:
//
//   positions    7   8  90   8          the tile owns rows 0 to 49
//   distances    7r  8r  b   8r         r: the step between its rows; b: from there to the buffer
//
// But if a machine's shared copy of the table costs less, the distances lead into that.
// See journal/fetching-only-the-rows-read.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "compiler/plan/sweep.h"
#include "data/dense/affine.h"
#include "data/dense/roots.h"
#include "data/dense/shared_copy.h"

namespace tessel::runtime {

/// An operand whose elements are positions of a table's rows.
struct Picker {
  std::uint64_t version = 0;
  dense::Affine indices;
  std::vector<dense::Patch> views;  // For each of this worker's tiles, by the sweep's positions.
};

class PickedRows {
 public:
  /// The operand's `anywhere` dimensions are those of the table's rows. `indices` says where the
  /// sweep reads along the others, and `shares` what each of this worker's tiles runs of it.
  PickedRows(const plan::Operand& operand, const dense::Affine& indices, const dense::Region& table,
             const dense::Region& swept, std::span<const dense::Box> shares);

  // These three come before each sweep, and are collective. They plan again only if some position
  // has changed, and send only if that or the table has. Its layout and format are always the same.
  void plan(collectives::Team& team, const dense::Array& table, std::span<const Picker> pickers);
  void start(const dense::Array& table);
  void finish(const dense::Array& table);

  // For this worker's i-th tile.
  kernel::View view_of_table(std::size_t i) const;
  kernel::View view_of_distances(std::size_t i, std::size_t picker) const;

  std::size_t copied_bytes() const;

 private:
  /// One picker's elements for one tile, in row-major order.
  struct Picks {
    dense::Box box;  // One position thick along the dimensions in which the picker does not move.
    std::vector<std::int64_t> positions, distances;
    std::vector<std::uint32_t> in_buffer;  // Which of them, if others are in place.
    std::vector<std::vector<std::int64_t>> other_distances;  // For `Reader::other_to_buffers`.
    TESSEL_FIELDS(positions, distances, in_buffer, other_distances)
  };
  struct Reader {
    dense::Box share;
    dense::Box row;  // What it reads of the first row.
    std::vector<Picks> picks;
    bool is_in_place = false;    // Whether its own rows are.
    dense::Patch steps;          // Of a row in the buffer, which starts at address 0.
    std::int64_t row_step = 0;   // From one row of the buffer to the next, in elements.
    std::int64_t row_count = 0;  // In the buffer, after one that has the border's value.
    Buffer buffer;
    char* first_row = nullptr;   // In that.
    char* origin = nullptr;      // Where the distances count from.
    std::int64_t to_buffer = 0;  // The distance to `first_row` that they have in them.
    std::vector<std::int64_t> other_to_buffers;  // While the table had other storage.
  };

  bool have_moved(collectives::Team& team, std::span<const Picker> pickers);
  bool is_copy_better(collectives::Team& team, const dense::Array& table) const;
  void lead_into_copy(collectives::Team& team, const dense::Array& table);
  void inspect(collectives::Team& team, const dense::Array& table);
  std::vector<std::int64_t> number_rows(Reader& reader, const dense::Tile& home,
                                        const dense::Array& table) const;
  void aim(Reader& reader, const dense::Tile& home);
  void shift_distances(Reader& reader, std::int64_t to_buffer, bool were_used);
  void note_uses();
  dense::Box rows_of(const dense::Array& table) const;

  int picked_rank_;
  std::string name_;
  dense::Affine cells_;
  dense::Box whole_;  // Of the sweep.
  std::vector<Reader> readers_;
  std::vector<std::pair<std::uint64_t, dense::Affine>> seen_;  // The pickers' versions and indices.
  bool travel_whole_ = false;  // A row is one leaf of the plan, and not a leaf for each element.
  std::optional<scatter::Fetch> fetch_;
  std::optional<dense::SharedCopy> copy_;  // In its place.
  std::uint64_t fetched_version_ = 0;
  bool is_fetching_ = false;
  DerivedSeal seal_of_picks_, seal_of_rows_;
};

}  // namespace tessel::runtime
