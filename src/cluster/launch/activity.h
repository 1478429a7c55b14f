// What `tessel status` shows of the program itself.
#pragma once

#include "cluster/launch/ledger.h"

namespace tessel::launch {

/// Those of "running" (a file, line and text), "rate", "tunables" and "last_lines" that are known.
Json activity_of(const Ledger& ledger, const protocol::Status& status);
std::string activity_text(const Json& activity);

}  // namespace tessel::launch
