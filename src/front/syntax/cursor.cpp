#include "front/syntax/cursor.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

namespace tessel::syntax {
namespace {

constexpr int kMaxNesting = 200;

/// Cures for habits from other languages.
std::string cure_for(std::string_view token) {
  constexpr const char* kChoice = "a choice is written `if condition then a else b`";
  static const std::map<std::string_view, std::string> kCures = {
      {"**", "a power is written `x^2`"},
      {":=", "an assignment is written `x = value`"},
      {"/*", "a comment starts with `//`"},
      {"#", "a comment starts with `//`"},
      {"'", "text goes in double quotes"},
      {"&&", "write `and`"},
      {"||", "write `or`"},
      {"!", "write `not`"},
      {"elif", "write `else if`"},
      {"?", kChoice},
      {"if", kChoice},
      {"where", kChoice},
      {":",
       "a range is written `low..high`, and a slice goes before the statement: `[1..5, 0] a = b`"},
      {".", "a number starts with a digit, as in `0.5`"},
  };
  const auto found = kCures.find(token);
  return found == kCures.end() ? "" : found->second;
}

bool starts_statement(const Token& token) {
  static constexpr std::string_view kWords[] = {"let",   "var",     "fn",     "for",   "while",
                                                "print", "iterate", "return", "assert"};
  return token.starts_line && std::ranges::count(kWords, token.text);
}

}  // namespace

void fail(std::string code, std::string message, Span span, std::string help) {
  throw SyntaxError{{std::move(code), std::move(message), {{span, ""}}, {}, std::move(help)}};
}

Cursor::Cursor(std::string_view text, Span within, Comments comments, int depth,
               const Words& imported)
    : text_(text), tokens_(tokenize(text, within, comments, imported)), depth_(depth) {
  for (std::size_t i = 0; i + 3 < tokens_.size(); ++i)
    if (tokens_[i].text == "import" && tokens_[i + 2].text == "as")
      aliases_.insert(tokens_[i + 3].text);
}

Cursor Cursor::part(Span within) const {
  Cursor inner(text_, within, Comments::none, depth_);
  inner.aliases_ = aliases_;
  return inner;
}

const Token& Cursor::peek(std::size_t ahead) const {
  return tokens_[std::min(position_ + ahead, tokens_.size() - 1)];
}

const Token& Cursor::next() {
  const Token& token = peek();
  if (!at_end()) ++position_;
  return token;
}

bool Cursor::accept(std::string_view text) {
  if (!at(text)) return false;
  next();
  return true;
}

void Cursor::expect(std::string_view text, std::string help) {
  if (!accept(text)) unexpected(fmt::format("`{}`", text), std::move(help));
}

Name Cursor::expect_name(std::string_view what) {
  if (peek().kind == Token::Kind::keyword && !peek().starts_line)
    unexpected(what, fmt::format("`{}` is a reserved word; choose another name", peek().text));
  if (peek().kind != Token::Kind::name) unexpected(what);
  const Token& token = next();
  return {std::string(token.text), token.span};
}

Name Cursor::expect_qualified_name(std::string_view what) {
  Name name = expect_name(what);
  if (!aliases_.contains(name.text) || !accept_on_line(".")) return name;
  name.text += "." + expect_name("a name").text;
  return {name.text, since(name.span)};
}

void Cursor::unexpected(std::string_view wanted, std::string help) const {
  const Token& token = peek();
  if (token.kind == Token::Kind::unclosed_string)
    fail("unclosed-string", "this text has no closing quote", token.span,
         "end it with `\"` on the same line, and write `\\n` for a new line");
  if (token.kind == Token::Kind::floor_division)
    fail("floor-division", "this looks like a division, but `//` starts a comment", token.span,
         "write `div`, which rounds down; or before a comment, put two spaces");
  if (token.kind == Token::Kind::stray)
    fail("stray-character", "this character has no meaning in Tessel", token.span,
         cure_for(token.text));
  const bool is_pair = token.kind == Token::Kind::symbol && token.text.size() == 2;
  if (const std::string cure = cure_for(token.text); is_pair || (help.empty() && continues_line()))
    help = cure.empty() ? help : cure;
  if (const std::string_view last = position_ > 0 ? tokens_[position_ - 1].text : ""; last == "def")
    help = "a function is written `fn twice(x: f64) = 2 * x`";
  else if ((last == "const" || last == "int" || last == "double" || last == "float") &&
           tokens_[position_ - 1].starts_line)
    help = "a declaration is written `let n = 3`, or `var x: f64 = 0` if it will change";
  else if (last == "f" && token.kind == Token::Kind::string)
    help = "leave out the `f`: any text can hold `{values}`";
  const std::string found = at_end() ? "the end of the text" : fmt::format("`{}`", token.text);
  Span span = token.span;
  if (position_ > 0 && (at_end() || starts_statement(token)))
    span.begin = span.end = tokens_[position_ - 1].span.end;
  fail("syntax", fmt::format("expected {}, but found {}", wanted, found), span, std::move(help));
}

Span Cursor::since(Span first) const {
  if (position_ > 0) first.end = std::max(first.begin, tokens_[position_ - 1].span.end);
  return first;
}

void Cursor::skip_statement(std::size_t start) {
  const std::size_t failed = std::max(position_, start + 1);
  int braces = 0, brackets = 0;
  for (position_ = start; !at_end(); ++position_) {
    const bool outside = position_ >= failed && braces == 0;
    if (outside && (at("}") || starts_statement(peek()))) return;
    if (outside && peek().starts_line && (brackets <= 0 || position_ == failed) && !at("else"))
      return;
    braces = std::max(0, braces + at("{") - at("}"));
    brackets += at("(") + at("[") - at(")") - at("]");
  }
}

Cursor::Nesting::Nesting(Cursor& cursor, Newlines newlines)
    : cursor_(cursor), outside_(cursor.newlines_are_spaces_) {
  if (cursor.depth_ >= kMaxNesting)
    fail("too-deep", "this is nested too deeply", cursor.peek().span,
         "name some of the inner parts with `let` or `fn`");
  ++cursor.depth_;
  if (newlines != Newlines::as_outside)
    cursor.newlines_are_spaces_ = newlines == Newlines::are_spaces;
}

Cursor::Nesting::~Nesting() {
  --cursor_.depth_;
  cursor_.newlines_are_spaces_ = outside_;
}

}  // namespace tessel::syntax
