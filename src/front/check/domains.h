// The indices of parallel statements and reductions.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// Gives an open domain its region, its indices and that region's mask.
void close_domain(Context& context, Domain& domain, Region region, Span span);

/// Closes the innermost domain as `bracket` says, and declares the indices that it names in the
/// innermost scope. Returns the key after `per`, unchecked, if there is one.
const Syntax* check_domain(Context& context, const Syntax& bracket);

/// The domains whose indices may be used here without being named, innermost first.
std::vector<const Domain*> visible_domains(const Context& context);

bool declares_indices_or_mask(const Context& context, const Syntax& bracket);

/// A region whose mask is computed now, and kept.
Region check_masked_region(Context& context, const Syntax& bracket);

tree::Domain to_tree(const Domain& domain);
bool are_indices_of(const Domain& domain, std::span<const Expr> subscripts);
/// What `accumulate` sees as `index`.
Expr index_seen(Context& context, const Domain& domain);
void add_mask(Domain& domain, Expr condition);

/// Emits `target = value` for each index of `domain`. `target` is an Op::element.
void store(Context& context, const Domain& domain, Expr target, Expr value, Span span);

/// Computes `value` now for each index of `domain`, and returns a read of the result there.
Expr store_hidden(Context& context, const Domain& domain, const syntax::Name& name, Expr value);

}  // namespace tessel::check
