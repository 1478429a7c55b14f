// From a checked program to something that workers can run, and to `tessel explain`.
#pragma once

#include <string>

#include "base/job/job.h"
#include "compiler/emit/generate.h"
#include "compiler/ir/program.h"
#include "compiler/lower/lower.h"
#include "compiler/sizes.h"

namespace tessel::compiler {

struct Options {
  bool fuse = true;  // Changes the speed, and no bit of any result.
  lower::FileFormats formats;
  lower::SizeChoices sizes;
  TESSEL_FIELDS(fuse, formats.unknown, formats.read_whole, formats.written_as_entries,
                sizes.start_sparse, sizes.have_vast_side)
};

struct Compiled {
  ir::Program program;
  plan::Plan plan;
  emit::KernelSource source;
  std::vector<Compiled> bodies;  // Of its `each` loops.
};

Compiled compile(const tree::Program& program, Options options = {});

enum class Processors { this_machine, any };

/// Builds the kernels with the system's C++ compiler, or finds them in the KernelCache.
job::Executable build(const Compiled& compiled, Processors processors);

/// Does both, or finds the plan in the cache too, which spares a short job the passes' time.
job::Executable compile_and_build(const tree::Program& program, Options options,
                                  Processors processors);

/// Compiles the kernels for this machine, and gives the C++ compiler's list of vectorised loops.
std::string remarks_on_vectors(const emit::KernelSource& source);

/// What reads a job's checkpoints.
struct Exporter {
  plan::Plan jobs_plan;  // As the job must have had it.
  job::Executable executable;
  plan::Epilogues epilogues;
};
Exporter build_exporter(const tree::Program& program, const Options& options);

/// What a later build needs to read them (plan/variable_table.h).
std::string variable_table(const tree::Program& program, const Options& options);
std::string cached_variable_table(const tree::Program& program, const Options& options);

/// `brief` leaves out the compiler's own arrays, the passes inside a sparse query, and the version
/// of each query that visits the zeros too.
enum class Detail { brief, all };

/// What was fused, what is stored how, and what communicates, by source line.
std::string explain(const Compiled& compiled, Detail detail, const Settings& settings = {});
std::string explain_json(const Compiled& compiled, const Settings& settings = {});

/// `evident` goes by the loop IR alone. `all` also asks the C++ compiler, which takes seconds.
enum class ScalarLoops { evident, all };
/// The last part of `tessel explain`: the loops that take one index at a time, and why.
std::string explain_scalar_loops(const Compiled& compiled, ScalarLoops which);

/// The IR after lowering and after each pass that changes it, and then the loop nests.
std::string dump_ir(const tree::Program& program, Options options);

std::string dump_kernels(const Compiled& compiled);

}  // namespace tessel::compiler
