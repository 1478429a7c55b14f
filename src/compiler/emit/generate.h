#pragma once

#include <string>
#include <vector>

#include "compiler/ir/intact_arrays.h"
#include "compiler/ir/program.h"
#include "compiler/loops/obstacles.h"
#include "compiler/plan/plan.h"

namespace tessel::emit {

/// C++ for a program's kernels. The prelude, the definitions and any of the pieces make a
/// translation unit.
struct KernelSource {
  struct Named {
    std::string name, code;
  };
  /// The loops over a sweep's indices in one piece. Each follows a line that is `kLoopMark`.
  struct Loop {
    std::size_t piece = 0;
    Span span;
    std::optional<loops::Obstacle> obstacle;
  };
  static constexpr char kLoopMark[] = "// each index\n";

  std::string prelude;
  std::vector<Named> definitions;  // Of types and functions. A declaration has the same name.
  std::vector<Named> pieces;       // Each exports the one symbol that it is named after.
  Subnormals subnormals = Subnormals::kept;
  bool calls_library = false;  // As ir::calls_library, anywhere.
  std::vector<Loop> loops;
};

struct Generated {
  plan::Plan plan;
  KernelSource source;
};

Generated generate(const ir::Program& program);

/// The same plan with the steps of the `epilogues` after it. Only those have kernels.
Generated generate_epilogues(const ir::Program& program, const ir::IntactArrays& intact,
                             plan::Epilogues& epilogues);

}  // namespace tessel::emit
