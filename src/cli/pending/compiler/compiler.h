// Stands in for the compiler's header until that component is built.
#pragma once

#include "job/job.h"
#include "tree/program.h"

namespace tessel::compiler {
struct Options {
  bool fuse = true;
};
struct Compiled {};
enum class Processors { this_machine, any };
Compiled compile(const tree::Program&, Options);
job::Executable build(const Compiled&, Processors);
std::string explain(const Compiled&);
std::string explain_json(const Compiled&);
std::string dump_ir(const Compiled&);
std::string dump_kernels(const Compiled&);
}  // namespace tessel::compiler
