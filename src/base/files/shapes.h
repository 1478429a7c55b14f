// The words in which readers and writers describe an array and its parts. All of them count
// positions from 0, in row-major order.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/files/elements.h"
#include "base/types/type.h"

namespace tessel::files {

using Shape = std::vector<std::int64_t>;

/// An array as the program declares it. Its file may have a dimension for each of `shape`, or one
/// for each factor: `A: [Rays, Grid]` can be read from a rays x cells matrix.
struct Declared {
  std::string name;  // For messages.
  Type element;
  Shape shape;
  std::vector<int> factors;  // The ranks of its regions. Empty means one region.
  /// For messages: none, or for each dimension a phrase such as "the length of `d`" if another file
  /// gave it its size.
  std::vector<std::string> size_origins;

  /// The array as a matrix. Rows are its first factor, or if it has only one, its first dimension;
  /// columns are all the other dimensions, in row-major order (1 if there are none).
  int row_rank() const;
  std::int64_t rows() const;
  std::int64_t columns() const;
};

/// The positions begin[d] <= i < begin[d] + count[d].
struct Box {
  Shape begin, count;
  TESSEL_FIELDS(begin, count)
};

/// A box of a virtual dataset that another file holds, perhaps with others below it.
struct Piece {
  std::string path;  // From the dataset's own folder.
  Box box;
  Shape shape;                 // Of the file's dataset.
  std::int64_t first_row = 0;  // Where the box starts in that. In other dimensions, it is at 0.
  TESSEL_FIELDS(path, box, shape, first_row)
};

/// Part `index` of `count` nearly equal parts.
struct Share {
  std::int64_t index = 0, count = 1;

  /// The part is begin(total) <= i < end(total).
  std::int64_t begin(std::int64_t total) const { return cut(index, total); }
  std::int64_t end(std::int64_t total) const { return cut(index + 1, total); }

 private:
  std::int64_t cut(std::int64_t part, std::int64_t total) const {
    return total / count * part + total % count * part / count;
  }
};

/// Some entries of an array seen as a matrix (see Declared), few enough to stay in cache.
struct Entries {
  std::span<const std::int64_t> rows, columns;
  const std::byte* values = nullptr;  // Of the declared element type, and aligned for it.
  std::size_t size() const { return rows.size(); }
};
/// The entries are valid only during the call.
using EntryVisitor = std::function<void(const Entries&)>;

/// The product of the extents, or the largest int64 if that is too small to hold it.
std::int64_t volume(std::span<const std::int64_t> shape);

/// The distance between neighbours along each dimension of an array without gaps.
Shape packed_strides(std::span<const std::int64_t> shape, std::int64_t item_size = 1,
                     bool is_column_major = false);

/// The fewest boxes, in order, that make up the row-major positions first <= i < first + count.
std::vector<Box> boxes_of_run(const Shape& shape, std::int64_t first, std::int64_t count);

/// Visits the nonzero ones of `count` elements that lie from the row-major position `first` on.
void visit_nonzeros(const Declared& array, std::int64_t first, std::int64_t count,
                    const std::byte* elements, NegativeZeros negative, const EntryVisitor& visit);

/// Shows `visit` the entries, but for any -0 that is dropped. It refers to its arguments.
EntryVisitor sifting(const Type& element, NegativeZeros negative, const EntryVisitor& visit);

/// Of an array that is to be written as a list. The list has its negative zeros unless they would
/// make it over three times as long, as all those of `-A` would.
struct EntryCounts {
  std::int64_t nonzeros = 0, negative_zeros = 0;

  void add(const Type& element, const Entries& entries);
  NegativeZeros choice() const {
    return negative_zeros <= 2 * nonzeros ? NegativeZeros::kept : NegativeZeros::dropped;
  }
  std::int64_t listed(NegativeZeros negative) const {
    return nonzeros + (negative == NegativeZeros::kept ? negative_zeros : 0);
  }
};

/// As NumPy prints it: `(3, 4)`, `(5,)`.
std::string to_string(const Shape& shape);

}  // namespace tessel::files
