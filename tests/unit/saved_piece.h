#pragma once

#include <algorithm>

#include "base/job/host.h"

namespace tessel {

/// `bytes` must outlive it.
inline job::SavedImage::Piece saved_piece(std::uint64_t key, std::span<const std::byte> bytes) {
  return {key, bytes.size(), [bytes] {
            return [rest = bytes](std::span<std::byte> into) mutable {
              std::ranges::copy(rest.first(into.size()), into.begin());
              rest = rest.subspan(into.size());
            };
          }};
}

}  // namespace tessel
