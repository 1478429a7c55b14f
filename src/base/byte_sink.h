#pragma once

#include <cstddef>
#include <functional>
#include <span>

namespace tessel {

/// Takes a stream of bytes, one run after another. A run is valid only during the call.
using ByteSink = std::function<void(std::span<const std::byte>)>;

}  // namespace tessel
