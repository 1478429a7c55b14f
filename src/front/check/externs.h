// Calls of C functions.
#pragma once

#include "front/check/binding.h"

namespace tessel::check {

/// Throws if the declaration is evidently not one that C could have.
void require_c_signature(const syntax::Function& function);

/// The call, which gives what tree::Extern says.
Expr call_extern(Context& context, const syntax::Function& function, const Binding& binding,
                 Span span);

}  // namespace tessel::check
