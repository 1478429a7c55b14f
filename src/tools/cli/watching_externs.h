// The interpreter calls `extern` functions in the command's own process, and one of them may crash
// or exit, as Fortran's `stop` does with status 0. Something must outlive that to say so.
#pragma once

#include <functional>

#include "base/errors.h"
#include "front/tree/program.h"

namespace tessel::cli {

/// If the program has such functions, `interpret` runs in a child, which goes on to end as the
/// command would. The parent returns that child's status. There must be no other thread.
ExitStatus watching_externs(const tree::Program& program,
                            const std::function<ExitStatus()>& interpret);

}  // namespace tessel::cli
