#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <future>
#include <optional>
#include <set>
#include <string>

namespace tessel::node {

/// Tells a thread that spins on a lock from one that computes. Both use a processor and never
/// sleep, but the one that spins keeps coming back to the same few values in its registers.
class SpinWatch {
 public:
  /// A thread that computes is taken for one that spins for at most so many looks in a row.
  static constexpr std::size_t kMostStates = 8;

  /// Takes the folder in /proc of a thread that has run since the last look. Never waits for it.
  bool may_spin(const std::filesystem::path& thread);

 private:
  std::optional<std::int64_t> sleeps_;
  std::set<std::string> states_;
  std::future<std::optional<std::string>> next_state_;
};

}  // namespace tessel::node
