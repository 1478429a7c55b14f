#include "front/check/check.h"

#include <algorithm>

#include "base/errors.h"
#include "base/file.h"
#include "front/check/binding.h"
#include "front/check/each.h"
#include "front/check/effects.h"
#include "front/check/element_prints.h"
#include "front/check/modules.h"
#include "front/check/nan_traps.h"
#include "front/check/normalise.h"
#include "front/check/statements.h"
#include "front/check/tunables.h"

namespace tessel::check {
namespace {

/// The program is compiled afresh whenever a parameter changes that a length relies on. So the
/// compiler may as well know its value everywhere: in loops' bounds, and in regions.
void write_in_pinned_parameters(Context& context) {
  std::vector<VariableId> parameters;
  for (const tree::Parameter& parameter : context.program.parameters)
    parameters.push_back(parameter.variable);
  for_each_body(context.program,
                [&](tree::Block& body) { substitute_pinned(context, body, parameters); });
}

void stop_if_mistaken(Context& context) {
  if (context.diagnostics.empty()) return;
  std::ranges::stable_sort(context.diagnostics, {},
                           [](const Diagnostic& diagnostic) { return diagnostic.labels[0].span; });
  std::string all;
  for (const Diagnostic& diagnostic : context.diagnostics)
    all += (all.empty() ? "" : "\n") + render(context.program.sources, diagnostic);
  all.pop_back();
  throw UserError(all);
}

tree::Program check_sources(SourceFile main, std::span<const SourceFile> kept,
                            const std::optional<Settings>& settings, Subnormals subnormals,
                            std::span<OutsideCall> outside_calls) {
  Context context{.settings = settings, .outside_calls = outside_calls};
  context.program.subnormals = subnormals;
  context.out = &context.program.main;
  const std::vector<Module*> modules = parse_modules(context, std::move(main), kept);
  stop_if_mistaken(context);  // A statement that was skipped would make its users look wrong.
  for (Module* module : modules) check_module(context, *module);
  for (Module* module : modules) check_unused(context, *module);
  stop_if_mistaken(context);
  resolve_unknown_sizes(context);
  check_aliasing(context);
  find_members_uses(context);
  refuse_tunable_sizes(context);
  stop_if_mistaken(context);
  gather_printed_lines(context);
  if (settings && settings->contains(kTrapNan)) trap_nans(context);
  write_in_pinned_parameters(context);
  normalise(context.program);
  return std::move(context.program);
}

}  // namespace

tree::Program load_program(const std::filesystem::path& path,
                           const std::optional<Settings>& settings, Subnormals subnormals) {
  std::string text;
  try {
    text = read_file(path);
  } catch (const WorldError& error) {
    throw UserError(fmt::format("error: cannot read the program: {}", error.what()));
  }
  return check_program(path, std::move(text), settings, subnormals);
}

tree::Program check_program(const std::string& name, std::string text,
                            const std::optional<Settings>& settings, Subnormals subnormals,
                            std::span<OutsideCall> outside_calls) {
  return check_sources({name, std::move(text)}, {}, settings, subnormals, outside_calls);
}

tree::Program check_kept_program(std::span<const SourceFile> sources, const Settings& settings,
                                 Subnormals subnormals) {
  return check_sources(sources.front(), sources, settings, subnormals, {});
}

}  // namespace tessel::check
