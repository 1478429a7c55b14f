#include "tools/cli/program.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <ranges>
#include <set>

#include "base/file.h"
#include "base/types/values.h"
#include "compiler/lower/storage.h"
#include "front/check/check.h"
#include "tools/cli/file_checks.h"

namespace tessel::cli {
namespace {

using Assignments = std::map<std::string, std::string>;

Assignments split_assignments(const std::vector<std::string>& texts, const char* form) {
  Assignments assignments;
  for (const std::string& text : texts) {
    const auto equals = text.find('=');
    if (equals == 0 || equals == std::string::npos) {
      throw UserError(fmt::format("`{}` should look like {}", text, form));
    }
    assignments[text.substr(0, equals)] = text.substr(equals + 1);
  }
  return assignments;
}

nlohmann::json read_parameter_file(const std::string& path) {
  if (path.empty()) return nlohmann::json::object();
  nlohmann::json object;
  try {
    object = nlohmann::json::parse(read_file(path), [&](int depth, auto, const auto&) {
      constexpr int kDeepest = 100;  // Far more than any value has. Printing one recurses.
      if (depth > kDeepest)
        throw UserError(fmt::format("{} has brackets more than {} deep", path, kDeepest));
      return true;
    });
  } catch (const WorldError& error) {
    throw UserError(error.what());
  } catch (const nlohmann::json::exception& error) {
    const std::string_view why = error.what();
    throw UserError(fmt::format("{} is not JSON:{}", path, why.substr(why.find(']') + 1)));
  }
  if (!object.is_object()) {
    throw UserError(path + R"( should hold one object, such as {"steps": 100})");
  }
  return object;
}

/// As `--set` would spell them.
Assignments spelled(const nlohmann::json& object) {
  Assignments values;
  for (const auto& [name, value] : object.items()) {
    values[name] = value.is_string() ? value.get<std::string>() : value.dump();
  }
  return values;
}

/// Any spelling is a good string, but JSON's of null, 1.10 or a list is not what was meant.
void require_text_for_strings(const nlohmann::json& object, const std::string& path,
                              const tree::Program& program) {
  for (const tree::Parameter& parameter : program.parameters) {
    const tree::Variable& variable = program.variables[parameter.variable];
    const auto value = object.find(variable.name);
    if (variable.type.kind != Type::Kind::string || value == object.end() || value->is_string() ||
        value->is_number_integer())
      continue;
    throw UserError(fmt::format(
        "the parameter `{}` is of type `string`, but {} sets it to `{}`; give text in quotes{}",
        variable.name, path, value->dump(),
        parameter.required ? "" : ", or leave it out to get the default"));
  }
}

void require_declared(const Assignments& settings, const tree::Program& program) {
  std::set<std::string> declared;
  for (const auto& each : program.parameters)
    declared.insert(program.variables[each.variable].name);
  for (const auto& [name, value] : settings) {
    if (declared.contains(name)) continue;
    throw UserError(
        fmt::format("--set {}={}: the program has no parameter `{}`; it has {}", name, value, name,
                    declared.empty() ? "none" : fmt::format("{}", fmt::join(declared, ", "))));
  }
}

/// A name that the program lacks is harmless only if no parameter is left for it to have meant.
void require_nothing_misspelt(const Assignments& from_file, const Assignments& given,
                              const std::string& path, const tree::Program& program) {
  Assignments unknown = from_file;
  std::vector<std::string> unset;
  for (const tree::Parameter& parameter : program.parameters) {
    const std::string& name = program.variables[parameter.variable].name;
    unknown.erase(name);
    if (!parameter.required && !given.contains(name)) unset.push_back(name);
  }
  if (unknown.empty() || unset.empty()) return;
  throw UserError(fmt::format(
      "{} sets `{}`, which the program does not declare, and leaves `{}` at the default. Correct "
      "the name, or add --shared-params if other programs use this file too",
      path, fmt::join(unknown | std::views::keys, "`, `"), fmt::join(unset, "`, `")));
}

/// Values are tried here, so that a bad one is reported before anything is compiled or started.
Assignments declared_values(const Assignments& given, const tree::Program& program,
                            LoadFor purpose) {
  Assignments values;
  std::string missing;
  for (const tree::Parameter& parameter : program.parameters) {
    const tree::Variable& variable = program.variables[parameter.variable];
    if (const auto found = given.find(variable.name); found != given.end()) {
      parse_value(variable.name, variable.type, found->second);
      values.insert(*found);
    } else if (parameter.required && purpose == LoadFor::run) {
      missing += render(program.sources,
                        {.code = "missing-parameter",
                         .message = fmt::format("the parameter `{}` has no value", variable.name),
                         .labels = {{variable.span, "it has no default"}},
                         .help = fmt::format("add `--set {}=VALUE`, or put it in the --params file",
                                             variable.name)});
    }
  }
  if (!missing.empty()) throw UserError(missing);
  return values;
}

}  // namespace

LoadedProgram load(const ProgramOptions& options, LoadFor purpose) {
  const Assignments settings = split_assignments(options.settings, "--set NAME=VALUE");
  require_directory("--input", options.input_directory);
  Assignments given = settings;
  nlohmann::json from_file = read_parameter_file(options.parameter_file);
  for (const auto& [name, value] : settings) from_file.erase(name);
  given.merge(spelled(from_file));
  if (options.trap_nan) given.emplace(check::kTrapNan, "");

  const bool has_settings = purpose == LoadFor::run || !given.empty();
  LoadedProgram loaded{.tree = check::load_program(
                           options.path, has_settings ? std::optional(given) : std::nullopt,
                           options.flush_subnormals ? Subnormals::flushed : Subnormals::kept),
                       .bindings = split_assignments(options.bindings, "--bind NAME=PATH"),
                       .input_directory = full_path(
                           options.input_directory.empty() ? "." : options.input_directory)};
  require_declared(settings, loaded.tree);
  if (!options.shared_parameter_file)
    require_nothing_misspelt(spelled(from_file), given, options.parameter_file, loaded.tree);
  require_text_for_strings(from_file, options.parameter_file, loaded.tree);
  require_bound_names(loaded.tree, loaded.bindings);
  loaded.parameters = declared_values(given, loaded.tree, purpose);
  for (auto& [name, path] : loaded.bindings) {
    if (!path.starts_with('/')) path = full_path(".") + "/" + path;
  }
  return loaded;
}

compiler::Options compiler_options(const ProgramOptions& options, const LoadedProgram& program,
                                   int tiles) {
  const lower::FileFormats formats =
      formats_of_files(program.tree, program.input_directory, program.bindings);
  // Storage decides bits, so it may not depend on the values that the tunables start with. An array
  // starts sparse if it would at their defaults, or with the fewest stores that they could leave.
  auto at_defaults = program.parameters;
  for (const tree::Parameter& parameter : program.tree.parameters)
    if (parameter.is_tunable) at_defaults.erase(program.tree.variables[parameter.variable].name);
  const auto choose = [&](interpret::Tuned tuned) {
    const auto arrays = interpret::foresee_arrays(
        program.tree, {at_defaults, program.input_directory, "", program.bindings}, tuned);
    return lower::choose_by_size(program.tree, formats, arrays, tiles);
  };
  auto sizes = choose(interpret::Tuned::as_set);
  if (std::ranges::any_of(program.tree.parameters, &tree::Parameter::is_tunable))
    sizes.start_sparse.merge(choose(interpret::Tuned::least).start_sparse);
  return {.fuse = !options.no_fusion, .formats = formats, .sizes = sizes};
}

void fill_in(job::Job& job, const LoadedProgram& program) {
  job.parameters = program.parameters;
  job.bindings = program.bindings;
  job.input_directory = program.input_directory;
  job.output_directory = full_path(job.output_directory);
}

std::string full_path(const std::string& path) {
  if (path.empty()) return path;
  std::filesystem::path whole;
  for (const auto& part : std::filesystem::absolute(path)) {
    if (!part.empty() && part != ".") whole /= part;
  }
  return whole;
}

}  // namespace tessel::cli
