#include "comm/collectives/tiles.h"

#include <fmt/format.h>

#include "base/errors.h"

namespace tessel::collectives {

Ownership::Ownership(int tiles, int workers) : tiles_(tiles), workers_(workers) {
  if (tiles < workers)
    throw UserError(fmt::format(
        "{} processes cannot share {} tile{}: every process needs one. Use fewer processes, or "
        "start a job with `--tiles {}` or more.",
        workers, tiles, tiles == 1 ? "" : "s", workers));
}

}  // namespace tessel::collectives
