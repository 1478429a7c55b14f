// What a declared reduction's steps do. The compiler goes by these and not by names, with one
// exception: lower/reduce_patterns.cpp knows the library's `sum`, for sums of small arrays.
#pragma once

#include "compiler/ir/program.h"

namespace tessel::ir {

/// Whether it starts at zero, adds its one input to its one field, and gives that field.
/// The field may be wider than the input and the result.
bool is_sum(const tree::Reduction& reduction);

/// The type in which such a sum keeps its total. Whatever adds up its terms in place of its steps
/// must do so in this type, and round once.
const Type& total_type(const tree::Program& source, const tree::Reduction& sum);

/// Whether `combine` only joins integer fields, each with its own counterpart, by operations such
/// as adding, whose results no order or grouping can change.
bool is_exact(const tree::Program& source, const tree::Reduction& reduction);

/// Whether `finalize` gives the whole state, or its only field, as it is.
bool gives_its_state(const tree::Program& source, const tree::Reduction& reduction);

/// Whether the state is a few scalars, so that several copies of it fit in vector registers.
/// Those of a short small array count, if `accumulate` does not choose among them as it runs.
bool has_flat_state(const tree::Program& source, const tree::Reduction& reduction);

/// Whether `accumulate` goes through the state's arrays, and does not pick elements of them.
bool updates_densely(const tree::Program& source, const tree::Reduction& reduction);

/// The statement `n = n + 1` or the like, if `accumulate` always runs it, and changes that field in
/// no other way. Lines that have taken equally many elements then have one `n`.
const tree::Assign* counting_statement(const tree::Reduction& reduction);

/// The place of the input, if `accumulate` begins by returning unless that is true.
std::optional<std::size_t> mask_of(const tree::Reduction& reduction);

/// Whether the state is all ints, and `accumulate` does nothing with them but add 0 or 1, a few
/// times.
bool only_counts(const tree::Program& source, const tree::Reduction& reduction);

/// How many copies of a flat state a long line goes into. Each step waits for the one before it in
/// its lane, so one vector of them would leave the processor idle.
int lanes_for_line(const tree::Program& source, const tree::Reduction& reduction);
/// The same for a whole reduction without a mask. It shares its registers with the rest of its
/// loop, so it has a second vector only if its step is long. If that step counts, a third vector
/// takes the ends of rows, so that the lanes of each of the others have one count.
int lanes_for_whole(const tree::Program& source, const tree::Reduction& reduction);

/// From this many elements, a line repays dealing it out to lanes and combining those.
int shortest_line_for_lanes(const tree::Program& source, const tree::Reduction& reduction);

/// If the block does nothing unless one test passes, that If. It may follow constants. A top-k
/// reduction has such a test, which few elements pass. To *sift* is to make it on whole vectors
/// first.
const tree::If* sifting_test(const tree::Block& body);
inline const tree::If* sifting_test(const tree::Reduction& reduction) {
  return sifting_test(reduction.accumulate);
}

/// Whether this use accumulates in lanes, inside the loop that computes its inputs.
bool runs_in_lanes(const Program& program, ReductionId id);

/// Whether that loop makes its sifting test on whole vectors, and takes the few that pass.
bool is_sifted(const Program& program, ReductionId id);

}  // namespace tessel::ir
