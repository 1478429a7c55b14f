// What this machine's processor offers.
#pragma once

#include <string>
#include <vector>

namespace tessel {

/// The levels that kernels are built for and that this processor can run, best first. They are
/// named as for GCC's -march, but for "generic", which is always the last.
std::vector<std::string> processor_levels();

/// How many cores this process may run on.
int usable_cores();

}  // namespace tessel
