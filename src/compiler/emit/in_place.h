// Values are copied, as far as a program can tell. But `s = f(s, x)`, which is also what an `inout`
// argument means, need not copy a large `s`: a version of f works on the caller's own.
#pragma once

#include <optional>

#include "compiler/ir/effects.h"
#include "compiler/loops/nest.h"

namespace tessel::emit {

/// If the assignment is such a call, which argument is its target.
std::optional<std::size_t> updated_argument(const ir::Program& program, ir::EffectAnalysis& effects,
                                            const tree::Assign& assign);

/// `a[i] = f(a[i], x)` in a nest, as the places of three instructions.
struct ElementUpdate {
  std::size_t load, call, store;
  std::size_t argument;  // Of the call.
};
/// Those for which f can work on the array's own element.
std::vector<ElementUpdate> element_updates(const ir::Program& program, const loops::Code& code);

/// The function's body, changed to leave its result in that parameter and return nothing.
tree::Block body_in_place(const tree::Program& source, const tree::Function& function,
                          std::size_t parameter);

}  // namespace tessel::emit
