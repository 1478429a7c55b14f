#pragma once

#include <fmt/format.h>

#include <string>

namespace tessel {

/// For people, as in "1.25 GB".
inline std::string show_bytes(double bytes) {
  for (const char* unit : {"bytes", "kB", "MB", "GB", "TB"}) {
    if (bytes < 999.5) return fmt::format("{:.3g} {}", bytes, unit);
    bytes /= 1000;
  }
  return fmt::format("{:.3g} PB", bytes);
}

}  // namespace tessel
