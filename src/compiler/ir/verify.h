#pragma once

#include <string_view>

#include "compiler/ir/program.h"

namespace tessel::ir {

/// Stops the process, naming the pass, if the program breaks a rule of ir/program.h, or if an
/// operation has left its guard (guards.h).
void verify(const Program& program, std::string_view after_pass);

}  // namespace tessel::ir
