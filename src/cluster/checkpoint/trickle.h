#pragma once

#include <cstdint>

namespace tessel::checkpoint {

/// Says how many bytes of optional pieces a worker may add to each save.
///
/// A job earns a share of its whole length for them, as far as that can be foreseen, and is charged
/// their share of each save's length, even if the workers went on meanwhile. A short job earns
/// nothing. One that has had to recover earns faster, up to what that recovery's set-up cost. See
/// journal/kept-operators.md.
class Trickle {
 public:
  /// The workers took so long to restore a checkpoint.
  void note_recovery(double seconds) { recovery_s_ = seconds; }
  /// `bytes` include the optional ones.
  void note_save(std::uint64_t bytes, std::uint64_t optional_bytes, double seconds);
  /// For a save that begins so long after the workers started, and before they are to end.
  std::uint64_t allowance(double age_s, double left_s = 0) const;

 private:
  double recovery_s_ = 0, spent_s_ = 0, bytes_per_s_ = 0;
};

}  // namespace tessel::checkpoint
