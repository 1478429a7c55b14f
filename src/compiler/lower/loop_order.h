// Where a reduction's sweep runs, and in what order, follows from how its operands lie in memory.
#pragma once

#include "compiler/lower/builder.h"

namespace tessel::lower {

/// The dimension of the space that each of the element's subscripts follows, or -1 for a constant
/// one; nothing if two follow the same. Such an element can anchor the sweep.
std::optional<std::vector<int>> dimensions_followed(const Expr& element,
                                                    const std::vector<VariableId>& indices);

/// The first of the elements that follow the most dimensions, if that is at least `fewest`.
const Expr* find_anchor(const std::vector<Expr>& values, const std::vector<VariableId>& indices,
                        std::size_t fewest);

/// A mask such as `start[k] <= p and p < start[k + 1]` cuts a dimension, not among the first
/// `kept`, into a segment for each result. Only the innermost loop can jump to that segment, so
/// this moves the dimension there, unless long rows would then be read across. A band such as `k <=
/// p and p < k + 9` does not count, since it bounds `k` as narrowly.
void put_segments_innermost(std::vector<int>& order, const Expr& mask,
                            const std::vector<Expr>& values, const std::vector<VariableId>& indices,
                            const std::vector<bool>& is_short, int kept);

/// The dimensions from outermost to innermost, as an element that has them all lists them. Failing
/// one, the innermost is that along which fewest elements are strided; if possible not a short one,
/// and among the first `kept`, so that lanes are separate results.
std::vector<int> order_in_memory(const std::vector<Expr>& values,
                                 const std::vector<VariableId>& indices,
                                 const std::vector<bool>& is_short, int kept);

/// Replaces each element that a sweep over `space` would read again and again, and with a stride,
/// by one of a transposed copy.
void transpose_strided_operands(Builder& builder, const Space& space, std::vector<Expr>& values);

}  // namespace tessel::lower
