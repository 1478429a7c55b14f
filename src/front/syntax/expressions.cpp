// Parses expressions, by precedence climbing.
#include <algorithm>

#include "front/syntax/grammar.h"

namespace tessel::syntax {
namespace {

using Kind = Expr::Kind;
using Nesting = Cursor::Nesting;

constexpr int kMaxHeight = 400;

// clang-format off
enum Precedence {
  kNone, kEdge, kMove, kRange, kOr, kAnd, kNot, kCompare, kBitOr, kBitAnd, kShift, kSum, kProduct,
  kNegate, kPower
};

struct Binary {
  std::string_view spelling;
  Operator op;
  Precedence precedence;
};
using enum Operator;
constexpr Binary kBinaries[] = {
    {"in", in, kEdge}, {"of", of, kEdge}, {"at", at, kMove}, {"by", by, kMove},
    {"..", range, kRange}, {"or", logical_or, kOr}, {"and", logical_and, kAnd},
    {"==", equal, kCompare}, {"<", less, kCompare}, {"<=", less_equal, kCompare},
    {"!=", not_equal, kCompare}, {">", greater, kCompare}, {">=", greater_equal, kCompare},
    {"|", bit_or, kBitOr}, {"&", bit_and, kBitAnd},
    {"<<", shift_left, kShift}, {">>", shift_right, kShift},
    {"+", add, kSum}, {"-", subtract, kSum}, {"*", multiply, kProduct}, {"/", divide, kProduct},
    {"div", floor_divide, kProduct}, {"%", Operator::remainder, kProduct}, {"^", power, kPower}};
// clang-format on

/// No statement starts with an operator, so a line may. `of`, `at`, `by` and `div` are also names.
Binary binary_ahead(const Cursor& in) {
  if (in.peek().kind == Token::Kind::name && !in.continues_line()) return {};
  const auto found = std::ranges::find(kBinaries, in.peek().text, &Binary::spelling);
  return found == std::end(kBinaries) ? Binary{} : *found;
}

/// Unlike a braced list, this moves the operands.
template <class... Operands>
Expr node(Kind kind, Span span, std::string_view text, Operands... operands) {
  std::vector<Expr> list;
  (list.push_back(std::move(operands)), ...);
  return make_expr(kind, span, std::string(text), std::move(list));
}

template <class... Operands>
Expr operation(Operator op, Span span, Operands... operands) {
  Expr expr =
      node(sizeof...(operands) == 1 ? Kind::unary : Kind::binary, span, "", std::move(operands)...);
  expr.op = op;
  return expr;
}

Expr parse_name(Cursor& in, std::string_view what) {
  const Name name = in.expect_name(what);
  return node(Kind::name, name.span, name.text);
}

Expr parse_parentheses(Cursor& in) {
  const Span start = in.next().span;
  if (in.at(")")) in.unexpected("a value");
  std::vector<Expr> fields;
  bool comma = false;
  in.list_until(")", [&] {
    fields.push_back(parse_argument(in));
    comma |= in.at(",");
  });
  if (comma || fields[0].kind == Kind::named)
    return make_expr(Kind::tuple, in.since(start), "", std::move(fields));
  fields[0].span = in.since(start);
  return std::move(fields[0]);
}

Expr parse_conditional(Cursor& in) {
  const Span start = in.next().span;
  Expr condition = parse_expr(in);
  in.expect("then", "as a value, `if` is written `if condition then a else b`");
  Expr if_true = parse_expr(in);
  in.expect("else", "as a value, `if` needs both branches");
  Expr if_false = parse_expr(in);
  return node(Kind::conditional, in.since(start), "", std::move(condition), std::move(if_true),
              std::move(if_false));
}

Expr parse_primary(Cursor& in) {
  const Token& token = in.peek();
  switch (token.kind) {
    case Token::Kind::integer:
    case Token::Kind::real:
    case Token::Kind::imaginary:
      return parse_number(in);
    case Token::Kind::string:
      return parse_string(in);
    case Token::Kind::name: {
      const Name name = in.expect_qualified_name("a name");
      return node(Kind::name, name.span, name.text);
    }
    default:
      break;
  }
  if (in.at("(")) return parse_parentheses(in);
  if (in.at("[")) return parse_bracket(in);
  if (in.at("if")) return parse_conditional(in);
  if (in.at("fn") && in.peek(1).kind == Token::Kind::symbol) return parse_unnamed_function(in);
  if (in.accept("?")) return node(Kind::unknown_size, token.span, "");
  if (in.accept("true") || in.accept("false"))
    return {.kind = Kind::boolean, .span = token.span, .integer = token.text == "true"};
  in.unexpected("a value");
}

Expr parse_direction(Cursor& in) {
  const Span start = in.peek().span;
  if (!in.accept("-")) return parse_primary(in);
  Expr direction = parse_primary(in);
  return operation(negate, in.since(start), std::move(direction));
}

Expr parse_postfix(Cursor& in) {
  const Span start = in.peek().span;
  Expr expr = parse_primary(in);
  while (in.continues_line()) {
    if (in.accept("(")) {
      std::vector<Expr> operands;
      operands.push_back(std::move(expr));
      in.list_until(")", [&] { operands.push_back(parse_argument(in)); });
      expr = make_expr(Kind::call, in.since(start), "", std::move(operands));
    } else if (in.at("[")) {
      Expr bracket = parse_bracket(in);
      expr = node(Kind::subscript, in.since(start), "", std::move(expr), std::move(bracket));
    } else if (in.accept(".")) {
      const std::string field = in.peek().kind == Token::Kind::integer
                                    ? std::string(in.next().text)
                                    : in.expect_name("the name or number of a field").text;
      expr = node(Kind::field, in.since(start), field, std::move(expr));
    } else if (in.accept("@")) {
      Expr direction = parse_direction(in);
      expr = operation(shift, in.since(start), std::move(expr), std::move(direction));
    } else {
      break;
    }
  }
  return expr;
}

Expr parse_above(Cursor& in, int floor);

Expr parse_prefix(Cursor& in) {
  const Token& first = in.peek();
  if (in.accept("-") || in.accept("not")) {
    const Operator op = first.text == "-" ? negate : logical_not;
    Expr operand = parse_above(in, op == negate ? kNegate : kNot);
    return operation(op, in.since(first.span), std::move(operand));
  }
  const bool exclusive = in.at("exclusive") && in.peek(1).text == "scan";
  const Token& after = in.peek(1 + exclusive);
  if ((exclusive || in.at("scan")) && after.kind == Token::Kind::name && !after.starts_line) {
    in.accept("exclusive");
    in.next();
    Expr use = parse_postfix(in);
    return node(exclusive ? Kind::exclusive_scan : Kind::scan, in.since(first.span), "",
                std::move(use));
  }
  return parse_postfix(in);
}

/// Takes operators that bind more tightly than `floor`.
Expr parse_above(Cursor& in, int floor) {
  Nesting nesting(in);
  const Span start = in.peek().span;
  Expr left = parse_prefix(in);
  for (Binary next, last{}; (next = binary_ahead(in)).precedence > floor; last = next) {
    const Span place = in.next().span;
    if (next.precedence == kCompare && last.precedence == kCompare)
      fail("chained-comparison", "comparisons cannot be chained", place, "write `a < b and b < c`");
    const bool groups_right = next.precedence == kPower || next.precedence == kEdge;
    Expr right = parse_above(in, next.precedence - groups_right);
    left = operation(next.op, in.since(start), std::move(left), std::move(right));
  }
  return left;
}

Expr parse_clause(Cursor& in) {
  const Token& word = in.next();
  Expr value = parse_expr(in);
  return node(word.text == "where" ? Kind::mask : Kind::key, in.since(word.span), "",
              std::move(value));
}

}  // namespace

std::string_view spelling_of(Operator op) {
  return std::ranges::find(kBinaries, op, &Binary::op)->spelling;
}

Expr make_expr(Kind kind, Span span, std::string text, std::vector<Expr> operands) {
  Expr expr{kind, span, std::move(text), std::move(operands)};
  for (const Expr& operand : expr.operands) expr.height = std::max(expr.height, operand.height + 1);
  if (expr.height > kMaxHeight)
    fail("too-deep", "this expression is too long", span, "name some of its parts with `let`");
  return expr;
}

Expr parse_expr(Cursor& in) { return parse_above(in, kNone); }

Expr parse_operand(Cursor& in) { return parse_above(in, kPower); }

Expr parse_masked(Cursor& in) {
  Expr region = parse_expr(in);
  if (!in.at("where")) return region;
  Expr clause = parse_clause(in);
  const Span span = in.since(region.span);
  return node(Kind::bracket, span, "", std::move(region), std::move(clause));
}

Expr parse_argument(Cursor& in) {
  if (in.peek().kind != Token::Kind::name || in.peek(1).text != "=") return parse_masked(in);
  const Name name = in.expect_name("a name");
  in.next();
  Expr value = parse_masked(in);
  return node(Kind::named, in.since(name.span), name.text, std::move(value));
}

Expr parse_bracket(Cursor& in) {
  Nesting nesting(in, Nesting::Newlines::are_spaces);
  const Span start = in.peek().span;
  in.expect("[");
  std::vector<Expr> items;
  do {
    items.push_back(parse_expr(in));
  } while (in.accept(",") && !in.at("]"));
  Kind kind = Kind::bracket;
  if (items.size() == 1 && in.accept(";")) {
    kind = Kind::fill;
    items.push_back(parse_expr(in));
  }
  while (kind == Kind::bracket && (in.at("where") || in.at("per"))) {
    items.push_back(parse_clause(in));
    if (in.at(","))
      in.unexpected("`]`",
                    "`where` and `per` come after all the regions, and several keys go in a tuple");
  }
  if (!in.accept("]")) in.unexpected("`,` or `]`");
  return make_expr(kind, in.since(start), "", std::move(items));
}

Expr parse_pattern(Cursor& in) {
  const Span start = in.peek().span;
  if (!in.accept("(")) return parse_name(in, "a name");
  std::vector<Expr> parts;
  in.list_until(")", [&] { parts.push_back(parse_pattern(in)); });
  return make_expr(Kind::tuple, in.since(start), "", std::move(parts));
}

}  // namespace tessel::syntax
