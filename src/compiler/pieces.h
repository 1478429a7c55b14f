// Rewrites each kernel and reducer so that its text does not depend on the rest of the program. An
// edit then changes only the pieces that it touches, and the others need not be compiled again.
//
// A piece gets its own copy of the functions and types that it needs, and all its names are
// numbered afresh. Its places in the frame and the numbers of its checks go into a table. Those
// tables, and the symbols that workers look for, make the **glue**, which is only data.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "compiler/emit/generate.h"

namespace tessel::compiler {

struct Piece {
  std::string symbol;  // It follows from the code alone, and no two pieces of a program share it.
  std::string code;
  std::set<std::string> shared;  // Definitions that a unit may have only once.
  std::size_t lines = 0;         // Without what it has copied.
};

struct Pieces {
  std::string prelude;  // Before any of them.
  std::vector<Piece> all;
  std::string glue;
};

/// Of those that are alike even in their tables, as the reducers of two sums are, one is kept.
Pieces make_pieces(const emit::KernelSource& source);

}  // namespace tessel::compiler
