// The dimensions of a new NetCDF variable. If a dataset names none, NetCDF's library takes the
// first fixed ones of its group that have its lengths, which on a square grid may be (lon, lat).
//
// A job may read a variable back before it is in its file. So the choice can also be foreseen, from
// the old file and the shapes of the writes that will come before it.
#pragma once

#include <map>

#include "base/files/hdf5/library.h"

namespace tessel::files {

using References = std::vector<hobj_ref_t>;
/// Of the unlimited dimensions that writes will make longer.
using Lengths = std::map<hobj_ref_t, std::int64_t>;

References dimensions_of(hid_t variable);
Lengths lengths_given_by(hid_t file, const std::map<std::string, Shape>& writes);
/// `shape` lies along `dimensions`.
Shape lengthened(Shape shape, const References& dimensions, const Lengths& lengths);

/// Whether it has dimensions that Tessel did not choose. Any others are chosen anew at each write.
bool has_own_dimensions(hid_t variable);
/// Whether `choose_dimensions` would give a variable the ones that it has.
bool has_those_to_choose(hid_t file, const std::string& name, hid_t variable);

/// Those of the variables of that shape, if they all have the same. Otherwise a length that only
/// one dimension has gets that, and any other a dimension that means nothing, such as `length_3`,
/// which this makes. None if the library would choose the same.
std::vector<Hdf5Id> choose_dimensions(hid_t file, const std::string& name, const Shape& shape);
/// That choice once the dimensions have those lengths, with 0 for one that means nothing.
References foresee_dimensions(hid_t file, const std::string& name, const Shape& shape,
                              const Lengths& lengths);

void attach_dimensions(hid_t variable, const std::vector<Hdf5Id>& dimensions);
/// Undoes that, so the variable can have another shape. Dimensions that others gave it stay.
void detach_chosen_dimensions(hid_t variable);

}  // namespace tessel::files
