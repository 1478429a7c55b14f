// What NetCDF's conventions add to an HDF5 dataset, as the `netCDF4` package has them.
#pragma once

#include <cmath>
#include <optional>
#include <vector>

#include "base/files/elements.h"
#include "base/files/hdf5_library.h"

namespace tessel::files {

/// How the numbers that a variable stores stand for its values.
struct NetcdfPacking {
  using Stored = long double;  // Holds every one exactly, 64-bit integers included.

  std::vector<Stored> missing;  // `_FillValue` and `missing_value`, which become NaN.
  Stored lowest = -INFINITY, highest = INFINITY;  // So does whatever is outside the valid range.
  Stored wrap = 0;  // For `_Unsigned`: added to what is stored as negative.
  double scale = 1, offset = 0;
  bool is_single = false;  // Whether the arithmetic is float32's, as it would be in NumPy.

  /// Throws Malformed at a plain integer that no double holds.
  double unpack(Stored stored) const;
  std::string describe() const;
};

/// Whether its signed integers stand for unsigned ones, which NetCDF-3 lacked.
bool is_unsigned(hid_t variable);

/// Whether the dataset only gives a dimension its length, and so holds no values.
bool is_bare_dimension(hid_t dataset);
void mark_as_bare_dimension(hid_t dataset);
/// The dataset that holds a variable. It has another name if a dimension has the variable's.
std::string stored_name(hid_t file, const std::string& variable);

/// Whether it has named dimensions, or is one. Plain HDF5 has these too, as dimension scales.
bool has_dimensions(hid_t dataset);
/// Whether that attribute of it makes it a dimension, or lists its own.
bool ties_to_dimensions(hid_t dataset, const std::string& attribute);

/// An unlimited dimension is as long as its longest variable, and the others are short of values.
Shape netcdf_shape(hid_t variable);

/// Nothing if every stored number stands for itself.
std::optional<NetcdfPacking> packing_of(hid_t variable);

/// Changes a variable's attributes so that values of `type` will be read as they are written, and
/// missing ones stay missing. Throws Malformed if it is not clear what they would stand for.
void prepare_for_values(hid_t variable, const std::string& name, hid_t type);

/// Has a new variable filled, where it grows, as the NetCDF library would fill it.
void set_netcdf_fill(hid_t creation, hid_t variable, hid_t type);

}  // namespace tessel::files
