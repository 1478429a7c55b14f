#pragma once

#include <string>
#include <vector>

#include "compiler/ir/program.h"
#include "compiler/plan/plan.h"

namespace tessel::emit {

/// C++ for a program's kernels. The prelude followed by any of the pieces is a translation unit.
struct KernelSource {
  std::string prelude;
  std::vector<std::string> pieces;
  Subnormals subnormals = Subnormals::kept;
  bool calls_library = false;  // As ir::calls_library, anywhere.
};

struct Generated {
  plan::Plan plan;
  KernelSource source;
};

Generated generate(const ir::Program& program);

}  // namespace tessel::emit
