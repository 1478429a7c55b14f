// Which names a function takes from around it. This is judged from its text alone, since its
// hidden parameters must be known before its body is checked.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

struct NameUse {
  bool is_read = false;    // Otherwise it is only called, or names a type.
  bool is_stored = false;  // It is assigned to, or passed where it may be `inout`.
};
using FreeNames = std::map<std::string, NameUse>;

/// `function` is being declared where `context` has got to.
FreeNames free_names(const Context& context, const syntax::Function& function);
FreeNames free_names(const Context& context, const Syntax& written);
FreeNames free_names(const Context& context, const syntax::TypeExpr& type);

}  // namespace tessel::check
