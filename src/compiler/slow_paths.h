// The warnings of `tessel explain`.
#pragma once

#include <string>
#include <vector>

#include "compiler/sizes.h"

namespace tessel::compiler {

struct Warning {
  Span span;
  std::string problem, cure;
};

/// Prices each step that the compiler has left in the program, roughly, and notes the part of the
/// price that a loop written by hand would not pay. It warns of each such part that is a large
/// share of the whole. So a statement is judged by what became of it, and not by how it is spelt.
std::vector<Warning> find_slow_paths(const ir::Program& program, const Settings& settings);

/// All are totals over the whole run.
struct LoopPrice {
  const ir::Repeat* loop = nullptr;
  Span span;
  double trips = 0, time_ns = 0;  // On one core.
  std::map<ir::ArrayId, double> stored_bytes;
};

/// Each loop comes before those inside it.
std::vector<LoopPrice> price_loops(const ir::Program& program, const Settings& settings);

}  // namespace tessel::compiler
