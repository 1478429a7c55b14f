#pragma once

#include <filesystem>

#include "base/file.h"

namespace tessel {

/// A new directory, removed with all that it holds.
struct TemporaryDirectory {
  TemporaryDirectory() { std::filesystem::create_directory(path); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path); }

  const std::filesystem::path path =
      std::filesystem::temp_directory_path() / ("tessel-test-" + unique_suffix());
};

}  // namespace tessel
