#pragma once

#include <cstdint>

namespace tessel::runtime {

/// The bytes of memory that this machine's workers can have between them: all there is, or less if
/// a control group says so, as under Slurm.
std::int64_t memory_limit();

}  // namespace tessel::runtime
