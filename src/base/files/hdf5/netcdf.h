// What NetCDF's conventions add to an HDF5 dataset, as the `netCDF4` package has them.
#pragma once

#include <optional>

#include "base/files/elements.h"
#include "base/files/formats/netcdf_packing.h"
#include "base/files/hdf5/attributes.h"
#include "base/files/hdf5/library.h"

namespace tessel::files {

/// Whether NetCDF's library made the file or variable, as far as the marks that it leaves tell.
bool is_made_as_netcdf(hid_t object);

/// Whether its signed integers stand for unsigned ones, which NetCDF-3 lacked.
bool is_unsigned(hid_t variable);

bool is_dimension(hid_t dataset);
std::int64_t length_of(hid_t dimension);
/// Whether the dataset only gives a dimension its length, and so holds no values.
bool is_bare_dimension(hid_t dataset);
void mark_as_bare_dimension(hid_t dataset);
/// The dataset that holds a variable. It has another name if a dimension has the variable's.
std::string stored_name(hid_t file, const std::string& variable);

/// Whether it has named dimensions, or is one. Plain HDF5 has these too, as dimension scales.
bool has_dimensions(hid_t dataset);
/// The attribute of a variable whose dimensions Tessel chose (netcdf_dimensions.h).
constexpr char kChosenDimensions[] = "dimensions_chosen";
/// Whether that attribute of it makes it a dimension, or lists its own.
bool ties_to_dimensions(hid_t dataset, const std::string& attribute);

/// An unlimited dimension is as long as its longest variable, and the others are short of values.
Shape netcdf_shape(hid_t variable);

/// Nothing if it does not hold real numbers.
std::optional<NetcdfPacking> packing_of(hid_t variable);

/// What marks the missing values of a variable without a `_FillValue`. Any byte may be a value,
/// and so may any number of plain HDF5, unless the variable was filled.
Numbers implied_marks(hid_t variable, Number stored);

}  // namespace tessel::files
