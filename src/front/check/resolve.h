// Name resolution: the one place where a name is looked up by its text.
//
// Each declaration gets a NameId, and each use the ids of the declarations that are visible where
// it is written. Code may then be split, copied, or checked from elsewhere, and still mean the
// same.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// Fills in the `meanings` of all names in the file. Its imports must have been resolved. It finds
/// no mistakes: an unknown name has no meaning, and one that is declared twice has one id.
void resolve_names(Context& context, Module& module);

}  // namespace tessel::check
