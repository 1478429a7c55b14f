// The part of a sweep's plan that lets it search its large tables (plan::Search).
#pragma once

#include "compiler/emit/writer.h"

namespace tessel::emit {

/// Whether the nest reads a table that may be searched.
bool may_search(const Program& program, const loops::Nest& nest);
bool may_search(const Program& program, const Sweep& sweep);

/// `write` has just added the kernels from `first` on. This has it add their searching forms.
void write_searching_kernels(Writer& writer, plan::KernelId first, plan::Sweep& out,
                             const std::function<void()>& write);

/// Completes the search, if the sweep has one, once all its operands are known.
void describe_search(Writer& writer, const Sweep& sweep, plan::Sweep& out);

}  // namespace tessel::emit
