// Which types meet in arithmetic, and which values fit where.
#pragma once

#include <functional>

#include "front/check/context.h"

namespace tessel::check {

/// A number as it is written takes the precision of what it meets, so `0.5 * x` is as wide as `x`.
bool is_adaptable(const Expr& value);

/// The same value, and each of its fields and branches, as having come at least that far from
/// where it was written.
Expr with_source(Expr value, Expr::Source source);

/// A literal of 64 bits, on which the checker can do arithmetic.
bool is_wide_literal(const Expr& value);

/// The type that both become when they meet, if there is one.
std::optional<Type> common_type(const Expr& left, const Expr& right);

/// A stand-in for both, by which any number of values can meet. It adapts only if both do.
std::optional<Expr> meet(const Expr& left, const Expr& right);

/// Numbers widen from integer to real to complex, and change precision either way.
bool converts_implicitly(const Type& from, const Type& to);

/// Between scalar types, or composite types of one shape.
Expr convert(Context& context, Expr value, const Type& to);

/// Converts implicitly or throws. `what` names the place that needs the value.
Expr coerce(Context& context, Expr value, const Type& to, std::string_view what);

/// The fields of a tuple, each as an expression of its own; or else the value itself.
std::vector<Expr> spread(Context& context, Expr value);

/// What `build` makes of `operands`, each of which is evaluated once however often `build` uses it.
/// `build` may emit pure statements only if `statements` is true.
Expr share(Context& context, std::vector<Expr> operands,
           const std::function<Expr(std::vector<Expr>)>& build, bool statements = false);

/// Emits a loop over `0..length`, whose body is what `trip` emits for the counter.
void emit_loop(Context& context, std::int64_t length, const std::function<void(const Expr&)>& trip,
               Span span);
/// Emits a loop that fills a new small array with `element(k)`, and returns a read of that array.
Expr tabulate(Context& context, std::int64_t length,
              const std::function<Expr(const Expr&)>& element, Span span);

/// Applies `operation` to each field or element. Operands that are scalars go to every one.
/// The composite operands have one shape, and the result has the names of the first that has any.
Expr map_parts(Context& context, std::vector<Expr> operands,
               const std::function<Expr(std::vector<Expr>, std::size_t field)>& operation);

}  // namespace tessel::check
