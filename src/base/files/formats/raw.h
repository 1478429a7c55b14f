// Raw binary: elements and nothing else. What a header would say follows the path's colon instead,
// as in vp.bin:float32,big,fortran,skip=4. The shape is the one that the program declares.
#pragma once

#include "base/files/source.h"

namespace tessel::files {

struct RawLayout {
  /// Throws Malformed.
  explicit RawLayout(const std::string& words);

  Number number;
  bool is_column_major = false;
  std::int64_t skipped = 0, trailing = 0;  // Bytes.
};

std::unique_ptr<DenseSource> open_raw(InputFile file, const RawLayout& layout,
                                      const Declared& array);

/// Throws Malformed unless the array can be written so: as it is, but for the order of its bytes.
void expect_writable(const RawLayout& layout, const Declared& array);

/// Turns packed elements into big-endian ones.
void reverse_bytes(Number number, std::span<std::byte> elements);

}  // namespace tessel::files
