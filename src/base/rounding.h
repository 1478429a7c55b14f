// Sizes in whole units.
#pragma once

#include <cstddef>

namespace tessel {

constexpr std::size_t round_up(std::size_t size, std::size_t unit) {
  return (size + unit - 1) / unit * unit;
}

}  // namespace tessel
