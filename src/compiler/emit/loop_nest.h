#pragma once

#include "compiler/emit/operands.h"
#include "compiler/emit/reducers.h"

namespace tessel::emit {

/// What a kernel does at position `x` of a row, in lane `l`, and all that this names.
struct LoopNest {
  std::string body;
  Effects effects;
  std::set<std::uint32_t> operands;  // The row starts at aN, and goes on by stepN.
  std::vector<Type> columns;         // The row starts at cN.
  std::vector<Type> lanes;           // Named lanesN.
  std::vector<Sifter> sifters;       // Their states are among the lanes.
  bool checks = false;
};

/// Wraps the body in loops over a block, and adds the result as a kernel::BlockKernel.
plan::KernelId write_loop_nest(Writer& writer, const Region& region, const Operands& operands,
                               const LoopNest& nest);

}  // namespace tessel::emit
