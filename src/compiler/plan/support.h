// Where a sweep may have something to store, as a formula of its indices, and of the operands that
// follow only some of them. The runtime evaluates it on whole boxes, by interval arithmetic, and
// skips those where it is surely false. So a band of a matrix takes the time of its own indices.
#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"

namespace tessel::plan {

/// An int, or a bool as 0 or 1; or an f64, whose bits `value` may hold.
struct Support {
  enum class Kind {
    number,   // `value`
    index,    // The sweep's, in dimension `value`.
    scalar,   // The int at the frame's byte `value`.
    element,  // Of the sweep's operand `value`, as far along its row as its part says.
    unknown,  // Any value.
    unsafe,   // Any value, or an error. Where this is reached, nothing may be skipped.
    // These mean what they do in a kernel.
    add,
    subtract,
    multiply,
    divide,
    remainder,
    abs,
    min,
    max,
    less,
    less_equal,
    equal,
    select,
    nonzero,     // Its part, or an error if that is zero.
    within,      // Its first part, or an error unless that is from the second and below the third.
    after,       // Its second part, or the error of its first.
    to_integer,  // Of an f64.
    // These compare f64s. In those, `number`, `scalar`, `element`, `after` and the arithmetic
    // above are of that type.
    real_less,
    real_less_equal,
    to_real,  // Of an int.
    square_root,
  };
  Kind kind = Kind::unsafe;
  std::vector<Support> parts;
  std::int64_t value = 0;
};

}  // namespace tessel::plan
