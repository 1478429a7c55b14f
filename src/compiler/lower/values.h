// Lowering of expressions whose names are already those of the IR. What an expression cannot do
// inside a kernel (reductions, gathers, products) is emitted before it, and it reads the result.
#pragma once

#include "compiler/lower/builder.h"

namespace tessel::lower {

/// Where an expression is evaluated: at the indices of `space` for which `guard` holds.
struct Site {
  Space space;
  Expr guard = boolean(true);

  bool is_scalar() const { return space.indices.empty(); }
  bool is_guarded() const { return constant_of(guard) != 1; }
};

Expr lower_value(Builder& builder, Expr expr, const Site& site = {});

/// The domain's indices and region. Its mask is left to the caller.
Space lower_space(Builder& builder, const tree::Domain& domain);

/// Those of the space's dimensions that any of the expressions follows. There may be none.
Space followed_by(Builder& builder, const Space& space, const std::vector<Expr>& exprs);

/// Narrows the site by the domain's mask.
Site masked(Builder& builder, Site site, const tree::Domain& domain);
/// Those of the guard's conditions that are the same at every index, and that scalar code can
/// safely evaluate. They keep `if n > 0 then sum[R](x div n) else 0` from failing.
Expr uniform_guard(const Builder& builder, const Site& site);
/// The others that are the same at every index, such as `x[0] > 0`. To know them costs a round.
Expr dear_conditions(const Builder& builder, const Site& site);
/// A bool: whether the guard holds at any index. Unless it is uniform, that costs a round.
Expr lower_guard_anywhere(Builder& builder, const Site& site);

/// A bool: whether the region is not empty.
Expr has_indices(const Builder& builder, const Region& region);
Expr as_real(Expr whole);
/// `each` times the number of indices in the region's dimensions from `first` on, as a float.
Expr times_size(const Builder& builder, Expr each, const Region& region, int first = 0);

// elements.cpp

/// Reads an element whose subscripts are lowered: in place if they are affine, else as a
/// computed read.
Expr lower_element(Builder& builder, Expr element, const Site& site);

/// Lets a value that was lowered without a guard be put under one, in a sweep over `space`.
Expr with_reads_checked(const Builder& builder, Expr lowered, const Space& space);

/// Puts affine subscripts in normal form. Returns false, having changed nothing, for others.
bool normalise_subscripts(Builder& builder, Expr& element, const Site& site);

Expr has_border(const Array& array, Border border);

/// Moves the subscripts inside the array, if its border does that.
std::vector<Expr> fold_into(const Builder& builder, const Array& array,
                            std::vector<Expr> subscripts);

/// `outside` where the element is its array's constant border, and otherwise `inside`.
Expr unless_on_border(const Builder& builder, const Expr& element, Expr inside, Expr outside);

/// Whether the subscripts are an index of the region.
Expr is_inside(const Builder& builder, const Region& region, const std::vector<Expr>& subscripts);

/// The row-major position of the subscripts in the region. It fails, with a message that calls the
/// region `what`, if they are not an index of it.
Expr checked_position(const Builder& builder, const Region& region,
                      const std::vector<Expr>& subscripts, const std::string& what, Span span);

/// The same along one dimension.
Expr checked_position(const Builder& builder, const Region& region, int dimension,
                      const Expr& subscript, const std::string& what, Span span);

// look_ups.cpp

/// Marks an element whose subscripts are lowered, but are not to be taken as affine. A task may
/// read it like any other, until `lower_computed_reads` has seen all the sweeps of a procedure.
Expr computed_read(Expr element);
bool is_computed(const Expr& expr);
/// Where the element is in its array, or -1 for a constant border. It fails if there is none.
Expr position_gathered(const Builder& builder, Expr element);
void lower_computed_reads(Builder& builder, Block& block);

// tables.cpp

/// Gives a call whose other operands are lowered the tables that it needs at this site.
Expr lower_tables(Builder& builder, Expr call, const Site& site);

// stores.cpp

void lower_assembly(Builder& builder, const tree::Domain& domain, ArrayId target, Expr row);
void lower_dense_parallel(Builder& builder, const tree::Domain& domain, Expr target, Expr value);

/// For a tree::Parallel that `adds_by_key`. If the updates turn out to be few, only their targets
/// are touched.
void lower_adding_by_key(Builder& builder, const tree::Domain& domain, Expr target, Expr value);

enum class Scattering {
  store,
  add,
  add_once,        // No two indices meet.
  store_in_zeros,  // Once all is read, the target is cleared and becomes sparse.
  add_to_zeros,
};
bool is_single_index(const Builder& builder, const tree::Domain& domain);
/// Whether no two indices store to one element, and each tile's indices form a box.
bool is_one_to_one(const Builder& builder, const Expr& target, const tree::Domain& domain);
/// With `if_few`, the target must be stored sparsely. That bool then says whether the stores were
/// few enough to be made.
void lower_scatter(Builder& builder, const tree::Domain& domain, Expr target, Expr value,
                   Scattering how, std::optional<VariableId> if_few = {});

// store_queries.cpp and reduce_queries.cpp

void lower_parallel(Builder& builder, tree::Domain domain, Expr target, Expr value);

/// If the reduction need only visit the nonzeros of some arrays, emits it so.
std::optional<Expr> lower_reduce_query(Builder& builder, const Expr& expr, const Site& site);

// reductions.cpp and reduction_traffic.cpp

Expr lower_reduce(Builder& builder, const Expr& expr, const Site& site);
Expr lower_dense_reduce(Builder& builder, const Expr& expr, const Site& site);

enum class WholeRuns {
  with_the_elements,
  as_one_line,      // Along dimensions, keeping the site's one index, so where its result lies.
  on_every_worker,  // Each by itself, on a copy of all the elements.
};
Expr lower_as_one_sweep(Builder& builder, const Expr& expr, const Site& site,
                        WholeRuns how = WholeRuns::with_the_elements);

/// If this is an element of a whole reduction's large result, leaves that spread over the tiles.
std::optional<Expr> lower_spread_element(Builder& builder, const Expr& expr, const Site& site);

// single_element.cpp
/// Gives every process the value of one element, in a round that it can share with reductions.
Expr lower_single_element(Builder& builder, Expr element);

// windows.cpp
/// A short sum over a window or over layers, term by term. It is not yet lowered.
std::optional<Expr> written_out(const Builder& builder, const Expr& expr, const Site& site);
/// The same for another small reduction of dense arrays, as nested calls of its steps.
std::optional<Expr> short_fold_as_calls(Builder& builder, const Expr& expr, const Site& site);
/// Writes out all short windows over sparse arrays, so that their shifts make a pattern. Any but a
/// sum becomes nested calls of its steps; trying that on zeros shows whether it keeps them.
void write_out_sparse_windows(Builder& builder, Expr& expr, const Site& site);
/// A long sum over a window of a sparse array, turned round: a keyed sum, in which each element
/// goes to the results whose windows hold it.
std::optional<Expr> window_by_key(Builder& builder, const Expr& expr, const Site& site);

// products.cpp

/// If the reduction is a plain sum of an operator's elements times a vector's, emits it as a
/// Product. That is right however the matrix is stored, so it needs no test.
std::optional<Expr> lower_plain_product(Builder& builder, const Expr& expr, const Site& site);
/// If a reduction over just the entries of `leaf` can be a Product, gives what emits it as one.
std::function<Expr()> match_product(Builder& builder, const Expr& expr, const Expr& leaf,
                                    const Site& site);

}  // namespace tessel::lower
