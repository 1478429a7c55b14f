// How several workers' bytes lie in one message. A message that does not keep to it is refused, as
// transport/message_reader.h says.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "comm/collectives/all_to_all.h"

namespace tessel::collectives {

/// A parcel on its way through `all_to_all`. In a message it is its label, then the bytes carried.
struct RoutedParcel {
  /// A parcel this long goes straight to its rank, and only its label takes the routes.
  static constexpr std::size_t kDirectBytes = 16 << 10;

  struct Label {
    Rank from, to;
    std::uint64_t bytes;

    bool is_direct() const { return bytes >= kDirectBytes; }
    std::size_t carried_bytes() const { return is_direct() ? 0 : bytes; }
  };

  Label label;
  const std::byte* bytes;
};

/// Appends parcels that point into `message`.
void read_routed(std::span<const std::byte> message, int ranks, std::vector<RoutedParcel>& parcels);

}  // namespace tessel::collectives
