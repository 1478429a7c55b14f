// The dimensions of a new NetCDF variable. If a dataset names none, NetCDF's library takes the
// first that have its lengths, which on a square grid may be (lon, lat).
#pragma once

#include "base/files/hdf5_library.h"

namespace tessel::files {

/// Those of the variables of that shape, if they all have the same. Otherwise a length that only
/// one dimension has gets that, and any other a dimension that means nothing, such as `length_3`,
/// which this makes. None if the library would choose the same.
std::vector<Hdf5Id> choose_dimensions(hid_t file, const std::string& name, const Shape& shape);

void attach_dimensions(hid_t variable, const std::vector<Hdf5Id>& dimensions);
/// Undoes that, so the variable can have another shape. Dimensions that others gave it stay.
void detach_chosen_dimensions(hid_t variable);

/// Makes the variable's `extents` as long as its dimensions become if `other` gets that shape.
void grow_with(hid_t variable, Shape& extents, hid_t other, const Shape& shape);

}  // namespace tessel::files
