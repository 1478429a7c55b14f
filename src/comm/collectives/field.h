#pragma once

#include <cstddef>
#include <functional>

namespace tessel::collectives {

/// One thing that a round combines: a state for each tile, made of `parts` parts that each combine
/// by themselves. Long fields of many parts are shared out among the workers.
struct Field {
  std::size_t parts = 1, part_bytes = 0;
  /// The state of this worker's i-th tile is at `states + i * stride`.
  const std::byte* states = nullptr;
  std::size_t stride = 0;
  /// Receives the state of all tiles. It may be one of the `states`.
  std::byte* result = nullptr;
  /// left[i] = left[i] followed by right[i], for `count` parts. It must do the same on every
  /// worker, since any of them may combine any states.
  std::function<void(std::byte* left, const std::byte* right, std::size_t count)> combine;

  std::size_t bytes() const { return parts * part_bytes; }
};

}  // namespace tessel::collectives
