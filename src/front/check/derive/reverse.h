// Blocks, backwards.
//
// A statement's backward code updates adjoints, and reads the program's names as they were before
// that statement. It never stores to one. So where a later statement would overwrite such a name,
// the forward code saves a copy. A branch is not saved from the inside: its backward code runs it
// again, on copies of whatever it changes.
#pragma once

#include "front/check/derive/derivation.h"

namespace tessel::check::derive {

/// `backward` is right if it runs just after `forward`, in the same scope.
struct Sweeps {
  Block forward, backward;
};

/// Expects code without jumps. The adjoints of the names from outside it must have been declared.
/// `carried` is as for `prepared`.
Sweeps sweeps_of(Derivation& derivation, Block code, const NameSet& carried = {});

/// The code, and then its backward code. A loop that only adds to totals, as one over shots does,
/// goes back over each trip as soon as it has made it, if the totals' adjoints are known by then.
Block there_and_back(Derivation& derivation, Block code, const NameSet& carried = {});

/// The code, on copies of the names that it changes, without what no adjoint needs. Adjoints are
/// not copied, nor are the `expendable` names.
Block privately(Derivation& derivation, const Block& code, const NameSet& expendable = {});

/// Backward code for `code`, which needs no forward code before it.
Block replay(Derivation& derivation, Block code, const NameSet& carried = {});

/// For calls that have these operands active.
Pullback pullback_of(Derivation& derivation, const Expr& call, const std::vector<bool>& active);

// reverse_stores.cpp

/// Emits the backward code of a prepared statement that is no branch and no loop.
void reverse_store(Derivation& derivation, const Stmt& statement);

// reverse_loops.cpp

Sweeps reverse_loop(Derivation& derivation, const Stmt& loop);
/// Whether its trips could each go back at once.
bool has_independent_trips(const Derivation& derivation, const Stmt& loop);
/// The loop, with each trip followed by its backward code.
Stmt with_backward_trips(Derivation& derivation, const Stmt& loop);

}  // namespace tessel::check::derive
