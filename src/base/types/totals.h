// How the members of an `each` share what was declared outside it. The interpreter and the workers
// both combine members' totals here, so that they get the same bits.
#pragma once

#include <cstdint>
#include <optional>

#include "base/fields.h"
#include "base/types/type.h"

namespace tessel {

/// An associative update, which goes field by field. On bools `min` is `and`, and `max` is `or`.
enum class Combine : std::uint8_t { none, add, multiply, min, max };

/// What every member does with an outer array. By default it only reads it, anywhere.
struct MemberUse {
  Combine combine = Combine::none;   // It only updates it in this way.
  std::optional<int> own_dimension;  // Its subscript there is always the member's own index,
  bool is_stored = false;            // and it may store to that row.
  TESSEL_FIELDS(combine, own_dimension, is_stored)

  bool changes() const { return is_stored || combine != Combine::none; }
  bool operator==(const MemberUse&) const = default;
};

/// What a member's total starts as.
Bytes identity_of(Combine combine, const Type& type);

/// Updates `count` adjacent values by as many totals. A number whose total is the identity stays as
/// it is, even if it is -0 or a complex infinity. The totals need not be aligned.
void apply_totals(Combine combine, const Type& type, std::byte* values, const std::byte* totals,
                  std::int64_t count = 1);

}  // namespace tessel
