#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace tessel::files {

/// As much of Python's literals as .npy headers use.
struct PythonLiteral {
  enum class Kind { text, number, truth, sequence };
  Kind kind = Kind::sequence;
  std::string text;
  std::int64_t number = 0;           // Never negative. A truth is 0 or 1.
  std::vector<PythonLiteral> items;  // A dictionary's keys and values alternate.

  /// Throws Malformed.
  static PythonLiteral parse(std::string_view text);
};

}  // namespace tessel::files
