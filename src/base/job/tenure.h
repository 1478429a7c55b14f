#pragma once

#include <compare>
#include <cstdint>

#include "base/fields.h"

namespace tessel::job {

/// Ranks the sets of workers that a job has had. Where two meet, the greater is the job's own.
///
/// Machines that were given up may go on with ever later epochs, so the epoch alone would not do.
/// The **generation** counts the times that the job has begun without its record's voters: from
/// nothing, from the archive, or by consent. It is 0 in a job that is never saved.
struct Tenure {
  std::uint32_t generation = 0;
  std::uint32_t epoch = 0, tag = 0;  // As in checkpoint::Epoch.
  auto operator<=>(const Tenure&) const = default;
  TESSEL_FIELDS(generation, epoch, tag)
};

}  // namespace tessel::job
