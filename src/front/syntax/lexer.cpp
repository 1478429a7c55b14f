#include "front/syntax/lexer.h"

#include <algorithm>
#include <array>
#include <optional>
#include <set>
#include <span>

#include "base/text.h"

namespace tessel::syntax {
namespace {

using Kind = Token::Kind;

constexpr std::array<std::string_view, 21> kKeywords = {
    "and",   "assert", "break", "continue", "else", "false", "fn",
    "for",   "if",     "in",    "iterate",  "let",  "not",   "or",
    "print", "return", "then",  "true",     "var",  "where", "while"};
constexpr std::array<std::string_view, 18> kPairs = {
    "..", "->", "==", "!=", "<=", ">=", "<<", ">>", "+=",
    "-=", "*=", "/=", "%=", "&&", "||", "**", ":=", "/*"};
constexpr std::string_view kSingles = "()[]{},;:.=<>+-*/%^@?&|!";

bool is_digit(char c) { return c >= '0' && c <= '9'; }
bool is_letter(char c) { return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_'; }
bool is_word(char c) { return is_letter(c) || is_digit(c); }

bool ends_operand(const Token& token) {
  return token.kind == Kind::name || token.kind == Kind::integer || token.kind == Kind::real ||
         token.text == ")" || token.text == "]";
}

/// Whether the tokens of a comment could follow Python's `//`: operands and operators in turn,
/// with no word that is neither called, subscripted, given a value later on, nor among the `names`
/// that could be meant.
bool reads_as_divisor(std::span<const Token> tokens, const Words& names) {
  bool after_operand = false;
  for (std::size_t i = 0; tokens[i].kind != Kind::end; ++i) {
    const Token& token = tokens[i];
    const bool is_operator = token.kind == Kind::symbol || token.kind == Kind::keyword;
    const Token& next = tokens[i + 1];
    const bool touches = next.span.begin == token.span.end;
    const bool is_used =
        (touches && (next.text == "(" || next.text == "[")) || (i > 0 && next.text == "=");
    const bool is_operand = ends_operand(token) || (i > 0 && token.kind == Kind::string);
    const bool may_begin = token.text == "(" || (token.text == "-" && touches);
    if (token.text == "{" || token.text == "#" || (token.text == ";" && next.kind == Kind::end))
      return after_operand;
    if (is_operator ? i == 0 && !may_begin : after_operand || !is_operand) return false;
    if (token.kind == Kind::name && !is_used && !names.contains(token.text)) return false;
    after_operand = is_operand;
  }
  return after_operand;
}

/// Whether the last of the tokens is a number that is a whole value, as in `n = 100` or `k = -1`.
bool ends_in_constant(std::span<const Token> tokens) {
  if (!is_digit(tokens.back().text[0])) return false;
  tokens = tokens.first(tokens.size() - 1);
  if (!tokens.empty() && tokens.back().text == "-") tokens = tokens.first(tokens.size() - 1);
  return !tokens.empty() && tokens.back().text == "=";
}

class Lexer {
 public:
  Lexer(std::string_view text, Span within, Comments comments, Words imported = {},
        Words everywhere = {})
      : text_(text.substr(0, within.end)),
        file_(within.file),
        at_(within.begin),
        comments_(comments),
        at_top_level_(std::move(imported)),
        in_functions_(std::move(everywhere)) {
    at_ = text_.size() - without_byte_order_mark(text_.substr(at_)).size();
  }

  std::vector<Token> run() {
    std::vector<Token> tokens;
    do {
      if (const auto slashes = division(tokens)) tokens.push_back(*slashes);
      const bool starts_line = skip_space();
      const std::uint32_t begin = at_;
      const Kind kind = scan(!tokens.empty() && tokens.back().text == ".");
      tokens.push_back({kind, text_.substr(begin, at_ - begin), {file_, begin, at_}, starts_line});
      note(tokens.back());
    } while (tokens.back().kind != Kind::end);
    return tokens;
  }

  bool has_doubts = false;  // Some comment might be a divisor, if its words were names.

 private:
  char peek(std::size_t ahead = 0) const {
    return at_ + ahead < text_.size() ? text_[at_ + ahead] : '\0';
  }
  template <class Test>
  void skip_while(Test test) {
    while (at_ < text_.size() && test(text_[at_])) ++at_;
  }

  void note(const Token& token) {
    const bool is_in_margin = token.span.begin == 0 || text_[token.span.begin - 1] == '\n';
    if (braces_ == 0 && is_in_margin && token.text != "{") is_in_function_ = false;
    is_in_function_ |= token.text == "fn" || token.text == "reduction";
    braces_ += (token.text == "{") - (token.text == "}");
  }

  /// The `//` of `n // 2`, if one comes next. As a comment it would silently leave `n` whole.
  std::optional<Token> division(std::span<const Token> before) {
    const std::uint32_t begin = comments_ == Comments::none
                                    ? std::min(text_.find_first_not_of(" \t", at_), text_.size())
                                    : at_ + (peek() == ' ');
    if (text_.substr(begin, 2) != "//") return {};
    const Token slashes{Kind::floor_division, text_.substr(begin, 2), {file_, begin, begin + 2}};
    if (comments_ == Comments::none) return slashes;
    if (before.empty() || !ends_operand(before.back())) return {};
    const std::string_view rest = text_.substr(begin + 2);
    const std::string_view line = rest.substr(0, rest.find('\n'));
    const std::uint32_t length = std::min(line.size(), line.find("//"));
    const std::vector<Token> comment = Lexer(line, {file_, 0, length}, comments_).run();
    // After a constant, bare numbers may be another value for it, and new words its unit.
    const bool is_constant = ends_in_constant(before);
    if (is_constant && !std::ranges::count(comment, Kind::name, &Token::kind)) return {};
    has_doubts = true;
    for (; named_ < before.size(); ++named_)
      if (before[named_].kind == Kind::name)
        for (Words* names : {&so_far_, &at_top_level_}) names->insert(before[named_].text);
    const Words& names = is_constant ? so_far_ : is_in_function_ ? in_functions_ : at_top_level_;
    if (!reads_as_divisor(comment, names)) return {};
    return slashes;
  }

  /// Returns whether a line ended.
  bool skip_space() {
    for (bool ended = false;; ++at_) {
      if (peek() == '/' && peek(1) == '/') skip_while([](char c) { return c != '\n'; });
      if (peek() != ' ' && peek() != '\t' && peek() != '\r' && peek() != '\n') return ended;
      ended |= peek() == '\n';
    }
  }

  Kind scan(bool after_dot) {
    if (at_ == text_.size()) return Kind::end;
    if (is_digit(peek()) && after_dot) {  // `pair.0.1` has two fields, not a fraction.
      skip_while(is_digit);
      return Kind::integer;
    }
    if (is_digit(peek())) return number();
    if (is_letter(peek())) return word();
    if (peek() == '"') return string();
    const auto is_next = [&](std::string_view pair) {
      return pair[0] == peek() && pair[1] == peek(1);
    };
    if (std::ranges::any_of(kPairs, is_next)) {
      at_ += 2;
      return Kind::symbol;
    }
    if (kSingles.find(text_[at_++]) != std::string_view::npos) return Kind::symbol;
    skip_while([](char c) { return (c & 0xc0) == 0x80; });
    return Kind::stray;
  }

  Kind word() {
    const std::size_t begin = at_;
    skip_while(is_word);
    const std::string_view text = text_.substr(begin, at_ - begin);
    const auto is_it = [&](std::string_view word) { return word[0] == text[0] && word == text; };
    return std::ranges::any_of(kKeywords, is_it) ? Kind::keyword : Kind::name;
  }

  /// Letters that touch a number stay in its token, so that `2x` is reported as a bad number.
  Kind number() {
    auto digits = [](char c) { return is_digit(c) || c == '_'; };
    Kind kind = Kind::integer;
    skip_while(digits);
    if (peek() == '.' && peek(1) != '.') {
      kind = Kind::real;
      ++at_;
      skip_while(digits);
    }
    const std::size_t sign = peek(1) == '+' || peek(1) == '-';
    if ((peek() == 'e' || peek() == 'E') && is_digit(peek(1 + sign))) {
      kind = Kind::real;
      at_ += 1 + sign;
    }
    skip_while(is_word);
    return text_[at_ - 1] == 'i' ? Kind::imaginary : kind;
  }

  Kind string() {
    for (++at_; at_ < text_.size() && peek() != '\n'; ++at_) {
      if (peek() == '"') {
        ++at_;
        return Kind::string;
      }
      const bool escape = peek() == '\\' && peek(1) != '\n' && at_ + 1 < text_.size();
      if (escape || (peek() == '{' && peek(1) == '{')) {
        ++at_;
      } else if (peek() == '{') {
        const std::size_t close = end_of_hole(text_, at_);
        if (close != std::string_view::npos) at_ = close;
      }
    }
    return Kind::unclosed_string;
  }

  std::string_view text_;
  FileId file_;
  std::uint32_t at_;
  Comments comments_;
  // The names that a divisor might use. Only a function can use those that come later.
  Words so_far_, at_top_level_, in_functions_;
  std::size_t named_ = 0;  // How many tokens have had their names put in the first two.
  bool is_in_function_ = false;
  int braces_ = 0;
};

}  // namespace

std::vector<Token> tokenize(std::string_view text, Span within, Comments comments,
                            const Words& imported) {
  Lexer first(text, within, comments);
  std::vector<Token> tokens = first.run();
  if (!first.has_doubts) return tokens;
  Words outside = imported;
  outside.insert("pi");
  Words names = outside;
  for (const Token& token : tokens)
    if (token.kind == Kind::name) names.insert(token.text);
  return Lexer(text, within, comments, std::move(outside), std::move(names)).run();
}

std::size_t end_of_hole(std::string_view text, std::size_t open) {
  bool quoted = false;
  for (std::size_t at = open + 1; at < text.size() && text[at] != '\n' && text[at] != '{'; ++at) {
    if (text[at] == '"') quoted = !quoted;
    if (text[at] == '}' && !quoted) return at;
  }
  return std::string_view::npos;
}

}  // namespace tessel::syntax
