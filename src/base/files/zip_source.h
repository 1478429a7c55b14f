#pragma once

#include "base/files/input_file.h"

struct zip;

namespace tessel::files {

/// As zip_fdopen. If a borrowed file cannot be read, then or later, libzip fails with errno set.
zip* open_zip(InputFile file, int& code);

}  // namespace tessel::files
