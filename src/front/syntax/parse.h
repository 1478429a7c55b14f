#pragma once

#include <vector>

#include "base/source.h"
#include "front/syntax/ast.h"
#include "front/syntax/lexer.h"

namespace tessel::syntax {

/// Parses one file. A statement with a mistake adds one diagnostic and is left out.
/// `imported` is as for `tokenize`.
[[nodiscard]] Block parse(const Sources& sources, FileId file, std::vector<Diagnostic>& diagnostics,
                          const Words& imported = {});

/// Whether some `return` in a function's body has a value.
bool returns_value(const Block& block);

}  // namespace tessel::syntax
