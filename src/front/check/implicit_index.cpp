#include "front/check/implicit_index.h"

#include <algorithm>

#include "front/check/arrays.h"
#include "front/check/domains.h"
#include "front/check/facts.h"

namespace tessel::check {
namespace {

using Indices = std::vector<VariableId>;
using Domains = std::span<const Domain* const>;

/// The domains whose indices an array without subscripts may use, innermost first.
std::vector<const Domain*> visible_domains(const Context& context) {
  std::vector<const Domain*> domains;
  for (auto domain = context.domains.rbegin(); domain != context.domains.rend(); ++domain) {
    if (domain->region) domains.push_back(&*domain);
    if (!domain->is_reduction) break;
  }
  return domains;
}

/// The first dimension of the named region `part` in `region`; none unless it is there once.
std::optional<int> place_in(const Region& region, const Expr& part) {
  std::optional<int> found;
  int first = 0;
  for (const Expr& candidate : region.parts) {
    if (part.op == Op::variable && candidate.op == Op::variable && candidate.id == part.id) {
      if (found) return std::nullopt;
      found = first;
    }
    first += rank_of(candidate);
  }
  return found;
}

Indices match_by_names(Domains domains, const Region& region) {
  Indices all;
  for (const Expr& part : region.parts) {
    Indices found;
    for (const Domain* domain : domains)
      if (found.empty()) found = indices_over(*domain, part);
    if (found.empty() || std::ranges::count(all, found[0])) return {};
    all.insert(all.end(), found.begin(), found.end());
  }
  return all;
}

/// The index of the innermost of `domains` if the ranks agree, and otherwise whatever names match.
Indices match(Domains domains, const Region& region) {
  const bool same_rank = !domains.empty() && int(domains[0]->position.size()) == region.rank();
  return same_rank ? domains[0]->position : match_by_names(domains, region);
}

/// Whether the region's names, or its bounds, say that it goes with `domains`.
bool belongs_to(Context& context, Domains domains, const Region& region) {
  return !match_by_names(domains, region).empty() ||
         value_numbers(context, region.box) == value_numbers(context, domains[0]->region->box);
}

bool moves_with(const Expr& distance, VariableId index) {
  if (distance.op == Op::variable) return distance.id == index.value;
  const bool is_affine = distance.op == Op::add || distance.op == Op::subtract ||
                         distance.op == Op::multiply || distance.op == Op::negate;
  return is_affine && std::ranges::any_of(distance.operands, [&](const Expr& operand) {
           return moves_with(operand, index);
         });
}

/// In `sum[d in -1..2](x@d)` the reduction's index is the shift, so it is not also what is shifted.
bool is_window(const Domain& domain, const Indices& indices, std::span<const Expr> shift) {
  if (!domain.is_reduction || !domain.names_indices) return false;
  for (std::size_t d = 0; d < std::min(indices.size(), shift.size()); ++d)
    if (std::ranges::count(domain.indices, indices[d]) && moves_with(shift[d], indices[d]))
      return true;
  return false;
}

/// Notes a read at a reduction's `indices` for which those around it would have served as well.
void note_doubt(Context& context, Domains domains, const Region& region, const Indices& indices,
                Span span) {
  Domain& domain = context.domains.back();
  const Domains inner = domains.first(1), outer = domains.subspan(1);
  auto is_inner = [&](VariableId index) { return std::ranges::count(domain.indices, index) > 0; };
  if (domain.position != domain.indices || std::ranges::none_of(indices, is_inner)) return;
  if (indices == domain.indices) domain.plain_read = span;
  const Indices by_names = match_by_names(domains, region);
  if (by_names != indices && !std::ranges::all_of(by_names, is_inner)) domain.doubtful_read = span;
  if (!match(outer, region).empty() &&
      (belongs_to(context, outer, region) || !belongs_to(context, inner, region)))
    domain.twofold_read = span;
}

}  // namespace

std::vector<Expr> implicit_subscripts(Context& context, const ArrayView& array, Span span,
                                      std::span<const Expr> shift) {
  if (context.domains.empty())
    throw Mistake("array-as-value", span, "{} is a whole array, but one value is needed here",
                  quote(context, span))
        .help("give it subscripts, or reduce it, as with `max(a)` or `sum[Grid](a)`");
  const Region region = region_of(context, array);
  Domain& domain = context.domains.back();
  if (!domain.region) {
    close_domain(context, domain, region, span);
    domain.has_adopted = true;
  } else if (domain.has_adopted && domain.region->rank() == region.rank()) {
    require_same_region(context, region.box, domain.region->box,
                        "with no region written in brackets, " + quote(context, span), span);
  }
  const std::vector<const Domain*> visible = visible_domains(context);
  Domains domains = visible;
  Indices indices = match(domains, region);
  if (indices.empty())
    throw Mistake("rank-mismatch", span, "{} has {}, but the index here has {}",
                  quote(context, span), counted(region.rank(), "dimension"), domain.position.size())
        .help("name the indices and give it subscripts, as in `[(i, j) in Grid] a = profile[j]`");
  while (!indices.empty() && is_window(*domains[0], indices, shift)) {
    domains = domains.subspan(1);
    indices = match(domains, region);
  }
  if (indices.empty())
    throw Mistake("ambiguous-index", span,
                  "{} is shifted by the reduction's index, but there is no index to shift it from",
                  quote(context, span))
        .help("put the region before the statement: `[Line] y = sum[d in -1..2](x@d)`");
  if (domains.size() == visible.size()) note_doubt(context, domains, region, indices, span);
  // A reduction along an index keeps the order of the domain around it.
  const auto ordering = std::ranges::find_if(
      domains, [](const Domain* one) { return one->position == one->indices; });
  if (indices == domains[0]->position && ordering != domains.end())
    require_names_in_order(context, region, *(*ordering)->region, span);
  return read_variables(context, indices);
}

void note_subscripts(Context& context, const ArrayView& array, std::span<const Expr> subscripts) {
  // Subscripts are not needless in `v[c][0]`, nor if they are an outer index inside an inner
  // reduction.
  if (context.domains.empty() || element_type(context, array).is_composite()) return;
  context.domains.back().spells_out_index |= are_indices_of(context.domains.back(), subscripts);
}

std::vector<VariableId> indices_over(const Domain& domain, const Expr& part) {
  const auto first = place_in(*domain.region, part);
  if (!first) return {};
  return {domain.indices.begin() + *first, domain.indices.begin() + *first + rank_of(part)};
}

void require_names_in_order(const Context& context, const Region& array, const Region& wanted,
                            Span span) {
  for (const Expr& part : array.parts) {
    const auto own = place_in(array, part), other = place_in(wanted, part);
    if (own && other && own != other)
      throw Mistake("region-order", span, "{} has `{}` as its dimension {}, but here that is {}",
                    quote(context, span), context.program.variables[VariableId(part.id)].name, *own,
                    *other)
          .help("name the indices and give it subscripts, as in `[i in X, j in Y] a = b[j, i]`");
  }
}

}  // namespace tessel::check
