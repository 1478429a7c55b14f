#pragma once

#include <cstdint>
#include <optional>

namespace tessel::runtime {

/// The bytes of memory that this machine's workers can have between them: all there is, or less if
/// a control group or Slurm says so.
std::int64_t memory_limit();

/// What `ulimit -v` or `ulimit -d` allows one process, if either is set.
std::optional<std::int64_t> process_memory_limit();

/// The most that this process has held.
std::int64_t peak_memory_bytes();

/// Whether each of `workers` like this one can take `bytes` more, and can do without them. They can
/// if they then stay within half of each limit, which leaves room for arrays that are made later.
bool has_memory_to_spare(std::int64_t bytes, int workers);

/// Whether a node can take `bytes` for a while, and leave as much again for workers that have held
/// `workers_bytes`.
bool has_memory_beside(std::int64_t workers_bytes, std::int64_t bytes);

}  // namespace tessel::runtime
