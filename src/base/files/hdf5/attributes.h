// Attributes that hold numbers, or one text.
#pragma once

#include "base/files/formats/netcdf_packing.h"
#include "base/files/hdf5/library.h"

namespace tessel::files {

using Numbers = std::vector<NetcdfPacking::Stored>;

/// Nothing if it is not a real number.
std::optional<Number> number_of(hid_t type);

/// No values if there is no such attribute, or if it holds no numbers.
NetcdfAttribute read_numbers(hid_t variable, const char* name);
/// Makes the attribute these values of `type`, or removes it if there are none.
void set_numbers(hid_t variable, const char* name, hid_t type, const Numbers& values);

/// Empty if there is no such attribute, or if it is not one text.
std::string read_text(hid_t variable, const char* name);
void write_text(hid_t variable, const char* name, const std::string& text);

}  // namespace tessel::files
