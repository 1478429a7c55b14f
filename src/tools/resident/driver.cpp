#include "tools/resident/driver.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "base/files/npy.h"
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

/// Writes the statements that take one function's arguments and call it.
class CallWriter {
 public:
  explicit CallWriter(const Entry& entry) : entry_(entry) {}

  std::string write() && {
    for (std::size_t i = 0; i < entry_.regions.size(); ++i)
      add("region {} = [0..caller_request[{}]]", entry_.regions[i].name,
          1 + entry_.parameters.size() + i);
    std::vector<std::string> arguments;
    for (const Parameter& parameter : entry_.parameters) {
      declare(parameter.name);
      arguments.push_back(fmt::format("{} = {}", parameter.name,
                                      is_copied(parameter) ? parameter.local : parameter.argument));
    }
    go_on_if(job::kArgumentsWereRead);
    const std::string call = fmt::format("{}({})", entry_.name, fmt::join(arguments, ", "));
    if (entry_.result == Entry::Result::none)
      add("{}", call);
    else
      add("write {} to {}", call, caller_path("return"));
    for (const Parameter& parameter : entry_.parameters)
      if (parameter.is_inout) add("write {} to {}", parameter.local, caller_path(parameter.name));
    for (; open_blocks_ > 0; --open_blocks_) add("}}");
    return std::move(text_);
  }

 private:
  template <class... Values>
  void add(fmt::format_string<Values...> form, Values&&... values) {
    text_ += "    " + fmt::format(form, std::forward<Values>(values)...) + "\n";
  }

  /// All that follows runs only if reading this path gives 1.
  void go_on_if(std::string_view path) {
    add("var caller_may_{0}: [0..1] int; read caller_may_{0} from {1}", ++open_blocks_,
        caller_path(path));
    add("if caller_may_{}[0] == 1 {{", open_blocks_);
  }

  /// Parameters come in their order, but after those that their types and defaults use.
  void declare(const std::string& name) {
    if (!declared_.insert(name).second) return;
    const auto fixed = std::ranges::find(entry_.fixed, name, &FixedParameter::name);
    const auto parameter = std::ranges::find(entry_.parameters, name, &Parameter::name);
    bool uses_arguments = false;
    for (const std::string& used : fixed != entry_.fixed.end() ? fixed->uses : parameter->uses) {
      declare(used);
      uses_arguments |= std::ranges::count(entry_.parameters, used, &Parameter::name);
    }
    // Nothing is computed from an argument that was refused, since that might fail.
    if (uses_arguments) go_on_if(job::kArgumentsFit);
    if (fixed != entry_.fixed.end()) return add("{}", fixed->declaration);
    if (parameter->is_left_out) return take_default(*parameter);
    const std::string count =
        fmt::format("caller_request[{}]", 1 + (parameter - entry_.parameters.begin()));
    if (!parameter->is_array) return take_value(*parameter, count);
    if (uses_arguments) require_enough(*parameter, count);
    take_array(*parameter, count);
  }

  /// A default is converted in its turn if another one names it, or has a call that may change it.
  bool is_copied(const Parameter& parameter) const {
    const auto uses_it = [&](const auto& other) { return other.uses.contains(parameter.name); };
    const auto may_call = [](const Parameter& other) {
      return other.default_value.value_or("").find('(') != std::string::npos;
    };
    return parameter.local != parameter.argument &&
           (std::ranges::any_of(entry_.parameters, uses_it) ||
            std::ranges::any_of(entry_.fixed, uses_it) ||
            std::ranges::any_of(entry_.parameters, may_call));
  }

  void take_default(const Parameter& parameter) {
    if (parameter.argument != parameter.default_value)
      add("let {} = {}", parameter.argument, *parameter.default_value);
    if (is_copied(parameter))
      add("var {}: {} = {}", parameter.local, parameter.type, parameter.argument);
  }

  /// A value arrives as an array of one element. It may narrow, as in any call.
  void take_value(const Parameter& parameter, const std::string& count) {
    const std::string given = fmt::format("caller_gave_{}_to_{}", parameter.name, entry_.name);
    add("var {}: [0..1] {}", given,
        parameter.type == "f32"   ? "f64"
        : parameter.type == "c64" ? "c128"
                                  : parameter.type);
    add("if {} >= 0 {{ read {} from {} }}", count, given, caller_path(parameter.name));
    add("{} {}: {} = {}", parameter.is_inout ? "var" : "let", parameter.local, parameter.type,
        parameter.default_value
            ? fmt::format("if {} >= 0 then {}[0] else ({})", count, given, *parameter.default_value)
            : given + "[0]");
  }

  /// Reading an array compares the shapes, but a large one is not even made for too few numbers.
  void require_enough(const Parameter& parameter, const std::string& count) {
    constexpr int kHarmless = 1 << 20;
    add("if {0} >= 0 and size({1}) > max({0}, {2}) {{ var caller_refuses: [0..1] int; read "
        "caller_refuses from {3} }}",
        count, parameter.region, kHarmless,
        caller_path(std::string(job::kTooSmall) + parameter.name));
    go_on_if(job::kArgumentsFit);
  }

  void take_array(const Parameter& parameter, const std::string& count) {
    const std::string& array = parameter.local;
    add("var {}: {}", array, parameter.type);
    if (parameter.default_value)
      add("if {0} >= 0 {{ read {1} from {2} }} else {{ {1} = {3} }}", count, array,
          caller_path(parameter.name), *parameter.default_value);
    else
      add("read {} from {}", array, caller_path(parameter.name));
  }

  const Entry& entry_;
  std::string text_;
  std::set<std::string> declared_;
  int open_blocks_ = 0;
};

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
                        : CallWriter(entry).write());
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

/// The driver writes each entry's `inout` parameters back, in the order in which it lists them.
void describe_inouts(const tree::Program& program, Interface& interface) {
  std::vector<Parameter*> inouts;
  for (Entry& entry : interface.entries)
    for (Parameter& parameter : entry.parameters)
      if (parameter.is_inout && entry.obstacle.empty()) inouts.push_back(&parameter);
  auto next = inouts.begin();
  tree::for_each_statement(program.main, [&](const tree::Stmt& statement) {
    const auto* write = std::get_if<tree::Write>(&statement.node);
    if (!write || next == inouts.end() || write->file.path.empty() ||
        write->file.path[0].literal != std::string(job::kCallerPrefix) + (*next)->name)
      return;
    std::vector<std::int64_t> small_extents;
    (*next++)->element =
        files::npy_description(unfold(program.arrays[write->array].element, small_extents));
  });
}

/// The driver reads each of an entry's parameters once, in any order, and then the next entry's.
void find_fields(const tree::Program& program, Interface& interface) {
  std::vector<Parameter*> unread;
  for (Entry& entry : interface.entries)
    for (Parameter& parameter : entry.parameters)
      if (entry.obstacle.empty() && !parameter.is_left_out) unread.push_back(&parameter);
  tree::for_each_statement(program.main, [&](const tree::Stmt& statement) {
    const auto* read = std::get_if<tree::Read>(&statement.node);
    if (!read || read->file.path.empty()) return;
    const auto first = std::ranges::find_if(unread, [&](const Parameter* each) {
      return read->file.path[0].literal == std::string(job::kCallerPrefix) + each->name;
    });
    if (first == unread.end()) return;
    std::vector<std::int64_t> small_extents;
    (*first)->has_fields = !unfold(program.arrays[read->array].element, small_extents).is_scalar();
    unread.erase(first);
  });
}

}  // namespace

Driver make_driver(const tree::Program& served, const check::Settings& settings) {
  const std::string& path = served.sources[FileId{0}].name;
  const auto check = [&](const Interface& interface) {
    return check::check_program("(the caller)", text_of(path, interface), settings,
                                served.subnormals);
  };
  Driver driver{interface_of(served.sources)};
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
  describe_inouts(driver.program, driver.interface);
  find_fields(driver.program, driver.interface);
  return driver;
}

}  // namespace tessel::resident
