#pragma once

#include <vector>

#include "base/source.h"
#include "front/syntax/ast.h"

namespace tessel::syntax {

/// Parses one file. A statement with a mistake adds one diagnostic and is left out.
[[nodiscard]] Block parse(const Sources& sources, FileId file,
                          std::vector<Diagnostic>& diagnostics);

}  // namespace tessel::syntax
