// Finds out whether a C++ compiler keeps to IEEE 754, by running what it makes of a few formulas.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace tessel::compiler {

/// A translation unit, to be built into a shared object with the flags of the kernels.
extern const std::string_view kArithmeticProbe;

/// Runs that shared object, given its bytes. Says what its compiler did, such as "reorders sums".
std::optional<std::string> fault_of_arithmetic(std::string_view library);

}  // namespace tessel::compiler
