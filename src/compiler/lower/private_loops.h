#pragma once

#include "compiler/lower/builder.h"

namespace tessel::lower {

/// One parallel store as a private loop, if each index names only its own rows of the target.
/// Several indices may share a row if the store does not read the target, or only `updates` it.
std::optional<PrivateLoop> as_private_store(Builder& builder, tree::Block store, bool updates);

}  // namespace tessel::lower
