#pragma once

#include "front/check/binding.h"

namespace tessel::check {

/// A function that reads distributed arrays cannot run for each element, since the compiler must
/// see every read to fetch what it needs. But one whose body is only `let`s and a `return` of a
/// value can be written out in place of the call. Gives nothing for any other function.
std::optional<Expr> write_out(Context& context, const syntax::Function& function,
                              const Binding& binding, const Result& result);

}  // namespace tessel::check
