#pragma once

#include "tools/cli/program.h"

namespace tessel::cli {

/// How many iterations a program will run, for the progress bar. It is 0 unless that follows from
/// sums and products of integer parameters: a loop that may stop early cannot be foretold.
std::int64_t forecast_iterations(const LoadedProgram& program);

}  // namespace tessel::cli
