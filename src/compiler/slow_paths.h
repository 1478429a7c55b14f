#pragma once

#include <string>
#include <vector>

#include "compiler/ir/program.h"

namespace tessel::compiler {

struct Warning {
  Span span;
  std::string problem, cure;
};

/// The statements in loops that cost several times what they look like, each with what to write.
std::vector<Warning> find_slow_paths(const ir::Program& program);

}  // namespace tessel::compiler
