// Deals a program's pieces into translation units, which are built side by side and cached apart.
#pragma once

#include "compiler/pieces.h"

namespace tessel::compiler {

struct Unit {
  std::string code;
  std::vector<const Piece*> pieces;
};

/// The longest unit comes first. One costs a compiler's start, so few pieces get at most one for
/// each core.
std::vector<Unit> make_units(const std::string& prelude, std::vector<const Piece*> pieces,
                             std::size_t cores);

}  // namespace tessel::compiler
