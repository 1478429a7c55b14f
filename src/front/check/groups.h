// Tuples and records that hold distributed arrays. The checked tree has none: a group is only a way
// of naming several arrays and values at once. These are its fields, counted through any nesting.
//
// A formula with groups in it is checked once for each field, in a FieldPass. In each turn, a group
// stands for its field of that number. So `[R] x += a * p` is one store for each field of `x`.
#pragma once

#include <functional>

#include "front/check/arrays.h"

namespace tessel::check {

inline const Group* group_in(const ArrayExpr& whole) { return std::get_if<Group>(&whole.entity); }
Group make_group(Shape shape, std::vector<ArrayExpr> fields);
/// The same; but if all the fields are values, a plain tuple.
Entity join(const Context& context, Shape shape, std::vector<ArrayExpr> fields);

/// What follows a group's name in that of each field: ".vp", ".0.1".
std::vector<std::string> suffixes_of(const Shape& shape);
std::string shape_key(const Shape& shape);

/// `whole` as one item for each field of `shape`. A tuple, or an array of tuples, is taken apart;
/// anything else goes to every field.
std::vector<ArrayExpr> split(Context& context, ArrayExpr whole, const Shape& shape);

/// `group.name`, as `written`.
Entity member_of(Context& context, const Group& group, const Syntax& written);

/// Runs `check`. If that meets a group, runs it again for each further field, and gives the shape.
std::optional<Shape> for_each_field(Context& context, const std::function<void()>& check);

/// A group stands for the field whose turn it is. Anything else stands for itself.
Entity in_turn(Context& context, Entity entity, Span span);
/// The same for a plain tuple that meets a group of its shape, as in `model * (1, 0.5)`.
Expr part_in_turn(const Context& context, Expr value);
/// How often `in_turn` has met a group. If this grows, what was checked differs by field.
inline std::size_t turns_taken(const Context& context) {
  return context.names.pass ? context.names.pass->turns_taken : 0;
}

/// What `check` makes of a call or a tuple. One that is the same for all fields is made only once.
Entity once_for_all_fields(Context& context, const Syntax& written,
                           const std::function<Entity()>& check);
/// What was made for `written` has ended with the `branch` that it stands in.
void forget_results(Context& context, const Syntax& written, const tree::Block& branch);

/// Whether an item of the bracket is a group of regions, as a generic is if its array is a group.
bool names_several_regions(const Context& context, const Syntax& bracket);

/// Like `check_whole`, but a formula with groups in it gives a group.
ArrayExpr check_fields(Context& context, const Syntax& written,
                       const std::optional<Region>& over = std::nullopt);
/// The same where a group is wanted, so that any tuple that has arrays is one.
ArrayExpr check_group(Context& context, const Syntax& written);
/// A tuple is one value for each index, as `plain` checks it, unless it has groups in it or arrays
/// over different regions.
Entity check_tuple_or_group(Context& context, const Syntax& written,
                            const std::function<Expr()>& plain);

}  // namespace tessel::check
