// What this machine's processor offers.
#pragma once

#include <string>
#include <vector>

/// Builds a function for each width of vectors, and runs the widest that the processor has. TSan
/// cannot start a program that chooses among versions.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)
#define TESSEL_WIDEST_VECTORS [[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]]
#else
#define TESSEL_WIDEST_VECTORS
#endif

namespace tessel {

/// The levels that kernels are built for and that this processor can run, best first. They are
/// named as for GCC's -march, but for "generic", which is always the last.
std::vector<std::string> processor_levels();

/// How many cores this process may run on.
int usable_cores();

}  // namespace tessel
