// Tuples and records that hold distributed arrays. The checked tree has none: a group is only a way
// of naming several arrays and values at once. These are its fields, counted through any nesting.
// See formulas.h for what a formula of groups means.
#pragma once

#include <functional>

#include "front/check/arrays.h"
#include "front/check/formulas.h"

namespace tessel::check {

inline const Group* group_in(const ArrayExpr& whole) { return std::get_if<Group>(&whole.entity); }
/// A group's fields, or else the one thing that it is.
inline std::span<const ArrayExpr> fields_in(const ArrayExpr& whole) {
  return group_in(whole) ? std::span(*group_in(whole)->fields) : std::span(&whole, 1);
}
/// Whether it is neither an array nor a formula of arrays.
inline bool is_value(const ArrayExpr& field) {
  return std::holds_alternative<Expr>(field.entity) && !field.domain.region;
}
Group make_group(Shape shape, std::vector<ArrayExpr> fields);
/// The same; but if all the fields are values, a plain tuple.
Entity join(Shape shape, std::vector<ArrayExpr> fields);

/// What follows a group's name in that of each field: ".vp", ".0.1".
std::vector<std::string> suffixes_of(const Shape& shape);
std::string shape_key(const Shape& shape);
/// As messages give it: (vp, vs) or (_, (_, _)).
std::string spell(const Shape& shape);
/// A tuple's outermost level. Anything else has no parts.
Shape top_shape_of(const Type& type);
Shape as_generic(Shape shape, bool is_generic);
bool agree_at_top(const Shape& one, const Shape& other);
bool agree(const Shape& one, const Shape& other);
[[noreturn]] void refuse_shape(const Shape& found, const Shape& wanted, Span span);
/// Which part has this name or number.
std::optional<std::size_t> find_part(const Shape& shape, const std::string& name);

/// `whole` as one item for each field of `shape`. A tuple, or an array of tuples, is taken apart;
/// anything else goes to every field.
std::vector<ArrayExpr> split(Context& context, ArrayExpr whole, const Shape& shape);
/// `group.name`, as `written`.
Entity member_of(Context& context, const Group& group, const Syntax& written);
/// A formula keeps the indices that it was checked with, so elsewhere it is read from an array.
Entity computed(Context& context, const ArrayExpr& field);

/// A number among a group's fields counts as one element, at the index 0.
Region point_region();
bool is_point(Context& context, const Region& region);

// tuples.cpp

/// Like `check_whole`, but a formula with groups in it gives a group.
ArrayExpr check_fields(Context& context, const Syntax& written,
                       const std::optional<Region>& over = std::nullopt);
/// The same where a group is wanted, so that any tuple that has arrays is one.
ArrayExpr check_group(Context& context, const Syntax& written);
/// The same for what a pattern takes apart, so that each array keeps the names of its dimensions.
ArrayExpr check_parts(Context& context, const Syntax& written);
/// A tuple is one value for each index, as `plain` checks it, unless it has groups in it or arrays
/// over different regions.
Entity check_tuple_or_group(Context& context, const Syntax& written,
                            const std::function<Expr()>& plain);
/// Until the result ends, tuples are values whatever they are made of, as in a subscript.
[[nodiscard]] std::optional<Temporarily<FormulaType::Tuples>> wanting_elements(Context& context);

}  // namespace tessel::check
