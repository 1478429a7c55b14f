// What can be learnt about a program's files before a long job starts. Mistakes are UserErrors.
#pragma once

#include <set>

#include "base/files/location.h"
#include "base/job/inputs.h"
#include "base/job/job.h"
#include "compiler/lower/lower.h"
#include "front/tree/program.h"

namespace tessel::cli {

/// Of the inputs that are found by their names.
std::set<std::string> input_names(const tree::Program& program);

/// A misspelt binding would quietly leave the real input or output at its usual path.
void require_bound_names(const tree::Program& program, const files::Bindings& bindings);

void require_writable_outputs(const tree::Program& program, const std::string& directory,
                              const files::Bindings& bindings);

/// Refuses now what a long run would otherwise be refused at its end: a file that it is sure to
/// write, and may not replace, or whose format cannot hold the array.
void require_replaceable_outputs(const tree::Program& program, const job::Job& job);

/// The directories that the program writes in, as far as its text tells.
std::set<std::string> known_output_places(const tree::Program& program,
                                          const std::string& directory,
                                          const files::Bindings& bindings);

job::Guests guests_of_files(const tree::Program& program, const job::Job& job);

/// Refuses the name of a file as the value of `option`, which is --input or --output.
void require_directory(const std::string& option, const std::string& path);

/// What the compiler may assume about the files, when it chooses how arrays are stored.
lower::FileFormats formats_of_files(const tree::Program& program,
                                    const std::string& input_directory,
                                    const files::Bindings& bindings);

/// The program's inputs, or how their paths start, as far as that is known before it runs.
std::set<std::string> known_input_paths(const tree::Program& program, const job::Job& job);

}  // namespace tessel::cli
