#include "front/check/expressions.h"

#include <algorithm>
#include <charconv>

#include "base/kernel/scalar.h"
#include "base/types/values.h"
#include "front/check/ambiguous_tuples.h"
#include "front/check/arrays.h"
#include "front/check/calls.h"
#include "front/check/captures.h"
#include "front/check/conversions.h"
#include "front/check/domains.h"
#include "front/check/early_reads.h"
#include "front/check/excerpts.h"
#include "front/check/facts.h"
#include "front/check/groups.h"
#include "front/check/implicit_index.h"
#include "front/check/kept_states.h"
#include "front/check/names.h"
#include "front/check/operators.h"
#include "front/check/reduction_uses.h"
#include "front/check/regions.h"
#include "front/check/shared_tuples.h"
#include "front/check/slices.h"
#include "front/check/texts.h"
#include "front/check/types.h"

namespace tessel::check {
namespace {

using Kind = Syntax::Kind;

Expr check_string(Context& context, const Syntax& string) {
  std::string text;
  for (const Syntax& piece : string.operands) {
    if (piece.kind == Kind::hole)
      return ask(context, TextVerb::keep, check_text(context, string), {Type::Kind::string},
                 string.span);
    text += piece.text;
  }
  if (text.size() >= Type::kStringBytes)
    throw Mistake("value-too-large", string.span, "a `string` holds at most {} bytes",
                  Type::kStringBytes - 1);
  Expr literal{.type = {Type::Kind::string}, .value = Bytes(Type::kStringBytes)};
  std::memcpy(literal.value.data(), text.data(), text.size());
  return literal;
}

Entity check_name(Context& context, const Syntax& name) {
  const Symbol& symbol = look_up(context, name_of(name), NameKind::anything);
  if (const Expr* value = std::get_if<Expr>(&symbol.entity))
    spend(context, node_count(*value), name.span);
  if (symbol.role == Symbol::Role::hides_index)
    throw Mistake("duplicate-name", name.span,
                  "`index` could be the element's index, or the reduction's own")
        .see(symbol.span, "declared here")
        .help("rename this, as to `place`; `finalize` can call it `index` in the result");
  note_name(context, symbol, name.span);
  if (const Region* region = std::get_if<Region>(&symbol.entity))
    spend(context, node_count(region->box), name.span);
  return symbol.entity;
}

Expr check_tuple(Context& context, const Syntax& written) {
  std::vector<Expr> fields;
  std::vector<std::string> names = field_names_of(written);
  for (const Syntax& field : written.operands)
    fields.push_back(check_value(context, names.empty() ? field : field.operands[0]));
  Expr tuple = tuple_of(std::move(fields));
  tuple.type.field_names = std::move(names);
  require_storable(context, tuple.type, written.span);
  return tuple;
}

/// In code over a generic region, `x.0` is a part of each element if there is one, as for one
/// array.
bool names_part_of_element(const Context& context, const Group& group, const std::string& name) {
  const ArrayExpr& first = group.fields->front();
  return group.shape.is_generic && !std::holds_alternative<Region>(first.entity) &&
         find_part(top_shape_of(element_type(context, first)), name);
}

/// `shape(x).1` takes no more of a group than `shape(x, 1)` does.
void note_measured_dimension(Context& context, const Syntax& call, std::size_t dimension) {
  if (call.kind != Kind::call || call.operands.size() != 2 ||
      !is_builtin(context, call.operands[0], NameKind::callable))
    return;
  const Symbol* symbol = find_symbol(context, name_of(call.operands[1]), NameKind::anything);
  if (const Group* group = symbol ? std::get_if<Group>(&symbol->entity) : nullptr)
    if (const auto region = region_of(context, group->fields->front());
        region && int(dimension) < region->rank())
      take_only_dimension(context, call.operands[1], region->name(int(dimension)));
}

Entity check_field(Context& context, const Syntax& written) {
  Entity whole = check_entity(context, written.operands[0]);
  if (const Group* group = std::get_if<Group>(&whole);
      group && !names_part_of_element(context, *group, written.text))
    return member_of(context, *group, written);
  Expr tuple = value_of(context, std::move(whole), written.operands[0].span);
  refuse_part_of_formula(context, written.operands[0], written.text, written.span);
  refuse_state(tuple, "be taken apart");
  const auto& names = tuple.type.field_names;
  const std::size_t count = tuple.type.kind == Type::Kind::tuple ? tuple.type.fields.size() : 0;
  std::size_t field =
      names.empty() ? count : std::ranges::find(names, written.text) - names.begin();
  std::from_chars(written.text.data(), written.text.data() + written.text.size(), field);
  if (field < count) {
    note_measured_dimension(context, written.operands[0], field);
    return field_of(std::move(tuple), field);
  }
  const std::string listing =
      !names.empty() ? fmt::format("its fields are `{}`", fmt::join(names, "`, `"))
      : count > 0    ? fmt::format("its fields are numbered from 0 to {}", count - 1)
      : written.text == "shape" || written.text == "size"
          ? fmt::format("write `{}(a)`", written.text)
      : written.text == "T" ? std::string(kHowToTranspose)
                            : "only tuples and records have fields";
  const bool is_array =
      tuple.op == Op::element && count == 0 && written.operands[0].kind == Syntax::Kind::name;
  throw Mistake("unknown-field", written.span, "{} has no field `{}`",
                is_array ? "an array" : a_value_of(tuple.type), written.text)
      .help(suggest(written.text, names, listing));
}

Expr subscript_value(Context& context, Expr value, Expr subscript) {
  if (value.type == Type::strings())
    return item_of_strings(context, std::move(value), std::move(subscript));
  if (value.type.kind == Type::Kind::small)
    return subscript_small(context, std::move(value), std::move(subscript));
  if (value.type.kind != Type::Kind::tuple)
    throw Mistake("subscript-count", subscript.span, "{} takes no subscript",
                  a_value_of(value.type));
  refuse_state(value, "be taken apart");
  const auto field = integer_literal(subscript);
  if (!field || std::uint64_t(*field) >= value.type.fields.size())
    throw Mistake("unknown-field", subscript.span,
                  "a tuple's subscript must be a number from 0 to {}", value.type.fields.size() - 1)
        .help("to choose while the program runs, use a small array: `[a, b, c]`");
  return field_of(std::move(value), *field);
}

Expr check_subscript(Context& context, const Syntax& written) {
  const Syntax& bracket = written.operands[1];
  Entity base = check_entity(context, written.operands[0]);
  const bool is_group = std::holds_alternative<Group>(base);
  base = one_field(context, std::move(base), written.operands[0].span);
  if (std::holds_alternative<ReductionName>(base))
    throw Mistake("argument-count", written.span, "this reduction has no input")
        .help("as in `sum[Grid](x)`");
  if (bracket.kind == Kind::fill)
    throw Mistake("subscript-count", bracket.span, "subscripts are separated by commas");
  const ArrayView* array = std::get_if<ArrayView>(&base);
  if (!array) base = value_of(context, std::move(base), written.operands[0].span);
  std::vector<Expr> subscripts = check_subscripts(context, bracket);
  if (array) require_subscript_count(context, *array, subscripts.size(), written);
  if (std::ranges::any_of(subscripts, [](const Expr& one) { return !one.type.is_integer(); }))
    return slice_of(context, base, std::move(subscripts), written.span);
  if (array) note_subscripts(context, *array, subscripts);
  if (array) return read_view(context, *array, std::move(subscripts), written.span);
  Expr value = std::get<Expr>(std::move(base));
  if (is_group && value.type.is_scalar() && subscripts.size() == 1 &&
      subscripts[0].op == Op::variable && context.variables[VariableId(subscripts[0].id)].tie)
    // A number among the fields is its own only element, but the formula still uses the index.
    return select(compare(Op::equal, subscripts[0], integer(0)), value, value);
  if (!is_group && !subscripts.empty() && integer_literal(subscripts[0]) &&
      (value.type.kind == Type::Kind::tuple || !find_free_index(context, value)))
    refuse_part_of_formula(context, written.operands[0],
                           std::to_string(*integer_literal(subscripts[0])), written.span);
  for (Expr& subscript : subscripts)
    value = subscript_value(context, std::move(value), std::move(subscript));
  return value;
}

Expr make_small(Context& context, std::vector<Entity> items, const Syntax& written) {
  std::vector<Expr> elements;
  Expr widest;
  for (std::size_t i = 0; i < items.size(); ++i) {
    const Expr& element =
        elements.emplace_back(value_of(context, std::move(items[i]), written.operands[i].span));
    const auto met = meet(i == 0 ? element : widest, element);
    if (!met)
      throw Mistake("branch-types", element.span,
                    "the elements of a small array have different types")
          .label("this is " + a_value_of(element.type))
          .see(elements[0].span, "this is " + a_value_of(elements[0].type));
    widest = *met;
  }
  for (Expr& element : elements) element = convert(context, std::move(element), widest.type);
  Expr small = small_of(std::move(elements));
  require_storable(context, small.type, written.span);
  return small;
}

/// A region if any item is one, and else a small array.
Entity check_bracket(Context& context, const Syntax& bracket) {
  if (declares_indices_or_mask(context, bracket)) return check_masked_region(context, bracket);
  std::vector<Entity> items;
  for (const Syntax& item : bracket.operands) items.push_back(check_entity(context, item));
  if (std::ranges::none_of(items,
                           [](const Entity& item) { return std::holds_alternative<Region>(item); }))
    return make_small(context, std::move(items), bracket);
  std::vector<Region> regions;
  for (std::size_t i = 0; i < items.size(); ++i)
    regions.push_back(region_or_slice(context, std::move(items[i]), bracket.operands[i].span));
  return multiply_regions(std::move(regions), bracket.span);
}

Expr check_fill(Context& context, const Syntax& fill) {
  Expr element = check_value(context, fill.operands[0]);
  const Type type = Type::small(element.type, check_length(context, fill.operands[1]));
  require_storable(context, type, fill.span);
  return make(Op::fill_small, type, list(std::move(element)));
}

Entity check_binary(Context& context, const Syntax& written) {
  const Operator op = *written.op;
  if (op == Operator::logical_and || op == Operator::logical_or)
    return check_logical(context, written);
  if (op == Operator::shift) return check_shift(context, written);
  if (op >= Operator::range) return check_region_operator(context, written);
  return check_operation(context, op, written.operands, written.span);
}

Entity check_literal(const Syntax& written) {
  if (written.kind == Kind::integer) return integer(written.integer);
  if (written.kind == Kind::real) return real(written.real);
  if (written.kind == Kind::boolean) return boolean(written.integer);
  return Expr{.type = {Type::Kind::c128}, .value = to_bytes(kernel::c128{0, written.real})};
}

Entity dispatch(Context& context, const Syntax& written) {
  switch (written.kind) {
    case Kind::name:
      return check_name(context, written);
    case Kind::string:
      return check_string(context, written);
    case Kind::unary:
      return apply_unary(context, *written.op, check_value(context, written.operands[0]),
                         written.span);
    case Kind::binary:
      return check_binary(context, written);
    case Kind::conditional:
      return check_conditional(context, written);
    case Kind::call:
      return once_for_all_fields(context, written, [&] { return check_call(context, written); });
    case Kind::scan:
    case Kind::exclusive_scan:
      return check_scan(context, written);
    case Kind::subscript:
      return check_subscript(context, written);
    case Kind::field:
      return check_field(context, written);
    case Kind::tuple:
      return once_for_all_fields(context, written, [&] {
        return check_tuple_or_group(context, written,
                                    [&] { return check_tuple(context, written); });
      });
    case Kind::bracket:
      return check_bracket(context, written);
    case Kind::fill:
      return check_fill(context, written);
    case Kind::function:
      return enclose(context, *written.function);
    case Kind::unknown_size:
    case Kind::named:
    case Kind::mask:
    case Kind::key:
      throw Mistake("misplaced", written.span, "{} has no meaning here",
                    quote(context, written.span))
          .help(written.kind == Kind::unknown_size
                    ? "a size that comes from an input is written `0..?`"
                    : "");
    default:
      return check_literal(written);
  }
}

/// What a name or a call stands for has its type, however plainly its value was written.
bool keeps_its_type(const Context& context, const Syntax& written) {
  return written.kind == Kind::name ? !is_builtin(context, written) : written.kind == Kind::call;
}

}  // namespace

Expr check_operation(Context& context, Operator op, std::span<const Syntax> operands, Span span) {
  Operand left{&operands[0], check_value(context, operands[0])};
  Operand right{&operands[1], check_value(context, operands[1])};
  share_out(context, left, right);
  share_out(context, right, left);
  refuse_list(left.value, "be an operand");
  return apply_binary(context, op, std::move(left.value), std::move(right.value), span);
}

Entity check_entity(Context& context, const Syntax& written) {
  const auto depth = deeper(context, written.span);
  const std::size_t emitted = context.out->size();
  Entity entity = check_unambiguous(context, written, dispatch);
  postpone_early_reads(context, emitted);
  if (Group* group = std::get_if<Group>(&entity)) {
    group->source = &written;
    group->field.reset();
    if (written.expansion && written.expansion->part.takes != Takes::nothing)
      group->field = written.expansion->field->number;
  }
  Expr* value = std::get_if<Expr>(&entity);
  if (!value) return entity;
  if (FormulaType* type = context.names.typing; type && type->shape && written.kind == Kind::call &&
                                                value->type.kind == Type::Kind::tuple &&
                                                field_of(context, written))
    type->shape->has_made_tuples = true;
  if (keeps_its_type(context, written))
    *value = with_source(std::move(*value), Expr::Source::named);
  if (value->op != Op::within && value->op != Op::nonzero) value->span = written.span;
  // Numbers are folded as they are checked, so this flushes every intermediate result too.
  if (value->op == Op::literal && context.program.subnormals == Subnormals::flushed)
    flush_subnormals(value->type, value->value.data());
  return entity;
}

Expr value_of(Context& context, Entity entity, Span span) {
  entity = one_field(context, std::move(entity), span);
  if (Expr* value = std::get_if<Expr>(&entity)) return std::move(*value);
  if (const ArrayView* array = std::get_if<ArrayView>(&entity))
    return read_view(context, *array, implicit_subscripts(context, *array, span), span);
  const bool is_region = std::holds_alternative<Region>(entity);
  throw Mistake("not-a-value", span, "{} is {}, but a value is needed here", quote(context, span),
                describe(entity))
      .help(is_region ? "part of an array is named in brackets before the statement or the "
                        "reduction's input: `[0..5] a = b`, `mean[0..5](a)`"
                      : "");
}

Expr check_value(Context& context, const Syntax& written) {
  return value_of(context, check_entity(context, written), written.span);
}

std::vector<std::string> field_names_of(const Syntax& tuple) {
  std::vector<std::string> names;
  for (const Syntax& field : tuple.operands) {
    const bool named = field.kind == Kind::named;
    if (named != (tuple.operands[0].kind == Kind::named) ||
        (named && std::ranges::count(names, field.text)))
      throw Mistake("field-names", field.span,
                    "a tuple's fields need different names, or none at all");
    if (named) names.push_back(field.text);
  }
  return names;
}

Expr check_integer(Context& context, const Syntax& written) {
  return coerce(context, check_value(context, written), Type::integer(),
                quote(context, written.span));
}

std::vector<Expr> to_integers(Context& context, Expr value, std::string_view what) {
  if (value.type.kind != Type::Kind::tuple)
    return list(coerce(context, std::move(value), Type::integer(), what));
  refuse_state(value, "be an index");
  std::vector<Expr> all;
  const Span span = value.span;
  for (Expr& field : spread(context, std::move(value)))
    for (Expr& part : to_integers(context, with_span(std::move(field), span), what))
      all.push_back(std::move(part));
  return all;
}

void require_uniform(const Context& context, const Expr& value, std::string_view what) {
  if (find_free_index(context, value))
    throw Mistake("not-uniform", value.span,
                  "{} must be one value, but this differs from element to element", what)
        .help("reduce it to one, as with `max[Grid](...)` or `any[Grid](...)`");
}

std::vector<Expr> check_subscripts(Context& context, const Syntax& bracket) {
  const auto elements = wanting_elements(context);
  std::vector<Expr> subscripts;
  for (const Syntax& item : bracket.operands) {
    Entity entity = check_entity(context, item);
    if (const Region* region = std::get_if<Region>(&entity)) {
      for (int d = 0; d < region->rank(); ++d)
        subscripts.push_back(axis(box_of(*region, item.span), d));
      continue;
    }
    Expr value = value_of(context, std::move(entity), item.span);
    if (value.type == Type::boolean())
      throw Mistake("type-mismatch", item.span, "a subscript must be an `int`, not a mask")
          .help("a mask goes in brackets before the statement: `[Grid where a < 0] a = 0`");
    for (Expr& subscript : to_integers(context, std::move(value), "a subscript"))
      subscripts.push_back(std::move(subscript));
  }
  return subscripts;
}

Expr subscript_small(Context& context, Expr small, Expr subscript) {
  const std::int64_t length = small.type.length;
  const auto bounds = bounds_of(context, subscript);
  if (bounds && bounds->least >= 0 && bounds->most < length)
    return element_of(std::move(small), std::move(subscript));
  const Span span = subscript.span;
  if (integer_literal(subscript) && !context.lengths_may_vary)
    throw Mistake("out-of-range", span, "{} has no element {}", a_value_of(small.type),
                  *integer_literal(subscript))
        .help(fmt::format("its subscripts run from 0 to {}", length - 1));
  return element_of(std::move(small), within(std::move(subscript), integer(0), integer(length),
                                             "a subscript is outside its small array", span));
}

namespace {

bool shows_wholes(const Context& context, ArraysInText arrays) {
  return arrays == ArraysInText::shown && context.domains.empty();
}

/// Puts the parentheses and the names of a group around the text of its `fields`.
void add_group(tree::Text& text, const Shape& shape, tree::Text::iterator& fields) {
  if (shape.parts.empty()) return text.push_back(std::move(*fields++));
  for (std::size_t i = 0; i < shape.parts.size(); ++i) {
    text.push_back({(i > 0                 ? ", "
                     : shape.names.empty() ? "("
                                           : "{") +
                    (shape.names.empty() ? "" : shape.names[i] + " = ")});
    add_group(text, shape.parts[i], fields);
  }
  text.push_back({shape.names.empty() ? ")" : "}"});
}

Expr value_to_show(Context& context, ArrayExpr whole, ArraysInText arrays) {
  const Span span = whole.span;
  if (shows_wholes(context, arrays) && region_of(context, whole))
    return excerpt_of(context, to_array(context, std::move(whole)), span);
  if (const Region* region = std::get_if<Region>(&whole.entity)) return box_of(*region, span);
  Expr value = value_of(context, std::move(whole.entity), span);
  if (arrays != ArraysInText::shown || context.domains.empty()) return value;
  // Under a prefix, what differs from index to index is shown for the prefix's region.
  const Domain& prefix = context.domains.back();
  if (!find_free_index(context, value) || find_free_index(context, value, prefix.indices))
    return value;
  return excerpt_of(context,
                    ArrayId(store_hidden(context, prefix, {"", span}, std::move(value)).id), span);
}

}  // namespace

tree::Text check_text(Context& context, const Syntax& written, ArraysInText arrays) {
  tree::Text text;
  auto show = [&](const Syntax& shown, const std::string& format, Span span) {
    ArrayExpr whole = shows_wholes(context, arrays)
                          ? check_fields(context, shown)
                          : ArrayExpr{check_entity(context, shown), {}, shown.span};
    if (group_in(whole)) require_separate_arrays(context, *group_in(whole), span);
    const Shape shape = group_in(whole) ? group_in(whole)->shape : Shape{};
    tree::Text fields;
    for (ArrayExpr& field : split(context, std::move(whole), shape)) {
      if (std::holds_alternative<Expr>(field.entity) ||
          std::holds_alternative<ArrayView>(field.entity))
        refuse_state({.type = element_type(context, field), .span = field.span}, "be shown");
      Expr value = value_to_show(context, std::move(field), arrays);
      if (arrays != ArraysInText::by_element)
        require_uniform(context, value, "what is put into text");
      refuse_list(value, "be put into text");
      if (const auto problem = check_format(value.type, format))
        throw Mistake("bad-format", span, "{}", *problem)
            .help("formats are like `.3f`, `10.2e` and `>6`");
      fields.push_back({"", std::move(value), format});
    }
    auto next = fields.begin();
    add_group(text, shape, next);
  };
  if (written.kind != Kind::string) {
    show(written, "", written.span);
    return text;
  }
  const std::size_t emitted = context.out->size();
  for (const Syntax& piece : written.operands) {
    if (piece.kind == Kind::hole)
      show(piece.operands[0], piece.text, piece.span);
    else
      text.push_back({piece.text});
  }
  postpone_early_reads(context, emitted);
  return text;
}

}  // namespace tessel::check
