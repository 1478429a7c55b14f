// Comparing lists of changes to tunables. tuning.cpp has the protocol.
#pragma once

#include "base/job/tuning.h"

namespace tessel::protocol {

/// Whether workers with these changes would contradict what a client has recorded or logged.
bool contradicts(const job::Changes& placed, const job::Changes& clients);

}  // namespace tessel::protocol
