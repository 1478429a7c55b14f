// Checking statements. Under a prefix `[R]` the innermost domain is that prefix's; elsewhere there
// is none.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// Emits one statement, or reports its mistake.
void check_statement(Context& context, const syntax::Stmt& statement);

/// Its names have a scope of their own.
tree::Block check_block(Context& context, const syntax::Block& block);

Expr check_condition(Context& context, const Syntax& written);

inline bool at_top_level(const Context& context) { return context.names.scopes.empty(); }

// declarations.cpp
void check_declare(Context& context, const syntax::Declare& declare, Span span);
/// The same value, computed now if need be, so that it is cheap and later stores leave it alone.
Expr hold(Context& context, Expr value);
/// The fields of `value`, one for each part of the tuple `pattern`.
std::vector<Expr> take_apart(Context& context, const Syntax& pattern, Expr value);

// assignments.cpp
void check_assign(Context& context, const syntax::Assign& assign, Span span);
/// `target` has been checked, and was `written` there. `op` is as in syntax::Assign.
void assign(Context& context, Span written, Expr target, std::optional<Operator> op, Expr value,
            Span span);

// parallel.cpp
void check_prefixed(Context& context, const syntax::Prefixed& prefixed);
void check_masked_if(Context& context, const syntax::If& branch, Expr condition);

// loops.cpp
void check_loop(Context& context, const syntax::Loop& loop, Span span);
enum class Jump { out_of_loop, to_next_trip };
void check_jump(Context& context, Jump jump, Span span);

// files.cpp
void check_input(Context& context, const syntax::Declare& input, Span span);
void check_output(Context& context, const syntax::Output& output, Span span);
void check_transfer(Context& context, const syntax::Transfer& transfer, Span span);
/// Completes the Measure of each `?`, once all inputs are known.
void resolve_unknown_sizes(Context& context);

}  // namespace tessel::check
