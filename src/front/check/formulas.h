// A formula with groups in it means one formula for each field. That takes two steps.
//
// *Typing* checks the formula as it is written. It finds the shape of the result, and decides once
// what each part is: a group that goes by field, a tuple of separate arrays, a call to make once.
// There a group has the type of its first field, so this also gives the first field's formula.
//
// *Expansion* copies the formula for each other field, and writes those decisions into the copy:
//
//   u += dt * f(v) * v      is, for field 1,      u.1 += dt * <the result of f>.1 * v.1
//
// A copy is then checked like a formula without groups. The checker keeps no present field.
#pragma once

#include <functional>

#include "front/check/context.h"

namespace tessel::check {

/// Runs `check`, which checks one formula, and fills in its `type`.
void find_type(Context& context, FormulaType& type, const std::function<void()>& check);

Syntax expanded(const Syntax& written, const FormulaType& type, std::size_t field);
std::vector<Syntax> expanded(const std::vector<Syntax>& written, const FormulaType& type,
                             std::size_t field);
syntax::TypeExpr expanded(const syntax::TypeExpr& written, const FormulaType& type,
                          std::size_t field);
syntax::Assign expanded(const syntax::Assign& written, const FormulaType& type, std::size_t field);

std::size_t count_fields(const Shape& shape);

/// What `check(formula, field)` makes of the formula of each field, or of `written` alone if it has
/// no groups. `type` says what kind of formula this is, and is filled in.
template <class Written, class Check>
auto check_each_field(Context& context, const Written& written, FormulaType& type, Check check) {
  std::vector<std::invoke_result_t<Check, const Written&, std::size_t>> fields;
  find_type(context, type, [&] {
    fields.clear();
    fields.push_back(check(written, 0));
  });
  const Temporarily is_typed(context.names.typing, nullptr);
  for (std::size_t field = 1; type.shape && field < count_fields(*type.shape); ++field)
    fields.push_back(check(expanded(written, type, field), field));
  return fields;
}

/// Where one array or value is wanted, a group gives a field. Anything else stands for itself.
Entity one_field(Context& context, Entity entity, Span span);
/// The same where only a region is wanted. A field that is a number gives `point_region`.
Entity one_region(Context& context, Entity entity, Span span);
/// Notes that nothing but regions is taken from the groups in `written`.
void take_only_regions(Context& context, const Syntax& written);

/// Notes that only this dimension is wanted of `written`. All the fields may share it.
void take_only_dimension(Context& context, const Syntax& written, DimensionName name);

/// The field that `written` is of, if it differs by field. While a formula is being typed, this
/// knows only of the parts that have been checked.
std::optional<Field> field_of(const Context& context, const Syntax& written);
/// Whether it takes more than regions from its groups.
bool takes_elements(const Context& context, const Syntax& written);

/// What `check` makes of a call or a tuple. One that is the same for all fields is made only once.
Entity once_for_all_fields(Context& context, const Syntax& written,
                           const std::function<Entity()>& check);
/// What was made for `written` has ended with the `branch` that it stands in.
void forget_results(Context& context, const Syntax& written, const tree::Block& branch);

}  // namespace tessel::check
