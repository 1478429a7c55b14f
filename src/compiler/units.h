// Cuts a program's kernels into translation units, which are built side by side and cached apart.
#pragma once

#include <string>
#include <vector>

#include "compiler/emit/generate.h"

namespace tessel::compiler {

/// Each unit has only the definitions that its pieces need, and a piece's unit depends on the
/// numbers of lines alone. So a changed constant changes only the units that hold it.
///
/// Of pieces that differ only in their names, as the reducers of two sums do, one is kept, and the
/// others' symbols become its aliases.
///
/// A unit costs a compiler's start, so a small program gets at most one for each core.
std::vector<std::string> make_units(const emit::KernelSource& source, std::size_t cores);

}  // namespace tessel::compiler
