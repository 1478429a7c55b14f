#include "base/errors.h"

#include <fmt/core.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <system_error>

namespace tessel {

void throw_errno(std::string_view what) {
  throw WorldError(fmt::format("{}: {}", what, std::generic_category().message(errno)));
}

void broken_invariant(std::string_view what, const char* file, int line) {
  fmt::print(stderr, "tessel: internal error: {} ({}:{}). This is a bug in Tessel.\n", what, file,
             line);
  std::fflush(nullptr);
  _exit(static_cast<int>(ExitStatus::bug));
}

}  // namespace tessel
