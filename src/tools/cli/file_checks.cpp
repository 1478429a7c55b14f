#include "tools/cli/file_checks.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <set>

#include "base/errors.h"
#include "front/tree/walk.h"

namespace tessel::cli {
namespace {

/// The names of the program's inputs, or of its outputs.
template <class Transfer>
std::set<std::string> names_of(const tree::Program& program) {
  std::set<std::string> names;
  const auto note = [&](const tree::Stmt& statement) {
    const auto* transfer = std::get_if<Transfer>(&statement.node);
    if (transfer && !transfer->file.name.empty()) names.insert(transfer->file.name);
  };
  tree::for_each_statement(program.main, note);
  for (const auto& function : program.functions) tree::for_each_statement(function.body, note);
  return names;
}

/// Missing directories will be made, so the nearest one that exists decides.
void require_writable(const std::filesystem::path& file) {
  for (auto directory = file.parent_path(); access((directory / "").c_str(), W_OK) != 0;
       directory = directory.parent_path()) {
    if (errno != ENOENT)
      throw UserError(fmt::format("cannot write {}: {}. Choose another place with --output DIR",
                                  file.string(), std::strerror(errno)));
  }
}

}  // namespace

void require_bound_names(const tree::Program& program, const files::Bindings& bindings) {
  std::set<std::string> names = names_of<tree::Read>(program);
  names.merge(names_of<tree::Write>(program));
  for (const auto& [name, path] : bindings) {
    if (names.contains(name)) continue;
    throw UserError(
        fmt::format("--bind {}={}: the program has no input or output `{}`; it has {}", name, path,
                    name, names.empty() ? "none" : fmt::format("{}", fmt::join(names, ", "))));
  }
}

void require_writable_outputs(const tree::Program& program, const std::string& directory,
                              const files::Bindings& bindings) {
  for (const std::string& name : names_of<tree::Write>(program)) {
    const files::Location output = files::place_output(name, directory, bindings);
    files::format_of(output);
    require_writable(std::filesystem::absolute(output.path));
  }
}

void require_directory(const std::string& option, const std::string& path) {
  std::error_code ignored;
  if (files::has_known_ending(path) && !std::filesystem::is_directory(path, ignored))
    throw UserError(fmt::format(
        "{0} takes a directory, but {1} is the name of a file. Write --bind NAME={1}, with the "
        "name that the program gives it",
        option, path));
}

bool inputs_look_dense(const tree::Program& program, const std::string& directory,
                       const files::Bindings& bindings) {
  bool dense = true;
  tree::for_each_statement(program.main, [&](const tree::Stmt& statement) {
    const auto* read = std::get_if<tree::Read>(&statement.node);
    if (!read) return;
    const tree::File& file = read->file;
    try {
      dense &= !files::lists_entries(
          files::format_of(file.name.empty() ? files::locate(file.path.back().literal)
                                             : files::find_input(file.name, directory, bindings)));
    } catch (const UserError&) {
      dense = false;  // A program can be explained without its inputs.
    }
  });
  return dense;
}

}  // namespace tessel::cli
