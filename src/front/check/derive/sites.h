// Where a formula is evaluated, and makers of the statements that run there.
#pragma once

#include "front/check/derive/arithmetic.h"

namespace tessel::check::derive {

/// The indices of a statement and of the reductions in it, and the conditions on the way, in the
/// order in which they are tested. A site without indices is scalar code.
struct Site {
  Site() = default;
  explicit Site(const tree::Domain& domain) { enter(domain); }
  /// With new indices.
  Site(Context& context, const Expr& region);

  void enter(const tree::Domain& domain);
  void add(VariableId index, Expr range);
  [[nodiscard]] Site where(Expr condition) const;
  /// Only the `wanted` indices, and no guard.
  [[nodiscard]] Site along(const std::function<bool(VariableId)>& wanted) const;

  bool has(VariableId index) const;
  const Expr& range_of(VariableId index) const;
  /// Whether the formula uses any of the indices.
  bool varies(const Expr& expr) const;
  Expr region() const;
  Expr guard() const;
  /// Over one index, if it has none.
  Domain domain(Context& context) const;

  std::vector<VariableId> indices;
  std::vector<Expr> ranges, guards;
};

/// Whether the subscript is an index of the site that runs over exactly this range.
bool is_evidently_inside(Context& context, const Site& site, const Expr& subscript,
                         const Expr& range);

/// The array's region, in terms that stay right.
Expr box_of(const Derivation& derivation, ArrayId array);

/// These make a variable or an array without declaring it.
VariableId variable_like(Context& context, VariableId model, const Expr* value = nullptr);
ArrayId array_like(Derivation& derivation, tree::Array model, Expr box, BorderRule border);
void emit_declaration(Derivation& derivation, Name name);

/// Declares an array of zeros with a border of zeros, and gives its element at the site's indices.
/// Where the site has none, it is a variable.
Expr declare_over(Derivation& derivation, const Site& site, const Type& type);
/// The same, filled with `value` where the site's guards hold.
Expr computed_over(Derivation& derivation, const Site& site, Expr value);
/// Declares a name like `model`, with its border. `role` follows the model's name in its own.
Name declare_like(Derivation& derivation, Name model, std::string_view role);
/// Emits `to = from`.
void emit_copy(Derivation& derivation, Name to, Name from);

/// The name at each of its indices, and the site of those.
std::pair<Site, Expr> whole(Derivation& derivation, Name name);

/// Emits `place = value` at the site. The place is an element, or a variable or a part of one.
void emit_store(Derivation& derivation, const Site& site, Expr place, Expr value);
void emit_if(Derivation& derivation, Expr condition, const std::function<void()>& then);

/// A use of the library's reduction over the site.
Expr reduce_over(Derivation& derivation, std::string_view reduction, const Site& site, Expr input);

}  // namespace tessel::check::derive
