#include "base/types/scalars.h"

#include "base/types/values.h"

namespace tessel {

Adder adder_of(const Type& scalar) {
  return with_scalar(scalar, []<class T>(T) -> Adder {
    return [](std::byte* sum, const std::byte* term) {
      if constexpr (std::is_same_v<T, bool>) {
        *sum |= *term;
      } else {
        const T total = kernel::add(from_bytes<T>(sum), from_bytes<T>(term));
        std::memcpy(sum, &total, sizeof total);
      }
    };
  });
}

}  // namespace tessel
