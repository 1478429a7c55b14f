#include "check/frames.h"

#include <algorithm>

#include "check/arrays.h"
#include "check/conversions.h"
#include "check/expressions.h"
#include "check/facts.h"
#include "check/names.h"
#include "check/regions.h"

namespace tessel::check {
namespace {

using Kind = Syntax::Kind;

bool is_pattern(const Syntax& written) {
  return written.kind == Kind::name ||
         (written.kind == Kind::tuple && std::ranges::all_of(written.operands, is_pattern));
}

/// `i in R` declares an index, unless `i` is a direction.
bool declares_index(const Context& context, const Syntax& item) {
  if (!item.is(Kind::binary, "in") || !is_pattern(item.operands[0])) return false;
  const Syntax& pattern = item.operands[0];
  const Symbol* symbol = find_symbol(context, pattern.text, Wanted::anything);
  if (!symbol) return true;
  const Expr* value = std::get_if<Expr>(&symbol->entity);
  auto is_int = [](const Type& type) { return type.is_integer(); };
  if (symbol->role == Symbol::Role::plain && value && value->type.kind == Type::Kind::tuple &&
      std::ranges::all_of(value->type.fields, is_int) && !find_free_index(context, *value))
    throw Mistake("ambiguous-in", item.span,
                  "this could declare an index `{0}`, or mean the edge in direction `{0}`",
                  pattern.text)
        .see(symbol->span, "a tuple of that name is declared here")
        .help("for an index, choose another name; for an edge, declare the tuple with `direction`");
  return symbol->role != Symbol::Role::direction;
}

/// The indices that a name stands for, if it stands for nothing else.
std::vector<VariableId> indices_named(const Context& context, const Syntax& written) {
  std::vector<VariableId> indices;
  if (written.kind == Kind::tuple) {
    for (const Syntax& part : written.operands) {
      const auto more = indices_named(context, part);
      if (more.empty()) return {};
      indices.insert(indices.end(), more.begin(), more.end());
    }
    return indices;
  }
  const Symbol* symbol =
      written.kind == Kind::name ? find_symbol(context, written.text, Wanted::anything) : nullptr;
  const Expr* value = symbol ? std::get_if<Expr>(&symbol->entity) : nullptr;
  if (!value) return {};
  for (const Expr& part :
       value->op == Op::make_tuple ? std::span(value->operands) : std::span(value, 1)) {
    if (part.op != Op::variable || context.variables[VariableId(part.id)].origin != Origin::index)
      return {};
    indices.emplace_back(part.id);
  }
  return indices;
}

void name_indices(Context& context, const Syntax& pattern, std::span<const VariableId> indices,
                  std::span<const Expr> parts) {
  if (pattern.kind == Kind::name) {
    for (VariableId index : indices) context.program.variables[index].name = pattern.text;
    return declare(context, name_of(pattern),
                   one_or_tuple(read_variables(context, {indices.begin(), indices.end()})));
  }
  const bool by_dimension = pattern.operands.size() == indices.size();
  if (!by_dimension && (pattern.operands.size() != parts.size() || parts.empty()))
    throw Mistake("rank-mismatch", pattern.span, "this names {}, but the region has {}",
                  pattern.operands.size() == 1 ? "1 index"
                                               : fmt::format("{} indices", pattern.operands.size()),
                  counted(indices.size(), "dimension"))
        .help("give one name for each dimension, or one name for the whole index");
  for (std::size_t i = 0; i < pattern.operands.size(); ++i) {
    const std::size_t count = by_dimension ? 1 : rank_of(parts[i]);
    name_indices(context, pattern.operands[i], indices.first(count), {});
    indices = indices.subspan(count);
  }
}

struct Item {
  const Syntax* pattern;
  Region region;
  std::vector<VariableId> replaced;
};

/// In `sum[j](a)`, with `j` an index of the frame around, the reduction runs along that dimension.
std::optional<std::vector<Item>> items_along(const Context& context,
                                             std::span<const Syntax> written) {
  if (!context.frames.back().is_reduction || context.frames.size() < 2) return std::nullopt;
  const Frame& outer = context.frames.end()[-2];
  std::vector<Item> items;
  for (const Syntax& name : written) {
    const auto indices = indices_named(context, name);
    std::vector<Expr> ranges;
    for (VariableId index : indices) {
      const auto place = std::ranges::find(outer.indices, index);
      if (place == outer.indices.end()) return std::nullopt;
      ranges.push_back(axis(outer.region->box, place - outer.indices.begin()));
    }
    if (ranges.empty()) return std::nullopt;
    items.push_back({&name, Region::whole(product(std::move(ranges))), indices});
  }
  return items;
}

/// The regions are checked outside the frame that they are to close.
std::vector<Item> check_items(Context& context, std::span<const Syntax> written) {
  std::vector<Item> items;
  Temporarily frames(context.frames, {});
  for (const Syntax& item : written) {
    if (declares_index(context, item))
      items.push_back({&item.operands[0], check_region(context, item.operands[1]),
                       indices_named(context, item.operands[0])});
    else
      items.push_back({nullptr, region_or_slice(context, check_entity(context, item), item.span)});
    if (items.back().replaced.size() != std::size_t(items.back().region.rank()))
      items.back().replaced.clear();
  }
  return items;
}

void close_with_items(Context& context, Frame& frame, const std::vector<Item>& items, Span span) {
  std::vector<Region> regions;
  for (const Item& item : items) regions.push_back(item.region);
  close_frame(context, frame, multiply_regions(std::move(regions), span), span);
  std::span<const VariableId> rest = frame.indices;
  for (const Item& item : items) {
    if (item.pattern)
      name_indices(context, *item.pattern, rest.first(item.region.rank()), item.region.parts);
    frame.names_indices |= item.pattern != nullptr;
    frame.replaced.insert(frame.replaced.end(), item.replaced.begin(), item.replaced.end());
    rest = rest.subspan(item.region.rank());
  }
  if (frame.replaced.size() != frame.indices.size()) frame.replaced.clear();
}

/// The frames whose indices an array without subscripts may use, innermost first.
std::vector<const Frame*> visible_frames(const Context& context) {
  std::vector<const Frame*> frames;
  for (auto frame = context.frames.rbegin(); frame != context.frames.rend(); ++frame) {
    if (frame->region) frames.push_back(&*frame);
    if (!frame->is_reduction) break;
  }
  return frames;
}

std::vector<VariableId> match_by_names(const Context& context, const Region& region) {
  std::vector<VariableId> all;
  for (const Expr& part : region.parts) {
    std::vector<VariableId> found;
    for (const Frame* frame : visible_frames(context))
      if (found.empty()) found = indices_over(*frame, part);
    if (found.empty() || std::ranges::count(all, found[0])) return {};
    all.insert(all.end(), found.begin(), found.end());
  }
  return all;
}

}  // namespace

void close_frame(Context& context, Frame& frame, Region region, Span span) {
  require_fixed(context, region, span);
  for (int d = 0; d < region.rank(); ++d) {
    const Expr range = axis(region.box, d);
    frame.indices.push_back(
        new_variable(context, {"", span}, Type::integer(), Origin::index, &range));
  }
  frame.position = frame.indices;
  for (const Region::Mask& mask : region.masks) {
    const auto first = frame.indices.begin() + mask.first;
    Expr kept = element_at(
        context, mask.array,
        read_variables(context, {first, first + context.program.arrays[mask.array].rank}), span);
    const Type type = kept.type;
    add_mask(frame, type == Type::boolean()
                        ? std::move(kept)
                        : compare(Op::not_equal, std::move(kept), zero_of(type)));
  }
  region.masks.clear();
  frame.region = std::move(region);
}

const Syntax* check_domain(Context& context, const Syntax& bracket) {
  if (bracket.kind != Kind::bracket)
    as_region(context, check_entity(context, bracket), bracket.span);
  const auto clauses = std::ranges::find(bracket.operands, Kind::clause, &Syntax::kind);
  const std::span written(bracket.operands.begin(), clauses);
  const auto along = items_along(context, written);
  const std::vector<Item> items = along ? *along : check_items(context, written);
  Frame& frame = context.frames.back();
  close_with_items(context, frame, items, bracket.span);
  if (along) {
    frame.position = context.frames.end()[-2].position;
    for (std::size_t d = 0; d < frame.indices.size(); ++d)
      std::ranges::replace(frame.position, frame.replaced[d], frame.indices[d]);
    frame.names_indices = false;
  }
  const Syntax* key = nullptr;
  for (const Syntax& clause : std::span(clauses, bracket.operands.end())) {
    if (clause.text == "where")
      add_mask(frame, coerce(context, check_value(context, clause.operands[0]), Type::boolean(),
                             "a mask"));
    else if (std::exchange(key, &clause.operands[0]) || !frame.is_reduction)
      throw Mistake("misplaced", clause.span, "only a reduction has a key, and only one")
          .help("as in `[Buckets] counts = sum[Grid per (z, bin)](1)`");
  }
  return key;
}

bool declares_indices_or_mask(const Context& context, const Syntax& bracket) {
  return std::ranges::any_of(bracket.operands, [&](const Syntax& item) {
    return item.kind == Kind::clause || declares_index(context, item);
  });
}

Region check_masked_region(Context& context, const Syntax& bracket) {
  Pushed scope(context.names.scopes);
  Pushed frame(context.frames);
  check_domain(context, bracket);
  frame->region = settle(context, *frame->region, bracket.span);
  Region region = *frame->region;
  if (frame->mask.empty()) return region;
  Expr condition = std::move(frame->mask[0]);
  frame->mask.clear();
  region.masks = {
      {ArrayId(store_hidden(context, *frame, {"", bracket.span}, std::move(condition)).id)}};
  return region;
}

tree::Domain domain_of(const Frame& frame) {
  return {frame.indices, frame.region->box, frame.mask};
}

Expr index_seen(Context& context, const Frame& frame) {
  std::vector<Expr> index = read_variables(context, frame.indices);
  return index.size() == 1 ? index[0] : flatten(context, frame.region->box, std::move(index));
}

void add_mask(Frame& frame, Expr condition) {
  frame.mask = list(frame.mask.empty() ? std::move(condition)
                                       : both(std::move(frame.mask[0]), std::move(condition)));
}

std::vector<Expr> implicit_subscripts(Context& context, const ArrayView& array, Span span) {
  if (context.frames.empty())
    throw Mistake("array-as-value", span, "{} is a whole array, but one value is needed here",
                  quote(context, span))
        .help("give it subscripts, or reduce it, as with `max(a)` or `sum[Grid](a)`");
  const Region region = region_of(context, array);
  Frame& frame = context.frames.back();
  if (!frame.region) {
    close_frame(context, frame, region, span);
    frame.has_adopted = true;
  } else if (frame.has_adopted && frame.region->rank() == region.rank()) {
    require_same_region(context, region.box, frame.region->box,
                        "with no region written in brackets, " + quote(context, span), span);
  }
  const std::vector<VariableId> by_names = match_by_names(context, region);
  const bool same_rank = int(frame.position.size()) == region.rank();
  if (same_rank && !by_names.empty() && frame.position == frame.indices &&
      std::ranges::any_of(
          by_names, [&](VariableId index) { return !std::ranges::count(frame.indices, index); }))
    frame.doubtful_read = span;
  if (same_rank) return read_variables(context, frame.position);
  if (!by_names.empty()) return read_variables(context, by_names);
  throw Mistake("rank-mismatch", span, "{} has {}, but the index here has {}", quote(context, span),
                counted(region.rank(), "dimension"), frame.position.size())
      .help("name the indices and give it subscripts, as in `[(i, j) in Grid] a = profile[j]`");
}

std::vector<VariableId> indices_over(const Frame& frame, const Expr& part) {
  std::vector<VariableId> found;
  auto first = frame.indices.begin();
  for (const Expr& candidate : frame.region->parts) {
    if (part.op == Op::variable && candidate.op == Op::variable && candidate.id == part.id) {
      if (!found.empty()) return {};
      found.assign(first, first + rank_of(candidate));
    }
    first += rank_of(candidate);
  }
  return found;
}

void store(Context& context, const Frame& frame, Expr target, Expr value, Span span) {
  for (const Expr* expr : {&std::as_const(value), &std::as_const(target),
                           frame.mask.empty() ? &value : &frame.mask[0]})
    if (const Expr* index = find_free_index(context, *expr, frame.indices))
      throw Mistake("outer-index", index->span,
                    "a whole array cannot depend on an index of the statement around it")
          .note("it is computed once, not once for each element")
          .help("move it out of that statement, or give it a dimension for that index");
  spend(context,
        node_count(frame.region->box) + (frame.mask.empty() ? 0 : node_count(frame.mask[0])), span);
  emit(context,
       tree::Parallel{domain_of(frame), ArrayId(target.id), std::move(target.operands),
                      std::move(value)},
       span);
}

Expr store_hidden(Context& context, const Frame& frame, const syntax::Name& name, Expr value) {
  const ArrayId array = declare_array(context, name, value.type, *frame.region);
  const Expr element =
      element_at(context, array, read_variables(context, frame.indices), name.span);
  store(context, frame, element, std::move(value), name.span);
  return element;
}

}  // namespace tessel::check
