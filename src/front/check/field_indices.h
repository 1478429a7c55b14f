// In `[i in R] y = ...`, where R has a region for each field, `i` is an index of one field.
//
// One rule follows from that: a reduction or a call that uses such an index stays within its field,
// and one that does not covers all the fields. A function that is given the index is *tied* to the
// field, and the rule holds inside it too. So `x[k] / sum(x)` means the same there as written out.
#pragma once

#include "front/check/binding.h"

namespace tessel::check {

/// Whether the bracket has a region of each field, as with a generic whose array is a group.
bool names_several_regions(Context& context, const Syntax& written);

/// Ties `variable`, which runs over `region`, to that region's field if it has one. An index is
/// then in force until the end of the innermost scope.
void tie_to_region(Context& context, VariableId variable, const Syntax& region, DimensionName name);
/// The same for an index that runs along another, as in `sum[i](...)`.
void tie_index(Context& context, VariableId variable, TiePointer tie);
/// Whether the group stands for the field that the present function is tied to.
bool is_tied(const Context& context, const Group& group);
/// Whether an index of one field is in force, or has been given to the present function.
bool has_field_index(const Context& context);

/// The same, if it may be one of this group's fields.
bool has_field_index(const Context& context, const Group& group);
/// Whether `written` names such an index, or a function that has captured one.
bool names_index_in_force(const Context& context, const Syntax& written);
/// Throws if a field that is a number would be read at several indices, as in `grow(R, 1)`.
void require_one_element(Context& context, const Group& group, Span use);

/// What the code that `check` checks takes of the field that a function is tied to: by reading a
/// group, through a name, or in a call. A tuple beside the field's elements is shared out.
Takes taken_by(Context& context, const std::function<void()>& check);
inline void note_taken(Context& context, Takes takes) {
  context.taken = std::max(context.taken, takes);
}
/// The names in `pattern` have been given a value that `takes` this much.
void note_holders(Context& context, const Syntax& pattern, Takes takes);

/// Null unless the value depends on an index of one field.
TiePointer tie_of(const Context& context, const Expr& value);
/// That of a variable which is made of `value`, if it has one.
TiePointer tie_of_new(const Context& context, Origin origin, const Expr* value);

/// Whether `written` names both an index of one field and a group over a generic region.
bool names_field_index(const Context& context, const Syntax& written);
/// Throws unless `use` is surely meant for the one field.
void require_certain(const Context& context, const Tie& tie, Span use);

[[noreturn]] void refuse_two_records(const Context& context, Span use);

/// Ties `callee` to a field, if it gets an index of that field: as an argument, or by what it, or a
/// function among them, has captured.
void tie_call(Context& context, FunctionName& callee, Arguments& arguments, Span call);
/// In a tied function, `at(x, 0)` is of that field, as `x[0]` is. Gives the tie to try for such a
/// call. It does not suit a function that computes whole arrays, or prints.
TiePointer inherited_tie(const Context& context, const FunctionName& callee,
                         const Arguments& arguments);
/// Equal for calls whose values are tied alike.
std::string key_of_ties(const Context& context, const TiePointer& tie, std::span<const Expr> values,
                        std::span<const DimensionName> passed);

}  // namespace tessel::check
