#include "front/check/domains.h"

#include <algorithm>

#include "front/check/arrays.h"
#include "front/check/conversions.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/field_indices.h"
#include "front/check/formulas.h"
#include "front/check/names.h"
#include "front/check/regions.h"

namespace tessel::check {
namespace {

using Kind = Syntax::Kind;

/// What a name that is about to be declared has stood for until now.
const Symbol* find_hidden(const Context& context, const Syntax& pattern) {
  syntax::Name name = name_of(pattern);
  if (!name.meanings.empty()) name.meanings.erase(name.meanings.begin());
  return find_symbol(context, name, NameKind::anything);
}

const Symbol* find_used(const Context& context, const Syntax& name) {
  return find_symbol(context, name_of(name), NameKind::anything);
}

/// `i in R` declares an index, unless `i` is a direction.
bool declares_index(const Context& context, const Syntax& item) {
  if (item.op != Operator::in || !item.operands[0].is_pattern()) return false;
  const Syntax& pattern = item.operands[0];
  const Symbol* symbol = find_hidden(context, pattern);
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
std::vector<VariableId> indices_named(const Context& context, const Syntax& written,
                                      decltype(find_used) find) {
  std::vector<VariableId> indices;
  if (written.kind == Kind::tuple) {
    for (const Syntax& part : written.operands) {
      const auto more = indices_named(context, part, find);
      if (more.empty()) return {};
      indices.insert(indices.end(), more.begin(), more.end());
    }
    return indices;
  }
  const Symbol* symbol = find(context, written);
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
  std::vector<VariableId> namesakes;  // The indices that the pattern stood for until now.
  const Syntax* written = nullptr;    // The region, unless it is that of outer indices.
};

const Domain* owner_of(const Context& context, VariableId index) {
  for (const Domain* domain : visible_domains(context))
    if (std::ranges::count(domain->indices, index)) return domain;
  return nullptr;
}

/// In `sum[j](a)`, with `j` an index of a domain around, the reduction runs along that dimension.
std::optional<std::vector<Item>> items_along(const Context& context,
                                             std::span<const Syntax> written) {
  if (!context.domains.back().is_reduction) return std::nullopt;
  std::vector<Item> items;
  for (const Syntax& name : written) {
    const auto indices = indices_named(context, name, find_used);
    std::vector<Expr> ranges;
    for (VariableId index : indices) {
      const Domain* outer = owner_of(context, index);
      if (!outer) return std::nullopt;
      const auto place = std::ranges::find(outer->indices, index);
      ranges.push_back(axis(outer->region->box, place - outer->indices.begin()));
    }
    if (ranges.empty()) return std::nullopt;
    items.push_back({&name, Region::whole(product(std::move(ranges))), indices});
  }
  return items;
}

/// The regions are checked outside the domain that they are to close.
std::vector<Item> check_items(Context& context, std::span<const Syntax> written) {
  std::vector<Item> items;
  Temporarily domains(context.domains, {});
  for (const Syntax& item : written) {
    if (declares_index(context, item))
      items.push_back({&item.operands[0], check_region(context, item.operands[1]),
                       indices_named(context, item.operands[0], find_hidden)});
    else
      items.push_back({nullptr, region_or_slice(context, check_entity(context, item), item.span)});
    if (items.back().namesakes.size() != std::size_t(items.back().region.rank()))
      items.back().namesakes.clear();
    items.back().written = items.back().pattern ? &item.operands[1] : &item;
  }
  return items;
}

/// A reduction's index takes the place of an outer one of its name, and unless its own range has a
/// name, that one's dimension too.
void take_place(Context& context, Domain& domain, VariableId index, VariableId namesake) {
  const Domain* outer = domain.is_reduction ? owner_of(context, namesake) : nullptr;
  if (!outer) return;
  domain.namesakes.emplace_back(index, namesake);
  const std::size_t d = std::ranges::find(domain.indices, index) - domain.indices.begin();
  if (domain.region->name(d)) return;
  const Dimension taken = context.variables[namesake].dimension;
  Dimension& own = context.variables[index].dimension;
  own = {taken.name, own.bounds, taken.declaration};
  domain.region->names[d] = taken.declaration;
}

std::vector<VariableId> with_namesakes(const Domain& domain, std::vector<VariableId> position) {
  for (const auto& [index, namesake] : domain.namesakes)
    std::ranges::replace(position, namesake, index);
  return position;
}

/// The position of the innermost domain that has one of the indices that `domain` replaces.
std::vector<VariableId> outer_position(const Context& context, const Domain& domain) {
  for (const Domain* outer : visible_domains(context))
    for (const std::vector<VariableId>* old : {&outer->outer_position, &outer->position})
      if (auto position = with_namesakes(domain, *old); position != *old) return position;
  return {};
}

void close_with_items(Context& context, Domain& domain, const std::vector<Item>& items, Span span) {
  std::vector<Region> regions;
  for (const Item& item : items) regions.push_back(item.region);
  close_domain(context, domain, multiply_regions(std::move(regions), span), span);
  const std::vector<VariableId> indices = domain.indices;
  std::optional<Field> field;
  for (const Item& item : items)
    if (item.written && !field) field = field_of(context, *item.written);
  std::span<const VariableId> rest = indices;
  for (const Item& item : items) {
    if (item.pattern)
      name_indices(context, *item.pattern, rest.first(item.region.rank()), item.region.parts);
    domain.names_indices |= item.pattern != nullptr;
    for (std::size_t d = 0; d < item.namesakes.size(); ++d)
      take_place(context, domain, rest[d], item.namesakes[d]);
    for (int d = 0; d < item.region.rank() && item.written; ++d)
      if (field && field->is_for_one_array)
        tie_index(context, rest[d], tie_along(*field, item.region.name(d)));
    for (std::size_t d = 0; d < item.namesakes.size() && !item.written; ++d)
      tie_index(context, rest[d], context.variables[item.namesakes[d]].tie);
    rest = rest.subspan(item.region.rank());
  }
  domain.outer_position = outer_position(context, domain);
}

}  // namespace

void close_domain(Context& context, Domain& domain, Region region, Span span) {
  require_fixed(context, region, span);
  const std::vector<Dimension> dimensions = dimensions_of(context, region);
  for (int d = 0; d < region.rank(); ++d) {
    const Expr range = axis(region.box, d);
    domain.indices.push_back(
        new_variable(context, {"", span}, Type::integer(), Origin::index, &range));
    context.variables[domain.indices.back()].dimension = dimensions[d];
  }
  domain.position = domain.indices;
  for (const Region::Mask& mask : region.masks) {
    const auto first = domain.indices.begin() + mask.first;
    Expr kept = element_at(
        context, mask.array,
        read_variables(context, {first, first + context.program.arrays[mask.array].rank}), span);
    const Type type = kept.type;
    add_mask(domain, type == Type::boolean()
                         ? std::move(kept)
                         : compare(Op::not_equal, std::move(kept), zero_of(type)));
  }
  region.masks.clear();
  domain.region = std::move(region);
}

const Syntax* check_domain(Context& context, const Syntax& bracket) {
  if (bracket.kind != Kind::bracket)
    as_region(context, check_entity(context, bracket), bracket.span);
  const auto clauses = std::ranges::find_if(bracket.operands, &Syntax::is_clause);
  const std::span written(bracket.operands.begin(), clauses);
  const auto along = items_along(context, written);
  const std::vector<Item> items = along ? *along : check_items(context, written);
  Domain& domain = context.domains.back();
  close_with_items(context, domain, items, bracket.span);
  if (along) {
    // With another reduction in between, whose indices are further in, names must decide first.
    const bool is_next =
        domain.outer_position == with_namesakes(domain, visible_domains(context)[1]->position);
    domain.position = is_next ? domain.outer_position : std::vector<VariableId>();
    domain.names_indices = false;
  }
  const Syntax* key = nullptr;
  for (const Syntax& clause : std::span(clauses, bracket.operands.end())) {
    if (clause.kind == Kind::mask)
      add_mask(domain, coerce(context, check_value(context, clause.operands[0]), Type::boolean(),
                              "a mask"));
    else if (std::exchange(key, &clause.operands[0]) || !domain.is_reduction)
      throw Mistake("misplaced", clause.span, "only a reduction has a key, and only one")
          .help("as in `[Buckets] counts = sum[Grid per (z, bin)](1)`");
  }
  for (BareRead& read : domain.reads) read.is_input = false;
  for (BareRead& read : domain.spelled_out) read.is_input = false;
  domain.has_key = key != nullptr;
  return key;
}

std::vector<const Domain*> visible_domains(const Context& context) {
  std::vector<const Domain*> domains;
  for (auto domain = context.domains.rbegin(); domain != context.domains.rend(); ++domain) {
    if (domain->region) domains.push_back(&*domain);
    if (!domain->is_reduction) break;
  }
  return domains;
}

bool declares_indices_or_mask(const Context& context, const Syntax& bracket) {
  return std::ranges::any_of(bracket.operands, [&](const Syntax& item) {
    return item.is_clause() || declares_index(context, item);
  });
}

Region check_masked_region(Context& context, const Syntax& bracket) {
  Pushed scope(context.names.scopes);
  Pushed domain(context.domains);
  check_domain(context, bracket);
  domain->region = settle(context, *domain->region, bracket.span);
  Region region = *domain->region;
  if (domain->mask.empty()) return region;
  Expr condition = std::move(domain->mask[0]);
  domain->mask.clear();
  region.masks = {
      {ArrayId(store_hidden(context, *domain, {"", bracket.span}, std::move(condition)).id)}};
  return region;
}

tree::Domain to_tree(const Domain& domain) {
  return {domain.indices, domain.region->box, domain.mask};
}

bool are_indices_of(const Domain& domain, std::span<const Expr> subscripts) {
  return std::ranges::equal(subscripts, domain.indices, [](const Expr& one, VariableId index) {
    return one.op == Op::variable && one.id == index.value;
  });
}

Expr index_seen(Context& context, const Domain& domain) {
  std::vector<Expr> index = read_variables(context, domain.indices);
  return index.size() == 1 ? index[0] : flatten(context, domain.region->box, std::move(index));
}

void add_mask(Domain& domain, Expr condition) {
  domain.mask = list(domain.mask.empty() ? std::move(condition)
                                         : both(std::move(domain.mask[0]), std::move(condition)));
}

void store(Context& context, const Domain& domain, Expr target, Expr value, Span span) {
  for (const Expr* expr : {&std::as_const(value), &std::as_const(target),
                           domain.mask.empty() ? &value : &domain.mask[0]})
    if (const Expr* index = find_free_index(context, *expr, domain.indices))
      throw Mistake("outer-index", index->span,
                    "a whole array cannot depend on an index of the statement around it")
          .note("it is computed once, not once for each element")
          .help("move it out of that statement, or give it a dimension for that index");
  spend(context,
        node_count(domain.region->box) + (domain.mask.empty() ? 0 : node_count(domain.mask[0])),
        span);
  emit(context,
       tree::Parallel{to_tree(domain), ArrayId(target.id), std::move(target.operands),
                      std::move(value), false, target.update},
       span);
}

Expr store_hidden(Context& context, const Domain& domain, const syntax::Name& name, Expr value) {
  const ArrayId array = declare_array(context, name, value.type, *domain.region);
  context.program.arrays[array].is_block_variable = true;
  const Expr element = element_at(context, array, domain, name.span);
  store(context, domain, element, std::move(value), name.span);
  return element;
}

}  // namespace tessel::check
