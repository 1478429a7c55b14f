// Which indices an array without subscripts is read at. This file is the one home of the manual's
// rule ("Arrays without subscripts"), for statements, reductions, scans and windows alike.
//
// A read is decided where it stands: by position if it has as many dimensions as the innermost
// index, and otherwise by the names of its dimensions. Whether it could be taken in another way
// depends on all else that its reduction reads, so that is judged when the reduction is complete.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// The subscripts at which `array` is read when it has none, before any `shift` is added.
std::vector<Expr> implicit_subscripts(Context& context, const ArrayView& array, Span span,
                                      std::span<const Expr> shift = {});

/// The outer indices that a scan over `scan` runs along, and the domain that they belong to.
struct ScanDirection {
  std::vector<VariableId> along;
  const Domain* outer;
};
ScanDirection scan_direction(Context& context, const Domain& scan, Span span);

/// The domain whose indices are the keys of a reduction by key, which have `rank` numbers.
const Domain& domain_of_keys(Context& context, std::size_t rank, Span span);

/// Notes that an array is read at these written subscripts.
void note_subscripts(Context& context, const ArrayView& array, std::span<const Expr> subscripts);
/// Notes the use of a name, which may stand for indices or for a block's value at each of them.
void note_name(Context& context, const Symbol& symbol, Span use);

/// Throws if what a complete `reduction` reads without subscripts could be meant in two ways, or
/// stands still while the reduction runs. The reduction must have left `context.domains`.
void require_one_reading(Context& context, const Domain& reduction);
/// At a block's end: a statement such as `let r = ...` has used the index for nothing, so its
/// reductions are judged again by what the whole block has used it for.
void require_one_reading_in_block(Context& context, Span span);

/// Throws if a name is in one place in `array`'s dimensions and in another in `wanted`'s. On a
/// square grid nothing else would notice the transpose.
void require_names_in_order(Context& context, const Region& array, const Region& wanted, Span span);

}  // namespace tessel::check
