// What NetCDF's conventions add to an HDF5 dataset, as the `netCDF4` package has them.
#pragma once

#include <optional>

#include "base/files/elements.h"
#include "base/files/hdf5_library.h"
#include "base/files/netcdf_packing.h"

namespace tessel::files {

/// Whether NetCDF's library made the file or variable, as far as the marks that it leaves tell.
bool is_made_as_netcdf(hid_t object);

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

/// Nothing if it does not hold real numbers.
std::optional<NetcdfPacking> packing_of(hid_t variable);

/// Changes a variable's attributes so that values of `type` will be read as they are written, and
/// missing ones stay missing. Throws Malformed if it is not clear what they would stand for.
void prepare_for_values(hid_t variable, const std::string& name, hid_t type);

/// Has a new variable filled, where it grows, as the NetCDF library would fill it.
void set_netcdf_fill(hid_t creation, hid_t variable, hid_t type);

}  // namespace tessel::files
