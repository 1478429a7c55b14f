#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <string_view>

#include "base/file.h"

namespace tessel::files {

/// A forked process that answers requests, for a library that a damaged file can crash or send into
/// an endless loop. It keeps none of this process's open files, and ends with this object or with
/// the thread that made it.
class Sandbox {
 public:
  using Server = std::function<std::string(std::string_view request)>;

  /// `library` is its name, for messages. `serve` runs only in the child.
  Sandbox(std::string library, const Server& serve);
  Sandbox(const Sandbox&) = delete;
  ~Sandbox();

  /// Returns the server's answer, which lasts until the next call, or throws its Malformed or
  /// WorldError. A crash, or a minute of processor time without an answer, is Malformed too.
  std::string_view ask(std::string_view request);

 private:
  [[noreturn]] void report_death();

  std::string library_, answer_;
  FileDescriptor socket_;
  pid_t child_ = -1;
};

}  // namespace tessel::files
