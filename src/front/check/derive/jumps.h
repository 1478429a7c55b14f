// Code that can be run backwards has one way out. These turn jumps into flags and branches.
#pragma once

#include "front/check/derive/derivation.h"

namespace tessel::check::derive {

/// Whether the body has a `return` anywhere but at its very end.
bool returns_early(const Block& body);

/// The body, with what `give` emits in the place of each `return`.
Block without_returns(Derivation& derivation, Block body,
                      const std::function<void(const tree::Return&)>& give);

/// One trip of a loop, with its prelude and its condition, and without `break` or `continue`.
struct Trip {
  Block body;
  std::optional<Expr> is_last;  // A variable that the body declares, if the loop can end early.
};
Trip trip_of(Derivation& derivation, const tree::Loop& loop);

}  // namespace tessel::check::derive
