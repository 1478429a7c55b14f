// Writes out the calls of functions that read arrays, so that a private loop's code shows every
// element that it names. The names are those of the IR, as in one_index.h.
#pragma once

#include "compiler/lower/builder.h"

namespace tessel::lower {

/// Adds the variables that it makes to `locals`. Returns false, and leaves code of no use, if that
/// would grow too long.
[[nodiscard]] bool inline_calls_of_tables(Builder& builder, tree::Block& code,
                                          std::set<VariableId>& locals);

}  // namespace tessel::lower
