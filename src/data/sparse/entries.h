#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/byte_sink.h"
#include "base/copying.h"
#include "base/fields.h"
#include "base/types/type.h"
#include "data/dense/affine.h"
#include "data/dense/box.h"
#include "data/sparse/large_vector.h"

namespace tessel::sparse {

/// An array of any rank, seen as a matrix. A row is a row-major position in the first `row_rank`
/// dimensions and a column is one in the others, so the array may have more than 2^63 elements.
struct Shape {
  dense::Region region;
  int row_rank = 1;

  dense::Region row_region() const { return region.factor(0, row_rank); }
  /// Of rank 0 and size 1, if the rows take every dimension.
  dense::Region column_region() const { return region.factor(row_rank, region.rank - row_rank); }
  /// Rounded, since it may be too large for an integer.
  double size() const { return double(row_region().size()) * double(column_region().size()); }
  bool operator==(const Shape&) const = default;
};

/// Where an entry lies. The order is row-major.
struct Key {
  std::int64_t row = 0, column = 0;
  auto operator<=>(const Key&) const = default;
};

/// Converts between keys and positions in a shape's region.
class Coordinates {
 public:
  explicit Coordinates(const Shape& shape)
      : rows_(shape.row_region().box()), columns_(shape.column_region().box()) {}

  dense::Point position_of(Key key) const;
  Key key_of(const dense::Point& position) const;

 private:
  dense::Box rows_, columns_;
};

/// Moves keys by a constant distance, which keeps their order.
class KeyShift {
 public:
  /// Nothing unless the map, from positions of the shape to positions of the shape, is a shift.
  static std::optional<KeyShift> of(const Shape& shape, const dense::Affine& positions,
                                    int direction);

  /// Returns whether it is still in the shape.
  bool move(Key& key) const {
    for (const auto& [of_rows, is_first, stride, extent, distance] : moves_) {
      const std::int64_t side = of_rows ? key.row : key.column;
      const std::int64_t whole = stride == 1 ? side : side / stride;
      if (std::uint64_t((is_first ? whole : whole % extent) + distance) >= std::uint64_t(extent))
        return false;
      key = of_rows ? Key{side + distance * stride, key.column}
                    : Key{key.row, side + distance * stride};
    }
    return true;
  }
  KeyShift back() const;
  bool moves_any() const { return !moves_.empty(); }
  bool operator==(const KeyShift&) const = default;

 private:
  struct Move {
    bool of_rows, is_first;  // Of that side's dimensions.
    std::int64_t stride, extent, distance;
    bool operator==(const Move&) const = default;
  };
  std::vector<Move> moves_;
};

/// Which zeros are left out: both +0 and -0, only +0, or none.
enum class Zeros { drop, drop_positive, keep };

/// Entries in any order. Neighbours in one row make a run, which stores the row only once.
class EntryList {
 public:
  struct Run {
    std::int64_t row = 0;
    std::size_t begin = 0, end = 0;  // Its entries' places in the list.
    std::size_t size() const { return end - begin; }
    bool operator==(const Run&) const = default;
  };

  explicit EntryList(std::size_t element_bytes = 0) : element_bytes_(element_bytes) {}
  /// `runs` cover the entries in order, and no two neighbours have one row.
  EntryList(std::size_t element_bytes, LargeVector<Run> runs, LargeVector<std::int64_t> columns,
            LargeVector<std::byte> values);

  std::size_t element_bytes() const { return element_bytes_; }
  std::size_t size() const { return columns_.size(); }
  bool empty() const { return columns_.empty(); }
  std::span<const Run> runs() const { return runs_; }
  std::span<const std::int64_t> columns() const { return columns_; }
  std::span<const std::int64_t> columns(const Run& run) const {
    return columns().subspan(run.begin, run.size());
  }
  const std::byte* value(std::size_t i) const { return values_.data() + i * element_bytes_; }
  std::byte* value(std::size_t i) { return values_.data() + i * element_bytes_; }
  Key front() const { return {runs_.front().row, columns_.front()}; }
  Key back() const { return {runs_.back().row, columns_.back()}; }

  void reserve(std::size_t entries, std::size_t runs = 0);
  void append(std::int64_t row, std::span<const std::int64_t> columns, const void* values);
  void append(Key key, const void* value) {
    if (runs_.empty() || runs_.back().row != key.row) runs_.push_back({key.row, size(), size()});
    columns_.push_back(key.column);
    values_.resize(values_.size() + element_bytes_);
    with_size(element_bytes_,
              [&](auto bytes) { std::memcpy(this->value(runs_.back().end++), value, bytes); });
  }
  /// `part` is a run of `from`, or a piece of one.
  void append(const EntryList& from, const Run& part) {
    append(part.row, from.columns(part), from.value(part.begin));
  }
  void append(const EntryList& from);
  void drop_zeros(const Type& element, Zeros zeros);
  /// Keeps its memory, for values of this size.
  void clear(std::size_t element_bytes);

  /// Keeps the entries from `begin` up to `end`, in their own memory if there is room. Those of
  /// `others` go before them, as far as its place `split`, and the rest after.
  void splice(std::size_t begin, std::size_t end, const EntryList& others, std::size_t split);
  /// As for a LargeVector. Only the entries from `end` on can then be read.
  void discard_front(std::size_t earlier_end, std::size_t end) {
    sparse::discard_front(columns_, earlier_end, end);
    sparse::discard_front(values_, earlier_end * element_bytes_, end * element_bytes_);
  }

  /// Leaves only the keys.
  LargeVector<std::byte> take_values() { return std::move(values_); }

  /// Calls `visit(key, address of the value)` for each entry in turn.
  template <class Visit>
  void for_each(Visit&& visit) const {
    for (const Run& run : runs_)
      for (std::size_t i = run.begin; i < run.end; ++i) visit(Key{run.row, columns_[i]}, value(i));
  }

  /// A copy with room for other values, which are not yet set.
  EntryList keys(std::size_t element_bytes) const {
    return {element_bytes, runs_, columns_, LargeVector<std::byte>(size() * element_bytes)};
  }
  /// Trades its values for others, one for each entry.
  void swap_values(LargeVector<std::byte>& values, std::size_t element_bytes) {
    values_.swap(values);
    element_bytes_ = element_bytes;
  }

  bool has_keys_of(const EntryList& other) const {
    return runs_ == other.runs_ && columns_ == other.columns_;
  }
  /// Whether the keys rise strictly.
  bool is_sorted() const;

  /// The list as plain bytes, and back. An image whose counts do not fit it is a WorldError.
  std::size_t image_bytes() const;
  void write_image(const ByteSink& sink) const;
  Bytes image() const;
  /// Returns how many bytes it took, from the start of `image`.
  std::size_t append_image(std::span<const std::byte> image);
  TESSEL_FIELDS(element_bytes_, runs_, columns_, values_)

 private:
  /// A run in an image.
  struct RunEnd {
    std::int64_t row;
    std::size_t end;
  };

  std::size_t element_bytes_;
  LargeVector<Run> runs_;
  LargeVector<std::int64_t> columns_;
  LargeVector<std::byte> values_;
};

/// Where each of some entries is to go.
using Bins = LargeVector<std::uint32_t>;

/// Whether an element need not be stored. Null if all are kept.
using ZeroTest = bool (*)(const std::byte* value, std::size_t bytes);
ZeroTest zero_test(const Type& element, Zeros zeros);

}  // namespace tessel::sparse
