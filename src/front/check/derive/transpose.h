// Turning reads into additions. Each term becomes the cheapest statement that adds it up:
//
//   the forward code reads     and the backward code is
//   x[i + 1], x[i - 1], ...    one stencil, with the opposite shifts
//   x[j] in a sum over j       a sum over the other indices, so A x becomes A' y
//   x[i + d] in a window       a window
//   x[key[i]]                  a scatter with +=
//
// What is read beyond a border of `clamp`, `wrap` or `reflect` is added to the element it came
// from.
#pragma once

#include "front/check/derive/partials.h"

namespace tessel::check::derive {

/// Emits the statements that add the terms to the adjoints.
void emit_terms(Derivation& derivation, std::vector<Term> terms);

}  // namespace tessel::check::derive
