// How a reduction's inputs lie in columns. A bool is widened to an int: a loop that mixes bytes
// with doubles is not vectorised eight at a time.
#pragma once

#include "compiler/ir/expressions.h"

namespace tessel::ir {

inline Type column_type(const Type& input) {
  return input.kind == Type::Kind::boolean ? Type::integer() : input;
}

inline Expr as_column(Expr input) {
  if (input.type.kind != Type::Kind::boolean) return input;
  return apply(Op::convert, Type::integer(), {std::move(input)});
}

}  // namespace tessel::ir
