#include "compiler/compiler.h"

#include "compiler/lower/lower.h"
#include "compiler/passes/passes.h"

namespace tessel::compiler {

Compiled compile(const tree::Program& checked, Options options) {
  ir::Program program = lower::lower(checked);
  passes::optimise(program, options.fuse);
  auto [plan, source] = emit::generate(program);
  return {std::move(program), std::move(plan), std::move(source)};
}

std::string dump_kernels(const Compiled& compiled) {
  std::string text = compiled.source.prelude;
  for (const std::string& piece : compiled.source.pieces) text += "\n" + piece;
  return text;
}

}  // namespace tessel::compiler
