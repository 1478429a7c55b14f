// Where A * w * u is taken as A * (w * u), the vector itself says whether w * u left the range of
// normal numbers. `multiply_first` writes these marks, and sparse::NonFinite reads them.
#pragma once

#include <stdint.h>

namespace tessel::kernel {

/// A NaN that no arithmetic makes. The job stops on it.
constexpr uint64_t kOverflowMark = 0x7ff8'0f10'0f10'0f10;
/// The bits of -0, for a product of nonzeros that gave zero. No sum shows the sign of a zero term.
constexpr uint64_t kUnderflowMark = uint64_t{1} << 63;

}  // namespace tessel::kernel
