// The IR as text, for `tessel explain --dump-ir`. Nothing reads it back.
#pragma once

#include <string>

#include "compiler/ir/program.h"

namespace tessel::ir {

std::string print(const Program& program);

/// A name that several variables, arrays or reductions could share is followed by its number.
std::string print(const Program& program, const Expr& expr);
std::string print(const Program& program, const std::vector<Expr>& exprs);
std::string print(const Program& program, ReductionId reduction);

}  // namespace tessel::ir
