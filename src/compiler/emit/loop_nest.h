#pragma once

#include "compiler/emit/operands.h"
#include "compiler/loops/nest.h"

namespace tessel::emit {

/// Declares `lowD`, `highD` and `length` for the block, `lane` for kernel::flag_at, and `viewN` and
/// `stepN` for these operands.
std::string bounds_and_views(const Operands& operands, const Region& region,
                             const std::set<std::uint32_t>& used);
/// Declares `inner`, the kernel::Interval of the row that is surely within these limits.
std::string find_interior(const Region& region, const std::string& limits);
/// Declares the sweep's index in dimension `d`.
std::string index_at(const Writer& writer, const Region& region, int d,
                     const std::string& position);
/// Declares `aN`, the start of the operand's row at the positions `pD`.
std::string row_of(Writer& writer, const Operands& operands, const Region& region,
                   std::uint32_t operand);

/// Whether running the nest can record a trap.
bool can_fail(Writer& writer, const loops::Nest& nest);

/// Spells one of the pipeline's nests as loops over a block, and adds it as a kernel::BlockKernel.
plan::KernelId write_loop_nest(Writer& writer, const Region& region, const Operands& operands,
                               const loops::Pipeline& pipeline, const loops::Nest& nest);

}  // namespace tessel::emit
