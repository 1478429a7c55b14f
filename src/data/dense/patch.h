#pragma once

#include <functional>
#include <span>

#include <cstddef>

#include "base/byte_sink.h"
#include "data/dense/box.h"

namespace tessel::dense {

/// Where the elements for a box of positions lie in memory. It owns nothing. Neighbours along the
/// last dimension are adjacent.
struct Patch {
  /// The address that position 0 would have; perhaps not a valid one.
  std::uintptr_t origin = 0;
  Point step{};  // In elements.
  std::int64_t element_bytes = 0;

  /// `box` in row-major order without gaps, starting at `data`.
  static Patch packed(const void* data, const Box& box, std::size_t element_bytes);

  char* at(const Point& position) const {
    std::uintptr_t offset = 0;
    for (int d = 0; d < kMaxRank; ++d) offset += std::uintptr_t(position[d]) * step[d];
    return reinterpret_cast<char*>(origin + offset * element_bytes);
  }
};

/// Copies the elements of `box`, which both patches cover.
void copy(const Patch& from, const Patch& to, const Box& box);
/// Copies them to, or from, row-major order without gaps.
void pack(const Patch& from, const Box& box, void* to);
void unpack(const void* from, const Patch& to, const Box& box);
/// Gives `sink` the same bytes: long rows where they lie, and short ones gathered into runs of
/// about `run_bytes`.
void pack(const Patch& from, const Box& box, std::size_t run_bytes, const ByteSink& sink);
/// The reverse.
void unpack(const ByteSource& source, std::size_t run_bytes, const Patch& to, const Box& box);
/// Sets them all to the element at `value`.
void fill(const Patch& to, const Box& box, const void* value);

/// For each position p of `box`, copies from the position whose coordinate d is
/// first[d] + (p[d] - box.low[d]) * direction[d]. Directions are 1, -1 (mirror) or 0 (repeat).
void copy(const Patch& from, const Point& first, const Point& direction, const Patch& to,
          const Box& box);

}  // namespace tessel::dense
