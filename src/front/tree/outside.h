#pragma once

#include "front/tree/program.h"

namespace tessel::tree {

/// What the interpreter and the runtime both advise when a read falls outside an array.
inline const char* cure_for_reading_outside(bool is_named, bool in_parallel, bool is_negative) {
  if (!is_named)
    return "an expression has no border, so give the parameter one: `fn f(a: [Grid] f64 border 0)`";
  if (in_parallel) return "shrink the statement's region, or give the array a border";
  return is_negative ? "a negative index does not count from the end: write `a[size(a) - 1]`" : "";
}

inline constexpr char kRangeIsTooLong[] = "this range has 2^63 indices or more";

inline std::string too_large_calls_message() {
  return "these nested calls need too much memory; write the recursion as a loop";
}

inline std::string bad_count_message(const Extern& function) {
  return "`" + function.symbol + "` gave a bad count of entries, or another when called again";
}
inline std::string bad_position_message(const Extern& function) {
  return "`" + function.symbol + "` gave a position outside its row";
}

}  // namespace tessel::tree
