// The several names of one HDF5 dataset. A write replaces one entry of one group, however that
// group is reached. A soft link then leads to the new values, and a hard link keeps the old. This
// belongs in a Sandbox.
#pragma once

#include "base/files/hdf5/library.h"
#include "base/files/location.h"

namespace tessel::files {

/// The name itself, unless it is a soft link.
std::string name_behind_links(hid_t file, std::string name);

/// As `aliases_among` in hdf5.h.
std::vector<std::string> names_of_one_entry(const Location& location,
                                            const std::vector<std::string>& names);

}  // namespace tessel::files
