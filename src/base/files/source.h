// What a format must provide for reading. Reader does the rest: matching shapes to a declaration,
// and giving boxes of a sparse file or entries of a dense one. All of this throws Malformed.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "base/file.h"
#include "base/files/elements.h"
#include "base/files/input_file.h"
#include "base/files/location.h"
#include "base/files/shapes.h"

namespace tessel::files {

/// An open file whose header has been read.
class Source {
 public:
  virtual ~Source() = default;
  Format format = Format::memory;  // The Reader sets this.
  Shape shape;
  Element element;
  /// How many more rows the file has than `shape`, since the path's options chose among them.
  std::int64_t rows_left_out = 0;
  /// The lines of a table that were passed over although nothing marks them, quoted for a message.
  std::string skipped_lines;
  std::string dataset;      // In an HDF5 file, the name of the one that was found.
  std::string linked_file;  // And its file, if an external link led to another.
};

/// A dense file's shape, with each dimension split row-major into one or more of the program's.
struct View {
  Shape shape;
  std::vector<int> splits;  // For each dimension of the file, how many of `shape` it makes.

  /// The view's strides, given those of the file's dimensions.
  Shape strides(const Shape& file_strides) const;
  /// The smallest box of the file that holds a box of the view.
  Box covering(const Box& box) const;
};

class DenseSource : public Source {
 public:
  /// Fills `out`, whose strides are in bytes, with a box of the view. The box is not empty.
  virtual void read_box(const View& view, const Box& box, const Converter& converter,
                        std::byte* out, const Shape& out_strides) = 0;
};

/// A list of a matrix's entries.
class SparseSource : public Source {
 public:
  virtual void read_entries(Share share, const Type& type, const EntryVisitor& visit) = 0;

  /// Visits at least the entries of the rows begin <= i < end.
  virtual void read_rows(std::int64_t, std::int64_t, const Type& type, const EntryVisitor& visit) {
    read_entries({}, type, visit);
  }

  std::int64_t entries = 0;  // No more than this are visited.
};

/// Bytes that can be read anywhere: a file, or a member of an archive.
class ByteSource {
 public:
  virtual ~ByteSource() = default;
  virtual std::int64_t size() const = 0;
  /// The range is within `size`.
  virtual void read_at(std::int64_t offset, std::span<std::byte> into) = 0;
  /// False if reading means decompressing all that comes before.
  virtual bool seeks_cheaply() const { return true; }
  /// Reading so many bytes that are not wanted costs about as much as another call.
  virtual std::int64_t gap_bytes() const { return 4096; }
  /// A hint, as in Loan.
  virtual void will_read(const Runs& /*runs*/) {}
};

std::unique_ptr<ByteSource> contents_of(InputFile file, std::int64_t begin = 0,
                                        std::optional<std::int64_t> end = {});

/// Throws Malformed if `dataset`, which would stand in for the location's own, has the name of one
/// of the program's other inputs, in any case and any group.
void expect_no_other_inputs_name(const Location& location, const std::string& dataset);

/// Which of the arrays in a file the location means. `names` includes those that cannot be read.
std::string choose_dataset(const Location& location, const std::vector<std::string>& names);

}  // namespace tessel::files
