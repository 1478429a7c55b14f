// Refuses before the work a program that writes where its own `glob` looks (files/footprint.h).
#pragma once

#include "base/job/job.h"
#include "front/tree/program.h"

namespace tessel::cli {

/// Where an `output` goes unless it is bound to a path.
enum class Outputs { to_files, to_the_caller };

/// Throws a UserError if the text and the settings tell. The run checks each path again.
void require_outputs_apart_from_patterns(const tree::Program& program, const job::Job& job,
                                         Outputs outputs);

}  // namespace tessel::cli
