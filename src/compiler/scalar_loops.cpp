// Names the loops that take one index at a time.
#include <fmt/core.h>

#include <set>
#include <sstream>

#include "compiler/compiler.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/ir/walk.h"
#include "front/tree/walk.h"

namespace tessel::compiler {
namespace {

using emit::KernelSource;
using Findings = std::set<std::tuple<FileId, std::size_t, std::string>>;  // With the line.

std::string name_of_loop(std::size_t number) { return fmt::format("loop{}", number); }

/// A `#line` before each loop makes the C++ compiler's remarks begin with the loop's name.
KernelSource with_named_loops(KernelSource source) {
  for (std::size_t i = 0; i < source.loops.size(); ++i) {
    std::string& code = source.pieces[source.loops[i].piece].code;
    for (std::size_t at = 0; (at = code.find(KernelSource::kLoopMark, at)) != std::string::npos;) {
      at = code.find("for (", at);
      code.insert(code.find('\n', at), "\n#line 1 \"body\"");
      code.insert(at, fmt::format("#line 1 \"{}\"\n", name_of_loop(i)));
    }
  }
  return source;
}

std::set<std::string> vectorised_loops(const KernelSource& source) {
  std::istringstream remarks(remarks_on_vectors(with_named_loops(source)));
  std::set<std::string> names;
  for (std::string line; std::getline(remarks, line);)
    for (const char* words : {"loop vectorized", "vectorized loop"})  // GCC's and Clang's.
      if (line.find(words) != std::string::npos) names.insert(line.substr(0, line.find(':')));
  return names;
}

/// Why a reduction's step takes its elements one by one, however its inputs are computed.
std::optional<std::string> why_stepwise(const ir::Program& program, const ir::Task& task) {
  const auto* fold = std::get_if<ir::Fold>(&task.work);
  const auto* group = std::get_if<ir::Group>(&task.work);
  const auto* lines = std::get_if<ir::Lines>(&task.work);
  if (!fold && !group && !lines) return std::nullopt;
  const ir::Reduction& use = program.reductions[fold    ? fold->reduction
                                                : group ? group->reduction
                                                        : lines->reduction];
  const tree::Reduction& steps = program.source.reductions[use.declaration];
  const std::string step = "the step of `" + steps.name + "`, since ";
  if (group && group->key) return step + "two elements may have one key";
  if (use.is_scan() && lines && lines->kept.empty())
    return step + "each result of a scan waits for the one before";
  if (ir::has_flat_state(program.source, steps) || ir::sifting_test(steps) ||
      ir::updates_densely(program.source, steps))
    return std::nullopt;
  return step + "it picks elements of its state";
}

void find(const Compiled& compiled, ScalarLoops which, Findings& findings) {
  const ir::Program& program = compiled.program;
  const auto add = [&](Span span, const std::string& why) {
    findings.emplace(span.file, line_of(program.source.sources, span), why);
  };
  std::set<Span> stepwise;
  for_each_statement(program, [&](const ir::Statement& statement) {
    const auto* sweep = statement.as<ir::Sweep>();
    for (const ir::Task& task : sweep ? std::span(sweep->tasks) : std::span<const ir::Task>())
      if (const auto why = why_stepwise(program, task))
        add(*stepwise.insert(task.span).first, *why);
    if (const auto* loop = statement.as<ir::PrivateLoop>(); loop && loop->strip == 1)
      add(statement.span, tree::has_statement<tree::Loop>(loop->code)
                              ? "each trip of this loop may need the one before"
                              : "a store at a computed subscript");
  });
  const bool asks = which == ScalarLoops::all;
  const auto vectorised = asks ? vectorised_loops(compiled.source) : std::set<std::string>();
  for (std::size_t i = 0; const KernelSource::Loop& loop : compiled.source.loops) {
    if (asks ? vectorised.contains(name_of_loop(i++)) : !loop.obstacle) continue;
    if (loop.obstacle)
      add(loop.obstacle->span, loop.obstacle->why);
    else if (!stepwise.contains(loop.span))
      add(loop.span, "the C++ compiler has no vectors for it on this processor");
  }
  for (const Compiled& body : compiled.bodies) find(body, which, findings);
}

}  // namespace

std::string explain_scalar_loops(const Compiled& compiled, ScalarLoops which) {
  Findings findings;
  find(compiled, which, findings);
  if (findings.empty()) return which == ScalarLoops::all ? "\nEvery pass runs in vectors.\n" : "";
  std::string text = "\nLoops that take one index at a time\n";
  const Sources& sources = compiled.program.source.sources;
  for (const auto& [file, line, why] : findings) {
    const std::string place = file == FileId() ? "line " : sources[file].name + ":";
    text += fmt::format("  {:<9} {}\n", place + std::to_string(line), why);
  }
  return text;
}

}  // namespace tessel::compiler
