// A point in a job's history at which it can be saved.
#pragma once

#include <compare>
#include <cstdint>
#include <tuple>

#include "base/errors.h"

namespace tessel::job {

/// The end of an iteration, or one of the interim saves between that and the next.
///
/// Every replay ends each iteration at the same step. But whether an interim save is made, and
/// where, depends on timing. So lines, files and changes of tunables are placed by iterations
/// alone. See journal/interim-saves.md.
struct Point {
  std::int64_t iteration = 0;
  /// Counts from 1, and is 0 at the iteration's end. Shortcuts (checkpoint/shortcut.h) count from
  /// `kFirstShortcut`. They stand for that end, and come before any other interim save.
  std::int64_t interim = 0;
  static constexpr std::int64_t kFirstShortcut = 1 << 25;

  // NOLINTNEXTLINE(google-explicit-constructor): an iteration stands for its end.
  constexpr Point(std::int64_t iteration = 0, std::int64_t interim = 0)
      : iteration(iteration), interim(interim) {}

  constexpr bool is_shortcut() const { return interim >= kFirstShortcut; }
  constexpr bool is_inside_a_trip() const { return interim > 0 && !is_shortcut(); }
  /// The first iteration whose end is not before this point.
  std::int64_t next_end() const { return iteration + (is_inside_a_trip() ? 1 : 0); }
  bool operator==(const Point&) const = default;
  constexpr std::strong_ordering operator<=>(const Point& other) const {
    return std::tuple(iteration, is_inside_a_trip(), interim) <=>
           std::tuple(other.iteration, other.is_inside_a_trip(), other.interim);
  }

  /// It is stored as one word. That of an iteration's end is the iteration's number.
  std::uint64_t word() const {
    if (interim == 0) return iteration;
    TESSEL_CHECK(iteration >> kIterationBits == 0 && interim >> (63 - kIterationBits) == 0,
                 "an interim save cannot be numbered");
    return kInterimFlag | std::uint64_t(interim) << kIterationBits | std::uint64_t(iteration);
  }
  static Point from_word(std::uint64_t word) {
    if (word < kInterimFlag) return std::int64_t(word);
    return {std::int64_t(word % (std::uint64_t{1} << kIterationBits)),
            std::int64_t((word - kInterimFlag) >> kIterationBits)};
  }
  template <class Archive>
  void serialize(Archive& archive) {
    std::uint64_t stored = word();
    archive(stored);
    if (stored != word()) *this = from_word(stored);
  }

 private:
  static constexpr int kIterationBits = 37;
  static constexpr std::uint64_t kInterimFlag = std::uint64_t{1} << 63;
};

}  // namespace tessel::job
