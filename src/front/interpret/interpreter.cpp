#include "front/interpret/interpreter.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "base/large_stack.h"
#include "base/types/values.h"
#include "front/tree/outside.h"

namespace tessel::interpret {

Outcome run(const tree::Program& program, const Settings& settings, const Printer& print) {
  const SubnormalMode mode(program.subnormals);
  Interpreter interpreter(program, settings, print);
  on_large_stack([&] { interpreter.execute(program.main); });
  interpreter.replace_inputs();
  return interpreter.outcome();
}

Interpreter::Interpreter(const tree::Program& program, const Settings& settings, Printer print,
                         Externs externs)
    : program_(program), settings_(settings), print_(std::move(print)), frames_(1) {
  for (const tree::Parameter& parameter : program.parameters) {
    const tree::Variable& variable = program.variables[parameter.variable];
    if (auto set = settings.parameters.find(variable.name); set != settings.parameters.end())
      parameters_[parameter.variable] = parse_value(variable.name, variable.type, set->second);
  }
  if (externs == Externs::not_loaded) return;
  for (const tree::Extern& function : program.externs)
    externs_.push_back(find_extern(program.sources, function));
}

Interpreter::Activation::Activation(Interpreter& interpreter, Span caller)
    : interpreter_(interpreter) {
  if (interpreter.frames_.size() > kernel::kDeepestCalls)
    interpreter.fail(caller,
                     fmt::format("calls are nested more than {} deep", kernel::kDeepestCalls),
                     "make sure that the recursion ends, or write it as a loop");
  const auto here = reinterpret_cast<std::intptr_t>(__builtin_frame_address(0));
  if (interpreter.frames_.size() <= 1) interpreter.outermost_call_ = here;
  if (interpreter.outermost_call_ - here > kernel::kMostBytesOfCalls)
    interpreter.fail(caller, tree::too_large_calls_message());
  interpreter.frames_.push_back({.caller = caller});
}

void Interpreter::declare(tree::VariableId variable, Bytes value) {
  TESSEL_CHECK(value.size() == size_of(program_.variables[variable].type),
               "a value of the wrong type for " + program_.variables[variable].name);
  frame().variables[variable] = std::move(value);
}

Bytes& Interpreter::variable(tree::VariableId id) {
  for (Frame* owner : {&frames_.back(), &frames_.front()})
    if (auto found = owner->variables.find(id); found != owner->variables.end())
      return found->second;
  TESSEL_UNREACHABLE("the variable " + program_.variables[id].name + " is not yet declared");
}

const std::shared_ptr<Array>& Interpreter::array(tree::ArrayId id) {
  for (Frame* owner : {&frames_.back(), &frames_.front()})
    if (auto found = owner->arrays.find(id); found != owner->arrays.end()) return found->second;
  TESSEL_UNREACHABLE("the array " + program_.arrays[id].name + " is not yet declared");
}

Index Interpreter::current_index() {
  Index index;
  for (Frame& owner : frames_)
    for (tree::VariableId id : owner.indices)
      if (!lone_indices_.contains(id))
        index.push_back(from_bytes<std::int64_t>(owner.variables.at(id).data()));
  return index;
}

void Interpreter::fail(Span span, std::string message, std::string help) {
  Diagnostic diagnostic{.code = "run", .message = std::move(message), .help = std::move(help)};
  const auto in_library = [&](Span place) { return program_.sources[place.file].library; };
  for (auto call = frames_.rbegin(); in_library(span) && call + 1 != frames_.rend(); ++call)
    span = call->caller;
  diagnostic.labels.push_back({span});

  const Index index = current_index();
  if (!index.empty()) diagnostic.notes.push_back("at index " + to_string(index));
  throw UserError(render(program_.sources, diagnostic));
}

void Interpreter::fail_outside(Span span, tree::ArrayId id, const Index& index, bool reads) {
  const std::string& name = program_.arrays[id].name;
  fail(span,
       fmt::format("the index {} is outside {}, whose region is {}", to_string(index),
                   name.empty() ? "a temporary array" : "`" + name + "`",
                   to_string(array(id)->region)),
       reads ? tree::cure_for_reading_outside(!name.empty(), !current_index().empty(), index[0] < 0)
             : "");
}

}  // namespace tessel::interpret
