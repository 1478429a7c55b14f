#pragma once

#include <optional>

#include "data/dense/affine.h"

namespace tessel::runtime {

/// A sweep that reads a small part of a vast sparse array is given a dense copy of just that part.
///
/// Returns the part of `array` that holds the `indices` of the positions `swept`, or nothing if a
/// dense copy of the whole would do as well. A dimension that is overrun stays whole, for the sake
/// of the border.
std::optional<dense::Region> window_for(const dense::Region& array, const dense::Affine& indices,
                                        const dense::Box& swept, std::int64_t before,
                                        std::int64_t after, int tiles);

}  // namespace tessel::runtime
