// What the word `sparse` means. It is the only way in which storage shows in a result:
//
//   - a factor that is zero, and names an element of such an array, makes its product +0 even
//     against a NaN or an infinity;
//   - such an array holds no negative zero.
#pragma once

#include <vector>

#include "front/tree/expr.h"

namespace tessel::tree {

/// The elements that a factor names, leaving out its subscripts and reductions.
inline std::vector<const Expr*> elements_named(const Expr& factor) {
  if (factor.op == Op::element) return {&factor};
  std::vector<const Expr*> named;
  for (const Expr& operand : factor.operands)
    for (const Expr* element : elements_named(operand)) named.push_back(element);
  return named;
}

}  // namespace tessel::tree
