// Writes out the calls of functions that name arrays, so that a private loop's code shows every
// element that it reads or stores.
#pragma once

#include "compiler/lower/builder.h"

namespace tessel::lower {

/// For `tree::Call`s, while the names are still the source's. One stays if it recurses or has
/// arrays of its own. Returns what the functions call the arrays that they are passed, at each
/// place.
std::map<Span, std::string> inline_procedures(Builder& builder, const tree::Program& source,
                                              tree::Block& code);

/// For calls in expressions, once the names are the IR's. Adds the variables that it makes to
/// `locals`. Returns false, and leaves code of no use, if that would grow too long.
[[nodiscard]] bool inline_calls_of_tables(Builder& builder, tree::Block& code,
                                          std::set<VariableId>& locals);

}  // namespace tessel::lower
