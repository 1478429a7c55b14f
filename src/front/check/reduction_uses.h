// The forms in which a reduction is used: whole, along dimensions, by key, and as a scan.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// Whether a call has the form `name(parameters)[region](inputs)`, with either middle part left
/// out.
bool is_reduction_use(const Context& context, const Syntax& call);

/// Any form but a scan.
Expr check_fold(Context& context, const Syntax& call);
Expr check_scan(Context& context, const Syntax& scan);

/// Folds over `domain` with the library's reduction `name`, whatever the user has declared.
/// `values` are its parameters and then its inputs.
Expr fold_with_library(Context& context, std::string_view name, const Domain& domain,
                       std::vector<Expr> values, Span span);

/// Turns a fold into one that takes the elements whose `keys` are the index of `outer`.
void make_keyed(const Context& context, Expr& fold, std::vector<Expr> keys, const Domain& outer);

}  // namespace tessel::check
