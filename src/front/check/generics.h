#pragma once

#include "front/check/binding.h"

namespace tessel::check {

/// Fills in `binding.generics` and `binding.regions` from the arguments. In a trial, a generic
/// that no argument decides is `f64`.
void deduce_generics(Context& context, const Signature& signature, const Arguments& arguments,
                     CallBinding& binding, Span use, bool trial);

/// The generic regions in an array parameter's brackets, if its argument is over `region`.
Scope deduce_regions(Context& context, const Signature& signature, std::size_t parameter,
                     const Region& region, Span argument);

}  // namespace tessel::check
