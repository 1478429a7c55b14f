#pragma once

#include <filesystem>

#include "base/file.h"

namespace tessel::launch {

/// Adds to a file. What a full disk refuses is kept and written later, so it is not an error.
class AppendedFile {
 public:
  /// With an empty path, all is dropped. Throws a UserError if the file cannot be opened.
  explicit AppendedFile(const std::filesystem::path& path);
  explicit AppendedFile(FileDescriptor file) : file_(std::move(file)) {}

  /// Whether everything so far has been written.
  bool append(std::string_view text = "");
  const FileDescriptor& file() const { return file_; }

 private:
  FileDescriptor file_;
  std::string unwritten_;
};

}  // namespace tessel::launch
