// A large value that the members total is cut into slices for as long as the loop lasts. One tile
// applies every member's part of a slice, so no worker receives all of every member's total.
#pragma once

#include <map>
#include <vector>

#include "compiler/plan/plan.h"

namespace tessel::runtime::members {

struct Slice {
  std::size_t value = 0;   // Among those of the plan::Boundary.
  std::size_t offset = 0;  // Within that, in bytes.
  Type type;
  Combine combine = Combine::none;
  TileId tile;
};

/// The totals so far in a worker's slices, by their numbers.
using SliceTotals = std::map<std::size_t, Bytes>;

bool is_sliced(const plan::Boundary::Value& value);
/// In the order of their tiles.
std::vector<Slice> slices_of(const plan::Boundary& boundary, int tiles);

}  // namespace tessel::runtime::members
