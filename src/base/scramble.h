#pragma once

#include <cstdint>

namespace tessel {

/// Scatters nearby numbers far apart.
inline std::uint64_t scramble(std::uint64_t number) {
  number = (number ^ number >> 31) * 0x9e3779b97f4a7c15;
  return number ^ number >> 29;
}

}  // namespace tessel
