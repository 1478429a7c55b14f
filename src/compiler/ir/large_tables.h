// Which of a sweep's tables may be too large to copy. See plan::Search.
#pragma once

#include "compiler/ir/program.h"

namespace tessel::ir {

/// Whether it reads one element of a table, which is its first operand.
bool is_look_up(const Expr& expr);

/// Whether the array is known to have so few elements that every tile can hold them all.
bool is_small_table(const Program& program, ArrayId array);

/// Whether a sweep's `element` is a table that the runtime may search.
bool may_be_searched(const Program& program, const Expr& element);

}  // namespace tessel::ir
