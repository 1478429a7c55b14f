// Which names a function takes from around it. This is judged from its text alone, since its
// hidden parameters must be known before its body is checked.
#pragma once

#include <set>

#include "front/check/context.h"

namespace tessel::check {

struct NameUse {
  bool is_read = false;    // Otherwise it is only called, or names a type.
  bool is_stored = false;  // It is assigned to, or passed where it may be `inout`.
  /// From `uses_of_names` only. A closed call, such as `norm(x)`, uses none of the function's own
  /// names.
  bool is_in_closed_call = false, is_elsewhere = false;
};
using FreeNames = std::map<std::string, NameUse>;

/// `function` is being declared where `context` has got to.
FreeNames free_names(const Context& context, const syntax::Function& function);
FreeNames free_names(const Context& context, const Syntax& written);
FreeNames free_names(const Context& context, const syntax::TypeExpr& type);

struct Ties {
  std::set<std::string> of_one_field;       // A call that uses one of these is not closed either.
  std::set<std::string> closed_parameters;  // But it may use these.
};
FreeNames uses_of_names(const Context& context, const syntax::Function& function, Ties ties);

}  // namespace tessel::check
