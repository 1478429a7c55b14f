// Calls of C functions.
#pragma once

#include "front/check/binding.h"

namespace tessel::check {

inline bool gives_row(const syntax::Function& function) {
  return function.library && function.result &&
         function.result->kind == syntax::TypeExpr::Kind::array;
}

/// `[r in Rays] A[r, Grid] = trace(...)` is the only place for a call that gives a row.
bool assigns_rows(const Context& context, const syntax::Assign& assign);
void check_rows(Context& context, const syntax::Assign& assign, Span span);
[[noreturn]] void misplace_row(const std::string& function, Span span);

/// Throws if the declaration is evidently not one that C could have.
void require_c_signature(const syntax::Function& function);

/// The call, which gives what tree::Extern says.
Expr call_extern(Context& context, const syntax::Function& function, const CallBinding& binding,
                 Span span);

}  // namespace tessel::check
