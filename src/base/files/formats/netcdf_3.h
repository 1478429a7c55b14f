// NetCDF-3: the classic format, 64-bit offsets, and CDF-5. A header lists dimensions, attributes
// and variables, and each variable lies at fixed strides after it, so a worker reads only its own
// box.
#pragma once

#include "base/files/source.h"

namespace tessel::files {

/// Unpacks and masks the variable as netcdf_packing.h says, unless the location wants what is
/// stored.
std::unique_ptr<DenseSource> open_netcdf_3(std::unique_ptr<ByteSource> contents,
                                           const Location& location);

}  // namespace tessel::files
