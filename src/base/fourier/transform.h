// Discrete Fourier transforms of lines of any length, on one worker.
//
// Many lines are transformed side by side, one in each lane of a vector. A lane does just what a
// lone line would, so no bit depends on the vectors' width, or on which lines are together.
#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "base/flat.h"
#include "base/types/type.h"

namespace tessel::fourier {

/// As NumPy's functions of these names. The inverses divide by the length. Of a real line of length
/// n, only the first n / 2 + 1 frequencies are kept.
enum class Kind : std::uint8_t { fft, ifft, rfft, irfft };

inline const char* name_of(Kind kind) {
  constexpr const char* kNames[] = {"fft", "ifft", "rfft", "irfft"};
  return kNames[int(kind)];
}

struct Line {
  const char* from;
  char* to;
};

/// Lines whose elements lie so many bytes apart.
struct LineBatch {
  std::span<const Line> starts;
  std::int64_t from_step = 0, to_step = 0;
};

class Transform {
 public:
  /// `element` is either side's, and gives the precision. `length` is that of the real side, if
  /// any.
  static std::unique_ptr<Transform> make(Kind kind, const Type& element, std::int64_t length);
  virtual ~Transform() = default;

  /// Any number of threads may call it at once.
  virtual void run(const LineBatch& lines) const = 0;
  /// Lists its tables.
  virtual void flatten(Flat& flat) const = 0;
};

}  // namespace tessel::fourier
