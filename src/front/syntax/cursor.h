// A place in a file's tokens, with what every part of the parser needs to move on or give up.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "front/syntax/ast.h"
#include "front/syntax/lexer.h"

namespace tessel::syntax {

/// Abandons the statement that is being parsed.
struct SyntaxError {
  Diagnostic diagnostic;
};

[[noreturn]] void fail(std::string code, std::string message, Span span, std::string help = "");

class Cursor {
 public:
  Cursor(std::string_view text, Span within, Comments comments = Comments::allowed, int depth = 0,
         const Words& imported = {});

  const Token& peek(std::size_t ahead = 0) const;
  const Token& next();
  bool at_end() const { return peek().kind == Token::Kind::end; }
  bool at(std::string_view text) const { return peek().text == text; }
  /// Whether the next token is on this line, as it must be if it could also start a statement.
  bool continues_line() const { return !at_end() && (!peek().starts_line || newlines_are_spaces_); }
  bool accept(std::string_view text);
  bool accept_on_line(std::string_view text) { return continues_line() && accept(text); }
  void expect(std::string_view text, std::string help = "");
  Name expect_name(std::string_view what);
  /// Also takes `alias.name`, as one name, if the file has `import ... as alias`.
  Name expect_qualified_name(std::string_view what);
  [[noreturn]] void unexpected(std::string_view wanted, std::string help = "") const;

  /// From the start of `first` to the end of the last token taken.
  Span since(Span first) const;
  /// A cursor for the inside of a string's hole.
  Cursor part(Span within) const;
  bool at_top_level() const { return depth_ <= 1; }

  std::size_t position() const { return position_; }
  /// Moves past the statement that began at `start` and failed here.
  void skip_statement(std::size_t start);

  /// One level of the parser's recursion, which is bounded so that no input overflows the stack.
  class Nesting {
   public:
    enum class Newlines { as_outside, end_statements, are_spaces };
    explicit Nesting(Cursor& cursor, Newlines newlines = Newlines::as_outside);
    ~Nesting();
    Nesting(const Nesting&) = delete;

   private:
    Cursor& cursor_;
    bool outside_;
  };

  /// Parses items separated by commas, up to and including `close`.
  template <class ParseItem>
  void list_until(std::string_view close, ParseItem parse_item) {
    Nesting nesting(*this, Nesting::Newlines::are_spaces);
    while (!accept(close)) {
      parse_item();
      if (!accept(",") && !at(close)) unexpected("`,` or `" + std::string(close) + "`");
    }
  }

 private:
  std::string_view text_;
  std::vector<Token> tokens_;
  std::size_t position_ = 0;
  int depth_;
  bool newlines_are_spaces_ = false;
  Words aliases_;
};

}  // namespace tessel::syntax
