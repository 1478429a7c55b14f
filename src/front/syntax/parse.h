#pragma once

#include <vector>

#include "base/source.h"
#include "front/syntax/ast.h"

namespace tessel::syntax {

/// Parses one file. A statement with a mistake adds one diagnostic and is left out.
[[nodiscard]] Block parse(const Sources& sources, FileId file,
                          std::vector<Diagnostic>& diagnostics);

/// Whether some `return` in a function's body has a value.
bool returns_value(const Block& block);

}  // namespace tessel::syntax
