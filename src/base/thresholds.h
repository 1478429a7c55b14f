// Sizes at which Tessel changes its way of doing something. Every way must give the right answer at
// every size, so tests set TESSEL_LOW_THRESHOLDS to make small programs take the paths of large
// ones.
#pragma once

#include <cstdlib>

namespace tessel {

/// With it, 7 of 20 small random programs showed bugs of large arrays. Off, since those paths do
/// not pay on small arrays. Only for tests. See journal/random-tests-with-low-thresholds.md.
inline bool has_low_thresholds() {
  static const bool is_set = std::getenv("TESSEL_LOW_THRESHOLDS") != nullptr;
  return is_set;
}

/// Makes workers drop all that they keep to spare work, before each step and each member. No bit
/// may change. Off, since it plans everything anew. Only for tests. See
/// journal/what-workers-keep.md.
inline bool forgets_all() {
  static const bool is_set = std::getenv("TESSEL_FORGET") != nullptr;
  return is_set;
}

template <class Number>
Number threshold(Number usual, Number low) {
  return has_low_thresholds() ? low : usual;
}

}  // namespace tessel
