#pragma once

#include "compiler/lower/one_index.h"

namespace tessel::lower {

/// If each outermost loop of `code` goes along one dimension of all the arrays that it stores,
/// gives `loop` its legs (plan/private_loop.h), and makes the code's ranges theirs.
void find_legs(Builder& builder, PrivateLoop& loop, tree::Block& code);

}  // namespace tessel::lower
