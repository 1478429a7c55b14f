#include "runtime/frame.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "base/kernel/arithmetic.h"
#include "base/types/values.h"

namespace tessel::runtime {
namespace {

[[noreturn]] void refuse_unknown(const plan::Plan& plan, const std::string& name) {
  std::vector<std::string> known;
  for (const plan::Parameter& parameter : plan.parameters) known.push_back(parameter.name);
  throw UserError(fmt::format(
      "the program has no parameter `{}`; {}", name,
      known.empty() ? "it has none" : fmt::format("it has {}", fmt::join(known, ", "))));
}

[[noreturn]] void refuse_missing(const plan::Plan& plan, const plan::Parameter& parameter) {
  throw UserError(render(
      plan.sources,
      {.code = "missing-parameter",
       .message = fmt::format("the parameter `{}` has no value", parameter.name),
       .labels = {{parameter.span, ""}},
       .help = fmt::format("give it one with `--set {}=VALUE` or `--params`", parameter.name)}));
}

}  // namespace

Frame::Frame(const plan::Plan& plan, const std::map<std::string, std::string>& parameters)
    : memory_(std::max<std::size_t>(plan.frame_bytes, 1), Contents::zeros) {
  for (const auto& [name, text] : parameters)
    if (std::ranges::count(plan.parameters, name, &plan::Parameter::name) == 0)
      refuse_unknown(plan, name);
  for (const plan::Parameter& parameter : plan.parameters) {
    if (const auto given = parameters.find(parameter.name); given != parameters.end()) {
      std::ranges::copy(parse_value(parameter.name, parameter.type, given->second),
                        at(parameter.value));
      set(parameter.is_set, true);
    } else if (parameter.required) {
      refuse_missing(plan, parameter);
    }
  }
}

void Frame::tune(const plan::Plan& plan, const std::map<std::string, std::string>& values) {
  for (const plan::Parameter& parameter : plan.parameters) {
    if (!parameter.tunable || !values.contains(parameter.name)) continue;
    const Bytes value = parse_value(parameter.name, parameter.type, values.at(parameter.name));
    // The program may not have come to its declaration yet.
    for (const plan::Slot slot : {parameter.value, *parameter.tunable})
      std::ranges::copy(value, at(slot));
    set(parameter.is_set, true);
  }
}

std::int64_t Frame::value_of(const plan::Integer& integer) const {
  return kernel::add(integer.constant, integer.slot ? get<std::int64_t>(*integer.slot) : 0);
}

std::string Frame::format(const plan::Text& text) const {
  std::string line;
  for (const plan::TextPiece& piece : text) {
    line += piece.literal;
    if (piece.value) line += format_value(piece.type, at(*piece.value), piece.format);
  }
  return line;
}

}  // namespace tessel::runtime
