#pragma once

#include <array>

#include "base/files/elements.h"

namespace tessel::files {

/// Of an integer in a trace header. Bytes count from 1.
struct HeaderPlace {
  int byte = 0, width = 4;
  bool operator==(const HeaderPlace&) const = default;
};
using LinePlaces = std::array<HeaderPlace, 2>;  // Of the inline and the crossline.
inline constexpr LinePlaces kStandardPlaces{{{189}, {193}}};

/// What follows the colon, as in `sx` or `iline=9,xline=21`. Throws Malformed.
struct SegyChoices {
  explicit SegyChoices(const std::string& text);

  std::string trace_field;  // If there is one, it takes the place of each trace's samples.
  LinePlaces lines = kStandardPlaces;
};

/// A SEG-Y trace header's 240 bytes, seen as the one field that has this name, or for "headers" as
/// a record of them all. Throws Malformed for any other name.
Element trace_header(const std::string& name, bool big_endian);

}  // namespace tessel::files
