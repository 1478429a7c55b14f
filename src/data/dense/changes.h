// Which parts of a tile a checkpoint must store, so that a part written once is stored once.
#pragma once

#include <span>
#include <vector>

#include "data/dense/box.h"

namespace tessel::dense {

/// A log of the boxes in which a tile has been written, a few for each checkpoint that found a
/// change.
///
/// Boxes may overlap. But if each is stored when it appears, and they are copied back in order,
/// every element that was ever written gets its latest value. Boxes suit a history that grows along
/// any dimension, where runs of memory would suit only the first.
class Changes {
 public:
  struct Extent {
    Box box;
    std::uint64_t version = 0;  // Of the array, when the extent was sealed.
  };
  static constexpr std::size_t kMostExtents = 4096;

  void add(const Box& box, std::uint64_t version);

  /// Ends the open boxes, so that later writes begin others, and returns them all. Those that
  /// have not changed keep their places and versions.
  std::span<const Extent> seal(std::size_t element_bytes);

 private:
  std::vector<Extent> sealed_;
  std::vector<Box> open_;  // What has been written since the last seal.
  std::uint64_t version_ = 0;
};

}  // namespace tessel::dense
