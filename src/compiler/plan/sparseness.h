// The sizes at which an array is better stored sparsely. The compiler goes by them with what it
// knows at launch, and the runtime with what it finds. None depends on a machine.
#pragma once

#include <cstdint>

#include "base/thresholds.h"

namespace tessel::plan {

/// Nonzeros are few if they are at most one in so many of an array's elements.
inline std::int64_t few_share() { return threshold<std::int64_t>(32, 2); }

/// From so many elements, an array is *large*: worth keeping sparse while it is being built.
inline std::int64_t least_large() { return threshold<std::int64_t>(1 << 24, 8); }

/// From so many bytes on each tile, it is *vast*: even a loop's field starts sparse.
inline double least_vast_bytes() { return threshold<double>(0x1p33, 256); }

/// Every tile can hold a table of so many elements, with all its zeros.
inline std::int64_t small_table() { return threshold<std::int64_t>(1 << 14, 4); }

/// To visit more zeros on a tile would take minutes at best. The array's dense copy is then asked
/// for and refused, with a message that has the cure.
constexpr std::int64_t kMostVisits = std::int64_t{1} << 38;

}  // namespace tessel::plan
