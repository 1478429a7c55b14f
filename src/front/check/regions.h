// Regions and the operators that make them.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

Region check_region_operator(Context& context, const Syntax& written);

/// `width`, which fails if a range that grows by so many indices would leave the `int`s.
Expr checked_growth(Context& context, const Expr& range, Expr width, Span span);

/// `range`, written by its bounds, with those kept so far from the ends of `int` that they cannot
/// wrap if it grows by a negative `width`. Where that changes a bound, nothing is left either way.
Expr with_room_to_shrink(Context& context, Expr range, const Expr& width);

Region as_region(Context& context, Entity entity, Span span);
Region check_region(Context& context, const Syntax& written);

/// The region that a bracket stands for, even if its items are all single indices.
Region check_extent(Context& context, const Syntax& bracket);

/// Inside a bracket an index stands for the region that holds only it.
Region region_or_slice(Context& context, Entity entity, Span span);
Region multiply_regions(std::vector<Region> regions, Span span);

/// The region as a value. Throws if it has a mask.
Expr box_of(const Region& region, Span span);

/// The same region, no longer affected by assignments. Throws if it depends on an index.
Region settle(Context& context, Region region, Span span);
/// Declares a constant that holds the region. Dimensions without a name get one from `name`.
Region name_region(Context& context, const syntax::Name& name, Region region);
void require_fixed(const Context& context, const Region& region, Span span);

/// New names for all the dimensions of a region that is called `name`.
std::vector<DimensionName> new_names(Context& context, const std::string& name, int rank);
/// The names of `count` of the region's dimensions, from `first` on.
std::vector<DimensionName> names_of(const Region& region, int first, int count);
inline std::vector<DimensionName> names_of(const Region& region) {
  return names_of(region, 0, region.rank());
}
std::vector<Dimension> dimensions_of(Context& context, const Region& region);

/// One int for each of `rank` dimensions. With `broadcast`, one int stands for all.
std::vector<Expr> per_dimension(Context& context, Expr value, int rank, std::string_view what,
                                bool broadcast = false);

/// Between an index and its row-major position in a box. Neither checks its argument.
Expr flatten(Context& context, const Expr& box, std::vector<Expr> index);
std::vector<Expr> unflatten(Context& context, const Expr& box, const Expr& position);

/// Whether the box holds the index.
Expr contains(Context& context, const Expr& box, std::vector<Expr> index);

/// The ranks of the regions that make up `region`, as tree::Array::factors wants them.
std::vector<int> factors_of(const Region& region);

}  // namespace tessel::check
