#pragma once

#include <span>
#include <string_view>

namespace tessel {

/// A text file compiled into the program by `tessel_embed` in cmake/components.cmake.
struct EmbeddedFile {
  std::string_view name, text;
};

}  // namespace tessel
