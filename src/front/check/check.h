// The front end's one door: from a program's text to its checked tree.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "front/check/outside_call.h"
#include "front/tree/program.h"

namespace tessel::check {

/// The parameters that were set at launch, by name, as text.
///
/// The checker looks at one only if the length of a small array depends on it. Without settings
/// (`tessel check` and `explain`), such a parameter takes its default or else a placeholder.
using Settings = std::map<std::string, std::string>;
/// A setting that no parameter can have. It makes the program stop at its first NaN.
inline constexpr char kTrapNan[] = "--trap-nan";

/// Reads, parses and checks the program at `path` and whatever it imports.
/// Throws a UserError that holds every diagnostic, rendered. Subnormals are flushed if either the
/// program or `subnormals` says so.
[[nodiscard]] tree::Program load_program(const std::filesystem::path& path,
                                         const std::optional<Settings>& settings = std::nullopt,
                                         Subnormals subnormals = Subnormals::kept);

/// The same for a program that is already in memory. Messages call it `name`, and its imports are
/// looked for beside that path.
[[nodiscard]] tree::Program check_program(const std::string& name, std::string text,
                                          const std::optional<Settings>& settings = std::nullopt,
                                          Subnormals subnormals = Subnormals::kept,
                                          std::span<OutsideCall> outside_calls = {});

/// The same for the copies that a job has kept, under the names that they had. The first is the
/// program.
[[nodiscard]] tree::Program check_kept_program(std::span<const SourceFile> sources,
                                               const Settings& settings, Subnormals subnormals);

}  // namespace tessel::check
