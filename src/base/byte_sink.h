#pragma once

#include <cstddef>
#include <functional>
#include <span>

namespace tessel {

/// Takes a stream of bytes, one run after another. A run is valid only during the call.
using ByteSink = std::function<void(std::span<const std::byte>)>;
/// Fills its argument with the next bytes of a stream.
using ByteSource = std::function<void(std::span<std::byte>)>;

}  // namespace tessel
