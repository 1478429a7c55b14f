// A `switch` over the alternatives of a std::variant.
#pragma once

#include <utility>
#include <variant>

namespace tessel {

template <class... Cases>
struct Overloaded : Cases... {
  using Cases::operator()...;
};
template <class... Cases>
Overloaded(Cases...) -> Overloaded<Cases...>;

/// Calls whichever of `cases` takes the alternative that `variant` holds.
template <class Variant, class... Cases>
decltype(auto) match(Variant&& variant, Cases... cases) {
  return std::visit(Overloaded{cases...}, std::forward<Variant>(variant));
}

}  // namespace tessel
