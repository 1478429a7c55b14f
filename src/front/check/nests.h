// The indices of parallel statements and reductions.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// Gives an open nest its region, its indices and that region's mask.
void close_nest(Context& context, Nest& nest, Region region, Span span);

/// Closes the innermost nest as `bracket` says, and declares the indices that it names in the
/// innermost scope. Returns the key after `per`, unchecked, if there is one.
const Syntax* check_domain(Context& context, const Syntax& bracket);

bool declares_indices_or_mask(const Context& context, const Syntax& bracket);

/// A region whose mask is computed now, and kept.
Region check_masked_region(Context& context, const Syntax& bracket);

tree::Domain domain_of(const Nest& nest);
bool are_indices_of(const Nest& nest, std::span<const Expr> subscripts);
/// What `accumulate` sees as `index`.
Expr index_seen(Context& context, const Nest& nest);
void add_mask(Nest& nest, Expr condition);

/// Emits `target = value` for each index of `nest`. `target` is an Op::element.
void store(Context& context, const Nest& nest, Expr target, Expr value, Span span);

/// Computes `value` now for each index of `nest`, and returns a read of the result there.
Expr store_hidden(Context& context, const Nest& nest, const syntax::Name& name, Expr value);

}  // namespace tessel::check
