#include "tools/cli/file_checks.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <set>

#include "base/errors.h"
#include "base/file.h"
#include "base/files/audience.h"
#include "base/files/old_contents.h"
#include "base/files/paths.h"
#include "base/files/publishing/replacing.h"
#include "base/files/reader.h"
#include "base/files/signatures.h"
#include "base/files/write_table.h"
#include "base/files/writer.h"
#include "base/types/values.h"
#include "front/tree/walk.h"

namespace tessel::cli {
namespace {

using namespace std::string_literals;

/// The names of the program's inputs, or of its outputs.
template <class Transfer>
std::set<std::string> names_of(const tree::Program& program) {
  std::set<std::string> names;
  tree::for_each_node<Transfer>(program, [&](const Transfer& transfer, Span) {
    if (!transfer.file.name.empty()) names.insert(transfer.file.name);
  });
  return names;
}

/// Missing directories will be made, so the nearest one that exists decides.
void require_writable(const std::filesystem::path& file) {
  for (auto directory = file.parent_path(); access((directory / "").c_str(), W_OK) != 0;
       directory = directory.parent_path()) {
    if (!is_absence(errno) && errno != EROFS && errno != EPERM)
      throw_errno("cannot write " + file.string());
    if (errno != ENOENT)
      throw UserError(fmt::format("cannot write {}: {}. Choose another place with --output DIR",
                                  file.string(), std::strerror(errno)));
  }
}

/// The end of the path, which tells the format unless a value is part of it.
files::Location outcome_of(const tree::File& file) {
  return files::locate(file.path.back().literal);
}

bool may_list_entries(const tree::File& file, const std::string& directory,
                      const files::Bindings& bindings) try {
  const bool is_known = !file.name.empty() || (file.path.size() == 1 && !file.path[0].value);
  const files::Location location = !file.name.empty()
                                       ? files::find_input(file.name, directory, bindings)
                                   : is_known ? files::locate(file.path[0].literal, directory)
                                              : outcome_of(file);
  const files::Format format =
      is_known ? files::format_of_input(location) : files::format_of(location);
  const bool holds_either = format == files::Format::npz || format == files::Format::matlab;
  return holds_either && is_known ? files::holds_entries(location) : files::lists_entries(format);
} catch (const std::runtime_error&) {
  return true;  // It is not there yet, or not on this machine. Whoever reads it reports any fault.
}

bool will_list_entries(const tree::File& file, const files::Bindings& bindings) {
  const files::Location location =
      file.name.empty() ? outcome_of(file) : files::place_output(file.name, "", bindings);
  return files::has_known_ending(location.path) && files::lists_entries(files::format_of(location));
}

/// All that a string is known to be, or to start with: what is written in the program, or set.
std::set<std::string> strings_of(const tree::Program& program, const job::Job& job) {
  std::set<std::string> strings;
  for (const auto& [name, value] : job.parameters) strings.insert(value);
  tree::for_each_body(program, [&](const tree::Block& body) {
    tree::any_expr(body, [&](const tree::Expr& expr) {
      if (expr.op == tree::Op::literal && expr.type.kind == Type::Kind::string)
        strings.insert(format_value(expr.type, expr.value.data()));
      return false;
    });
  });
  tree::for_each_node<tree::Ask>(program, [&](const tree::Ask& ask, Span) {
    strings.insert(ask.text.empty() ? "" : ask.text[0].literal);
  });
  return strings;
}

std::set<std::string> paths_of_input(const tree::File& file, const tree::Program& program,
                                     const job::Job& job) {
  std::set<std::string> paths;
  const auto add = [&](const std::string& path) { paths.insert(path); };
  if (file.name.empty()) {
    const tree::TextPiece& first = file.path[0];
    const bool has_string = first.value && first.value->type.kind == Type::Kind::string;
    for (const std::string& value : has_string ? strings_of(program, job) : std::set{""s}) {
      const std::string start = files::locate(first.literal + value, job.input_directory).path;
      add(start);
      if (first.value) add(directory_of(start));
      if (has_string && file.path.size() > 1)
        add(directory_of(
            files::locate(first.literal + value + file.path[1].literal, job.input_directory).path));
    }
  } else if (const auto bound = files::bound_input(job.bindings, file.name)) {
    add(files::locate(*bound).path);
  } else {
    std::ranges::for_each(files::files_named(file.name, job.input_directory), add);
  }
  return paths;
}

/// Nothing if a value is part of its path.
std::optional<files::Location> known_output(const tree::File& file, const job::Job& job) {
  if (!file.name.empty()) return files::place_output(file.name, job.output_directory, job.bindings);
  if (file.path.size() != 1 || file.path[0].value) return std::nullopt;
  return files::for_array(files::locate(file.path[0].literal, job.output_directory), file.subject);
}

/// `--bind model=start.npy --output results` asks for the output in two places.
void require_clear_bindings(const tree::Program& program, const job::Job& job) {
  const auto is_in_output_directory = [&](const std::string& path) {
    const std::filesystem::path directory = job.output_directory;
    return files::entry_of(path) == files::entry_of(directory / files::file_name_of(path));
  };
  const std::set<std::string> inputs = names_of<tree::Read>(program);
  for (const std::string& name : names_of<tree::Write>(program)) {
    if (!inputs.contains(name) || !job.bindings.contains(name) ||
        job.bindings.contains("input:" + name) || job.bindings.contains("output:" + name))
      continue;
    const std::string& path = job.bindings.at(name);
    if (is_in_output_directory(name) || is_in_output_directory(files::locate(path).path)) continue;
    throw UserError(fmt::format(
        "`{0}` is both an input and an output, so --bind would replace {1} in spite of --output. "
        "Write --bind input:{0}=PATH, and to replace that file add --bind output:{0}=PATH",
        name, path));
  }
}

/// A table gives way to a file that was converted from it. A file that is older than the table was
/// not, and nor was the program's own output.
void require_no_hidden_inputs(const tree::Program& program, const job::Job& job) {
  std::set<std::string> outputs;
  tree::for_each_node<tree::Write>(program, [&](const tree::Write& write, Span) {
    if (const auto output = known_output(write.file, job))
      outputs.insert(files::entry_of(output->path));
  });
  for (const std::string& name : names_of<tree::Read>(program)) {
    if (files::bound_input(job.bindings, name)) continue;
    const std::vector<std::string> found = files::files_named(name, job.input_directory);
    if (found.size() != 1) continue;
    const bool is_output = outputs.contains(files::entry_of(found[0]));
    for (const std::string& hidden : files::lesser_files_named(name, job.input_directory)) {
      std::error_code ignored;
      const bool is_older = std::filesystem::last_write_time(found[0], ignored) <
                            std::filesystem::last_write_time(hidden, ignored);
      if (hidden == found[0] || !(is_output || is_older)) continue;
      throw UserError(
          fmt::format("the input `{0}` could be {1} or {2}, which {3}. Remove one, or choose with "
                      "--bind input:{0}=PATH",
                      name, hidden, found[0], is_output ? "is this program's output" : "is older"));
    }
  }
}

/// Of those whose paths are known.
void require_a_place_for_each_output(const tree::Program& program, const job::Job& job) {
  std::map<std::string, std::string> names;  // By place.
  for (const std::string& name : names_of<tree::Write>(program)) {
    const files::Location output = files::place_output(name, job.output_directory, job.bindings);
    const std::string other =
        std::exchange(names[files::entry_of(output.path) + files::part_written(output)], name);
    if (!other.empty())
      throw UserError(
          fmt::format("cannot write {}: the output `{}` would take the place of `{}`. Give each a "
                      "place of its own",
                      to_string(output), name, other));
  }
  for (const tree::Stmt& statement : program.main) {
    const auto* write = std::get_if<tree::Write>(&statement.node);
    const auto output = write ? known_output(write->file, job) : std::nullopt;
    if (!output || files::format_of(*output) != files::Format::npz) continue;
    tree::for_each_node<tree::Write>(program, [&](const tree::Write& another, Span) {
      const auto other = known_output(another.file, job);
      if (other && files::entry_of(other->path) == files::entry_of(output->path))
        files::expect_one_array_in_npz(*other, output->name);
    });
  }
}

bool may_write(const tree::Stmt& statement) {
  bool may = false;
  tree::for_each_statement(statement, [&](const tree::Stmt& inner) {
    may |= std::holds_alternative<tree::Write>(inner.node) ||
           std::holds_alternative<tree::Call>(inner.node);
  });
  return may;
}

/// Nothing unless it is sure to be of the file that `output` names.
std::optional<files::Intake> foresee_intake(const tree::Program& program, const job::Job& job,
                                            const tree::Read& read,
                                            const files::Location& output) try {
  const tree::File& file = read.file;
  if (file.name.empty() && (file.path.size() != 1 || file.path[0].value)) return std::nullopt;
  const files::Location input =
      file.name.empty()
          ? files::for_array(files::locate(file.path[0].literal, job.input_directory), file.subject)
          : files::find_input(file.name, job.input_directory, job.bindings);
  if (files::entry_of(input.path) != files::entry_of(output.path)) return std::nullopt;
  const tree::Array& array = program.arrays[read.array];
  return files::foresee_intake(input,
                               {.element = array.element, .shape = files::Shape(array.rank)});
} catch (const UserError&) {
  return std::nullopt;  // Whoever reads it will say why not.
}

void require_all_fields(const tree::Program& program, const job::Job& job,
                        const std::vector<const tree::Read*>& reads, const files::Location& output,
                        const Type& element) {
  if (element.field_names.empty()) return;
  files::WriteTable table;
  for (const tree::Read* read : reads)
    if (const auto intake = foresee_intake(program, job, *read, output))
      table.add(output.path, *intake);
  const files::Intakes intakes = table.intakes_for(output);
  const files::Declared array{.element = element, .shape = {0}};
  files::expect_whole_update(output, array, intakes);
  if (files::format_of(output) == files::Format::table)
    files::form_to_keep(output, array, files::Location{output.path}, intakes);
}

}  // namespace

std::set<std::string> input_names(const tree::Program& program) {
  return names_of<tree::Read>(program);
}

void require_bound_names(const tree::Program& program, const files::Bindings& bindings) {
  for (const auto& [key, path] : bindings) {
    const bool is_input = key.starts_with("input:"), is_output = key.starts_with("output:");
    const std::string name = is_input || is_output ? key.substr(key.find(':') + 1) : key;
    std::set<std::string> names;
    if (!is_output) names.merge(names_of<tree::Read>(program));
    if (!is_input) names.merge(names_of<tree::Write>(program));
    if (names.contains(name)) continue;
    throw UserError(
        fmt::format("--bind {}={}: the program has no {} `{}`; it has {}", key, path,
                    is_input    ? "input"
                    : is_output ? "output"
                                : "input or output",
                    name, names.empty() ? "none" : fmt::format("{}", fmt::join(names, ", "))));
  }
}

void require_writable_outputs(const tree::Program& program, const std::string& directory,
                              const files::Bindings& bindings) {
  for (const std::string& name : names_of<tree::Write>(program)) {
    const files::Location output = files::place_output(name, directory, bindings);
    files::format_of(output);
    require_writable(std::filesystem::absolute(files::target_of(output.path)));
  }
}

void require_replaceable_outputs(const tree::Program& program, const job::Job& job) {
  require_clear_bindings(program, job);
  require_no_hidden_inputs(program, job);
  require_a_place_for_each_output(program, job);
  std::vector<const tree::Read*> reads;  // Those that are sure to have found the user's files.
  bool may_have_written = false;
  for (const tree::Stmt& statement : program.main) {
    if (const auto* read = std::get_if<tree::Read>(&statement.node); read && !may_have_written)
      reads.push_back(read);
    may_have_written |= may_write(statement);
    const auto* write = std::get_if<tree::Write>(&statement.node);
    const auto known = write ? known_output(write->file, job) : std::nullopt;
    if (!known) continue;
    const files::Location& output = *known;
    const tree::Array& array = program.arrays[write->array];
    files::expect_format_to_hold(output, array.element, array.rank);
    if (write->file.name.empty() || !job.pieces) files::expect_allowed_output(output.path);
    files::expect_no_other_arrays(output, {output.path});
    require_all_fields(program, job, reads, output, array.element);
  }
}

std::set<std::string> known_output_places(const tree::Program& program,
                                          const std::string& directory,
                                          const files::Bindings& bindings) {
  std::set<std::string> places;
  tree::for_each_node<tree::Write>(program, [&](const tree::Write& write, Span) {
    const tree::File& file = write.file;
    const std::string path = file.name.empty()
                                 ? files::locate(file.path.front().literal, directory).path
                                 : files::place_output(file.name, directory, bindings).path;
    places.insert(directory_of(files::entry_of(path)));
  });
  return places;
}

std::set<std::string> known_input_paths(const tree::Program& program, const job::Job& job) {
  std::set<std::string> paths;
  tree::for_each_node<tree::Read>(program, [&](const tree::Read& read, Span) {
    paths.merge(paths_of_input(read.file, program, job));
  });
  return paths;
}

job::Guests guests_of_files(const tree::Program& program, const job::Job& job) {
  job::Guests all;
  const auto add = [&](const std::string& path) {
    if (const auto guests = files::guests_on(path)) all[path] = *guests;
  };
  for (const tree::Extern& function : program.externs) {
    if (!function.library.starts_with('/')) continue;
    all[function.library];  // One that is only on the machines has none.
    add(function.library);
  }
  std::ranges::for_each(known_input_paths(program, job), add);
  return all;
}

void require_directory(const std::string& option, const std::string& path) {
  std::error_code ignored;
  if (files::has_known_ending(path) && !std::filesystem::is_directory(path, ignored))
    throw UserError(fmt::format(
        "{0} takes a directory, but {1} is the name of a file. Write --bind NAME={1}, with the "
        "name that the program gives it",
        option, path));
}

lower::FileFormats formats_of_files(const tree::Program& program,
                                    const std::string& input_directory,
                                    const files::Bindings& bindings) {
  lower::FileFormats formats;
  std::set<std::uint32_t> written_whole;
  tree::for_each_node<tree::Read>(program, [&](const tree::Read& read, Span) {
    if (!may_list_entries(read.file, input_directory, bindings))
      formats.read_whole.insert(read.array.value);
  });
  tree::for_each_node<tree::Write>(program, [&](const tree::Write& write, Span) {
    (will_list_entries(write.file, bindings) ? formats.written_as_entries : written_whole)
        .insert(write.array.value);
  });
  for (const std::uint32_t array : written_whole) formats.written_as_entries.erase(array);
  return formats;
}

}  // namespace tessel::cli
