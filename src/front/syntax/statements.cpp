// Parses statements and whole files, and carries on after a mistake.
#include <algorithm>

#include "front/syntax/grammar.h"
#include "front/syntax/parse.h"

namespace tessel::syntax {
namespace {

using Diagnostics = std::vector<Diagnostic>;

constexpr std::size_t kMaxDiagnostics = 20;

void parse_statement(Cursor& in, Block& block, Diagnostics& diagnostics);

bool at_statement_end(const Cursor& in) { return !in.continues_line() || in.at(";") || in.at("}"); }

If parse_if(Cursor& in, Diagnostics& diagnostics) {
  If statement{parse_expr(in), parse_block(in, diagnostics)};
  if (!in.accept("else")) return statement;
  if (in.at("if"))
    parse_statement(in, statement.otherwise, diagnostics);
  else
    statement.otherwise = parse_block(in, diagnostics);
  return statement;
}

Loop parse_loop(Cursor& in, Diagnostics& diagnostics) {
  Loop loop{.iterate = in.accept("iterate")};
  if (loop.iterate ? !in.at("while") && !in.at("{") : in.accept("for")) {
    const Name name = in.expect_name("the name of a counter");
    in.expect("in", "as in `for k in 0..n`");
    const bool reverse = in.accept("reverse");
    loop.counter = {name, parse_expr(in), reverse};
  }
  if (in.accept("while")) loop.condition = parse_expr(in);
  loop.body = parse_block(in, diagnostics);
  return loop;
}

Loop parse_each(Cursor& in, Diagnostics& diagnostics) {
  const Name name = in.expect_name("the name of the members' index");
  in.expect("in", "as in `each s in Shots`");
  Loop loop{.iterate = true, .counter = {{name, parse_expr(in)}}, .each = true};
  if (in.accept("on")) {
    loop.tiles = parse_expr(in);
    if (!in.accept("tile")) in.expect("tiles", "as in `each s in Shots on 8 tiles`");
  }
  loop.body = parse_block(in, diagnostics);
  return loop;
}

Prefixed parse_prefixed(Cursor& in, Diagnostics& diagnostics) {
  Prefixed statement{parse_bracket(in)};
  if (in.at("{"))
    statement.body = parse_block(in, diagnostics);
  else
    parse_statement(in, statement.body, diagnostics);
  return statement;
}

/// A tuple cannot hold text, so in `print("n is", n)` the parentheses can only be a habit.
bool is_argument_list(const Expr& expr) {
  return expr.kind == Expr::Kind::tuple &&
         std::ranges::count(expr.operands, Expr::Kind::string, &Expr::kind) > 0;
}

Print parse_print(Cursor& in) {
  Print print;
  if (at_statement_end(in)) return print;
  do {
    print.values.push_back(parse_expr(in));
  } while (in.accept(","));
  if (print.values.size() == 1 && is_argument_list(print.values[0]))
    return {std::move(print.values[0].operands)};
  return print;
}

Assert parse_assert(Cursor& in) {
  Assert statement{parse_expr(in)};
  if (const Expr& list = statement.condition; is_argument_list(list) && list.operands.size() == 2)
    return {list.operands[0], list.operands[1]};
  if (in.accept(",")) statement.message = parse_expr(in);
  return statement;
}

void parse_outputs(Cursor& in, Block& block) {
  do {
    const Name name = in.expect_name("the output's name");
    Expr value = in.accept("=") ? parse_expr(in) : Expr{Expr::Kind::name, name.span, name.text};
    if (in.at("to") && !in.peek().starts_line)
      in.unexpected("the end of the statement",
                    "to choose the file, use `write a to \"a.h5\"`, or run with `--bind a=a.h5`");
    block.push_back({Output{name, std::move(value)}, in.since(name.span)});
  } while (in.accept(","));
}

/// `write` can also be a name. So in `write (a + b) / 2 to path`, only the `to` tells.
bool writes_formula(const Cursor& in) {
  if (!in.at("write") || (in.peek(1).text != "-" && in.peek(1).text != "(")) return false;
  int depth = 0;
  for (std::size_t ahead = 1; in.peek(ahead).kind != Token::Kind::end; ++ahead) {
    const Token& token = in.peek(ahead);
    if (depth == 0 && (token.starts_line || token.text == ";" || token.text == "}")) return false;
    if (depth == 0 && token.text == "to") return true;
    depth += int(token.text == "(") - int(token.text == ")");
  }
  return false;
}

Transfer parse_transfer(Cursor& in) {
  Transfer transfer{in.next().text == "write", parse_expr(in)};
  in.expect(transfer.write ? "to" : "from");
  transfer.path = parse_expr(in);
  return transfer;
}

decltype(Stmt::node) parse_assignment_or_call(Cursor& in) {
  Expr target = parse_expr(in);
  if (in.accept("=")) return Assign{std::move(target), std::nullopt, parse_expr(in)};
  for (const Operator op : {Operator::add, Operator::subtract, Operator::multiply, Operator::divide,
                            Operator::remainder})
    if (in.accept(std::string(spelling_of(op)) + "="))
      return Assign{std::move(target), op, parse_expr(in)};
  if (target.kind == Expr::Kind::call) return Evaluate{std::move(target)};
  if (!at_statement_end(in)) in.unexpected("`=`");
  fail("unused-value", "this value is computed and never used", target.span,
       "assign it, name it with `let`, or `print` it");
}

void parse_statement(Cursor& in, Block& block, Diagnostics& diagnostics) {
  Cursor::Nesting nesting(in);
  if (parse_declaration(in, block, diagnostics)) return;
  const Span start = in.peek().span;
  auto add = [&](auto node) { block.push_back({std::move(node), in.since(start)}); };
  const bool before_word = in.peek(1).kind != Token::Kind::symbol;
  if (in.at("[")) return add(parse_prefixed(in, diagnostics));
  if (in.accept("if")) return add(parse_if(in, diagnostics));
  if (in.at("for") || in.at("while") || in.at("iterate")) return add(parse_loop(in, diagnostics));
  if (before_word && in.accept("each")) return add(parse_each(in, diagnostics));
  if (in.accept("break")) return add(Break{});
  if (in.accept("continue")) return add(Continue{});
  if (in.accept("return")) return add(at_statement_end(in) ? Return{} : Return{parse_expr(in)});
  if (in.accept("print")) return add(parse_print(in));
  if (in.accept("assert")) return add(parse_assert(in));
  if (before_word && in.accept("output")) return parse_outputs(in, block);
  if ((before_word && (in.at("read") || in.at("write"))) || writes_formula(in))
    return add(parse_transfer(in));
  add(parse_assignment_or_call(in));
}

/// Parses one statement, or reports it and moves on to the next.
void parse_or_skip(Cursor& in, Block& block, Diagnostics& diagnostics) {
  const std::size_t start = in.position();
  try {
    if (in.accept(";")) return;
    parse_statement(in, block, diagnostics);
    if (!at_statement_end(in)) in.unexpected("the end of the statement");
  } catch (SyntaxError& error) {
    const Span span = error.diagnostic.labels[0].span;
    const bool repeated = !diagnostics.empty() && diagnostics.back().labels[0].span == span;
    if (!repeated && diagnostics.size() < kMaxDiagnostics)
      diagnostics.push_back(std::move(error.diagnostic));
    in.skip_statement(start);
  }
}

}  // namespace

Block parse_block(Cursor& in, Diagnostics& diagnostics) {
  const Span open = in.peek().span;
  in.expect("{", in.at("=") ? "to compare, write `==`" : "a body goes in braces");
  Block block;
  while (!in.accept("}")) {
    if (in.at_end())
      fail("unclosed-brace", "this brace is never closed", open, "add the missing `}`");
    parse_or_skip(in, block, diagnostics);
  }
  return block;
}

bool returns_value(const Block& block) {
  return std::ranges::any_of(block, [](const Stmt& statement) {
    return std::visit(
        []<class Node>(const Node& node) {
          if constexpr (std::is_same_v<Node, Return>) return node.value.has_value();
          if constexpr (std::is_same_v<Node, If>)
            return returns_value(node.then) || returns_value(node.otherwise);
          if constexpr (!std::is_same_v<Node, Function> && requires { node.body; })
            return returns_value(node.body);
          return false;
        },
        statement.node);
  });
}

Block parse(const Sources& sources, FileId file, Diagnostics& diagnostics, const Words& imported) {
  const std::string& text = sources[file].text;
  Cursor in(text, {file, 0, std::uint32_t(text.size())}, Comments::allowed, 0, imported);
  Block block;
  while (!in.at_end()) parse_or_skip(in, block, diagnostics);
  return block;
}

}  // namespace tessel::syntax
