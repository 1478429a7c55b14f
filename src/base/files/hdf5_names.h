// The several names of one HDF5 dataset. A write replaces one entry of one group, however that
// group is reached. Every other name keeps the old values. This belongs in a Sandbox.
#pragma once

#include "base/files/hdf5_library.h"
#include "base/files/location.h"

namespace tessel::files {

/// Equal for two handles of one object.
std::pair<unsigned long, haddr_t> identity_of(hid_t object);

/// As `aliases_among` in hdf5.h.
std::vector<std::string> names_of_one_entry(const Location& location,
                                            std::vector<std::string> names);

/// As `fields_of_dataset` there.
std::vector<std::string> names_of_fields(const Location& location);

/// Makes hard links of the soft links to the dataset, but for `name`, which is about to be
/// replaced.
void harden_other_names(hid_t file, const std::string& name, hid_t dataset);

}  // namespace tessel::files
