#pragma once

#include "compiler/emit/writer.h"

namespace tessel::emit {

/// Writes the kernels of a sweep whose one task is an ir::Lines, and gives `out` its operands and
/// stage.
void write_lines(Writer& writer, const Sweep& sweep, plan::Sweep& out);

}  // namespace tessel::emit
