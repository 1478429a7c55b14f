// How the numbers that a NetCDF variable stores stand for its values, in any of NetCDF's formats.
#pragma once

#include <cmath>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/files/elements.h"

namespace tessel::files {

struct NetcdfPacking {
  using Stored = long double;  // Holds every one exactly, 64-bit integers included.

  /// A stored number that may be what became of a mark which the variable's type cannot hold.
  struct Doubt {
    Stored stored, mark;
    const char* attribute;
  };

  std::vector<Stored> missing;  // `_FillValue` and `missing_value`, which become NaN.
  Stored lowest = -INFINITY, highest = INFINITY;  // So does whatever is outside the valid range.
  std::vector<Doubt> doubts;
  Stored wrap = 0;  // For `_Unsigned`: added to what is stored as negative.
  double scale = 1, offset = 0;
  bool is_single = false;    // Whether the arithmetic is float32's, as it would be in NumPy.
  bool fits_double = false;  // Whether a double holds every stored number.

  bool is_scaled() const { return scale != 1 || offset != 0; }
  double scaled(double value) const {
    return is_single ? float(value) * float(scale) + float(offset) : value * scale + offset;
  }
  /// Throws Malformed at a number in doubt.
  Stored unpack(Stored stored) const;
  /// The same for many, in place and much faster. Needs `fits_double`.
  void unpack_all(std::span<double> values) const;
  /// A double if it `fits_double`, and otherwise a Stored.
  Element unpacked_element() const {
    return Element::of({Number::Kind::real, int(fits_double ? sizeof(double) : sizeof(Stored))});
  }
  std::string describe() const;
};

/// Throws Malformed, with what can be done about an unpacked value that the declared type lacks.
[[noreturn]] void refuse_unpacked(const Inexact& inexact);

/// It holds numbers or text.
struct NetcdfAttribute {
  std::vector<NetcdfPacking::Stored> values;
  Number number{.bytes = 4};
  std::string text;
};
/// Gives a variable's attribute by its name.
using NetcdfAttributes = std::function<std::optional<NetcdfAttribute>(const char* name)>;

/// The attributes that `packing_from` obeys.
inline constexpr const char* kPackingAttributes[] = {"scale_factor",  "add_offset",  "_FillValue",
                                                     "missing_value", "valid_range", "valid_min",
                                                     "valid_max",     "_Unsigned"};

/// `has_default_fill` says whether `default_fill` is a mark, if there is no `_FillValue`.
/// Throws Malformed if it is not clear what an attribute means.
NetcdfPacking packing_from(Number stored, bool has_default_fill,
                           const NetcdfAttributes& attributes);

/// Whether signed integers stand for unsigned ones, which NetCDF-3 lacked.
bool is_unsigned(const NetcdfAttributes& attributes);

/// What the NetCDF library stores for a missing value if the variable has no `_FillValue`.
NetcdfPacking::Stored default_fill(Number stored);

bool holds(Number number, NetcdfPacking::Stored value);

}  // namespace tessel::files
