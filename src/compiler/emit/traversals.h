#pragma once

#include "compiler/emit/writer.h"

namespace tessel::emit {

/// Writes the kernel. The step's pattern is left to the caller.
plan::Traversal write_traversal(Writer& writer, const Traversal& traversal);

}  // namespace tessel::emit
