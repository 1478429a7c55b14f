// Checking expressions. Whatever must run before one can be evaluated, such as a call on whole
// arrays, is emitted ahead of the statement that holds it.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

Entity check_entity(Context& context, const Syntax& written);

/// An array stands for its element at the surrounding indices.
Expr value_of(Context& context, Entity entity, Span span);
Expr check_value(Context& context, const Syntax& written);
/// Arithmetic on two operands, or their comparison.
Expr check_operation(Context& context, Operator op, std::span<const Syntax> operands, Span span);
Expr check_integer(Context& context, const Syntax& written);

/// Those of a tuple as it is written, if it has any.
std::vector<std::string> field_names_of(const Syntax& tuple);

/// An int, or a tuple of them at any depth, as a flat list.
std::vector<Expr> to_integers(Context& context, Expr value, std::string_view what);

/// Throws if `value`, which is `what`, differs from index to index.
void require_uniform(const Context& context, const Expr& value, std::string_view what);

/// small[subscript], with a check at run time unless the subscript is evidently in range.
Expr subscript_small(Context& context, Expr small, Expr subscript);

enum class ArraysInText { refused, shown, by_element };

/// A string with values in it. Anything else is shown as one value.
tree::Text check_text(Context& context, const Syntax& written,
                      ArraysInText arrays = ArraysInText::refused);

/// An int or a range for each dimension. A tuple or a region stands for several.
std::vector<Expr> check_subscripts(Context& context, const Syntax& bracket);

}  // namespace tessel::check
