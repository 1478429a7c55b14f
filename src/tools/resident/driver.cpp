#include "tools/resident/driver.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/errors.h"
#include "base/files/formats/npy.h"
#include "base/job/caller.h"
#include "front/tree/walk.h"

namespace tessel::resident {
namespace {

std::string caller_path(std::string_view name) {
  return fmt::format("\"{}{}\"", job::kCallerPrefix, name);
}

std::string quoted(const std::string& text) {
  std::string result = "\"";
  for (const char letter : text) {
    if (letter == '"' || letter == '\\') result += '\\';
    if (letter == '{' || letter == '}') result += letter;
    result += letter;
  }
  return result + "\"";
}

std::string text_of(const std::string& path, const Interface& interface) {
  std::string text = fmt::format(
      "import {}\nwhile true {{\n  var caller_next: [0..1] int[{}]\n  read caller_next from {}\n"
      "  let caller_request = caller_next[0]\n  if caller_request[0] == 0 {{ break }}\n",
      quoted(path), interface.request_length(), caller_path(job::kNextRequest));
  for (std::size_t i = 0; i < interface.entries.size(); ++i) {
    const Entry& entry = interface.entries[i];
    if (!entry.obstacle.empty()) continue;
    text += fmt::format("  if caller_request[0] == {} {{ {} }}\n", i + 1,
                        entry.kind == Entry::Kind::input
                            ? fmt::format("read {} from {}", entry.name, caller_path(entry.name))
                            : fmt::format("caller_call({}, {}, caller_request)", entry.name, i));
  }
  return text + "}\n";
}

/// Adds the variants that leave out one more of the arguments that `entry` needs. Each is compiled,
/// so where there are many it is only the last.
void add_variants(Entry entry, Interface& interface) {
  constexpr std::size_t kMostToCombine = 3;
  const std::size_t special = entry.call.needed.size() + entry.call.left_out.size();
  for (const Parameter& parameter : entry.parameters | std::views::reverse) {
    if (!entry.call.needed.contains(parameter.name)) continue;
    Entry variant{Entry::Kind::variant, entry.name,    entry.span,
                  entry.parameters,     entry.regions, {entry.call.left_out}};
    variant.call.left_out.insert(parameter.name);
    const auto is_same = [&](const Entry& other) {
      return other.span == entry.span && other.call.left_out == variant.call.left_out;
    };
    if (std::ranges::none_of(interface.entries, is_same)) interface.entries.push_back(variant);
    if (special > kMostToCombine) return;
  }
}

void describe_parameters(Entry& entry) {
  for (std::size_t i = 0; i < entry.call.types.size(); ++i) {
    std::vector<std::int64_t> small_extents;
    const Type item = unfold(entry.call.types[i], small_extents);
    entry.parameters[i].has_fields = !item.is_scalar();
    entry.parameters[i].element = files::npy_description(item);
  }
}

void describe_inputs(const tree::Program& program, Interface& interface) {
  tree::for_each_statement(program.main, [&](const tree::Stmt& statement) {
    const auto* read = std::get_if<tree::Read>(&statement.node);
    if (!read || statement.span.file != FileId{0}) return;
    const tree::Array& array = program.arrays[read->array];
    std::vector<std::int64_t> small_extents;
    for (Entry& entry : interface.entries)
      if (entry.kind == Entry::Kind::input && entry.name == array.name)
        entry.parameters[0].has_fields = !unfold(array.element, small_extents).is_scalar();
  });
}

}  // namespace

Driver make_driver(const tree::Program& served, const check::Settings& settings) {
  const std::string& path = served.sources[FileId{0}].name;
  const auto check = [&](Interface& interface) {
    std::vector<check::OutsideCall> calls;
    for (const Entry& entry : interface.entries) calls.push_back(entry.call);
    tree::Program program = check::check_program("(the caller)", text_of(path, interface), settings,
                                                 served.subnormals, calls);
    for (std::size_t i = 0; i < calls.size(); ++i) interface.entries[i].call = calls[i];
    return program;
  };
  Driver driver{interface_of(served.sources)};
  std::vector<Entry>& entries = driver.interface.entries;
  // Checking an entry tells which variants it needs, and those are checked in the next round.
  std::size_t checked = 0;
  do {
    try {
      driver.program = check(driver.interface);
    } catch (const UserError&) {
      // A function that is only for the program's own use must not keep others from being called.
      for (Entry& entry : std::span(entries).subspan(checked)) {
        try {
          Interface alone{{entry}};
          check(alone);
        } catch (const UserError& error) {
          entry.obstacle = std::string("of this mistake:\n") + error.what();
        }
      }
      driver.program = check(driver.interface);
    }
    for (const std::size_t end = entries.size(); checked < end; ++checked)
      add_variants(entries[checked], driver.interface);
  } while (checked < entries.size());
  std::ranges::for_each(entries, describe_parameters);
  describe_inputs(driver.program, driver.interface);
  return driver;
}

}  // namespace tessel::resident
