#include "front/check/builtins.h"

namespace tessel::check {
namespace {

const BuiltinRules& rules() {
  static const BuiltinRules all = [] {
    BuiltinRules made;
    add_number_builtins(made);
    add_region_builtins(made);
    add_fourier_builtins(made);
    add_state_builtins(made);
    add_text_builtins(made);
    add_derivative_builtins(made);
    return made;
  }();
  return all;
}

}  // namespace

const std::vector<std::string>& builtin_names() {
  static const std::vector<std::string> names = [] {
    std::vector<std::string> all;
    for (const auto& [name, rule] : rules()) all.push_back(name);
    return all;
  }();
  return names;
}

Entity check_builtin(Context& context, const std::string& name, const Syntax& call) {
  const BuiltinRule& rule = rules().at(name);
  const auto arguments = std::span(call.operands).subspan(1);
  if (arguments.size() < rule.fewest || arguments.size() > rule.most)
    throw Mistake("argument-count", call.span, "`{}` takes {}{}, but is given {}", name,
                  rule.fewest == rule.most ? "" : fmt::format("{} to ", rule.fewest),
                  counted(rule.most, "argument"), arguments.size());
  return rule.check({context, name, arguments, call.span, call});
}

}  // namespace tessel::check
