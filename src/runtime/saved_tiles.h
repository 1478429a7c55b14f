// The tiles of a dense array as pieces of their images, and back.
#pragma once

#include "base/job/host.h"
#include "data/dense/array.h"

namespace tessel::runtime {

/// An array's pieces have so many keys to themselves, from its `first_key` on.
inline constexpr std::uint64_t kKeysOfAnArray = dense::Changes::kMostExtents;

/// One piece for each extent in which a tile has been written. See dense::Changes.
void add_tiles(job::Snapshot& snapshot, std::uint64_t first_key, dense::Array& array);
void restore_tiles(std::span<const job::SavedImage> images, std::uint64_t first_key,
                   dense::Array& array);

// An array of doubles can be stored as its distances from a guess, in units of the last place. That
// loses nothing however bad the guess is, and if it is good the distances are small integers. The
// guess has the array's layout.

/// An estimate, for this worker's tiles, against storing the array itself. It may be negative.
double bytes_spared_by(const dense::Array& guess, const dense::Array& array);
void add_distances(job::Snapshot& snapshot, std::uint64_t first_key, const dense::Array& array,
                   std::shared_ptr<const dense::Array> guess);
/// `guess` must have the bits that it had when the images were made.
void restore_distances(std::span<const job::SavedImage> images, std::uint64_t first_key,
                       const dense::Array& guess, dense::Array& array);

}  // namespace tessel::runtime
