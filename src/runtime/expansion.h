#pragma once

#include "data/dense/partition.h"
#include "runtime/instances.h"
#include "runtime/picked_cells.h"

namespace tessel::runtime {

/// How a sweep that must visit the zeros of a sparse array reads it. Each tile is sent the entries
/// that its share names, and writes them among zeros for one block at a time. So memory and
/// messages are those of the entries, and the kernel sees what it would in a dense copy.
class Expansion {
 public:
  /// `indices` maps the sweep's positions to the array's indices.
  Expansion(const plan::Operand& operand, const dense::Affine& indices, const Instance& array);

  /// Collective. It does nothing if the tiles have the array's present entries already.
  void fetch(collectives::Team& team, const dense::Partition& partition, const Instance& array);
  /// Fills `scratch` for a block of this worker's i-th tile. Threads may call it at once.
  kernel::View expand(std::size_t i, const dense::Box& block, Buffer& scratch) const;

 private:
  struct Entry {
    std::int64_t key;  // Its position, counted by `weights_`.
    const std::byte* value;
  };
  /// Some cells, and the memory for them, at even distances.
  struct Line {
    dense::Point first;
    int dimension;
    std::int64_t step, count;
    char* memory;
    std::int64_t step_bytes;
  };
  static constexpr std::int64_t kOutside = -1;

  void fetch_entries(collectives::Team& team, const dense::Partition& partition,
                     const Instance& array);
  dense::Box sources_for(const dense::Box& share) const;
  std::int64_t key_of_source(const dense::Point& index) const;
  dense::Point lap_of(const dense::Point& index) const;
  void fill(std::span<const Entry> entries, Line line) const;

  PickedCells cells_;
  dense::Affine indices_;
  dense::Region region_;
  dense::Format format_;
  dense::Point before_{}, after_{};
  dense::Point weights_{};
  bool is_far_ = false;     // Indices may overflow,
  bool on_strides_ = true;  // or fall between the array's.

  std::uint64_t version_ = 0;
  std::vector<sparse::EntryList> lists_;     // For each of this worker's tiles,
  std::vector<std::vector<Entry>> entries_;  // and the same in order of keys.
  DerivedSeal seal_;
};

}  // namespace tessel::runtime
