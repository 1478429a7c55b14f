// The functions that cannot be written in Tessel.
#pragma once

#include <functional>

#include "front/check/context.h"

namespace tessel::check {

const std::vector<std::string>& builtin_names();
Entity check_builtin(Context& context, const std::string& name, const Syntax& call);

struct BuiltinCall {
  Context& context;
  const std::string& name;
  std::span<const Syntax> arguments;
  Span span;
  const Syntax& written;
};

struct BuiltinRule {
  std::size_t fewest, most;  // Arguments.
  std::function<Entity(const BuiltinCall&)> check;
};
using BuiltinRules = std::map<std::string, BuiltinRule>;

void add_number_builtins(BuiltinRules& rules);
void add_region_builtins(BuiltinRules& rules);
void add_fourier_builtins(BuiltinRules& rules);
void add_state_builtins(BuiltinRules& rules);
void add_text_builtins(BuiltinRules& rules);
void add_derivative_builtins(BuiltinRules& rules);

}  // namespace tessel::check
