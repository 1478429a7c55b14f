// What NetCDF's conventions add to an HDF5 dataset.
#pragma once

#include <cmath>
#include <optional>
#include <vector>

#include "base/files/elements.h"
#include "base/files/hdf5_library.h"

namespace tessel::files {

/// How the numbers that a variable stores stand for its values.
struct NetcdfPacking {
  std::vector<double> missing;  // `_FillValue` and `missing_value`, which become NaN.
  double lowest = -INFINITY, highest = INFINITY;  // So does whatever is outside the valid range.
  double wrap = 0;  // For `_Unsigned`: added to what is stored as negative.
  double scale = 1, offset = 0;
  bool is_single = false;  // Whether the arithmetic is float32's, as it would be in NumPy.

  double unpack(double stored) const;
};

/// Whether its signed integers stand for unsigned ones, which NetCDF-3 lacked.
bool is_unsigned(hid_t variable);

/// Whether the dataset only gives a dimension its length, and so holds no values.
bool is_bare_dimension(hid_t dataset);

/// Nothing if every stored number stands for itself.
std::optional<NetcdfPacking> packing_of(hid_t variable, Number stored);

}  // namespace tessel::files
