#pragma once

#include <string>
#include <vector>

#include "ir/program.h"
#include "plan/plan.h"

namespace tessel::codegen {

/// C++ for a program's kernels. The prelude followed by any of the pieces is a translation unit.
struct Source {
  std::string prelude;
  std::vector<std::string> pieces;
};

struct Generated {
  plan::Plan plan;
  Source source;
};

Generated generate(const ir::Program& program);

}  // namespace tessel::codegen
