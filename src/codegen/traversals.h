#pragma once

#include "codegen/writer.h"

namespace tessel::codegen {

/// Writes the kernel. The step's pattern is left to the caller.
plan::Traversal write_traversal(Writer& writer, const Traversal& traversal);

}  // namespace tessel::codegen
