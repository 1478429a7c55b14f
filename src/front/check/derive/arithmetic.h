// Makers of the formulas that derived code is made of. They drop terms that are written as zero.
#pragma once

#include "front/check/derive/derivation.h"

namespace tessel::check::derive {

bool has_floats(const Type& type);
bool has_only_floats(const Type& type);
/// The type of an adjoint. It has no names, and an `int` that stays 0 for each part without floats.
Type adjoint_type(const Type& type);
Type real_type(const Type& number);

Expr zero(const Type& type);
bool is_zero(const Expr& expr);
/// A literal of a float or a complex type.
Expr number(const Type& type, double value);

/// On two values of one type, which may be composite.
Expr plus(Context& context, Expr left, Expr right);
/// These take two numbers of one type.
Expr minus(Expr left, Expr right);
Expr times(Expr left, Expr right);
Expr over(Expr left, Expr right);
Expr negated(Expr value);
Expr conjugate(Expr value);
/// A builtin whose result has the type of its first operand.
Expr applied(Builtin function, std::vector<Expr> operands);
Expr on_range(Builtin function, std::vector<Expr> operands);

/// A field, or an element of a small array.
Expr part_of(const Expr& whole, std::size_t part);
/// The same formula, with operations on literals and on tuples that are made on the spot done.
Expr folded(Expr expr);

using Substitution = std::map<VariableId, Expr>;
Expr substituted(Expr expr, const Substitution& values);

/// A call of a function of stdlib/derivatives.tsl.
Expr call_library(Derivation& derivation, std::string_view name, std::vector<Expr> arguments);

}  // namespace tessel::check::derive
