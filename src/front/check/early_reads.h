// A statement's calls are made before it reads anything. But some parts of a formula are computed
// by statements of their own, such as a scan or the norm of a record. These are *early*: they are
// emitted where they stand, ahead of the calls to their right.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// Among the statements emitted from `first` on, moves the early ones behind the calls that change
/// what they read, unless those calls need their results.
void postpone_early_reads(Context& context, std::size_t first);

}  // namespace tessel::check
