// A nest has no branches or loops, so the only guards that a pass over it could lose are masks and
// conditions. It counts those around each operation that ir::mark_guards has marked.
#include <fmt/core.h>

#include "base/errors.h"
#include "compiler/ir/expressions.h"
#include "compiler/loops/loops.h"

namespace tessel::loops {
namespace {

/// For each mark, the fewest conditions around any copy of its bearer.
using Depths = std::map<std::uint32_t, int>;

void note(const ir::Program& program, const Expr& expr, int depth, Depths& depths) {
  if (!program.guards[expr.mark].empty()) {
    int& least = depths.try_emplace(expr.mark, depth).first->second;
    least = std::min(least, depth);
  }
  for (std::size_t i = 0; i < expr.operands.size(); ++i)
    note(program, expr.operands[i], depth + (i >= ir::sure_operands(expr).size()), depths);
}

Depths depths_in(const ir::Program& program, std::span<const Nest> nests) {
  Depths depths;
  for (const Nest& nest : nests)
    for_each_instruction(nest, [&](const Instruction& instruction) {
      for (const Expr* value : values_of(instruction))
        note(program, *value, instruction.mask.has_value(), depths);
    });
  return depths;
}

}  // namespace

void verify_guards(const ir::Program& program, const Nest& before, std::span<const Nest> after,
                   std::string_view pass) {
  Depths needed = depths_in(program, {&before, 1});
  for (const auto& [mark, depth] : depths_in(program, after))
    TESSEL_CHECK(depth >= needed[mark],
                 fmt::format("after {}, an operation that needs a guard has left it", pass));
}

}  // namespace tessel::loops
