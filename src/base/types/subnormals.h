// The mode in which subnormal numbers are zeros: `flush subnormals`.
//
// The processor flushes what arithmetic gives. That alone would not fix every bit, because a C++
// compiler may leave out `x * 1`, which would have flushed a subnormal x. So no value is ever
// subnormal: literals, parameters and what files hold are flushed as they enter the program.
#pragma once

#include <cstdint>

#include "base/types/type.h"

namespace tessel {

enum class Subnormals : std::uint8_t { kept, flushed };

/// Sets the mode of this thread while it lives. Threads that start meanwhile inherit the mode.
class SubnormalMode {
 public:
  explicit SubnormalMode(Subnormals subnormals);
  ~SubnormalMode();
  SubnormalMode(const SubnormalMode&) = delete;

  static Subnormals current();

 private:
  Subnormals before_;
};

/// Whether this thread has computed with a subnormal number since it last asked. The processor
/// keeps a flag, so this takes a few cycles.
bool has_met_subnormal();

/// Makes each subnormal float in `count` adjacent values a zero of the same sign.
void flush_subnormals(const Type& type, std::byte* values, std::int64_t count = 1);

}  // namespace tessel
