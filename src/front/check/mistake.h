#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/source.h"
#include "base/types/type.h"
#include "base/wording.h"

namespace tessel::check {

/// Thrown to abandon the statement that is being checked. Checking goes on with the next one.
struct Mistake {
  /// Says nothing, because it follows from a mistake that has been reported already.
  Mistake() = default;

  template <class... Arguments>
  Mistake(std::string code, Span span, fmt::format_string<Arguments...> message,
          Arguments&&... arguments)
      : diagnostic{std::move(code),
                   fmt::format(message, std::forward<Arguments>(arguments)...),
                   {{span}}} {}

  Mistake&& label(std::string text) && {
    diagnostic.labels[0].text = std::move(text);
    return std::move(*this);
  }
  Mistake&& see(Span span, std::string text) && {
    diagnostic.labels.push_back({span, std::move(text)});
    return std::move(*this);
  }
  Mistake&& note(std::string text) && {
    diagnostic.notes.push_back(std::move(text));
    return std::move(*this);
  }
  Mistake&& help(std::string text) && {
    diagnostic.help = std::move(text);
    return std::move(*this);
  }

  Diagnostic diagnostic;
};

/// "an `f64`", "a region", ...
std::string a_value_of(const Type& type);

/// "did you mean `x`?" if one of `names` is spelt much like `name`, and else `otherwise`.
std::string suggest(std::string_view name, const std::vector<std::string>& names,
                    std::string otherwise = "");

}  // namespace tessel::check
