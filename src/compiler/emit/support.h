#pragma once

#include "compiler/emit/operands.h"

namespace tessel::emit {

/// A bool that holds wherever the task stores anything or may fail. Nothing if that cannot be told
/// from the indices, or if skipping some could change the order of a sum.
std::optional<plan::Support> support_of(const Writer& writer, const Operands& operands, int rank,
                                        const Append& append);

}  // namespace tessel::emit
