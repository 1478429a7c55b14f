// A table is the part of an array that a tile might read, which a kernel can index
// at will. Along a dimension that it follows, that is only what lies at the tile's own indices.
#pragma once

#include "compiler/lower/values.h"

namespace tessel::lower {

class Table {
 public:
  /// `subscripts` are those of a read, as far as they are known in terms of the space's indices.
  Table(const Builder& builder, ArrayId array, const std::vector<std::optional<Expr>>& subscripts,
        const Space& space);

  /// The table at an index of the space. Its subscripts are not yet in normal form.
  Expr operand(const Builder& builder) const;
  /// Reads `element` from `view`, which is that operand or has its value, and checks its
  /// subscripts.
  Expr read(Builder& builder, Expr view, const Expr& element) const;
  /// The same, and faster for `trace[s, int(time)]`. Only for a sweep's own code.
  Expr read_in_sweep(Builder& builder, Expr view, const Expr& element) const;
  /// Whether a tile holds only its own part of one of the first dimensions.
  bool follows_any_of(int dimensions) const {
    return std::any_of(followed_.begin(), followed_.begin() + dimensions,
                       [](const auto& one) { return one.has_value(); });
  }

 private:
  struct Followed {
    Expr subscript;
    int dimension = -1;      // Of the space; none if it is the same at every index.
    bool is_inside = false;  // Evidently.
  };

  Expr read_in_function(Builder& builder, Expr view, Expr element) const;
  Expr read_with_border(const Builder& builder, Expr view, const Expr& element,
                        Border border) const;

  ArrayId array_;
  const Space& space_;
  std::vector<std::optional<Followed>> followed_;
};

}  // namespace tessel::lower
