// Distributed arrays: declaring them, reading them, and making them from expressions.
#pragma once

#include "front/check/facts.h"

namespace tessel::check {

/// Makes an array without declaring it, as a parameter or the result of a call.
ArrayId new_array(Context& context, const syntax::Name& name, Type element, const Region& region,
                  BorderRule border = {}, Storage storage = Storage::automatic);
/// The same, when nothing is known of its region but the ranks of its factors.
ArrayId new_opaque_array(Context& context, tree::Array array, BorderRule border);
ArrayId declare_array(Context& context, const syntax::Name& name, Type element,
                      const Region& region, BorderRule border = {},
                      Storage storage = Storage::automatic);

/// `region` is the checked extent of the `type`.
ArrayId declare_array(Context& context, const syntax::Name& name, const syntax::TypeExpr& type,
                      const Region& region);

/// Whether it is written `like(x)`.
bool is_border_like(const Syntax& border);
BorderRule check_border(Context& context, const syntax::TypeExpr& array, const Type& element);
/// The array's border, for another to have. What a value was computed from may have changed, or be
/// out of sight, so such a value is read from beyond the array's end.
BorderRule border_of(const Context& context, ArrayId array, Span span);
/// Equal for borders that are the same, unless their values are computed.
std::string border_key(Context& context, const BorderRule& border);

const Type& element_type(const Context& context, const ArrayView& array);
Region region_of(const Context& context, const ArrayView& array);

Expr element_at(const Context& context, ArrayId array, std::vector<Expr> subscripts, Span span);
inline Expr element_at(const Context& context, ArrayId array, const Domain& domain, Span span) {
  return element_at(context, array, read_variables(context, domain.indices), span);
}
Expr read_view(Context& context, const ArrayView& array, std::vector<Expr> subscripts, Span span);
void require_subscript_count(const Context& context, const ArrayView& array, std::size_t count,
                             const Syntax& written);
Expr check_shift(Context& context, const Syntax& written);
/// A place that was checked as a value, to be stored to. If it is a masked block's value at another
/// index, the test that it has one becomes a statement.
Expr as_target(Context& context, Expr place);

ArrayView as_array(Context& context, Entity entity, Span span);

/// An expression that may stand for a whole array, such as `a + b`, checked but not yet computed.
struct ArrayExpr {
  Entity entity;
  Domain domain;  // Has the region of the first array that a value read without subscripts, if any.
  Span span;
  bool is_place = false;  // Of an argument: it is written as something that can be stored to.
  bool is_by_generic_field = false;  // It has a part for each field of a generic region.
};
/// If the region that it must have is known, pass that as `over`.
ArrayExpr check_whole(Context& context, const Syntax& written,
                      const std::optional<Region>& over = std::nullopt);
std::optional<Region> region_of(const Context& context, const ArrayExpr& whole);
Type element_type(const Context& context, const ArrayExpr& whole);

/// Makes sure that `whole`, which is `what`, is over `region`, unless it is one value. This is the
/// rule for a declaration's first value, an argument and a result.
void require_over(Context& context, const ArrayExpr& whole, const Region& region,
                  const std::string& what, Span span);

/// Stores `whole` in `array`, at every index of the array.
void fill_array(Context& context, ArrayId array, ArrayExpr whole);

/// A new, constant array that holds `whole`, which must have a region.
ArrayId copy_of(Context& context, ArrayExpr whole);
/// The array that `whole` names, or else such a copy.
ArrayId to_array(Context& context, ArrayExpr whole);

/// Stops the program with "`what` is over ..., but must be over ..." if the two differ.
void require_same_region(Context& context, const Expr& found, const Expr& wanted,
                         const std::string& what, Span span);

/// A `bool`, which compares only the dimensions that are not evidently equal.
Expr is_same_region(Context& context, const Expr& found, const Expr& wanted);

}  // namespace tessel::check
