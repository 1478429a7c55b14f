// Backward code repeats parts of the forward formulas, at other indices. A reduction would not bear
// that, so each gets a statement of its own.
#pragma once

#include "front/check/derive/sites.h"

namespace tessel::check::derive {

/// The same code, in which, outside any branch or loop:
///
/// - an active statement has a reduction, or a call that reads an active array, only as its whole
///   value, or as a plain sum that is added to the rest;
/// - an active branch tests a variable, and an active loop has a range that stays the same;
/// - a few elements of one of the `carried` arrays are copied before a formula uses them, so that a
///   recursion such as `y[t] = a * y[t - 1]` keeps those and not all of `y`.
///
/// Brings the activity up to date.
Block prepared(Derivation& derivation, Block code, const NameSet& carried = {});

/// Where the statement runs. A store to a single element has no index.
Site site_of(const Stmt& statement);

/// Null unless it is a Declare with a value, an Assign or a Parallel.
const Expr* stored_value(const Stmt& statement);
inline Expr* stored_value(Stmt& statement) {
  return const_cast<Expr*>(stored_value(std::as_const(statement)));
}

bool reads_varied_table(const Derivation& derivation, const Expr& call);

}  // namespace tessel::check::derive
