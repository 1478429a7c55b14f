// Numbers in sentences.
#pragma once

#include <cstdint>
#include <string>

namespace tessel {

/// "1 process", "2 processes".
inline std::string counted(std::int64_t count, const std::string& one, const std::string& many) {
  return std::to_string(count) + " " + (count == 1 ? one : many);
}

/// For a noun whose plural adds an "s".
inline std::string counted(std::int64_t count, const std::string& noun) {
  return counted(count, noun, noun + "s");
}

}  // namespace tessel
