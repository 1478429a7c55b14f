#pragma once

#include <functional>

#include "base/types/type.h"
#include "data/dense/box.h"

namespace tessel::dense {

/// A box of positions, perhaps outside an array, whose values all come from one box inside it.
/// Beyond the edge of an array that wraps, for instance, lies an echo of the opposite edge.
struct Echo {
  Box box, source;
  Point direction{};  // Along each dimension: 1, -1 if mirrored, or 0 if one plane is repeated.

  /// The position whose value `box.low` has.
  Point first() const;
  /// The part of this echo that comes from `part` of its source.
  Echo from(const Box& part) const;
};

/// Whether positions outside the array take their values from inside it.
inline bool echoes(Border border) { return border != Border::none && border != Border::constant; }

/// Covers `box` with echoes of the array whose positions are `whole`. If the border does not echo,
/// only the part inside is covered.
void for_each_echo(const Box& box, const Box& whole, Border border,
                   const std::function<void(const Echo&)>& visit);

/// The position whose value this one has. It stays outside if the border does not echo.
Point source_of(Point position, const Box& whole, Border border);

/// A box that holds the sources of all those echoes. Takes constant time.
Box source_hull(const Box& box, const Box& whole, Border border);

}  // namespace tessel::dense
