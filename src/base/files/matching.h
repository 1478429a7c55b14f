// Whether a file's shape fits an array's declaration, and how. Both functions throw Malformed.
#pragma once

#include "base/files/source.h"

namespace tessel::files {

struct Match {
  /// What each element of the file becomes. If the file holds plain numbers, a small array or a
  /// tuple of like values is read from further dimensions, which then end the view.
  Type item;
  View view;                // Of a dense file.
  bool transposed = false;  // A sparse file of one row holds a vector.
};

Match match_source(const Source& source, const Declared& array);

std::int64_t measure_source(const Source& source, const Declared& array, int dimension);

}  // namespace tessel::files
