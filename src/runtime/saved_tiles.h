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

/// An array of doubles as its distances from a guess, in units of the last place. That loses
/// nothing however bad the guess is, and if it is good the distances are small integers.
class Distances {
 public:
  /// Overwrites `guess`, which has the array's layout and must outlive any snapshot.
  Distances(const dense::Array& array, dense::Array& guess);

  /// An estimate, for this worker's tiles, against storing the array itself. It may be negative.
  double bytes_spared() const { return bytes_spared_; }
  void add_to(job::Snapshot& snapshot, std::uint64_t first_key) const;

  /// `guess` must have the bits that it had when the images were made.
  static void restore(std::span<const job::SavedImage> images, std::uint64_t first_key,
                      const dense::Array& guess, dense::Array& array);

  /// What is stored beside a tile's distances.
  struct Label {
    /// Taken off every distance. It absorbs a factor that is a power of two, as solvers scale by.
    std::uint64_t bias = 0;
    std::uint64_t checksum = 0;  // Of the array's own values.
  };

 private:
  const dense::Array& distances_;
  std::vector<Label> labels_;  // For each of this worker's tiles.
  double bytes_spared_ = 0;
};

}  // namespace tessel::runtime
