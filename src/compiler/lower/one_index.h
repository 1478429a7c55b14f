// Turns loops around parallel statements inside out, into the code that one index runs. The arrays
// that the loops declare become its variables, masks become branches, and functions that read
// arrays are written out.
//
// These functions take loops whose names, of arrays too, are already those of the IR.
#pragma once

#include "compiler/lower/builder.h"

namespace tessel::lower {

struct OneIndex {
  std::optional<Expr> region;   // None if the code runs once.
  tree::Block code;             // As in ir::PrivateLoop, but an element may be outside its array.
  std::set<VariableId> locals;  // Those that stand for arrays.
  bool diverges = false;        // Whether indices may make different trips.
  bool outermost_diverges = false;
  bool has_inlined_loops = false;  // They are each index's own.
  std::vector<VariableId>
      of_statements;  // The counters of loops that stand for parallel statements.
};

/// Whether it is a block's loop whose indices make their own trips.
bool diverges(const tree::Stmt& loop);

/// For loops whose statements all run over one region. The code means what they do only if no index
/// names what another stores, which the caller must see to.
std::optional<OneIndex> for_each_index(Builder& builder, tree::Block loops);

/// For loops that store single elements, or one diagonal of a table from the diagonals before.
std::optional<OneIndex> as_serial_code(Builder& builder, tree::Block loops);
/// The same with any statements over a range, and with formulas in place of the names of integers.
/// The code means what the loops do only if no index of such a statement names what another stores.
std::optional<OneIndex> as_nest(Builder& builder, tree::Block loops);

/// The variables that the code declares, counts with or assigns.
std::vector<VariableId> variables_set_by(const tree::Block& code);

struct Access {
  Expr element;
  bool writes = false;
};
std::vector<Access> accesses_of(const Program& program, const tree::Block& code);

/// `left - right`, if that is evidently a small constant.
std::optional<std::int64_t> distance_between(const Expr& left, const Expr& right);

}  // namespace tessel::lower
