#include "compiler/lower/operator_match.h"

#include <algorithm>

namespace tessel::lower {

std::optional<OperatorMatch> match_operator(const Builder& builder, const Expr& factor,
                                            const Space& summed) {
  if (factor.op != Op::element) return std::nullopt;
  const Array& array = builder.program.arrays[array_of(factor)];
  if (!array.info.is_operator || builder.changing.contains(array_of(factor))) return std::nullopt;
  const int split = array.info.factors[0], rank = array.info.rank;
  for (bool transposed : {false, true}) {
    const int begin = transposed ? 0 : split, end = transposed ? split : rank;
    const auto subscripts = std::span(factor.operands).subspan(begin, end - begin);
    const auto axes = std::span(array.region.axes).subspan(begin, end - begin);
    if (!std::ranges::equal(subscripts, summed.indices, is_variable) ||
        !std::ranges::equal(axes, summed.region.axes))
      continue;
    OperatorMatch found{array_of(factor), transposed, transposed ? split : 0, factor.operands,
                        factor};
    auto& rest = found.result_subscripts;
    rest.erase(rest.begin() + begin, rest.begin() + end);
    if (std::ranges::none_of(rest, [&](const Expr& e) { return uses(e, summed.indices); }))
      return found;
  }
  return std::nullopt;
}

bool may_read_border(const Builder& builder, const OperatorMatch& match, const Space& space) {
  if (constant_of(builder.program.arrays[match.matrix].border) == int(Border::none)) return false;
  for (std::size_t d = 0; d < match.result_subscripts.size(); ++d)
    if (!builder.runs_over_axis(space, match.element, match.result_begin + d)) return true;
  return false;
}

}  // namespace tessel::lower
