// A zero that is not stored is +0, but -A or A * w has negative zeros too. Such a result may be
// stored sparsely only if the program could never tell: if it is only summed or compared, say, and
// never printed, written or divided by.
#pragma once

#include <set>

#include "compiler/lower/lower.h"
#include "front/tree/program.h"

namespace tessel::lower {

/// Where the sign of a zero may reach the program's output. Reductions' inputs are variables too.
struct ZeroSigns {
  std::set<tree::ArrayId> arrays;
  std::set<tree::VariableId> variables;
};

ZeroSigns find_visible_zero_signs(const tree::Program& program, const FileFormats& formats);

}  // namespace tessel::lower
