#pragma once

#include <string>
#include <vector>

#include "base/job/outputs.h"

namespace tessel::launch {

/// Lets the user see writes that will not be published, as a failed job's after its last save. Each
/// staged file gets a second name in a new folder `unpublished-*` beside its destination. Returns a
/// line for each folder, with a newline before it.
std::string show_unpublished(const std::vector<job::Output>& writes);

}  // namespace tessel::launch
