// Which `extern fn` each thread of a worker is in. This lies in memory that the worker shares with
// its parent, so that after a crash the parent can name the user's function that caused it.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace tessel {

/// As dlopen, but the arithmetic of this thread stays as it was. A library that was linked with
/// -ffast-math flushes subnormal numbers from the moment that it is loaded. And its own
/// functions and variables are not taken for their namesakes in our libraries.
void* load_extern_library(const std::string& path);

struct FoundExtern {
  void* address = nullptr;
  std::string trouble;  // Why there is none.
};
/// As dlsym, but a function that the library lacks is not taken from ours, such as libm's `gamma`.
/// `library` is what `load_extern_library` has just given, and may be null.
FoundExtern find_extern_function(void* library, const std::string& symbol);

/// Plain bytes, which start as zeros.
class RunningExterns {
 public:
  /// This process's. They are private to it until `keep_in` says otherwise.
  static RunningExterns& own();
  static void keep_in(RunningExterns& shared);

  void name_externs(const std::vector<std::string>& names);
  /// Where a thread notes 1 + the number of the extern function that it is in, or 0.
  volatile std::int64_t* running_in(std::size_t thread) {
    return &threads_[thread % threads_.size()].running;
  }

  /// The extern function that a thread was in, or nothing.
  std::string running_extern() const;

 private:
  struct alignas(64) Thread {
    volatile std::int64_t running;
  };
  std::array<Thread, 64> threads_;
  std::array<std::array<char, 64>, 64> names_;
};

}  // namespace tessel
