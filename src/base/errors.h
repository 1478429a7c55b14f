// The three kinds of failure: the user's mistake, trouble in the world, and a bug in Tessel.
#pragma once

#include <stdexcept>
#include <string_view>

namespace tessel {

enum class ExitStatus { done = 0, mistake = 1, bug = 70, try_later = 75 };

/// A mistake in the program, its inputs or the options. Trying again would not help.
/// The message is complete: it says where, why and what to do.
struct UserError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Trouble in the world, such as a dead peer or a full disk. Trying again may help.
struct WorldError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Throws a WorldError that says "`what`: " and the meaning of errno.
[[noreturn]] void throw_errno(std::string_view what);

[[noreturn]] void broken_invariant(std::string_view what, const char* file, int line);

}  // namespace tessel

/// Stops the process with ExitStatus::bug if an invariant is broken, in release builds too.
#define TESSEL_CHECK(condition, what) \
  ((condition) ? void() : ::tessel::broken_invariant(what, __FILE__, __LINE__))
#define TESSEL_UNREACHABLE(what) ::tessel::broken_invariant(what, __FILE__, __LINE__)
