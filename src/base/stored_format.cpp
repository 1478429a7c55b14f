#include "base/stored_format.h"

#include <fmt/core.h>

namespace tessel {

void require_stored_format(std::uint64_t found, std::string_view what) {
  if (found == kStoredFormat) return;
  if (found == 0)
    throw OtherFormat(fmt::format(
        "{} was stored by Tessel 0.1.0, and has been left as it is. To go on with that job, give "
        "the same command with `scripts/resume-0.1.0`, from a clone of Tessel's repository, in "
        "place of `tessel`. To start afresh, choose another --job directory",
        what));
  throw OtherFormat(
      fmt::format("{} is stored in format {}, and this Tessel knows only format {}. It has been "
                  "left as it is. Use the Tessel that the job's job.json names",
                  what, found, kStoredFormat));
}

}  // namespace tessel
