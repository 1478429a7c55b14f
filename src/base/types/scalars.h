// From a scalar type that is known only at run time to the C++ type that stands for it.
#pragma once

#include <map>

#include "base/errors.h"
#include "base/kernel/scalar.h"
#include "base/types/type.h"

namespace tessel {

/// Calls `visit` with a zero of that C++ type.
template <class Visit>
auto with_scalar(const Type& type, Visit visit) {
  using enum Type::Kind;
  if (type.kind == boolean) return visit(false);
  if (type.kind == i32) return visit(std::int32_t{});
  if (type.kind == i64) return visit(std::int64_t{});
  if (type.kind == f32) return visit(float{});
  if (type.kind == f64) return visit(double{});
  if (type.kind == c64) return visit(kernel::c64{});
  TESSEL_CHECK(type.kind == c128, "a scalar operation on " + to_string(type));
  return visit(kernel::c128{});
}

/// Adds up the entries that are listed for one element. Integers wrap, and bools are joined by
/// `or`. The total of `f32`s or `c64`s is kept in 64 bits, and the element holds it rounded.
class Adder {
 public:
  explicit Adder(const Type& scalar);

  void operator()(std::byte* sum, const std::byte* term) { (this->*add_)(sum, term); }
  /// Says that the elements so far get no more terms, which frees their totals.
  void finish();
  /// Whether some element does not hold the true total of its integers.
  bool has_wrapped() const { return had_wrapped_ || !carries_.empty(); }

 private:
  template <class Number>
  void add(std::byte* sum, const std::byte* term);

  void (Adder::*add_)(std::byte*, const std::byte*);
  std::map<const std::byte*, kernel::c128> totals_;   // Only of elements with several terms.
  std::map<const std::byte*, std::int64_t> carries_;  // Wraps up less wraps down, unless that is 0.
  bool had_wrapped_ = false;                          // An element that is finished.
};

}  // namespace tessel
