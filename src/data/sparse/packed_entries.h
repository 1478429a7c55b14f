// Entries on their way to another worker, in 4 bytes and a value each.
//
// They are a series of pieces. A piece has a head of 16 bytes: its row, the upper half of its
// columns, and its length. Each entry is then the lower half of its column, and its value.
#pragma once

#include <span>

#include "data/sparse/entries.h"

namespace tessel::sparse {

class EntryPacker {
 public:
  /// `part` is a run of `from`, or a piece of one.
  void add(const EntryList& from, const EntryList::Run& part);

  /// Starts with `label`, and ends on a whole word. Nothing can be added until it is cleared.
  std::span<const std::byte> finish(std::uint64_t label);
  std::size_t bytes() const { return size_; }
  void clear() { size_ = 0; }

 private:
  std::byte* extend(std::size_t bytes);

  LargeVector<std::byte> memory_;
  std::size_t size_ = 0, last_head_ = 0;
};

/// Fills the places that have been set aside in a list for one sender's entries. More than fit
/// them is a WorldError.
class EntryUnpacker {
 public:
  /// The runs count entries from `first`. Neighbours in one row make one run.
  EntryUnpacker(std::span<EntryList::Run> runs, std::size_t first, std::span<std::int64_t> columns,
                std::byte* values, std::size_t element_bytes)
      : runs_(runs),
        first_(first),
        columns_(columns),
        values_(values),
        element_bytes_(element_bytes) {}

  /// What a packer has made, after its label.
  void add(std::span<const std::byte> packed);
  /// For the entries that stay on their worker.
  void add(const EntryList& from, const EntryList::Run& part);
  bool is_full() const { return used_ == columns_.size() && used_runs_ == runs_.size(); }

 private:
  /// Returns the first of so many places.
  std::size_t take(std::int64_t row, std::size_t count);

  std::span<EntryList::Run> runs_;
  std::size_t first_;
  std::span<std::int64_t> columns_;
  std::byte* values_;
  std::size_t element_bytes_, used_ = 0, used_runs_ = 0;
};

inline constexpr const char* kParcelOfEntries = "a parcel of sparse entries";

}  // namespace tessel::sparse
