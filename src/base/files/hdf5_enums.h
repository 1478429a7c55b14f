// Datasets whose type gives names to their values. This belongs in a Sandbox.
#pragma once

#include "base/files/hdf5_library.h"
#include "base/files/hdf5_requests.h"

namespace tessel::files {

/// At any depth. The names of h5py's booleans do not count.
bool names_its_values(hid_t type);

/// Stores the request's values in such a dataset as it is. Throws Malformed unless they are
/// integers in its shape, and each has a name.
void write_named_values(hid_t dataset, const PlaceDataset& request);

}  // namespace tessel::files
