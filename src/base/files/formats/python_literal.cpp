#include "base/files/formats/python_literal.h"

#include <fmt/core.h>

#include "base/files/elements.h"
#include "base/scanner.h"

namespace tessel::files {
namespace {

using Kind = PythonLiteral::Kind;

class Parser : Scanner {
 public:
  explicit Parser(std::string_view text) : Scanner{text}, length_(text.size()) {}

  PythonLiteral whole() {
    PythonLiteral literal = value(0);
    if (!at_end()) fail("its end");
    return literal;
  }

 private:
  static constexpr int kDeepest = 32;

  [[noreturn]] void fail(std::string_view expected) const {
    throw Malformed(fmt::format("the header is damaged: expected {} at its byte {}", expected,
                                length_ - rest.size()));
  }

  PythonLiteral value(int depth) {
    if (depth > kDeepest) fail("less nesting");
    if (take("True")) return {.kind = Kind::truth, .number = 1};
    if (take("False")) return {.kind = Kind::truth};
    if (take("'")) return text('\'');
    if (take("\"")) return text('"');
    if (take("(")) return sequence(")", depth);
    if (take("[")) return sequence("]", depth);
    if (take("{")) return sequence("}", depth);
    return number();
  }

  PythonLiteral number() {
    std::int64_t number = 0;
    if (!take_number(number) || number < 0) fail("a value");
    take("L");  // From Python 2.
    return {.kind = Kind::number, .number = number};
  }

  PythonLiteral text(char quote) {
    std::size_t end = 0;
    while (end < rest.size() && rest[end] != quote) end += rest[end] == '\\' ? 2 : 1;
    if (end >= rest.size()) fail("a closing quote");
    PythonLiteral literal{.kind = Kind::text, .text = std::string(rest.substr(0, end))};
    rest.remove_prefix(end + 1);
    return literal;
  }

  PythonLiteral sequence(std::string_view closer, int depth) {
    PythonLiteral literal;
    while (!take(closer)) {
      literal.items.push_back(value(depth + 1));
      if (closer == "}") {
        if (!take(":")) fail("a colon");
        literal.items.push_back(value(depth + 1));
      }
      if (!take(",") && !rest.starts_with(closer)) fail("a comma");
    }
    return literal;
  }

  std::size_t length_;
};

}  // namespace

PythonLiteral PythonLiteral::parse(std::string_view text) { return Parser(text).whole(); }

}  // namespace tessel::files
