// The commands that look at a program without running it.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cluster/launch/run.h"
#include "compiler/compiler.h"
#include "front/interpret/foresight.h"
#include "front/interpret/laws.h"
#include "front/tree/walk.h"
#include "tools/cli/file_checks.h"
#include "tools/cli/program.h"
#include "tools/cli/watching_externs.h"

namespace tessel::cli {
namespace {

void show(const std::string& text) {
  fmt::print("{}{}", text, text.empty() || text.ends_with('\n') ? "" : "\n");
}

/// What the program can be given.
nlohmann::json names_in(const tree::Program& program) {
  std::vector<std::string> parameters, strings;
  for (const tree::Parameter& each : program.parameters) {
    const tree::Variable& variable = program.variables[each.variable];
    parameters.push_back(variable.name);
    if (variable.type.kind == Type::Kind::string) strings.push_back(variable.name);
  }
  std::set<std::string> outputs;
  tree::for_each_node<tree::Write>(program, [&](const tree::Write& write, Span) {
    if (!write.file.name.empty()) outputs.insert(write.file.name);
  });
  std::set<std::string> plain;
  tree::for_each_node<tree::Read>(program, [&](const tree::Read& read, Span) {
    std::vector<std::int64_t> small_extents;
    if (unfold(program.arrays[read.array].element, small_extents).is_scalar() &&
        !read.file.name.empty())
      plain.insert(read.file.name);
  });
  return {{"parameters", parameters},
          {"inputs", input_names(program)},
          {"plain_inputs", plain},
          {"string_parameters", strings},
          {"outputs", outputs}};
}

compiler::Settings settings_of(const LoadedProgram& program) {
  interpret::InputShapes shapes(
      program.tree, {.input_directory = program.input_directory, .bindings = program.bindings});
  return {program.parameters, [shapes = std::move(shapes)](
                                  const tree::File& file, const plan::Array& array, int dimension) {
            return shapes.extent(
                file, {array.name, array.element, files::Shape(array.rank), array.factors},
                dimension);
          }};
}

/// Storage is chosen from the inputs, so this runs the program's beginning.
ExitStatus survey(const ExplainOptions& options, const compiler::Compiled& compiled) {
  const LoadedProgram program = load(options.program, LoadFor::run);
  job::Job job{.executable = compiler::build(compiled, compiler::Processors::this_machine),
               .processes = options.processes,
               .tiles = options.tiles,
               .survey = true};
  fill_in(job, program);
  return conclude(launch::run({.job = job, .program = options.program.path, .quiet = true}), job);
}

}  // namespace

ExitStatus check_program(const CheckOptions& options) {
  const LoadedProgram program = load(options.program, LoadFor::look);
  if (options.names) show(names_in(program.tree).dump());
  if (!options.laws) return ExitStatus::done;
  return watching_externs(program.tree, [&] {
    show(interpret::check_laws(program.tree, {.parameters = program.parameters}));
    return ExitStatus::done;
  });
}

ExitStatus explain_program(const ExplainOptions& options) {
  const LoadedProgram program = load(options.program, LoadFor::look);
  const compiler::Options how =
      compiler_options(options.program, program, std::max(options.tiles, options.processes));
  if (options.dump_ir) {
    show(compiler::dump_ir(program.tree, how));
    return ExitStatus::done;
  }
  const compiler::Compiled compiled = compiler::compile(program.tree, how);
  if (options.kernels) show(compiler::dump_kernels(compiled));
  if (options.kernels) return ExitStatus::done;
  const auto detail = options.all ? compiler::Detail::all : compiler::Detail::brief;
  const compiler::Settings settings = settings_of(program);
  show(options.json ? compiler::explain_json(compiled, settings)
                    : compiler::explain(compiled, detail, settings));
  using compiler::ScalarLoops;
  if (!options.json)
    show(explain_scalar_loops(compiled, options.vectors ? ScalarLoops::all : ScalarLoops::evident));
  const bool has_inputs = !options.program.input_directory.empty() || !program.bindings.empty();
  if (has_inputs && !options.json) return survey(options, compiled);
  return ExitStatus::done;
}

}  // namespace tessel::cli
