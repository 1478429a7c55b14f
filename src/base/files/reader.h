// Reads any part of an array from a file of any format. It knows nothing of processes: each opens
// the file for itself and asks for its own part.
//
// Values are converted to the declared element type. One that this would change is refused. That,
// and a file that is missing, cut short, malformed or of the wrong shape, is a UserError that names
// the file, what was expected and what was found. Damage is seen only by who reads the damaged
// part.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/files/elements.h"
#include "base/files/intake.h"
#include "base/files/location.h"
#include "base/files/shapes.h"

namespace tessel::files {

/// For one thread at a time.
class Reader {
 public:
  /// Reads only the file's header, and checks it against the declaration.
  Reader(const Location& location, Declared array);
  Reader(Reader&&) noexcept;
  ~Reader();

  const Declared& array() const { return array_; }
  Intake intake() const;
  /// Names a table's `skipped_lines` on the standard error, unless this process has named the same
  /// before. One of the readers of an array calls this.
  void tell_of_skipped_lines() const;

  /// If the file lists entries, how many: a bound on the nonzeros, known without reading them.
  std::optional<std::int64_t> listed_entries() const;

  /// Places to cut a file: wherever an element's position, plus `skew`, is a multiple of `grain`.
  struct Cuts {
    std::int64_t skew = 0, grain = 1;
  };
  /// If the whole array lies in the file in row-major order: where the chunks of its hash end.
  std::optional<Cuts> cuts() const;

  /// Fills `out` with a box of the declared shape. `strides` says how many elements apart
  /// neighbours lie in `out`, for each dimension; if it is empty they are packed.
  void read_box(const Box& box, std::byte* out, const Shape& strides = {});

  /// Fills `out` with `count` elements, from the row-major position `first` on.
  void read_run(std::int64_t first, std::int64_t count, std::byte* out);

  /// Visits one share of the nonzero entries, in batches, with every index in range. The shares in
  /// order make up the file's order, whatever their count. That need not be row-major, and an entry
  /// may be repeated, in which case its values add up.
  ///
  /// Shares are equal parts of what the file stores: of a sparse file's entries, however they fall
  /// in rows, and of a dense file's elements. Nothing is kept, so a second pass costs as much as
  /// the first, which for an uncompressed file is little more than a copy.
  void read_entries(Share share, const EntryVisitor& visit,
                    NegativeZeros negative = NegativeZeros::dropped);

 private:
  struct Opened;
  Declared array_;
  std::unique_ptr<Opened> opened_;
};

/// The extent of `array`'s `dimension` according to the file: the `?` of a region. Only the length
/// of `array.shape` is used, not its values.
std::int64_t measure(const Location& location, const Declared& array, int dimension);

/// For a check before the work, when the array's extents are unknown. It tells only of the fields.
Intake foresee_intake(const Location& location, const Declared& array);

/// Real numbers are always a variable's values. Throws Malformed.
void expect_integers_if_stored(const Location& location, const Type& element);

/// Shows `read` a file's bytes, through gzip if need be. It may throw Malformed.
void read_text(const Location& location, const std::function<void(ByteSource&)>& read);

/// What a file holds, for a reader with no declaration.
struct Description {
  Shape shape;
  Element element;
  bool lists_entries = false;  // Rather than every element.
};
Description describe(const Location& location);
/// Only its `lists_entries`, for which no values are decoded.
bool holds_entries(const Location& location);

/// An uncompressed .npz has checksums that no reader of a part can test. This tests one share of
/// them: the exclusive or of all shares goes to `expect_intact`, which throws a UserError unless 0.
std::uint32_t checksum_share(const Location& location, Share share);
void expect_intact(const Location& location, std::uint32_t all_shares);
/// Whether the array's shape has a checksum of its own, as a SciPy matrix's has, and matches it.
bool has_intact_shape(const Location& location);

/// Throws the UserError for entries that a file repeats, and whose total does not fit an element.
void refuse_totals(const Location& location, const Declared& array);

}  // namespace tessel::files
