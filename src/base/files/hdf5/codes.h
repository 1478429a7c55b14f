// Datasets whose integers are codes, and mean something only in their own type: enumerations, and
// the stored numbers of a packed NetCDF variable. This belongs in a Sandbox.
#pragma once

#include "base/files/hdf5/library.h"
#include "base/files/hdf5/requests.h"

namespace tessel::files {

/// At any depth. The names of h5py's booleans do not count.
bool names_its_values(hid_t type);

/// Stores the request's values in such a dataset as it is. Throws Malformed unless they are
/// integers that it has, in a shape that it has or can grow to.
void write_codes(hid_t dataset, const PlaceDataset& request);

}  // namespace tessel::files
