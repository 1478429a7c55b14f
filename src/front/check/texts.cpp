#include "front/check/texts.h"

#include "front/check/builtins.h"
#include "front/check/conversions.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"

namespace tessel::check {
namespace {

const Type kString{Type::Kind::string};

tree::Text text_argument(const BuiltinCall& call, std::size_t i) {
  const Syntax& written = call.arguments[i];
  if (written.kind == Syntax::Kind::string) return check_text(call.context, written);
  return {{"", coerce(call.context, check_value(call.context, written), kString,
                      fmt::format("an argument of `{}`", call.name))}};
}

BuiltinRule asking(TextVerb verb, const Type& result) {
  return {1, 1, [=](const BuiltinCall& call) {
            return ask(call.context, verb, text_argument(call, 0), result, call.span);
          }};
}

Entity split(const BuiltinCall& call) {
  const tree::Text whole = text_argument(call, 0);
  tree::Text text = call.arguments.size() == 2 ? text_argument(call, 1) : tree::Text();
  text.push_back({std::string(1, '\0')});
  text.insert(text.end(), whole.begin(), whole.end());
  return ask(call.context, TextVerb::split, std::move(text), Type::strings(), call.span);
}

}  // namespace

Expr ask(Context& context, TextVerb verb, tree::Text text, const Type& result, Span span) {
  for (const tree::TextPiece& piece : text)
    if (piece.value && find_free_index(context, *piece.value))
      throw Mistake("not-uniform", span, "strings cannot be made or listed for each element")
          .help("use a `for` loop outside the prefix");
  const VariableId variable = new_variable(context, {"", span}, result, Origin::constant);
  emit(context, tree::Ask{variable, verb, std::move(text)}, span);
  return with_span(read_variable(context, variable), span);
}

bool holds_strings(const Type& type) {
  return type == Type::strings() || (type.kind == Type::Kind::small && type.fields[0] == kString);
}

Expr count_of_strings(Context& context, Expr strings) {
  if (strings.type != Type::strings()) return integer(strings.type.length);
  const Span span = strings.span;
  return ask(context, TextVerb::count, {{"", std::move(strings)}}, Type::integer(), span);
}

Expr item_of_strings(Context& context, Expr strings, Expr position) {
  if (strings.type != Type::strings())
    return subscript_small(context, std::move(strings), std::move(position));
  const Span span = position.span;
  return ask(context, TextVerb::item, {{"", std::move(position)}, {" ", std::move(strings)}},
             kString, span);
}

void refuse_list(const Expr& value, std::string_view use) {
  if (value.type == Type::strings())
    throw Mistake("type-mismatch", value.span, "a list of strings cannot {}", use)
        .help("take its strings one at a time: `names[0]`, or `for name in names { ... }`");
}

void add_text_builtins(BuiltinRules& rules) {
  rules["exists"] = asking(TextVerb::exists, Type::boolean());
  rules["glob"] = asking(TextVerb::glob, Type::strings());
  rules["lines"] = asking(TextVerb::lines, Type::strings());
  rules["split"] = {1, 2, split};
}

}  // namespace tessel::check
