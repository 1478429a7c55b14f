#include "front/check/implicit_index.h"

#include <algorithm>

#include "front/check/arrays.h"
#include "front/check/domains.h"
#include "front/check/facts.h"
#include "front/check/regions.h"
#include "front/tree/walk.h"

namespace tessel::check {
namespace {

using Indices = std::vector<VariableId>;
using Dimensions = std::vector<Dimension>;
using Domains = std::span<const Domain* const>;  // Innermost first.

bool has(const Indices& indices, VariableId index) { return std::ranges::count(indices, index); }

bool uses(const Expr& expr, VariableId index) {
  return find_expr(
      expr, [&](const Expr& part) { return part.op == Op::variable && part.id == index.value; });
}

/// How well an index suits a dimension of an array.
enum class Fit { other_name, none, bounds, name, name_and_bounds, declaration };

Fit fit(const Dimension& one, const Dimension& other) {
  const bool same_bounds = one.bounds == other.bounds;
  if (one.name && one.name == other.name) {
    if (!same_bounds) return Fit::name;
    return one.declaration == other.declaration ? Fit::declaration : Fit::name_and_bounds;
  }
  if (same_bounds) return Fit::bounds;
  return one.name && other.name ? Fit::other_name : Fit::none;
}

Fit fit(const Context& context, const Dimension& dimension, VariableId index) {
  return fit(dimension, context.variables[index].dimension);
}

Dimensions run_over_by(const Context& context, const Indices& indices) {
  Dimensions dimensions;
  for (VariableId index : indices) dimensions.push_back(context.variables[index].dimension);
  return dimensions;
}

/// The indices of `domains` that no index of an inner one has taken the place of, domain by domain.
std::vector<Indices> candidates(const Context& context, Domains domains, Indices hidden = {}) {
  std::vector<Indices> all;
  for (const Domain* domain : domains) {
    std::erase_if(all.emplace_back(domain->indices),
                  [&](VariableId index) { return has(hidden, index); });
    for (const auto& [inner, outer] : domain->namesakes)
      if (context.variables[inner].dimension.name == context.variables[outer].dimension.name)
        hidden.push_back(outer);
  }
  return all;
}

/// Gives each of an array's dimensions the innermost index that runs over it. Nothing if one has no
/// such index, or if two indices, or two dimensions, suit equally well.
Indices match_by_names(const Context& context, Domains domains, const Dimensions& array) {
  std::map<std::size_t, VariableId> matched;
  for (Indices free : candidates(context, domains)) {
    for (const Fit wanted : {Fit::declaration, Fit::name_and_bounds, Fit::name}) {
      std::vector<std::pair<std::size_t, VariableId>> pairs;
      for (std::size_t d = 0; d < array.size(); ++d)
        for (VariableId index : free)
          if (!matched.contains(d) && fit(context, array[d], index) == wanted)
            pairs.emplace_back(d, index);
      for (const auto& [d, index] : pairs)
        if (!matched.emplace(d, index).second || std::erase(free, index) == 0) return {};
    }
  }
  Indices indices;
  for (const auto& [d, index] : matched) indices.push_back(index);
  return indices.size() == array.size() ? indices : Indices{};
}

/// A function of the user's that a solver calls has indices under the solver's names. Renames
/// each dimension that just one of those stands for.
Dimensions under_lent_names(const Context& context, Domains domains, Dimensions array) {
  for (Dimension& dimension : array) {
    std::set<DimensionName> lent;
    for (const Indices& indices : candidates(context, domains))
      for (const Dimension& index : run_over_by(context, indices))
        if (dimension.name && context.dimensions[index.name].passed_as == dimension.name)
          lent.insert(index.name);
    if (lent.size() == 1) dimension.name = dimension.declaration = *lent.begin();
  }
  return array;
}

struct Reading {
  Indices indices;  // None if the array cannot be read here.
  bool by_position = false;
};

Reading read_in(const Context& context, Domains domains, const Dimensions& array) {
  if (domains.empty()) return {};
  const Domain& innermost = *domains[0];
  if (innermost.position.size() == array.size()) return {innermost.position, true};
  const Indices named = match_by_names(context, domains, array);
  const bool moves =
      std::ranges::any_of(named, [&](VariableId index) { return has(innermost.indices, index); });
  if (!moves && innermost.outer_position.size() == array.size())
    return {innermost.outer_position, true};
  return {named};
}

void require_in_order(const Context& context, const Dimensions& array, const Dimensions& wanted,
                      Span span) {
  for (std::size_t own = 0; own < array.size(); ++own)
    for (std::size_t other = 0; other < array.size(); ++other)
      if (fit(array[own], wanted[other]) >
          std::max({Fit::bounds, fit(array[own], wanted[own]), fit(array[other], wanted[other])}))
        throw Mistake("region-order", span, "{} has {} as its dimension {}, but here that is {}",
                      quote(context, span), context.dimensions[array[own].declaration].text, own,
                      other)
            .help("name the indices and give it subscripts, as in `[i in X, j in Y] a = b[j, i]`");
}

/// The indices may have no names, as in `[1..n, 1..n] a = b`. So arrays are also held to each
/// other.
void require_in_order(Context& context, const BareRead& read) {
  require_in_order(context, read.dimensions, run_over_by(context, read.indices), read.span);
  for (const Domain& domain : context.domains)
    for (const BareRead& earlier : domain.in_position)
      if (earlier.indices == read.indices)
        require_in_order(context, read.dimensions, earlier.dimensions, read.span);
  if (read.indices.size() > 1) context.domains.back().in_position.push_back(read);
}

void note_use(Context& context, VariableId index, const Dimension& dimension) {
  for (Domain& domain : context.domains)
    if (has(domain.indices, index))
      domain.block_used_for.push_back(domain.used_for.emplace_back(index, dimension));
}

/// An index also suits what it is used for. In `[1..n] y = ...` it runs over a part of y's region,
/// though its range does not say so.
Fit fit_as_used(const Context& context, const Dimension& dimension, const Domain& domain,
                VariableId index) {
  Fit best = fit(context, dimension, index);
  for (const auto& [used, other] : domain.used_for) {
    const Fit least = dimension.name && other.name ? Fit::name : Fit::bounds;
    if (used == index && fit(dimension, other) >= least)
      best = std::max(best, fit(dimension, other));
  }
  return best;
}

/// What an outer index is judged by.
enum class By { range, range_and_use };

/// How well the best outer index suits dimension `d` of a read, of those with its name or position.
std::optional<Fit> fit_outside(const Context& context, const Domain& reduction, Domains outer,
                               const BareRead& read, std::size_t d, By by) {
  std::vector<const Domain*> domains = {&reduction};
  domains.insert(domains.end(), outer.begin(), outer.end());
  const std::vector<Indices> visible = candidates(context, domains, reduction.scans_along);
  std::optional<Fit> best;
  for (std::size_t level = 1; level < domains.size(); ++level) {
    const Indices& position = domains[level]->position;
    for (VariableId index : visible[level]) {
      const Fit found = by == By::range
                            ? fit(context, read.dimensions[d], index)
                            : fit_as_used(context, read.dimensions[d], *domains[level], index);
      const bool in_place = position.size() == read.indices.size() && position[d] == index;
      if (!has(read.indices, index) && (found >= Fit::name || in_place))
        best = std::max(best.value_or(found), found);
    }
  }
  return best;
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
  for (std::size_t d = 0; d < shift.size(); ++d)
    for (VariableId index : domain.indices)
      if (moves_with(shift[d], index) && (indices.empty() || indices[d] == index)) return true;
  return false;
}

/// A window and a scan belong to the statement. So they pass by a reduction that their array would
/// follow by position alone, if names say where it belongs.
bool passes_by(const Context& context, Domains domains, const Reading& reading,
               const Dimensions& array) {
  if (!domains[0]->is_reduction || domains[0]->has_adopted || !reading.by_position) return false;
  for (std::size_t d = 0; d < array.size(); ++d)
    if (has(domains[0]->indices, reading.indices[d]) &&
        fit(context, array[d], reading.indices[d]) >= Fit::name)
      return false;
  return !match_by_names(context, domains.subspan(1), array).empty();
}

/// Tells each reduction around a read what it takes, unless that is all of reductions further in.
void note_read(Context& context, BareRead read) {
  Indices left = read.indices;
  for (auto domain = context.domains.rbegin();
       domain != context.domains.rend() && domain->is_reduction && !left.empty(); ++domain) {
    std::erase_if(left, [&](VariableId index) { return has(domain->indices, index); });
    read.reaches_out = !left.empty();
    domain->reads.push_back(read);
  }
}

[[noreturn]] void refuse_disagreement(Span read) {
  throw Mistake("no-region", read, "the arrays of this reduction are over different regions")
      .help("name the region that it runs over, as in `max[Grid](w * a)`");
}

/// Where no region is written, the arrays' regions must agree. Gives the indices of `wide` that run
/// over the dimensions of `narrow`.
Indices agree(Context& context, const Domain& wide, const Region& narrow, Span span) {
  const Domain* only = &wide;
  const Indices indices = narrow.rank() == wide.region->rank()
                              ? wide.indices
                              : match_by_names(context, {&only, 1}, dimensions_of(context, narrow));
  if (indices.empty()) refuse_disagreement(span);
  std::vector<Expr> ranges;
  for (VariableId index : indices)
    ranges.push_back(
        axis(wide.region->box, std::ranges::find(wide.indices, index) - wide.indices.begin()));
  require_same_region(context, narrow.box, product(std::move(ranges)),
                      "with no region written in brackets, " + quote(context, span), span);
  return indices;
}

/// `max(w * a)` runs over the region of `a`, as `max(a * w)` does. What has been read so far keeps
/// its indices, which take their places among the new ones.
void widen(Context& context, Domain& domain, const Region& region, Span span) {
  Domain wide;
  close_domain(context, wide, region, span);
  const Indices places = agree(context, wide, *domain.region, domain.reads[0].span);
  for (std::size_t d = 0; d < places.size(); ++d)
    std::ranges::replace(wide.indices, places[d], domain.indices[d]);
  const Domain* only = &wide;
  auto is_own = [&](VariableId index) { return has(domain.indices, index); };
  for (const BareRead& read : domain.reads)
    if (std::ranges::all_of(read.indices, is_own) &&
        match_by_names(context, {&only, 1}, read.dimensions) != read.indices)
      refuse_disagreement(read.span);
  domain.region = wide.region;
  domain.position = domain.indices = wide.indices;
}

void close_open_domain(Context& context, const Region& region, Span span) {
  Domain& domain = context.domains.back();
  close_domain(context, domain, region, span);
  for (const Domain& reduction : std::exchange(domain.unjudged, {}))
    require_one_reading(context, reduction);
}

/// Without brackets, a statement or a reduction takes its region from its arrays.
void adopt(Context& context, const Region& region, Span span) {
  Domain& domain = context.domains.back();
  if (!domain.region) {
    domain.has_adopted = true;
    return close_open_domain(context, region, span);
  }
  if (!domain.has_adopted) return;
  if (domain.is_reduction && region.rank() > domain.region->rank())
    widen(context, domain, region, span);
  else if (domain.is_reduction || region.rank() == domain.region->rank())
    agree(context, domain, region, span);
}

[[noreturn]] void refuse_twofold(const Context& context, Span read, std::string help) {
  throw Mistake("ambiguous-index", read,
                "{} could be read at the reduction's index or at the statement's",
                quote(context, read))
      .help(std::move(help));
}

/// A read that has taken one of its reduction's indices could be meant at an outer one
///  - if that suits it better, and the reduction's index has other work, as in
///    `[Stations] d = min[Events](abs(sx - ex))`;
///  - or if that suits it too, and the index is written elsewhere: `count[j in X](x[j] < x)`.
void refuse_second_reading(const Context& context, const Domain& reduction, Domains outer) {
  constexpr char kHelp[] = "name the indices, and give it a subscript";
  const bool writes_index = !reduction.written.empty();
  Indices at_work = reduction.written;
  struct Loan {
    VariableId index;
    DimensionName to;
    Span span;
    bool is_by_range;  // Else the outer index too is only meant as a part of `to`.
  };
  std::vector<Loan> loans;
  for (const BareRead& read : reduction.reads) {
    int taken = 0, twofold = 0;
    for (std::size_t d = 0; d < read.indices.size(); ++d) {
      const VariableId index = read.indices[d];
      if (!has(reduction.indices, index)) continue;
      ++taken;
      const Fit own = fit(context, read.dimensions[d], index);
      std::optional<Fit> rival = fit_outside(context, reduction, outer, read, d, By::range_and_use);
      // A reduction by key cannot use an outer index, so only a wrong name shows that one is meant.
      if (rival && reduction.has_key &&
          (own >= Fit::name || *rival < Fit::name || !context.variables[index].dimension.name))
        rival.reset();
      // A plain range may be a part of anything. That is likely in `x[j] < x`, but not in
      // `sum[j in X where x[j] > 0](x)`.
      const bool is_also_spelled = std::ranges::any_of(reduction.spelled_out, [&](auto& spelled) {
        return spelled.array == read.array && spelled.is_input == read.is_input;
      });
      twofold += rival && (*rival > Fit::none || own <= Fit::none ||
                           (*rival == Fit::none && is_also_spelled));
      if (rival && *rival > own)
        loans.push_back({index, read.dimensions[d].name, read.span,
                         fit_outside(context, reduction, outer, read, d, By::range) > own});
      else
        at_work.push_back(index);
    }
    if (writes_index && taken > 0 && twofold == taken) refuse_twofold(context, read.span, kHelp);
  }
  const bool reads_outside = std::ranges::any_of(reduction.reads, &BareRead::reaches_out);
  for (const Loan& loan : loans) {
    // `Early` may be meant as a part of `Rows`. But not if it is another of the statement's
    // regions, nor if other arrays take it for something else or leave it alone.
    const DimensionName own = context.variables[loan.index].dimension.name;
    auto is_to_another = [&](const Loan& other) {
      return other.index == loan.index && other.to != loan.to;
    };
    const bool is_no_part = loan.is_by_range && own != loan.to &&
                            (!match_by_names(context, outer, {{own}}).empty() ||
                             std::ranges::any_of(loans, is_to_another) || reads_outside);
    if (has(at_work, loan.index) || reduction.is_passed_by || is_no_part)
      refuse_twofold(context, loan.span, kHelp);
  }
}

/// Keys have no names. So in `[Stations] y = max[f in Bands](w[f] * mean[Rays per station](e))`,
/// where the reduction's index has other work, they could be bands or stations.
void refuse_second_keys(const Context& context, const Domain& reduction) {
  const auto takes_index = [&](const BareRead& read) {
    return std::ranges::find_first_of(read.indices, reduction.indices) != read.indices.end();
  };
  const bool has_work =
      !reduction.written.empty() || std::ranges::any_of(reduction.reads, takes_index);
  if (!reduction.takes_keys || !has_work) return;
  Indices replaced = reduction.scans_along;
  for (const auto& [inner, outer] : reduction.namesakes) replaced.push_back(outer);
  const auto is_no_rival = [&](VariableId outer, const Dimension& own) {
    const Dimension& other = context.variables[outer].dimension;
    return has(replaced, outer) || (other.name == own.name && other.bounds == own.bounds);
  };
  const Dimensions own = run_over_by(context, reduction.indices);
  for (const Domain* outer : visible_domains(context))
    if (outer->indices.size() == own.size() &&
        !std::ranges::equal(outer->indices, own, is_no_rival))
      refuse_twofold(context, *reduction.takes_keys,
                     "store its results in an array first, and read that with a subscript");
}

/// Whether some index of the reduction leaves all of `values` as they are.
bool has_idle_index(const Domain& reduction, std::span<const Expr> values) {
  return std::ranges::any_of(reduction.indices, [&](VariableId index) {
    return std::ranges::none_of(values, [&](const Expr& value) { return uses(value, index); });
  });
}

/// In `[Grid] b = mean[0..2](a)` the same element would be reduced again and again, and so it would
/// be if `a` were a block's `let`.
void refuse_standing_still(const Context& context, const Domain& reduction) {
  std::vector<Expr> all = reduction.inputs;
  all.insert(all.end(), reduction.mask.begin(), reduction.mask.end());
  auto stands_still = [&](bool is_input) {
    return !reduction.has_key && has_idle_index(reduction, is_input ? reduction.inputs : all);
  };
  for (auto read = reduction.block_reads.rbegin(); read != reduction.block_reads.rend(); ++read) {
    const bool seems_to_move = std::ranges::any_of(reduction.namesakes, [&](const auto& pair) {
      return uses(read->value, pair.second) && !has(reduction.written, pair.first);
    });
    if (!reduction.names_indices || seems_to_move)
      throw Mistake("element-in-reduction", read->span,
                    "{} is one element's value, so there is nothing to reduce",
                    quote(context, read->span))
          .see(read->declaration, "declared for each index of the block")
          .help(
              "declare it as an array before the block; or if it should stay fixed, name the "
              "reduction's indices");
  }
  for (const BareRead& read : reduction.reads)
    if (read.reaches_out && stands_still(read.is_input))
      throw Mistake("ambiguous-index", read.span, "{} does not move with this reduction's index",
                    quote(context, read.span))
          .help(
              "name the indices, and give it subscripts, as in "
              "`[(i, j) in Grid] b = mean[k in 0..2](a[i, k])`");
}

/// Steps out of the reductions that a window or a scan passes by, which are told so.
Reading read_outside(Context& context, Domains& domains, const Dimensions& array) {
  Reading reading = read_in(context, domains, array);
  while (!reading.indices.empty() && passes_by(context, domains, reading, array)) {
    for (Domain& domain : context.domains) domain.is_passed_by |= &domain == domains[0];
    domains = domains.subspan(1);
    reading = read_in(context, domains, array);
  }
  return reading;
}

}  // namespace

std::vector<Expr> implicit_subscripts(Context& context, const ArrayView& array, Span span,
                                      std::span<const Expr> shift) {
  if (context.domains.empty())
    throw Mistake("array-as-value", span, "{} is a whole array, but one value is needed here",
                  quote(context, span))
        .help("give it subscripts, or reduce it, as with `max(a)` or `sum[Grid](a)`");
  const Region region = region_of(context, array);
  adopt(context, region, span);
  Dimensions dimensions = dimensions_of(context, region);
  const std::vector<const Domain*> visible = visible_domains(context);
  Domains domains = visible;
  Reading reading = read_in(context, domains, dimensions);
  while (!domains.empty() && is_window(*domains[0], reading.indices, shift)) {
    domains = domains.subspan(1);
    reading = read_outside(context, domains, dimensions);
  }
  if (reading.indices.empty()) {
    dimensions = under_lent_names(context, domains, std::move(dimensions));
    reading.indices = match_by_names(context, domains, dimensions);
  }
  if (domains.empty())
    throw Mistake("ambiguous-index", span,
                  "{} is shifted by the reduction's index, but there is no index to shift it from",
                  quote(context, span))
        .help("put the region before the statement: `[Line] y = sum[d in -1..2](x@d)`");
  if (reading.indices.empty())
    throw Mistake("rank-mismatch", span, "{} has {}, but the index here has {}",
                  quote(context, span), counted(region.rank(), "dimension"),
                  std::max(domains[0]->position.size(), domains[0]->indices.size()))
        .help("name the indices and give it subscripts, as in `[(i, j) in Grid] a = profile[j]`");
  if (reading.by_position) require_in_order(context, {span, dimensions, reading.indices});
  for (std::size_t d = 0; d < dimensions.size(); ++d)
    note_use(context, reading.indices[d], dimensions[d]);
  note_read(
      context,
      {.span = span, .dimensions = dimensions, .indices = reading.indices, .array = array.id});
  return read_variables(context, reading.indices);
}

ScanDirection scan_direction(Context& context, const Domain& scan, Span span) {
  if (!context.domains.back().region) close_open_domain(context, *scan.region, span);
  const std::vector<const Domain*> visible = visible_domains(context);
  Indices along;
  for (const auto& [inner, outer] : scan.namesakes) along.push_back(outer);
  if (along.size() != scan.indices.size()) {
    const Dimensions dimensions = run_over_by(context, scan.indices);
    Domains domains = visible;
    const Reading reading = read_outside(context, domains, dimensions);
    along = reading.indices;
    if (reading.by_position)
      require_in_order(context, dimensions, run_over_by(context, along), span);
    note_read(context, {span, dimensions, along});
  }
  for (const Domain* outer : visible)
    if (std::set(along.begin(), along.end()).size() == scan.indices.size() &&
        std::ranges::all_of(along, [&](VariableId index) { return has(outer->indices, index); }))
      return {along, outer};
  throw Mistake("scan-direction", span,
                "it is not clear which of the statement's dimensions this scan runs along")
      .help("name it: `[(i, j) in Grid] total = scan sum[j](a)`");
}

const Domain& domain_of_keys(Context& context, std::size_t rank, Span span) {
  if (context.domains.empty() || !context.domains.back().region)
    throw Mistake("no-region", span, "a reduction by key needs the region of its keys")
        .help("put it before the statement, as in `[Stations] bias = mean[Rays per station](e)`");
  const std::vector<const Domain*> visible = visible_domains(context);
  const auto found =
      std::ranges::find(visible, rank, [](auto* one) { return one->indices.size(); });
  if (found == visible.end())
    throw Mistake("rank-mismatch", span, "the key has {}, but the statement's region has {}",
                  counted(rank, "number"), counted(visible.back()->indices.size(), "dimension"));
  for (Domain& domain : context.domains)
    if (&domain == *found) domain.takes_keys = span;
  return **found;
}

void note_subscripts(Context& context, const ArrayView& array, std::span<const Expr> subscripts) {
  const Dimensions dimensions = dimensions_of(context, region_of(context, array));
  for (std::size_t d = 0; d < subscripts.size(); ++d)
    if (subscripts[d].op == Op::variable)
      note_use(context, VariableId(subscripts[d].id), dimensions[d]);
  // Subscripts are not needless in `v[c][0]`, nor if they are an outer index inside an inner
  // reduction.
  if (context.domains.empty() || element_type(context, array).is_composite()) return;
  if (Domain& domain = context.domains.back(); are_indices_of(domain, subscripts))
    domain.spelled_out.push_back({.array = array.id});
}

void note_name(Context& context, const Symbol& symbol, Span use) {
  const Expr* value = std::get_if<Expr>(&symbol.entity);
  if (!value || !find_free_index(context, *value)) return;
  bool is_inside_block = symbol.role == Symbol::Role::per_element;
  for (auto domain = context.domains.rbegin(); domain != context.domains.rend(); ++domain) {
    for (VariableId index : domain->indices) {
      if (!uses(*value, index)) continue;
      is_inside_block = false;
      if (!has(domain->written, index)) domain->written.push_back(index);
    }
    if (is_inside_block && domain->is_reduction)
      domain->block_reads.push_back({use, symbol.span, *value});
  }
}

void require_one_reading(Context& context, const Domain& reduction) {
  if (context.routine.is_inlined) return;
  refuse_standing_still(context, reduction);
  refuse_second_keys(context, reduction);
  if (reduction.has_adopted) return;
  refuse_second_reading(context, reduction, visible_domains(context));
  if (context.domains.empty()) return;
  if (Domain& around = context.domains.back(); around.region) {
    if (!around.is_reduction && around.used_for.empty()) around.unjudged.push_back(reduction);
    return;
  }
  // In `let r = count[j in N](x[j] < x)`, the plain `x` could be what makes `r` an array.
  for (const BareRead& read : reduction.reads)
    if (!reduction.spelled_out.empty() && read.indices == reduction.indices && !reduction.has_key)
      refuse_twofold(context, read.span,
                     "give it the reduction's index as a subscript; or for an array of results, "
                     "write `[i in R] r = count[j in R](x[j] < x[i])`");
  context.domains.back().unjudged.push_back(reduction);
}

void require_one_reading_in_block(Context& context, Span span) {
  Domain& block = context.domains.back();
  block.used_for = std::exchange(block.block_used_for, {});
  for (const Domain& reduction : std::exchange(block.unjudged, {}))
    attempt(context, span,
            [&] { refuse_second_reading(context, reduction, visible_domains(context)); });
}

void require_names_in_order(Context& context, const Region& array, const Region& wanted,
                            Span span) {
  require_in_order(context, dimensions_of(context, array), dimensions_of(context, wanted), span);
}

}  // namespace tessel::check
