#pragma once

#include "compiler/emit/writer.h"

namespace tessel::emit {

/// Writes a sweep's kernels. Its tasks become one loop, between the stages that emit products into
/// columns and those that take columns away.
plan::Sweep write_sweep(Writer& writer, const Sweep& sweep);

}  // namespace tessel::emit
