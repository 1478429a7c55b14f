// Mistakes about files that are best found before a long job starts. Both throw a UserError.
#pragma once

#include "files/location.h"
#include "tree/program.h"

namespace tessel::cli {

/// A misspelt binding would quietly leave the real input or output at its usual path.
void require_bound_names(const tree::Program& program, const files::Bindings& bindings);

void require_writable_outputs(const tree::Program& program, const std::string& directory,
                              const files::Bindings& bindings);

}  // namespace tessel::cli
