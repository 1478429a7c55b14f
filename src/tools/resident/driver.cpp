#include "tools/resident/driver.h"

#include <fmt/format.h>

#include "base/errors.h"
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

/// A value arrives as an array of one element. It may narrow, as in any call.
std::string take_value(const Parameter& parameter, const std::string& is_given) {
  const std::string wide = parameter.type == "f32"   ? "f64"
                           : parameter.type == "c64" ? "c128"
                                                     : parameter.type;
  const std::string given = fmt::format("caller_gave_{}", parameter.name);
  return fmt::format(
      "    var {0}: [0..1] {1}\n    if {2} {{ read {0} from {3} }}\n    {4} {5}: {6} = {7}\n",
      given, wide, is_given, caller_path(parameter.name), parameter.is_inout ? "var" : "let",
      parameter.name, parameter.type,
      parameter.default_value
          ? fmt::format("if {} then {}[0] else ({})", is_given, given, *parameter.default_value)
          : given + "[0]");
}

std::string take_array(const Parameter& parameter, const std::string& is_given) {
  const std::string read =
      fmt::format("read {} from {}", parameter.name, caller_path(parameter.name));
  return fmt::format("    var {}: {}\n    {}\n", parameter.name, parameter.type,
                     parameter.default_value
                         ? fmt::format("if {} {{ {} }} else {{ {} = {} }}", is_given, read,
                                       parameter.name, *parameter.default_value)
                         : read);
}

std::string serve_function(const Entry& entry) {
  std::string text, afterwards;
  for (std::size_t i = 0; i < entry.regions.size(); ++i)
    text += fmt::format("    region {} = [0..caller_request[{}]]\n", entry.regions[i].name,
                        1 + entry.parameters.size() + i);
  std::vector<std::string> arguments;
  for (const bool arrays : {false, true}) {  // An array's region may use any value.
    for (int i = 1; const Parameter& parameter : entry.parameters) {
      const std::string is_given = fmt::format("caller_request[{}] == 1", i++);
      if (parameter.is_array != arrays) continue;
      text += arrays ? take_array(parameter, is_given) : take_value(parameter, is_given);
      arguments.push_back(fmt::format("{0} = {0}", parameter.name));
      if (parameter.is_inout)
        afterwards +=
            fmt::format("      write {} to {}\n", parameter.name, caller_path(parameter.name));
    }
  }
  std::string call = fmt::format("{}({})", entry.name, fmt::join(arguments, ", "));
  if (entry.result != Entry::Result::none)
    call = fmt::format("write {} to {}", call, caller_path("return"));
  return text + fmt::format(
                    "    var caller_has_read: [0..1] int\n    read caller_has_read from {}\n"
                    "    if caller_has_read[0] == 1 {{\n      {}\n{}    }}\n",
                    caller_path(job::kArgumentsWereRead), call, afterwards);
}

std::string text_of(const std::string& path, const Interface& interface) {
  std::string text = fmt::format(
      "import {}\nwhile true {{\n  var caller_next: [0..1] int[{}]\n  read caller_next from {}\n"
      "  let caller_request = caller_next[0]\n  if caller_request[0] == 0 {{ break }}\n",
      quoted(path), interface.request_length(), caller_path(job::kNextRequest));
  for (int number = 0; const Entry& entry : interface.entries) {
    ++number;
    if (!entry.obstacle.empty()) continue;
    text +=
        fmt::format("  if caller_request[0] == {} {{\n{}  }}\n", number,
                    entry.kind == Entry::Kind::input
                        ? fmt::format("    read {} from {}\n", entry.name, caller_path(entry.name))
                        : serve_function(entry));
  }
  return text + "}\n";
}

bool gives_array(const tree::Program& program, const Entry& entry) {
  bool found = false;
  for (const tree::Function& function : program.functions) {
    if (function.name != entry.name || function.span.begin != entry.span.begin) continue;
    tree::for_each_statement(function.body, [&](const tree::Stmt& statement) {
      const auto* result = std::get_if<tree::Return>(&statement.node);
      found |= result && result->array;
    });
  }
  return found;
}

}  // namespace

Driver make_driver(const std::string& path, const check::Settings& settings,
                   Subnormals subnormals) {
  const auto check = [&](const Interface& interface) {
    return check::check_program("(the caller)", text_of(path, interface), settings, subnormals);
  };
  Driver driver{interface_of(path)};
  try {
    driver.program = check(driver.interface);
  } catch (const UserError&) {
    // A function that is only for the program's own use must not keep the others from being called.
    for (Entry& entry : driver.interface.entries) {
      try {
        check({{entry}});
      } catch (const UserError& error) {
        entry.obstacle = std::string("of this mistake:\n") + error.what();
      }
    }
    driver.program = check(driver.interface);
  }
  for (Entry& entry : driver.interface.entries)
    if (entry.result == Entry::Result::array && !gives_array(driver.program, entry))
      entry.result = Entry::Result::value;
  return driver;
}

}  // namespace tessel::resident
