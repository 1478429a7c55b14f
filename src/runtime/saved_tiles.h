// The tiles of a dense array as pieces of their images, and back.
#pragma once

#include "base/job/host.h"
#include "data/dense/array.h"

namespace tessel::runtime {

/// An array's pieces have so many keys to themselves, from its `first_key` on.
inline constexpr std::uint64_t kKeysOfAnArray = dense::Changes::kMostExtents;

/// One piece for each extent in which a tile has been written. See dense::Changes.
void add_tiles(job::Snapshot& snapshot, std::uint64_t first_key, dense::Array& array);
/// An array of `f64` has its values only after `add_predictions`. See predictions.h.
void restore_tiles(std::span<const job::SavedImage> images, std::uint64_t first_key,
                   dense::Array& array);

}  // namespace tessel::runtime
