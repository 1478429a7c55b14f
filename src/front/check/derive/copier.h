// Copies of code. Each declaration in a copy makes a new variable or array, with facts of its own.
#pragma once

#include "front/check/derive/sites.h"

namespace tessel::check::derive {

class Copier {
 public:
  explicit Copier(Derivation& derivation) : derivation_(derivation) {}

  Expr copy(Expr expr) const;
  /// Emits the copy. A constant that only stands for numbers or another constant is written in.
  void emit_copy(const Block& code);
  /// Declares a copy of `variable`. The value is already a copy.
  void bind(VariableId variable, Expr value);
  void replace(Name old, Name fresh);

  Substitution variables;
  std::map<ArrayId, ArrayId> arrays;
  /// Emits what takes the place of a call, of which the values and arrays are already copies.
  std::function<void(const tree::Call&)> on_call;

 private:
  void emit_copy(Stmt statement);
  void copy_loop(tree::Loop& loop);
  Block copied(const Block& code);
  ArrayId array(ArrayId old) const;

  Derivation& derivation_;
};

/// Makes the code read `fresh` where it read `old`.
void rename_reads(Stmt& code, Name old, Name fresh);

/// Applies `change` to every part of every formula, the innermost first.
void rewrite(Expr& expr, const std::function<void(Expr&)>& change);
void rewrite(Stmt& code, const std::function<void(Expr&)>& change);

/// The same code, but it prints nothing, writes no file and asserts nothing.
Block without_effects(Context& context, Block code);

}  // namespace tessel::check::derive
