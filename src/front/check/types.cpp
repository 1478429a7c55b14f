#include "front/check/types.h"

#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/kept_states.h"
#include "front/check/names.h"
#include "front/check/texts.h"

namespace tessel::check {
namespace {

using Kind = syntax::TypeExpr::Kind;

constexpr std::int64_t kMaxValueBytes = std::int64_t(1) << 30;
constexpr std::size_t kMaxTypeParts = 256;
constexpr int kMaxTypeDepth = 8;

std::size_t count_parts(const Type& type) {
  std::size_t count = 1;
  for (const Type& field : type.fields) count += count_parts(field);
  return count;
}

int depth_of(const Type& type) {
  int depth = 0;
  for (const Type& field : type.fields) depth = std::max(depth, 1 + depth_of(field));
  return depth;
}

Type check_tuple(Context& context, const syntax::TypeExpr& written) {
  Type tuple;
  for (const syntax::TypeExpr& part : written.parts)
    tuple.fields.push_back(check_type(context, part));
  Pushed scope(context.names.scopes);  // Finds repeated names.
  for (const syntax::Name& name : written.field_names) {
    declare(context, name, Broken{});
    tuple.field_names.push_back(name.text);
  }
  require_storable(context, tuple, written.span);
  return tuple;
}

/// A record that this changes is no longer that record, but keeps its fields' names.
Type with_kinds(Type type, const std::map<Type::Kind, Type::Kind>& changes) {
  if (is_state(type)) return type;
  const std::vector<Type> before = type.fields;
  for (Type& field : type.fields) field = with_kinds(field, changes);
  if (type.fields != before) type.name.clear();
  if (changes.contains(type.kind)) type.kind = changes.at(type.kind);
  return type;
}

}  // namespace

Type widened(const Type& type) {
  using enum Type::Kind;
  return with_kinds(type, {{i32, i64}, {f32, f64}, {c64, c128}});
}

Type with_wide_integers(const Type& type) {
  return with_kinds(type, {{Type::Kind::i32, Type::Kind::i64}});
}

Type check_type(Context& context, const syntax::TypeExpr& type) {
  const auto depth = deeper(context, type.span);
  if (type.kind == Kind::name) {
    if (std::optional<Type> state = check_state_type(context, type)) return *state;
    const Entity& named = look_up(context, name_of(type), NameKind::type).entity;
    if (const auto* record = std::get_if<RecordName>(&named)) return check_record(context, *record);
    return std::get<Type>(named);
  }
  if (type.kind == Kind::tuple) return check_tuple(context, type);
  if (type.kind == Kind::wide) {
    const Type narrow = check_type(context, type.parts[0]);
    if (holds_state(narrow))
      throw Mistake("bad-state", type.span,
                    "states are not numbers; those of an array are joined by `one += states`");
    return widened(narrow);
  }
  if (type.kind != Kind::small)
    throw Mistake("not-a-value", type.span, "only the type of a value can go here")
        .note(
            "distributed arrays, regions and functions are not values: every process holds a whole "
            "copy of a value")
        .help("a small array is a value, and is written `f64[16]`");
  const Type element = check_type(context, type.parts[0]);
  const Type small = Type::small(element, check_length(context, *type.extent));
  require_storable(context, small, type.span);
  return small;
}

Type check_record(Context& context, RecordName record) {
  Temporarily names(context.names, {record.module});
  Type type = check_type(context, record.syntax->fields);
  type.name = record.syntax->name.text;
  return type;
}

std::int64_t check_length(Context& context, const Syntax& length) {
  Expr value;
  collect(context, [&] { value = check_integer(context, length); });
  const auto constant = demand_constant(context, value);
  if (!constant)
    throw Mistake("length-not-constant", length.span,
                  "a small array's length must be known before the program runs")
        .note("it may use whole numbers, `param`s, and `let`s and arguments made from those")
        .help("for a length that is computed, declare a distributed array: `[0..n] f64`");
  if (*constant < 1 || *constant > kMaxValueBytes)
    throw Mistake("bad-length", length.span, "a small array cannot have {} elements", *constant)
        .help(*constant < 1 ? "it needs at least one"
                            : "declare a distributed array: `[0..n] f64`");
  return *constant;
}

void require_storable(Context& context, const Type& type, Span span) {
  if (type.fields.empty()) throw Mistake("not-a-value", span, "a tuple needs at least one field");
  for (const Type& field : type.fields)
    if (field.kind == Type::Kind::region || holds_strings(field) ||
        (field.kind == Type::Kind::string && !holds_strings(type)))
      throw Mistake("not-a-value", span, "{} cannot be part of an array or a tuple",
                    a_value_of(field));
  spend(context, count_parts(type), span);
  if (count_parts(type) > kMaxTypeParts || depth_of(type) > kMaxTypeDepth ||
      size_of(type) > kMaxValueBytes)
    throw Mistake("value-too-large", span,
                  "this value is too large for every process to hold a copy")
        .help("keep large data in a distributed array");
}

std::string type_key(const Type& type) {
  std::string key = fmt::format("{}:{}:{}:{}(", int(type.kind), type.length, type.name,
                                fmt::join(type.field_names, ","));
  for (const Type& field : type.fields) key += type_key(field);
  return key + ")";
}

}  // namespace tessel::check
