#include "compiler/passes/stray_reads.h"

#include <algorithm>
#include <span>

#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"

namespace tessel::passes {

using namespace ir;

std::vector<Expr> unchecked_reads(const Task& task, ArrayId array) {
  std::vector<Expr> reads;
  for (const Expr* value : values_of(task))
    for_each_read(*value, [&](const Expr& element, bool is_checked) {
      const auto is_same = [&](const Expr& read) { return same(read, element); };
      if (!is_checked && array_of(element) == array && std::ranges::none_of(reads, is_same))
        reads.push_back(element);
    });
  return reads;
}

Block fail_if_outside(Program& program, Procedure& procedure, const Region& region,
                      const Expr& read) {
  Expr inside = boolean(true);
  Expr has_indices = boolean(true);
  std::array<std::vector<Expr>, 2> corners;
  for (int d = 0; d < region.rank(); ++d) {
    const Expr range = axis(program, region, d);
    has_indices =
        both(has_indices,
             negation(equal(builtin(Builtin::range_count, Type::integer(), {range}), integer(0))));
    corners[0].push_back(builtin(Builtin::range_first, Type::integer(), {range}));
    corners[1].push_back(builtin(Builtin::range_last, Type::integer(), {range}));
  }
  for (const std::vector<Expr>& corner : corners) {
    for (int d = 0; const Expr& subscript : read.operands) {
      const Expr whole = axis(program, program.arrays[array_of(read)].region, d++);
      inside = both(inside, builtin(Builtin::range_contains, Type::boolean(),
                                    {whole, at_indices(program, subscript, corner)}));
    }
  }
  inside = select(has_indices, inside, boolean(true));
  const VariableId is_inside =
      procedure.variables.emplace_back(program.source.variables.add({"", Type::boolean()}));
  const Sweep stray{
      region, read, Sharing::by_layout, {}, {{Store{read, read}, std::nullopt, read.span}}};
  const Block fail{{Declare{array_of(read)}, read.span}, {stray, read.span}};
  return {{Scalar{{tree::Assign{variable(program, is_inside), inside}, read.span}}, read.span},
          {If{is_inside, {}, fail, If::Asks::if_inside}, read.span}};
}

}  // namespace tessel::passes
