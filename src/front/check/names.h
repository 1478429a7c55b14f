// Declaring names and looking them up: in the open scopes, the file, its imports, the library and
// the builtins, in that order.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

constexpr char kHowToTranspose[] = "exchange the subscripts: `[(i, j) in Grid] b = a[j, i]`";

/// A variable called `min` does not hide the function `min`, nor one called `f64` the type.
enum class NameKind { anything, callable, type };

void declare(Context& context, const syntax::Name& name, Entity entity,
             Symbol::Role role = Symbol::Role::plain);

/// Keeps later statements quiet about the names in a declaration that failed.
void declare_broken(Context& context, const Syntax& pattern);

const Symbol* find_symbol(const Context& context, std::string_view name, NameKind wanted);

/// Whether the name still stands for what is built in, as `pi` and `reshape` do unless hidden.
bool is_builtin(const Context& context, std::string_view name,
                NameKind wanted = NameKind::anything);

/// Throws if there is no such name, or if two imports have it.
const Symbol& look_up(const Context& context, const syntax::Name& name, NameKind wanted);

inline syntax::Name name_of(const Syntax& name) { return {name.text, name.span}; }

/// "an array", "a function", "an `f64`", ...
std::string describe(const Entity& entity);

}  // namespace tessel::check
