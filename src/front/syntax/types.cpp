// Parses types.
#include "front/syntax/grammar.h"

namespace tessel::syntax {
namespace {

using Kind = TypeExpr::Kind;

constexpr std::size_t kMaxSmallDimensions = 8;

/// a, b: type
void parse_field_group(Cursor& in, TypeExpr& record) {
  do {
    record.field_names.push_back(in.expect_name("the name of a field"));
  } while (in.accept(","));
  in.expect(":", "a field needs a type, as in `total: f64`");
  const TypeExpr type = parse_type(in);
  record.parts.resize(record.field_names.size(), type);
}

TypeExpr parse_tuple(Cursor& in) {
  TypeExpr tuple{Kind::tuple};
  const bool named = in.peek(1).text == ":";
  in.list_until(")", [&] {
    if (named) {
      tuple.field_names.push_back(in.expect_name("the name of a field"));
      in.expect(":");
    }
    tuple.parts.push_back(parse_type(in));
  });
  return tuple;
}

/// `f64[3][4]` and `f64[3, 4]` are both three rows of four.
TypeExpr parse_lengths(Cursor& in, TypeExpr type) {
  std::vector<Expr> lengths;
  while (in.accept_on_line("[")) in.list_until("]", [&] { lengths.push_back(parse_expr(in)); });
  const Span span = in.since(type.span);
  if (lengths.size() > kMaxSmallDimensions)
    fail("too-deep", "this small array has too many dimensions", span);
  for (; !lengths.empty(); lengths.pop_back())
    type = {.kind = Kind::small, .span = span, .parts = {type}, .extent = lengths.back()};
  return type;
}

/// A reduction's name may have types and parameters after it: top_k<f32>(3)
TypeExpr parse_named(Cursor& in) {
  TypeExpr type{.name = in.expect_qualified_name("a type").text};
  if (in.accept_on_line("<")) {
    do type.parts.push_back(parse_type(in));
    while (in.accept(","));
    in.expect(">");
  }
  const Span start = in.peek().span;
  if (in.accept_on_line("(")) {
    std::vector<Expr> parameters;
    in.list_until(")", [&] { parameters.push_back(parse_argument(in)); });
    type.extent = make_expr(Expr::Kind::tuple, in.since(start), "", std::move(parameters));
  }
  return type;
}

Storage parse_storage(Cursor& in) {
  if (in.accept_on_line("sparse")) return Storage::sparse;
  return in.accept_on_line("dense") ? Storage::dense : Storage::automatic;
}

TypeExpr parse_array(Cursor& in) {
  TypeExpr array{Kind::array, in.peek().span};
  array.storage = parse_storage(in);
  array.extent = parse_bracket(in);
  if (!in.continues_line()) in.unexpected("the type of the elements", "as in `[Grid] f64`");
  array.parts.push_back(parse_type(in));
  if (array.storage == Storage::automatic) array.storage = parse_storage(in);
  if (in.accept_on_line("border")) array.border = parse_expr(in);
  array.span = in.since(array.span);
  return array;
}

}  // namespace

TypeExpr parse_type(Cursor& in) {
  Cursor::Nesting nesting(in);
  const Span start = in.peek().span;
  if (in.at("[") || in.at("sparse") || in.at("dense")) return parse_array(in);
  if (in.accept("fn")) return {Kind::function, start};
  if (in.accept("region")) return {Kind::region, start};
  if (in.accept("wide")) {
    TypeExpr narrow = parse_type(in);
    return {.kind = Kind::wide, .span = in.since(start), .parts = {std::move(narrow)}};
  }
  TypeExpr type = in.accept("(") ? parse_tuple(in) : parse_named(in);
  type.span = in.since(start);
  return parse_lengths(in, std::move(type));
}

TypeExpr parse_fields(Cursor& in) {
  TypeExpr record{Kind::tuple, in.peek().span};
  in.expect("{");
  do {
    parse_field_group(in, record);
    if (!in.accept(",") && !in.accept(";") && !in.at("}") && !in.peek().starts_line)
      in.unexpected("`,` or `}`");
  } while (!in.accept("}"));
  record.span = in.since(record.span);
  return record;
}

}  // namespace tessel::syntax
