#include "compiler/compiler.h"

#include <fmt/core.h>

#include "compiler/ir/print.h"
#include "compiler/ir/walk.h"
#include "compiler/loops/loops.h"
#include "compiler/lower/lower.h"
#include "compiler/passes/passes.h"

namespace tessel::compiler {

Compiled compile(const tree::Program& checked, Options options) {
  ir::Program program = lower::lower(checked, options.formats, options.sizes);
  passes::optimise(program, options.fuse);
  auto [plan, source] = emit::generate(program);
  return {std::move(program), std::move(plan), std::move(source)};
}

std::string dump_ir(const tree::Program& checked, Options options) {
  std::string text, latest;
  ir::Program program = lower::lower(checked, options.formats, options.sizes);
  passes::optimise(program, options.fuse, [&](std::string_view pass, const ir::Program& now) {
    const std::string before = std::exchange(latest, ir::print(now));
    text += fmt::format("== after {}\n{}", pass, latest == before ? "no change\n" : latest);
  });
  text += "== loop nests\n";
  for_each_statement(program, [&](const ir::Statement& statement) {
    const auto* sweep = statement.as<ir::Sweep>();
    if (!sweep) return;
    text += fmt::format("sweep at line {}\n{}", line_of(checked.sources, statement.span),
                        loops::print(program, loops::pipeline_for(program, *sweep)));
  });
  return text;
}

std::string dump_kernels(const Compiled& compiled) {
  std::string text = compiled.source.prelude;
  for (const auto& definition : compiled.source.definitions) text += definition.code;
  for (const auto& piece : compiled.source.pieces) text += "\n" + piece.code;
  return text;
}

}  // namespace tessel::compiler
