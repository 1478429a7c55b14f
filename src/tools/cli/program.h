#pragma once

#include <map>

#include "compiler/compiler.h"
#include "front/tree/program.h"
#include "tools/cli/commands.h"

namespace tessel::cli {

/// A checked program with what the command line gives it.
struct LoadedProgram {
  tree::Program tree;
  std::map<std::string, std::string> parameters;  // Only those that it declares.
  std::map<std::string, std::string> bindings;    // With absolute paths, as is the next.
  std::string input_directory;
};

/// To run, every required parameter must be set; to be looked at, none need be.
enum class LoadFor { run, look };

LoadedProgram load(const ProgramOptions& options, LoadFor purpose);

compiler::Options compiler_options(const ProgramOptions& options, const LoadedProgram& program,
                                   int tiles);

/// Gives the job the program's parameters and files.
void fill_in(job::Job& job, const LoadedProgram& program);

/// Absolute and without dots, so that it means the same to every process. Empty stays empty.
std::string full_path(const std::string& path);

}  // namespace tessel::cli
