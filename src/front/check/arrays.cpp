#include "front/check/arrays.h"

#include <algorithm>

#include "front/check/conversions.h"
#include "front/check/domains.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/groups.h"
#include "front/check/implicit_index.h"
#include "front/check/names.h"
#include "front/check/reduction_uses.h"
#include "front/check/regions.h"
#include "front/check/types.h"

namespace tessel::check {
namespace {

using Kind = Syntax::Kind;

/// The array's region, in terms that stay right whatever is assigned later.
Region lasting_region(const Context& context, const Region& region, ArrayId array) {
  auto is_named = [&](const Expr& part) { return is_cheap(part) && is_stable(context, part); };
  if (is_named(region.box)) return region;
  Region lasting{.box = make(Op::region_of, region.box.type, {}, array.value),
                 .names = region.names};
  int first = 0;
  for (int rank : factors_of(region)) {
    const Expr& part = region.parts[lasting.parts.size()];
    lasting.parts.push_back(
        rank_of(part) == rank && is_named(part) ? part : axes(lasting.box, first, rank));
    first += rank;
  }
  return lasting;
}

/// Whether a read's subscripts may have been translated from another shape's.
bool is_reshaped(const Syntax& read) {
  if (read.kind == Kind::subscript || read.op == Operator::shift)
    return is_reshaped(read.operands[0]);
  return read.kind != Kind::name;
}

/// The expression at another index of its domain.
Expr at_index(Expr expr, const tree::Domain& domain, const std::vector<Expr>& index) {
  for (std::size_t d = 0; d < index.size(); ++d)
    if (expr.op == Op::variable && expr.id == domain.indices[d].value) return index[d];
  for_each_child(expr, [&](Expr& part) { part = at_index(std::move(part), domain, index); });
  return expr;
}

/// Whether a block's mask has given its value to the index of this element.
Expr has_value(Context& context, const Expr& element) {
  const tree::Domain& block = *context.arrays[ArrayId(element.id)].masked_block;
  Expr test = at_index(block.mask[0], block, element.operands);
  spend(context, node_count(test), element.span);
  return test;
}

std::string lack_of_value(const Context& context, const Expr& element, std::string_view doing) {
  return fmt::format("`{}` has no value where this {} it: a mask left that index out",
                     context.program.arrays[ArrayId(element.id)].name, doing);
}

/// Reads another index's value of a block, and fails if the mask has given it none.
Expr unless_masked_out(Context& context, Expr element) {
  Expr check = make(Op::nonzero, Type::integer(),
                    {select(has_value(context, element), integer(1), integer(0))});
  check.message = lack_of_value(context, element, "reads");
  return builtin(Builtin::after, element.type,
                 {with_span(std::move(check), element.span), element});
}

/// The element that `unless_masked_out` has made this of, or null.
const Expr* tested_element(const Context& context, const Expr& value) {
  if (value.builtin != Builtin::after) return nullptr;
  const Expr& element = value.operands[1];
  const bool is_of_block =
      element.op == Op::element && context.arrays[ArrayId(element.id)].masked_block;
  return is_of_block ? &element : nullptr;
}

/// A block's `let` that is made only of indices is computed at each use. To be shifted, it is
/// stored.
Entity check_shifted(Context& context, const Syntax& shifted) {
  Entity entity = check_entity(context, shifted);
  const Expr* value = std::get_if<Expr>(&entity);
  if (shifted.kind != Kind::name || !value || value->op == Op::element) return entity;
  const Symbol& symbol = look_up(context, name_of(shifted), NameKind::anything);
  const auto owner = std::ranges::find_if(context.domains, [&](const Domain& domain) {
    return !find_free_index(context, *value, domain.indices);
  });
  if (symbol.role != Symbol::Role::per_element || owner == context.domains.end()) return entity;
  const Domain block{owner->region, owner->indices, symbol.mask};
  Expr element = store_hidden(context, block, {shifted.text, symbol.span}, *value);
  ArrayFacts& facts = context.arrays[ArrayId(element.id)];
  facts.access = ArrayFacts::Access::constant;
  if (!block.mask.empty()) facts.masked_block = to_tree(block);
  return element;
}

BorderRule border_like(Context& context, const Syntax& model, const Type& element) {
  const ArrayView array = as_array(context, check_entity(context, model), model.span);
  BorderRule border = border_of(context, array.id, model.span);
  if (border.value)
    border.value = coerce(context, with_span(*border.value, model.span), element, "the border");
  return border;
}

/// NumPy's `A @ x`. An array of integers could be a direction for each element.
void refuse_matrix_product(const Context& context, const Entity& left, const Syntax& shift) {
  const Syntax& right = shift.operands[1];
  if (!std::holds_alternative<ArrayView>(left) || right.kind != Syntax::Kind::name) return;
  const Symbol* symbol = find_symbol(context, name_of(right), NameKind::anything);
  const ArrayView* array = symbol ? std::get_if<ArrayView>(&symbol->entity) : nullptr;
  if (!array) return;
  if (const Type& element = context.program.arrays[array->id].element;
      element.is_float() || element.is_complex())
    throw Mistake("wrong-kind", shift.span, "`@` shifts an array; it does not multiply")
        .help("write the product as a sum: `[i in Rows] y = sum[j in Columns](A[i, j] * x[j])`");
}

ArrayView require_array(const Context& context, const Entity& entity, Span span) {
  if (const ArrayView* array = std::get_if<ArrayView>(&entity)) return *array;
  throw Mistake("not-an-array", span, "{} is {}, but a distributed array is needed here",
                quote(context, span), describe(entity))
      .help("declare one, as in `var a: [Grid] f64 = ...`, and use its name");
}

}  // namespace

ArrayId new_array(Context& context, const syntax::Name& name, Type element, const Region& region,
                  BorderRule border, Storage storage) {
  require_fixed(context, region, name.span);
  require_storable(context, Type::tuple({element}), name.span);
  const ArrayId array = context.program.arrays.add(
      {name.text, std::move(element), region.rank(), factors_of(region), storage, name.span});
  context.arrays.add({lasting_region(context, region, array), value_numbers(context, region.box),
                      std::move(border)});
  context.arrays[array].has_written_region = true;
  if (is_stable(context, region.box)) context.arrays[array].formula = region.box;
  return array;
}

ArrayId new_opaque_array(Context& context, tree::Array array, BorderRule border) {
  ArrayFacts facts{{make(Op::region_of, Type::region(array.rank), {}, context.arrays.size())},
                   {},
                   std::move(border)};
  for (int rank : array.factors) {
    facts.region.parts.push_back(axes(facts.region.box, facts.numbers.size(), rank));
    for (int d = 0; d < rank; ++d) facts.numbers.push_back(++context.last_number);
  }
  context.arrays.add(std::move(facts));
  return context.program.arrays.add(std::move(array));
}

ArrayId declare_array(Context& context, const syntax::Name& name, Type element,
                      const Region& region, BorderRule border, Storage storage) {
  const ArrayId array = new_array(context, name, std::move(element), region, border, storage);
  emit(context, tree::DeclareArray{array, box_of(region, name.span), border.kind, border.value},
       name.span);
  return array;
}

ArrayId declare_array(Context& context, const syntax::Name& name, const syntax::TypeExpr& type,
                      const Region& region) {
  box_of(region, type.extent->span);
  const Type element = check_type(context, type.parts[0]);
  return declare_array(context, name, element, region, check_border(context, type, element),
                       type.storage);
}

bool is_border_like(const Syntax& border) {
  return border.kind == Kind::call && border.operands.size() == 2 &&
         border.operands[0].is_name("like");
}

BorderRule check_border(Context& context, const syntax::TypeExpr& array, const Type& element) {
  if (!array.border) return {};
  const Syntax& written = *array.border;
  if (written.is_name("clamp")) return {Border::clamp};
  if (written.is_name("wrap")) return {Border::wrap};
  if (written.is_name("reflect")) return {Border::reflect};
  if (is_border_like(written)) return border_like(context, written.operands[1], element);
  if (written.kind == Kind::name && written.meanings.empty())
    throw Mistake("bad-border", written.span, "there is no border called `{}`", written.text)
        .help(suggest(written.text, {"clamp", "wrap", "reflect"},
                      "a border is a value, `clamp`, `wrap`, `reflect` or `like(array)`"));
  Temporarily domains(context.domains, {});
  Expr value = coerce(context, check_value(context, written), element, "the border");
  require_uniform(context, value, "a border");
  return {Border::constant, std::move(value)};
}

BorderRule border_of(const Context& context, ArrayId array, Span span) {
  const ArrayFacts& facts = context.arrays[array];
  if (!facts.border.is_computed()) return facts.border;
  std::vector<Expr> outside;
  for (int d = 0; d < facts.region.rank(); ++d)
    outside.push_back(builtin(Builtin::range_end, Type::integer(), {axis(facts.region.box, d)}));
  return {Border::constant, element_at(context, array, std::move(outside), span)};
}

std::string border_key(Context& context, const BorderRule& border) {
  if (!border.value) return std::to_string(int(border.kind));
  return border.value->op == Op::literal
             ? fmt::format("={}", value_numbers(context, *border.value)[0])
             : "computed";
}

const Type& element_type(const Context& context, const ArrayView& array) {
  return context.program.arrays[array.id].element;
}

Region region_of(const Context& context, const ArrayView& array) {
  Region region = array.shape ? Region::whole(*array.shape) : context.arrays[array.id].region;
  if (array.names) region.names = *array.names;
  return region;
}

Expr element_at(const Context& context, ArrayId array, std::vector<Expr> subscripts, Span span) {
  return with_span(
      make(Op::element, context.program.arrays[array].element, std::move(subscripts), array.value),
      span);
}

Expr read_view(Context& context, const ArrayView& array, std::vector<Expr> subscripts, Span span) {
  if (!array.shape) return element_at(context, array.id, std::move(subscripts), span);
  for (const Expr& subscript : subscripts) spend(context, node_count(subscript), span);
  const Expr& shape = *array.shape;
  Expr position = select(contains(context, shape, subscripts), flatten(context, shape, subscripts),
                         integer(-1));
  position = within(std::move(position), integer(0), volume(shape),
                    "a subscript is outside the reshaped array", span);
  return element_at(context, array.id,
                    unflatten(context, context.arrays[array.id].region.box, position), span);
}

void require_subscript_count(const Context& context, const ArrayView& array, std::size_t count,
                             const Syntax& written) {
  const std::size_t rank = region_of(context, array).rank();
  if (count == rank) return;
  const bool small = element_type(context, array).kind == Type::Kind::small;
  throw Mistake("subscript-count", written.span, "{} has {}, but is given {}",
                quote(context, written.operands[0].span), counted(rank, "dimension"),
                counted(count, "subscript"))
      .see(context.program.arrays[array.id].span, "it is declared here")
      .help(small ? "subscript the array first and its element after, as in `a[c][k]`"
            : count == 1
                ? "write `a[i, j]`; `unflatten(n, Grid)` turns a row-major position into an index"
                : "");
}

Expr check_shift(Context& context, const Syntax& written) {
  const Syntax& shifted = written.operands[0];
  const Entity entity = check_shifted(context, shifted);
  refuse_matrix_product(context, entity, written);
  const Expr* earlier = std::get_if<Expr>(&entity);
  if (const Expr* element = earlier ? tested_element(context, *earlier) : nullptr)
    earlier = element;  // Only the index that the last shift reaches needs a value.
  const bool again = earlier && earlier->op == Op::element && !is_reshaped(shifted);
  const ArrayView array =
      again ? ArrayView{ArrayId(earlier->id)} : as_array(context, entity, shifted.span);
  // In a domain that is still open, the array gives the direction its index.
  if (!again && !context.domains.empty() && !context.domains.back().region)
    implicit_subscripts(context, array, shifted.span);
  const auto elements = wanting_elements(context);
  auto distances = per_dimension(context, check_value(context, written.operands[1]),
                                 region_of(context, array).rank(), "a direction");
  std::vector<Expr> subscripts =
      again ? earlier->operands : implicit_subscripts(context, array, shifted.span, distances);
  for (std::size_t d = 0; d < subscripts.size(); ++d)
    subscripts[d] = on_integers(Op::add, std::move(subscripts[d]), std::move(distances[d]));
  Expr element = read_view(context, array, std::move(subscripts), written.span);
  return context.arrays[array.id].masked_block ? unless_masked_out(context, std::move(element))
                                               : element;
}

Expr as_target(Context& context, Expr place) {
  if (place.op == Op::field || place.op == Op::small_element)
    place.operands[0] = as_target(context, std::move(place.operands[0]));
  const Expr* element = tested_element(context, place);
  if (!element || context.domains.empty() || !context.domains.back().region) return place;
  Expr is_lost = fold_with_library(context, "any", context.domains.back(),
                                   {negation(has_value(context, *element))}, place.span);
  emit_assertion(context, negation(std::move(is_lost)),
                 {{lack_of_value(context, *element, "changes")}}, place.span);
  return *element;
}

ArrayView as_array(Context& context, Entity entity, Span span) {
  return require_array(context, one_field(context, std::move(entity), span), span);
}

ArrayExpr check_whole(Context& context, const Syntax& written, const std::optional<Region>& over) {
  Pushed domain(context.domains);
  if (over) {
    close_domain(context, *domain, *over, written.span);
    domain->has_adopted = true;
  }
  Entity entity = check_entity(context, written);
  if (const FormulaType* type = context.names.typing;
      !type || type->formula != &written || type->shape)
    entity = one_field(context, std::move(entity), written.span);
  return {std::move(entity), *domain, written.span};
}

std::optional<Region> region_of(const Context& context, const ArrayExpr& whole) {
  if (const ArrayView* array = std::get_if<ArrayView>(&whole.entity))
    return region_of(context, *array);
  return std::holds_alternative<Expr>(whole.entity) ? whole.domain.region : std::nullopt;
}

Type element_type(const Context& context, const ArrayExpr& whole) {
  if (const Expr* value = std::get_if<Expr>(&whole.entity)) return value->type;
  return element_type(context, require_array(context, whole.entity, whole.span));
}

void require_over(Context& context, const ArrayExpr& whole, const Region& region,
                  const std::string& what, Span span) {
  const auto own = region_of(context, whole);
  if (!own) return;
  if (own->rank() != region.rank())
    throw Mistake("rank-mismatch", whole.span, "{} must have {}, but this has {}", what,
                  counted(region.rank(), "dimension"), own->rank());
  require_fixed(context, region, whole.span);
  require_names_in_order(context, *own, region, whole.span);
  require_same_region(context, own->box, region.box, what, span);
}

void fill_array(Context& context, ArrayId array, ArrayExpr whole) {
  const Region region = context.arrays[array].region;
  Pushed domain(context.domains);
  close_domain(context, *domain, region, whole.span);
  if (whole.domain.region && std::holds_alternative<Expr>(whole.entity))
    domain->indices = whole.domain.indices;
  const Type element = context.program.arrays[array].element;
  Expr value = coerce(context, value_of(context, std::move(whole.entity), whole.span), element,
                      "each element");
  store(context, *domain, element_at(context, array, *domain, whole.span), std::move(value),
        whole.span);
}

ArrayId copy_of(Context& context, ArrayExpr whole) {
  const ArrayId array = declare_array(context, {"", whole.span}, element_type(context, whole),
                                      *region_of(context, whole));
  fill_array(context, array, std::move(whole));
  context.arrays[array].access = ArrayFacts::Access::constant;
  return array;
}

ArrayId to_array(Context& context, ArrayExpr whole) {
  const auto region = region_of(context, whole);
  if (!region || std::holds_alternative<ArrayView>(whole.entity))
    if (const ArrayView view = as_array(context, whole.entity, whole.span); !view.shape)
      return view.id;
  return copy_of(context, std::move(whole));
}

Expr is_same_region(Context& context, const Expr& found, const Expr& wanted) {
  const ValueNumbers ours = value_numbers(context, found), theirs = value_numbers(context, wanted);
  Expr same = boolean(true);
  for (int d = 0; d < rank_of(found); ++d)
    if (ours[d] != theirs[d])
      same = both(std::move(same), builtin(Builtin::range_equal, Type::boolean(),
                                           list(axis(found, d), axis(wanted, d))));
  return same;
}

void require_same_region(Context& context, const Expr& found, const Expr& wanted,
                         const std::string& what, Span span) {
  if (value_numbers(context, found) == value_numbers(context, wanted)) return;
  const tree::Text text = {{what + " is over ", found}, {", but must be over ", wanted}};
  emit_assertion(context, is_same_region(context, found, wanted), text, span);
}

}  // namespace tessel::check
