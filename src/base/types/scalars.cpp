#include "base/types/scalars.h"

#include "base/types/values.h"

namespace tessel {

Adder::Adder(const Type& scalar)
    : add_(with_scalar(scalar, []<class Number>(Number) { return &Adder::add<Number>; })) {}

void Adder::finish() {
  had_wrapped_ = has_wrapped();
  totals_.clear();
  carries_.clear();
}

template <class Number>
void Adder::add(std::byte* sum, const std::byte* term) {
  using kernel::c128, kernel::convert;
  const Number old = from_bytes<Number>(sum), more = from_bytes<Number>(term);
  Number result;
  if constexpr (std::is_same_v<Number, bool>)
    result = old || more;
  else
    result = kernel::add(old, more);
  if constexpr (std::is_integral_v<Number> && std::is_signed_v<Number>)
    if ((result < old) != (more < 0) && (carries_[sum] += more < 0 ? -1 : 1) == 0)
      carries_.erase(sum);
  if constexpr (std::is_same_v<Number, float> || std::is_same_v<Number, kernel::c64>)
    if (old != Number{} || totals_.contains(sum)) {
      c128& total = totals_.try_emplace(sum, convert<c128>(old)).first->second;
      result = convert<Number>(total = kernel::add(total, convert<c128>(more)));
    }
  std::memcpy(sum, &result, sizeof result);
}

}  // namespace tessel
