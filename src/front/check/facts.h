// Variables, and what can be known about values before the program runs: which are equal, what
// bounds they keep, and the constants that fix the lengths of small arrays.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

using Origin = VariableFacts::Origin;

/// Makes a variable without declaring it. `value` is what VariableFacts calls its definition,
/// or for an index or a counter, its range.
VariableId new_variable(Context& context, const syntax::Name& name, Type type, Origin origin,
                        const Expr* value = nullptr);
Expr read_variable(const Context& context, VariableId variable);
std::vector<Expr> read_variables(const Context& context, const std::vector<VariableId>& variables);

/// Declares a constant or a variable that holds `value` as it is now, and returns a read of it.
Expr define(Context& context, const syntax::Name& name, Expr value,
            Origin origin = Origin::constant);

/// Whether `expr` gives the same value wherever it is in scope (at one index, if it uses any).
bool is_stable(const Context& context, const Expr& expr);

/// Whether it is stable, and names only what any function can see.
bool is_fixed_at_top(const Context& context, const Expr& expr);

/// The first read of an index that no reduction inside `expr` binds, other than those `allowed`.
const Expr* find_free_index(const Context& context, const Expr& expr,
                            std::vector<VariableId> allowed = {});

/// Whether the value follows one of these indices, other than through the elements that it reads.
bool follows_index(const Expr& value, std::span<const VariableId> indices);

ValueNumbers value_numbers(Context& context, const Expr& expr);
std::optional<Bounds> bounds_of(const Context& context, const Expr& value);

/// A range as it was first written, if constants lead back to that.
Expr origin_of_range(const Context& context, Expr range);

/// The value of an integer that is made of numbers and `let`s alone, whatever the launch settings.
std::optional<std::int64_t> written_constant(const Context& context, const Expr& value);

/// The same where `param`s may take part, under the present settings. It pins nothing, so the
/// checked program may depend on it only after `demand_constant`.
std::optional<std::int64_t> launch_constant(const Context& context, const Expr& value);
/// Specialises the program for the present values of all its integer `param`s.
void fix_settings(Context& context);
/// What an integer `param` was set to at launch.
std::optional<std::int64_t> setting_of(const Context& context, const std::string& name);
/// The value of an integer, if the text and the launch settings fix it. Pins what it relies on.
std::optional<std::int64_t> demand_constant(Context& context, const Expr& value);

}  // namespace tessel::check
