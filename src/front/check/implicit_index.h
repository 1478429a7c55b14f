// Where an array without subscripts is read, and when that is too doubtful to allow.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// The subscripts at which `array` is read when it has none, before any `shift` is added.
std::vector<Expr> implicit_subscripts(Context& context, const ArrayView& array, Span span,
                                      std::span<const Expr> shift = {});

/// Notes that an array is read at these written subscripts.
void note_subscripts(Context& context, const ArrayView& array, std::span<const Expr> subscripts);

/// The indices of `domain` that run over the named region `part`; none unless it is there once.
std::vector<VariableId> indices_over(const Domain& domain, const Expr& part);

/// Throws if a named region is in one place in `array`'s and in another in `wanted`. On a square
/// grid nothing else would notice the transpose.
void require_names_in_order(const Context& context, const Region& array, const Region& wanted,
                            Span span);

}  // namespace tessel::check
