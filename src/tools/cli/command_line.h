#pragma once

#include "base/errors.h"

namespace tessel::cli {

/// Does what the command line says, and tells the user of any failure.
ExitStatus run(int count, char** words);

}  // namespace tessel::cli
