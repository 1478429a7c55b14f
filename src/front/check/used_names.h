// Which declarations a piece of code uses. A function's hidden parameters, and the order in which a
// signature is bound, must be known before that code is checked.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

struct NameUse {
  bool is_read = false;    // Otherwise it is only called, or names a type.
  bool is_stored = false;  // It is assigned to, or passed where it may be `inout`.
};
/// The code's own declarations are among them. Nothing around it has those ids.
using UsedNames = std::map<NameId, NameUse>;

/// `function` is being declared where `context` has got to.
UsedNames used_names(const Context& context, const syntax::Function& function);
UsedNames used_names(const Context& context, const Syntax& written);
UsedNames used_names(const Context& context, const syntax::TypeExpr& type);

}  // namespace tessel::check
