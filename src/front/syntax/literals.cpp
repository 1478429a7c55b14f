// Parses numbers, and strings with their escapes and `{holes}`.
#include <fmt/core.h>

#include <charconv>

#include "front/syntax/grammar.h"

namespace tessel::syntax {
namespace {

using Kind = Expr::Kind;

Span inside(const Token& token, std::size_t begin, std::size_t end) {
  return {token.span.file, token.span.begin + std::uint32_t(begin),
          token.span.begin + std::uint32_t(end)};
}

char escaped(const Token& token, std::size_t backslash) {
  const char letter = token.text[backslash + 1];
  if (letter == 'n') return '\n';
  if (letter == 't') return '\t';
  if (letter == '\\' || letter == '"') return letter;
  fail("bad-text", "this is not an escape that Tessel knows",
       inside(token, backslash, backslash + 2), R"(the escapes are \n, \t, \" and \\)");
}

Expr parse_hole(const Cursor& in, const Token& token, std::size_t open, std::size_t close) {
  Cursor hole = in.part(inside(token, open + 1, close));
  Expr value = parse_expr(hole);
  std::string format;
  if (hole.at(":") || hole.at(":=")) {
    const std::size_t begin = hole.peek().span.begin + 1 - token.span.begin;
    format = token.text.substr(begin, close - begin);
  } else if (!hole.at_end()) {
    hole.unexpected("`}` or `:`");
  }
  return make_expr(Kind::hole, inside(token, open, close + 1), format, {std::move(value)});
}

}  // namespace

Expr parse_number(Cursor& in) {
  const Token& token = in.next();
  std::string digits(token.text);
  std::erase(digits, '_');
  const char* const begin = digits.data();
  const char* end = begin + digits.size();
  Expr number{.kind = Kind::integer, .span = token.span};
  std::from_chars_result parsed;
  if (token.kind != Token::Kind::integer) {
    number.kind = token.kind == Token::Kind::real ? Kind::real : Kind::imaginary;
    end -= number.kind == Kind::imaginary;
    parsed = std::from_chars(begin, end, number.real);
  } else if (digits.starts_with("0x")) {  // May set the sign bit, as the constants of hashes do.
    std::uint64_t bits = 0;
    parsed = std::from_chars(begin + 2, end, bits, 16);
    number.integer = static_cast<std::int64_t>(bits);
  } else {
    parsed = std::from_chars(begin, end, number.integer);
  }
  if (parsed.ec == std::errc::result_out_of_range)
    fail("bad-number", fmt::format("`{}` is out of range", token.text), token.span,
         "an `int` is below 2^63, and an `f64` is between about 1e-323 and 1e308");
  if (parsed.ec != std::errc() || parsed.ptr != end)
    fail("bad-number", fmt::format("`{}` is not a number", token.text), token.span,
         token.text.ends_with('j')
             ? "an imaginary number ends in `i`, as in `2i`; a product needs `*`"
             : "a product needs `*`, as in `2 * x`");
  return number;
}

Expr parse_string(Cursor& in) {
  const Token& token = in.next();
  const std::string_view text = token.text.substr(0, token.text.size() - 1);
  std::vector<Expr> pieces;
  auto append = [&](char c) {
    if (pieces.empty() || pieces.back().kind != Kind::text)
      pieces.push_back({Kind::text, token.span});
    pieces.back().text += c;
  };
  for (std::size_t at = 1; at < text.size(); ++at) {
    if (text[at] == '\\') {
      append(escaped(token, at++));
    } else if (text[at] != '{' && text[at] != '}') {
      append(text[at]);
    } else if (token.text[at + 1] == text[at]) {
      append(text[at++]);
    } else {
      const std::size_t close = text[at] == '{' ? end_of_hole(text, at) : std::string_view::npos;
      if (close == std::string_view::npos)
        fail("bad-text", "this brace has no partner", inside(token, at, at + 1),
             "write `{value}` to insert a value, and `{{` or `}}` for a brace itself");
      pieces.push_back(parse_hole(in, token, at, close));
      at = close;
    }
  }
  return make_expr(Kind::string, token.span, "", std::move(pieces));
}

Name parse_plain_string(Cursor& in) {
  if (in.peek().kind != Token::Kind::string) in.unexpected("a path in quotes");
  const Expr string = parse_string(in);
  if (string.operands.size() != 1 || string.operands[0].kind != Kind::text)
    fail("bad-text", "this must be plain text, neither empty nor with values in it", string.span);
  return {string.operands[0].text, string.span};
}

}  // namespace tessel::syntax
