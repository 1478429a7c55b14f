#include "front/check/excerpts.h"

#include "base/types/values.h"
#include "front/check/arrays.h"
#include "front/check/domains.h"
#include "front/check/facts.h"
#include "front/check/reduction_uses.h"
#include "front/check/regions.h"

namespace tessel::check {
namespace {

/// As in NumPy, an array of more elements than this is shown by its edges.
constexpr std::int64_t kMostShownWhole = 1000;
constexpr std::size_t kLargeElementBytes =
    1024;  // Arrays of these are always shown by their edges.

}  // namespace

Expr excerpt_of(Context& context, ArrayId array, Span span) {
  const Expr box = context.arrays[array].region.box;
  const Type element = context.program.arrays[array].element;
  const std::int64_t most_whole = size_of(element) < kLargeElementBytes ? kMostShownWhole : 0;
  const Expr is_long = compare(Op::less, integer(most_whole), volume(box));

  std::vector<Expr> extents, shown;
  std::vector<Region> ranges;
  std::int64_t most_by_edges = 1;
  for (int d = 0; d < rank_of(box); ++d) {
    const Expr extent = volume(axis(box, d)), edges = integer(2 * kExcerptEdge);
    const Expr is_cut = both(is_long, compare(Op::less, edges, extent));
    extents.push_back(extent);
    shown.push_back(define(context, {"", span}, select(is_cut, edges, extent)));
    ranges.push_back(Region::whole(range(integer(0), shown.back())));
    most_by_edges *= 2 * kExcerptEdge;
  }

  Domain domain;
  close_domain(context, domain, multiply_regions(std::move(ranges), span), span);
  std::vector<Expr> subscripts = read_variables(context, domain.indices);
  for (int d = 0; d < rank_of(box); ++d) {
    const Expr skipped = select(compare(Op::less, subscripts[d], integer(kExcerptEdge)), integer(0),
                                on_integers(Op::subtract, extents[d], shown[d]));
    subscripts[d] = builtin(Builtin::range_index, Type::integer(),
                            list(axis(box, d), on_integers(Op::add, subscripts[d], skipped)));
  }
  Expr elements = fold_with_library(context, "in_order", domain,
                                    list(integer(std::max(most_whole, most_by_edges)),
                                         element_at(context, array, std::move(subscripts), span)),
                                    span);
  Expr excerpt = tuple_of(list(tuple_of(extents), tuple_of(shown), std::move(elements)));
  excerpt.type.name = kExcerptName;
  return with_span(std::move(excerpt), span);
}

}  // namespace tessel::check
