#include "files/python_literal.h"

#include <fmt/core.h>

#include <charconv>

#include "files/elements.h"

namespace tessel::files {
namespace {

using Kind = PythonLiteral::Kind;

class Parser {
 public:
  explicit Parser(std::string_view text) : rest_(text), length_(text.size()) {}

  PythonLiteral whole() {
    PythonLiteral literal = value(0);
    skip_spaces();
    if (!rest_.empty()) fail("its end");
    return literal;
  }

 private:
  static constexpr int kDeepest = 32;

  [[noreturn]] void fail(std::string_view expected) const {
    throw Malformed(fmt::format("the header is damaged: expected {} at its byte {}", expected,
                                length_ - rest_.size()));
  }

  void skip_spaces() {
    rest_.remove_prefix(std::min(rest_.size(), rest_.find_first_not_of(" \t\r\n")));
  }

  bool take(std::string_view word) {
    skip_spaces();
    if (!rest_.starts_with(word)) return false;
    rest_.remove_prefix(word.size());
    return true;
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
    const auto [end, error] = std::from_chars(rest_.begin(), rest_.end(), number);
    if (error != std::errc() || number < 0) fail("a value");
    rest_.remove_prefix(end - rest_.begin());
    take("L");  // From Python 2.
    return {.kind = Kind::number, .number = number};
  }

  PythonLiteral text(char quote) {
    const std::size_t end = rest_.find(quote);
    if (end == rest_.npos) fail("a closing quote");
    PythonLiteral literal{.kind = Kind::text, .text = std::string(rest_.substr(0, end))};
    rest_.remove_prefix(end + 1);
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
      if (!take(",") && !rest_.starts_with(closer)) fail("a comma");
    }
    return literal;
  }

  std::string_view rest_;
  std::size_t length_;
};

}  // namespace

PythonLiteral PythonLiteral::parse(std::string_view text) { return Parser(text).whole(); }

}  // namespace tessel::files
