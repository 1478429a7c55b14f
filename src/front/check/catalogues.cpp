#include "front/check/catalogues.h"

#include "base/errors.h"
#include "base/types/values.h"
#include "front/check/arrays.h"
#include "front/check/calls.h"
#include "front/check/conversions.h"
#include "front/check/facts.h"
#include "front/check/modules.h"
#include "front/check/operators.h"
#include "front/check/texts.h"

namespace tessel::check {
namespace {

const Type kString{Type::Kind::string};

FunctionName function_named(Context& context, std::string_view name) {
  return library_function(context, "catalogues", name);
}

Expr call(Context& context, std::string_view name, std::vector<Expr> values) {
  const Span span = values[0].span;
  return call_with_values(context, function_named(context, name), std::move(values), span);
}

/// The record of integers that has these bytes.
Expr spelled(const Type& type, const std::byte* bytes) {
  if (type.is_integer()) return integer(from_bytes<std::int64_t>(bytes));
  const bool is_tuple = type.kind == Type::Kind::tuple;
  std::vector<Expr> parts;
  for (std::size_t i = 0; i < (is_tuple ? type.fields.size() : std::size_t(type.length)); ++i) {
    const Type& part = type.fields[is_tuple ? i : 0];
    parts.push_back(spelled(part, bytes + (is_tuple ? offset_of(type, i) : i * size_of(part))));
  }
  return make(is_tuple ? Op::make_tuple : Op::make_small, type, std::move(parts));
}

Expr from_string(Context& context, const Expr& text, const Type& to) {
  if (text.op == Op::select && find_free_index(context, text))
    return select(text.operands[0], from_string(context, text.operands[1], to),
                  from_string(context, text.operands[2], to));
  if (text.op != Op::literal) return ask(context, TextVerb::parse, {{"", text}}, to, text.span);
  const std::string written = format_value(kString, text.value.data());
  try {
    return with_span(spelled(to, parse_value("", to, written).data()), text.span);
  } catch (const UserError&) {
    throw Mistake("type-mismatch", text.span, "this is not {}", a_value_of(to))
        .help(is_utc(to) ? "write it as \"2026-03-14T09:26:53.5\""
                         : fmt::format("in an array or a tuple, a `string` holds at most {} bytes",
                                       kShortStringBytes));
  }
}

[[noreturn]] void refuse(Operator op, const Expr& left, const Expr& right, Span span) {
  throw Mistake("operand-types", span, "`{}` cannot take {} and {}", spelling_of(op),
                a_value_of(left.type), a_value_of(right.type))
      .help(is_utc(left.type) || is_utc(right.type)
                ? "times can be compared and subtracted, and seconds can be added to one"
                : "names can only be compared");
}

Expr compare_cells(Context& context, Operator op, std::vector<Expr> pair) {
  const bool are_times = is_utc(pair[0].type);
  if (op == Operator::greater || op == Operator::greater_equal) std::swap(pair[0], pair[1]);
  return share(context, std::move(pair), [&](const std::vector<Expr>& both) {
    const auto is_before = [&] {
      return call(context, are_times ? "time_is_before" : "name_is_before", both);
    };
    if (op == Operator::less || op == Operator::greater) return is_before();
    Expr equal = call(context, are_times ? "times_are_equal" : "names_are_equal", both);
    if (op == Operator::equal) return equal;
    if (op == Operator::not_equal) return negation(std::move(equal));
    return compare(Op::logical_or, std::move(equal), is_before());
  });
}

}  // namespace

std::optional<Expr> convert_text(Context& context, const Expr& value, const Type& to) {
  if (value.type == kString && is_catalogue_type(to)) return from_string(context, value, to);
  if (is_short_string(value.type) && to == kString)
    return ask(context, TextVerb::keep, {{"", value}}, to, value.span);
  return std::nullopt;
}

std::optional<Expr> convert_cell(Context& context, const Expr& value, const Type& to) {
  const bool is_real = value.type.is_integer() || value.type.is_float();
  if (is_utc(to) && is_real)
    return call(context, "time_after",
                {with_span(spelled(to, Bytes(size_of(to)).data()), value.span), value});
  if (is_utc(value.type) && to == Type::real()) return call(context, "seconds_since_1970", {value});
  if (is_short_string(value.type) && (to.is_number() || is_utc(to)))
    return ask(context, TextVerb::parse, {{"", value}}, to, value.span);
  return convert_text(context, value, to);
}

Expr apply_to_cells(Context& context, Operator op, Expr left, Expr right, Span span) {
  if (left.type == kString) left = from_string(context, left, right.type);
  if (right.type == kString) right = from_string(context, right, left.type);
  const auto is_seconds = [](const Expr& value) {
    return value.type.is_integer() || value.type.is_float();
  };
  if (left.type == right.type && op >= Operator::equal && op <= Operator::greater_equal)
    return compare_cells(context, op, list(std::move(left), std::move(right)));
  if (op == Operator::subtract && is_utc(left.type) && is_utc(right.type))
    return call(context, "seconds_between", list(std::move(left), std::move(right)));
  if (op == Operator::add && is_seconds(left) && is_utc(right.type)) std::swap(left, right);
  if ((op != Operator::add && op != Operator::subtract) || !is_utc(left.type) || !is_seconds(right))
    refuse(op, left, right, span);
  right = convert(context, std::move(right), Type::real());
  if (op == Operator::subtract) right = apply_unary(context, Operator::negate, right, span);
  return call(context, "time_after", list(std::move(left), std::move(right)));
}

Expr apply_to_times(Context& context, Builtin function, std::vector<Expr> times, Span span) {
  for (Expr& time : times) time = coerce(context, std::move(time), utc_type(), "this");
  if (function == Builtin::is_nan) return call(context, "is_no_time", std::move(times));
  Expr best = with_span(times[0], span);
  for (const Expr& time : std::span(times).subspan(1))
    best = call(context, function == Builtin::min ? "earlier_time" : "later_time", {best, time});
  return best;
}

std::optional<Entity> check_whole_sort(Context& context, const FunctionName& callee,
                                       const Syntax& call) {
  const std::string& name = callee.syntax->name.text;
  if (!callee.module->is_library || (name != "sort" && name != "argsort") ||
      call.operands.size() != 2)
    return std::nullopt;
  const auto check = [&] { return check_whole(context, call.operands[1]); };
  bool is_whole = false;
  would_pass(context, [&] {
    const ArrayExpr whole = check();
    is_whole = region_of(context, whole) && element_type(context, whole).kind != Type::Kind::small;
  });
  if (!is_whole) return std::nullopt;
  ArrayExpr whole = check();
  const Type element = element_type(context, whole);
  if (region_of(context, whole)->rank() != 1)
    throw Mistake("rank-mismatch", whole.span, "`{}` takes an array of one dimension", name)
        .help("sort each row as a slice, `a[i, 0..8]`, or all as `reshape(a, [0..size(a)])`");
  if (element.is_complex() || !(element.is_scalar() || is_catalogue_type(element)))
    throw Mistake("operand-types", whole.span, "`{}` cannot order {}", name, a_value_of(element))
        .help(
            "take `argsort` of one field; equal elements keep their order, so for several "
            "fields, sort by the last first");
  if (element.is_scalar()) {
    const Region region = *region_of(context, whole);
    const ArrayId source = to_array(context, std::move(whole));
    const Temporarily domains(context.domains, {});
    const Sorted sorted = name == "sort" ? Sorted::values : Sorted::indices;
    const ArrayId target = declare_array(
        context, {"", call.span}, sorted == Sorted::values ? element : Type::integer(), region);
    emit(context, tree::Transform{sorted, 0, source, target}, call.span);
    return ArrayView{target};
  }
  const bool is_name = is_short_string(element);
  const char* const word = is_name ? "word_of_name" : "word_of_time";
  return call_function(context, function_named(context, name + "_whole"),
                       {std::move(whole), ArrayExpr{function_named(context, word), {}, call.span},
                        ArrayExpr{integer(is_name ? element.fields[0].length : 1), {}, call.span}},
                       call.span);
}

}  // namespace tessel::check
