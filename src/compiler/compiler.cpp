#include "compiler/compiler.h"

#include <fmt/core.h>

#include "compiler/ir/print.h"
#include "compiler/ir/walk.h"
#include "compiler/loops/loops.h"
#include "compiler/lower/lower.h"
#include "compiler/passes/passes.h"
#include "compiler/plan/variable_table.h"

namespace tessel::compiler {
namespace {

Compiled compile(ir::Program program, bool fuse, const passes::Observer& observer = {}) {
  passes::optimise(program, fuse, observer);
  auto [plan, source] = emit::generate(program);
  std::vector<Compiled> bodies;
  for (const ir::Program& body : program.bodies) {
    bodies.push_back(compile(body, fuse));
    plan.bodies.emplace_back(bodies.back().plan).sources = {};
  }
  return {std::move(program), std::move(plan), std::move(source), std::move(bodies)};
}

std::string dump_ir(ir::Program program, bool fuse) {
  std::string text, latest;
  passes::optimise(program, fuse, [&](std::string_view pass, const ir::Program& now) {
    const std::string before = std::exchange(latest, ir::print(now));
    text += fmt::format("== after {}\n{}", pass, latest == before ? "no change\n" : latest);
  });
  text += "== loop nests\n";
  for_each_statement(program, [&](const ir::Statement& statement) {
    const auto* sweep = statement.as<ir::Sweep>();
    if (!sweep) return;
    text += fmt::format("sweep at line {}\n{}", line_of(program.source.sources, statement.span),
                        loops::print(program, loops::pipeline_for(program, *sweep)));
  });
  for (const ir::Program& body : program.bodies)
    text += "== the body of an `each`\n" + dump_ir(body, fuse);
  return text;
}

Compiled compile_noting(ir::IntactArrays& intact, const tree::Program& checked,
                        const Options& options) {
  return compile(lower::lower(checked, options.formats, options.sizes), options.fuse,
                 [&](std::string_view, const ir::Program& now) { intact.observe(now); });
}

}  // namespace

Compiled compile(const tree::Program& checked, Options options) {
  return compile(lower::lower(checked, options.formats, options.sizes), options.fuse);
}

Exporter build_exporter(const tree::Program& checked, const Options& options) {
  ir::IntactArrays intact;
  Compiled job = compile_noting(intact, checked, options);
  Exporter exporter{std::move(job.plan)};
  auto [plan, source] = emit::generate_epilogues(job.program, intact, exporter.epilogues);
  exporter.executable =
      build({std::move(job.program), std::move(plan), std::move(source)}, Processors::this_machine);
  return exporter;
}

std::string variable_table(const tree::Program& checked, const Options& options) {
  ir::IntactArrays intact;
  const Compiled job = compile_noting(intact, checked, options);
  plan::Epilogues epilogues;
  const emit::Generated generated = emit::generate_epilogues(job.program, intact, epilogues);
  return plan::write_variable_table(generated.plan, epilogues);
}

std::string dump_ir(const tree::Program& checked, Options options) {
  return dump_ir(lower::lower(checked, options.formats, options.sizes), options.fuse);
}

std::string dump_kernels(const Compiled& compiled) {
  std::string text = compiled.source.prelude;
  for (const auto& definition : compiled.source.definitions) text += definition.code;
  for (const auto& piece : compiled.source.pieces) text += "\n" + piece.code;
  for (const Compiled& body : compiled.bodies)
    text += "\n// The body of an `each`, which is built apart.\n" + dump_kernels(body);
  return text;
}

}  // namespace tessel::compiler
