#pragma once

#include <functional>

#include "base/files/writer.h"

namespace tessel::files {

/// For a process that is a whole job by itself, as the interpreter is. Makes a draft in a stage,
/// has `fill` run its Writers, and replaces the user's file at once. `write_array` uses this.
void write_and_publish(const Location& location, const Declared& array, DraftOptions options,
                       const std::function<void(const DraftAddress&)>& fill);

}  // namespace tessel::files
