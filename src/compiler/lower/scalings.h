#pragma once

#include "compiler/lower/values.h"

namespace tessel::lower {

/// For `a[key] *= v` and `/=`, which the checker writes as all of `a` times a product by key. If
/// `a` is sparse and the updates are few, only their targets are touched. Returns false for
/// any other statement.
bool lower_scaling_by_key(Builder& builder, const tree::Domain& domain, const Expr& target,
                          const Expr& value);

}  // namespace tessel::lower
