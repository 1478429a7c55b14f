// From a sweep to its loop nests, and the passes over those. None changes a bit of any result.
#pragma once

#include <span>
#include <string>

#include "compiler/loops/nest.h"

namespace tessel::loops {

/// Translates the sweep and runs the passes. Its columns are numbered after those that are `taken`.
Pipeline pipeline_for(const ir::Program& program, const ir::Sweep& sweep,
                      const IdVector<ColumnId, Type>& taken = {});

/// Gives each stage one nest, with everything done at each index. An element is loaded once, and
/// one that the stage has stored is taken from the local that was stored.
Pipeline translate(const ir::Program& program, const ir::Sweep& sweep,
                   const IdVector<ColumnId, Type>& taken = {});

/// Computes once, into a local, each large expression that the nest repeats.
void share_subexpressions(Pipeline& pipeline, Nest& nest);

/// Writes out the calls, branches and short loops that would keep the nest from vectorising.
void straighten(const ir::Program& program, Pipeline& pipeline, Nest& nest);

/// Moves what is the same along a row, or throughout a block, out of the loop over indices.
void hoist_invariants(const ir::Program& program, int rank, Pipeline& pipeline, Nest& nest);

/// Cuts the nest around what would keep the rest from vectorising, if that is worth some columns.
std::vector<Nest> split_loop(const ir::Program& program, int rank, Pipeline& pipeline,
                             const Nest& nest);

/// Finds the nest's limits. Gives the mask that they came from, if they say all of it.
std::optional<Expr> narrow_rows(const ir::Program& program, const ir::Region& region, Nest& nest);

/// Finds the nest's `short_row`.
void fix_short_rows(const ir::Program& program, const ir::Region& region, Nest& nest);

/// Marks the costly values that many rows have in common; in short rows, all such values. `visited`
/// has a bit for each dimension that the nest runs over.
void remember_rows(const ir::Program& program, int rank, unsigned visited, Pipeline& pipeline,
                   Nest& nest);

/// Finds the nest's interior, if it has tests of its last index.
void find_interior(const ir::Program& program, const ir::Region& region, Nest& nest,
                   const std::optional<Expr>& true_within_limits);

/// Finds the `keyed` loop of the stage's last nest, if vectors would not repay the columns.
void take_keys_in_loop(const ir::Program& program, const ir::Region& region, Pipeline& pipeline,
                       Stage& stage);

/// Lets the stage's kernel clear each column of a product's sums as it reads it, which spares the
/// product a pass of its own over the column.
void clear_results(const ir::Program& program, const Pipeline& pipeline, Stage& stage);

/// Stops the process if the pass has taken an operation that needs a guard out of a mask or a
/// condition.
void verify_guards(const ir::Program& program, const Nest& before, std::span<const Nest> after,
                   std::string_view pass);

std::string print(const ir::Program& program, const Pipeline& pipeline);

}  // namespace tessel::loops
