// The parts of the recursive-descent parser. Each takes its construct or throws a SyntaxError.
#pragma once

#include "front/syntax/cursor.h"

namespace tessel::syntax {

// literals.cpp
Expr parse_number(Cursor& in);
Expr parse_string(Cursor& in);
/// A string without holes.
Name parse_plain_string(Cursor& in);

// expressions.cpp
Expr make_expr(Expr::Kind kind, Span span, std::string text, std::vector<Expr> operands);
Expr parse_expr(Cursor& in);
/// An expression and perhaps `where condition`, which makes it a bracket.
Expr parse_masked(Cursor& in);
/// An expression with no operator outside its brackets.
Expr parse_operand(Cursor& in);
/// An expression, perhaps after `name =`.
Expr parse_argument(Cursor& in);
Expr parse_bracket(Cursor& in);
Expr parse_pattern(Cursor& in);

// types.cpp
TypeExpr parse_type(Cursor& in);
/// { a, b: type; c: type }
TypeExpr parse_fields(Cursor& in);

// statements.cpp
Block parse_block(Cursor& in, std::vector<Diagnostic>& diagnostics);

// declarations.cpp
Expr parse_unnamed_function(Cursor& in);
/// If a declaration is next, adds it (one statement for each name) to `block` and returns true.
bool parse_declaration(Cursor& in, Block& block, std::vector<Diagnostic>& diagnostics);

}  // namespace tessel::syntax
