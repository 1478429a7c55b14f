// Which format an input has. Its first bytes tell, and its name only if they do not.
#pragma once

#include "base/files/location.h"

namespace tessel::files {

/// Goes by the name if the file cannot be read, and leaves it to its reader to say so. So workers
/// on different machines may get different answers. Throws a UserError if nothing tells.
Format format_of_input(const Location& location);

}  // namespace tessel::files
