// Parses declarations: variables, functions, reductions, records and imports.
#include <fmt/format.h>

#include <span>
#include <utility>

#include "front/syntax/grammar.h"

namespace tessel::syntax {
namespace {

using Kind = Declare::Kind;

/// a, b: type = value. Names without a type or a value share those that follow.
void parse_variable_group(Cursor& in, Kind kind, Block& block) {
  std::vector<Expr> patterns;
  do {
    patterns.push_back(parse_pattern(in));
  } while (in.accept(","));
  Declare declare{kind};
  if (in.accept(":")) declare.type = parse_type(in);
  if (kind == Kind::input && !declare.type) in.unexpected("`:`", "as in `input t: [Rays] f64`");
  const bool needs_value = !declare.type || kind == Kind::let;
  if (kind == Kind::input ? in.accept_on_line("from") : in.accept("="))
    declare.value = parse_masked(in);
  else if (needs_value)
    in.unexpected(kind == Kind::var || kind == Kind::param || kind == Kind::tunable
                      ? "`: type` or `= value`"
                      : "`=`");
  if (!declare.type && patterns.size() > 1)
    fail("syntax", "several names cannot share one value", in.since(patterns[0].span),
         "to take a tuple apart, put the names in parentheses: `let (a, b) = pair`");
  for (const Expr& pattern : patterns)
    if (pattern.kind != Expr::Kind::name && kind != Kind::let && kind != Kind::var)
      fail("syntax", "expected a name, but found a tuple", pattern.span);
  if (kind != Kind::input) {  // Each input has a file, or a dataset, of its own.
    declare.sharers.assign(patterns.begin() + 1, patterns.end());
    patterns.resize(1);
  }
  for (Expr& pattern : patterns) {
    const Span span = in.since(pattern.span);
    declare.pattern = std::move(pattern);
    block.push_back({declare, span});
  }
}

std::vector<Name> parse_generics(Cursor& in, std::map<std::size_t, Expr>* defaults = nullptr) {
  std::vector<Name> names;
  if (!in.accept("<")) return names;
  in.list_until(">", [&] {
    names.push_back(in.expect_name("a name"));
    if (defaults && in.accept("=")) (*defaults)[names.size() - 1] = parse_operand(in);
  });
  return names;
}

std::vector<Parameter> parse_parameters(Cursor& in) {
  std::vector<Parameter> parameters;
  const bool needs_types = in.at_top_level();
  in.expect("(");
  in.list_until(")", [&] {
    const std::size_t first = parameters.size();
    do {
      const bool inout = in.peek(1).kind == Token::Kind::name && in.accept("inout");
      parameters.push_back({.name = in.expect_name("the name of a parameter"), .inout = inout});
    } while (in.accept(","));
    if (in.at(")") && !needs_types) {
      for (Parameter& parameter : std::span(parameters).subspan(first))
        parameter.type = {TypeExpr::Kind::inferred, parameter.name.span};
      return;
    }
    in.expect(":", "a parameter needs a type, as in `x: f64`");
    const bool inout = in.accept("inout");
    const TypeExpr type = parse_type(in);
    for (std::size_t i = first; i < parameters.size(); ++i) {
      parameters[i].type = type;
      parameters[i].inout |= inout;
    }
    if (in.accept("=")) parameters.back().default_value = parse_expr(in);
  });
  return parameters;
}

/// `{ statements }`, or `= value`.
Block parse_body(Cursor& in, std::vector<Diagnostic>& diagnostics) {
  if (in.at("{")) return parse_block(in, diagnostics);
  if (!in.accept("=")) in.unexpected("`{` or `=`");
  const Expr value = parse_expr(in);
  return {{Return{value}, value.span}};
}

Function parse_signature(Cursor& in) {
  Function function{in.expect_name("the function's name")};
  function.generics = parse_generics(in, &function.default_regions);
  function.parameters = parse_parameters(in);
  if (in.accept("->")) function.result = parse_type(in);
  return function;
}

Function parse_extern(Cursor& in) {
  Function function = parse_signature(in);
  in.expect("from", "name the shared library, as in `from \"libm.so.6\"`");
  function.library = parse_plain_string(in);
  return function;
}

void parse_step(Cursor& in, Reduction& reduction, std::vector<Diagnostic>& diagnostics) {
  auto* step = in.at("identity")         ? &reduction.identity
               : in.at("accumulate")     ? &reduction.accumulate
               : in.at("accumulate_run") ? &reduction.accumulate_run
               : in.at("combine")        ? &reduction.combine
               : in.at("finalize")       ? &reduction.finalize
                                         : nullptr;
  if (!step && !in.at("state"))
    in.unexpected(
        "a step of the reduction",
        "they are `state`, `identity`, `accumulate`, `accumulate_run`, `combine` and `finalize`");
  const Name name = in.expect_name("a step");
  if (step ? step->has_value() : reduction.state.has_value())
    fail("repeated-step", fmt::format("`{}` already has its `{}`", reduction.name.text, name.text),
         name.span, "remove one of them");
  if (!step) {
    reduction.state = parse_fields(in);
    return;
  }
  *step = Reduction::Step{name};
  if (step == &reduction.combine || step == &reduction.accumulate_run) {
    in.expect("(", "write `combine(right)` or `accumulate_run(length)`");
    (*step)->argument = in.expect_name("a name");
    in.expect(")");
  }
  (*step)->body = parse_body(in, diagnostics);
}

Reduction parse_reduction(Cursor& in, std::vector<Diagnostic>& diagnostics) {
  Reduction reduction{in.expect_name("the reduction's name"), parse_generics(in)};
  reduction.inputs = parse_parameters(in);
  if (in.at("(")) reduction.parameters = std::exchange(reduction.inputs, parse_parameters(in));
  reduction.approximate = in.accept("approximate");
  reduction.commutative = in.accept("commutative");
  if (!reduction.commutative) in.accept("noncommutative");
  if (!reduction.approximate) reduction.approximate = in.accept("approximate");
  if (!in.accept("{")) in.unexpected("`commutative`, `noncommutative`, `approximate` or `{`");
  while (!in.accept("}"))
    if (!in.accept(";")) parse_step(in, reduction, diagnostics);
  return reduction;
}

Import parse_import(Cursor& in) {
  const bool is_path = in.peek().kind == Token::Kind::string;
  Import node{
      is_path ? parse_plain_string(in) : in.expect_name("a library's name, or a path in quotes"),
      is_path};
  if (in.accept_on_line("as")) node.alias = in.expect_name("a name for what is imported");
  return node;
}

/// Takes `word` if it begins a declaration, rather than being a variable of that name.
bool accept_opener(Cursor& in, std::string_view word) {
  const Token& after = in.peek(1);
  return after.kind != Token::Kind::symbol && !after.starts_line && in.accept(word);
}

std::optional<Kind> accept_variable_opener(Cursor& in) {
  if (in.accept("let")) return Kind::let;
  if (in.accept("var")) return Kind::var;
  if (accept_opener(in, "param")) return Kind::param;
  if (accept_opener(in, "tunable")) return Kind::tunable;
  if (accept_opener(in, "input")) return Kind::input;
  if (accept_opener(in, "region")) return Kind::region;
  if (accept_opener(in, "direction")) return Kind::direction;
  return std::nullopt;
}

}  // namespace

Expr parse_unnamed_function(Cursor& in) {
  const Span start = in.next().span;
  Function function{{"", start}, parse_generics(in), parse_parameters(in)};
  std::vector<std::string> names;
  for (const Parameter& parameter : function.parameters) names.push_back(parameter.name.text);
  function.name.text = fmt::format("fn({})", fmt::join(names, ", "));  // As messages call it.
  if (in.accept("->")) function.result = parse_type(in);
  using enum Cursor::Nesting::Newlines;
  const Cursor::Nesting nesting(in, in.at("{") ? end_statements : as_outside);
  std::vector<Diagnostic> diagnostics;
  function.body = parse_body(in, diagnostics);
  if (!diagnostics.empty()) throw SyntaxError{std::move(diagnostics[0])};
  return {.kind = Expr::Kind::function,
          .span = in.since(start),
          .function = std::make_shared<const Function>(std::move(function))};
}

bool parse_declaration(Cursor& in, Block& block, std::vector<Diagnostic>& diagnostics) {
  const Span start = in.peek().span;
  auto add = [&](auto node) { block.push_back({std::move(node), in.since(start)}); };
  if (const auto kind = accept_variable_opener(in)) {
    do {
      parse_variable_group(in, *kind, block);
    } while (in.accept(","));
  } else if (in.accept("fn")) {
    Function function = parse_signature(in);
    function.body = parse_body(in, diagnostics);
    add(std::move(function));
  } else if (accept_opener(in, "extern")) {
    in.expect("fn");
    add(parse_extern(in));
  } else if (accept_opener(in, "reduction")) {
    add(parse_reduction(in, diagnostics));
  } else if (accept_opener(in, "record")) {
    add(Record{in.expect_name("the record's name"), parse_fields(in)});
  } else if (accept_opener(in, "import")) {
    add(parse_import(in));
  } else if (accept_opener(in, "flush")) {
    in.expect("subnormals");
    add(FlushSubnormals{});
  } else {
    return false;
  }
  return true;
}

}  // namespace tessel::syntax
