// Kernels are code that runs as the user, so nobody else may be able to supply them.
#pragma once

#include <optional>
#include <string>

#include "base/file.h"

namespace tessel::compiler {

/// Files by name, in $TESSEL_CACHE or else ~/.cache/tessel. If others could write to that folder it
/// is not used, with a warning. Whatever else fails only costs time.
class KernelCache {
 public:
  KernelCache();

  /// Nothing if the file is missing or damaged, or if another user could have written it.
  std::optional<std::string> read(const std::string& name) const;
  void write(const std::string& name, const std::string& contents) const;

 private:
  FileDescriptor folder_;
};

}  // namespace tessel::compiler
