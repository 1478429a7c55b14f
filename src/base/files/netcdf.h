// What NetCDF's conventions add to an HDF5 dataset.
#pragma once

#include <optional>
#include <vector>

#include "base/files/elements.h"
#include "base/files/hdf5_library.h"

namespace tessel::files {

/// How the numbers that a variable stores stand for its values.
struct Packing {
  std::vector<double> missing;  // `_FillValue` and `missing_value`, which become NaN.
  double scale = 1, offset = 0;
  bool is_single = false;  // Whether the arithmetic is float32's, as it would be in NumPy.

  double unpack(double stored) const;
};

/// Nothing if every stored number stands for itself.
std::optional<Packing> packing_of(hid_t variable, Number stored);

}  // namespace tessel::files
