// What the word `sparse` means. It is the only way in which storage shows in a result:
//
//   - a factor that is zero, and names an element of such an array, makes its product +0 even
//     against a NaN or an infinity;
//   - such an array holds no negative zero.
#pragma once

#include <vector>

#include "front/tree/expr.h"

namespace tessel::tree {

/// A factor is judged as it was written, though the checker puts formulas in the places of
/// parameters and calls. Where that would change the verdict, it marks the formula.
inline bool is_sparseness_mark(const Expr& expr) {
  return expr.builtin == Builtin::as_plain || expr.builtin == Builtin::as_sparse;
}

/// What a factor names, leaving out its subscripts and reductions.
struct Named {
  explicit Named(const Expr& factor) { add(factor); }

  std::vector<const Expr*> elements;
  bool is_marked_sparse = false;

 private:
  void add(const Expr& part) {
    if (is_sparseness_mark(part))
      is_marked_sparse |= part.builtin == Builtin::as_sparse;
    else if (part.op != Op::element)
      for (const Expr& operand : part.operands) add(operand);
    else if (!is_table(part))
      elements.push_back(&part);
  }
};

}  // namespace tessel::tree
