// The attributes of a NetCDF variable that is given new values.
#pragma once

#include "base/files/hdf5/library.h"
#include "base/files/hdf5/requests.h"

namespace tessel::files {

/// Changes a variable's attributes so that the values of `request`, which are of `type`, will be
/// read as they are written, and those that are missing in `old` stay missing. That may be the
/// variable itself. Throws Malformed if it is not clear what the values would stand for.
void prepare_for_values(hid_t variable, hid_t old, const PlaceDataset& request, hid_t type);

/// Has a new variable filled, where it grows, as the NetCDF library would fill `old`.
void set_netcdf_fill(hid_t creation, std::optional<hid_t> old, hid_t type);

/// The attribute of a staged variable whose integers will be shorter in its file.
constexpr char kUnpacksAsSingle[] = "unpacks_as_single";

}  // namespace tessel::files
