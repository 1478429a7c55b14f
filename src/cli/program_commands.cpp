// The commands that look at a program without running it.
#include <fmt/format.h>

#include "cli/program.h"
#include "compiler/compiler.h"
#include "interpret/laws.h"

namespace tessel::cli {
namespace {

void show(const std::string& text) {
  fmt::print("{}{}", text, text.empty() || text.ends_with('\n') ? "" : "\n");
}

}  // namespace

ExitStatus check_program(const CheckOptions& options) {
  const LoadedProgram program = load(options.program, Purpose::look);
  if (options.laws) show(interpret::check_laws(program.tree, {.parameters = program.parameters}));
  return ExitStatus::done;
}

ExitStatus explain_program(const ExplainOptions& options) {
  const LoadedProgram program = load(options.program, Purpose::look);
  const compiler::Compiled compiled =
      compiler::compile(program.tree, {.fuse = !options.program.no_fusion});
  if (options.kernels) show(compiler::dump_kernels(compiled));
  if (options.kernels) return ExitStatus::done;
  show(options.json ? compiler::explain_json(compiled) : compiler::explain(compiled));
  return ExitStatus::done;
}

}  // namespace tessel::cli
