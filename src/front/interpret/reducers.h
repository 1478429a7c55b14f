#pragma once

#include "front/interpret/metered.h"

namespace tessel::interpret {

/// Readies every reduction of a program to be run without running the program.
///
/// Main's variables, which a reduction's steps may use, are declared in `interpreter`. They and the
/// reductions' parameters get their real values if no array and no `var` is needed for that.
/// Otherwise they are computed from small positive numbers in place of what is not known.
std::vector<Reducer> prepare_reducers(const tree::Program& program, const Settings& settings,
                                      Metered& interpreter);

}  // namespace tessel::interpret
