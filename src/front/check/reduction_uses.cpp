#include "front/check/reduction_uses.h"

#include <algorithm>

#include "front/check/builtins.h"
#include "front/check/derive/derived_functions.h"
#include "front/check/domains.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/field_indices.h"
#include "front/check/groups.h"
#include "front/check/implicit_index.h"
#include "front/check/names.h"
#include "front/check/reductions.h"
#include "front/check/regions.h"
#include "front/check/serial.h"
#include "front/tree/walk.h"

namespace tessel::check {
namespace {

using Kind = Syntax::Kind;
using Form = tree::Reduce::Form;

struct Use {
  const Syntax* name;
  const Syntax* bracket = nullptr;
  std::span<const Syntax> parameters, inputs;
};

Use take_apart(const Syntax& call) {
  Use use{.name = &call.operands[0], .inputs = std::span(call.operands).subspan(1)};
  if (use.name->kind == Kind::subscript) {
    use.bracket = &use.name->operands[1];
    use.name = &use.name->operands[0];
  }
  if (use.name->kind == Kind::call) {
    use.parameters = std::span(use.name->operands).subspan(1);
    use.name = &use.name->operands[0];
  }
  return use;
}

Expr fold(Context& context, ReductionName reduction, const Domain& domain,
          const CallBinding& binding, Span span) {
  tree::Reduce use{.reduction = instantiate(context, reduction, binding, span),
                   .domain = to_tree(domain)};
  const tree::Reduction& checked = context.program.reductions[use.reduction];
  for (Expr& value : values_of(binding))
    (use.parameters.size() < checked.parameters.size() ? use.parameters : use.inputs)
        .push_back(std::move(value));
  for (const Expr& parameter : use.parameters)
    require_uniform(context, parameter, "a reduction's parameter");
  if (checked.sees_index) use.inputs.push_back(index_seen(context, domain));
  return {.op = Op::reduce, .type = checked.result, .span = span, .reduce = {std::move(use)}};
}

/// Without brackets or a distributed array, a reduction runs over the elements of small arrays.
Expr fold_small(Context& context, ReductionName reduction, Domain& domain, Arguments arguments,
                Span span) {
  const std::string& name = reduction.syntax->name.text;
  auto refuse = [&] {
    throw Mistake("no-region", span, "`{}` has no region to run over", name)
        .note(
            "without brackets it runs over the first array that its inputs read without subscripts")
        .help(fmt::format("name one, as in `{}[i in 0..n](...)`", name));
  };
  std::map<VariableId, Expr> smalls;  // Each is passed whole, so it is computed once.
  for (auto& input : std::span(arguments).subspan(reduction.syntax->parameters.size())) {
    Expr* small = input ? std::get_if<Expr>(&input->entity) : nullptr;
    if (!small || small->type.kind != Type::Kind::small) refuse();
    const Expr length = integer(small->type.length);
    if (!domain.region)
      close_domain(context, domain, Region::whole(range(integer(0), length)), span);
    if (domain.region->box.operands[1].value != length.value)
      throw Mistake("operand-types", span, "these small arrays have different lengths");
    const VariableId stand_in =
        new_variable(context, {"", small->span}, small->type, Origin::variable);
    smalls[stand_in] = std::exchange(*small, element_of(read_variable(context, stand_in),
                                                        read_variable(context, domain.indices[0])));
  }
  if (!domain.region) refuse();
  const CallBinding binding =
      bind_arguments(context, signature_of(reduction), std::move(arguments), span);
  std::optional<Expr> call = fold_serially(context, reduction, domain, binding, span);
  if (!call) refuse();
  for (Expr& argument : call->operands)
    if (auto small = smalls.find(VariableId(argument.id));
        argument.op == Op::variable && small != smalls.end())
      argument = std::move(small->second);
  return std::move(*call);
}

/// A use, checked as if it were a fold.
struct CheckedUse {
  Expr fold;
  Domain domain;
  std::optional<std::vector<Expr>> keys;
  std::optional<CallBinding> binding;  // If it is of one field of a group.
};

bool is_small(const std::optional<ArrayExpr>& argument) {
  const Expr* value = argument ? std::get_if<Expr>(&argument->entity) : nullptr;
  return value && value->type.kind == Type::Kind::small;
}

/// In `dot(g[r], t[event])` the bare `event` gives the reduction a region, so its elements are
/// small arrays. If the library's own code cannot take those, its message would not say why it got
/// them.
void refuse_small_elements(Context& context, ReductionName reduction, const Domain& domain,
                           const Arguments& arguments, Span span) {
  const auto inputs = std::span(arguments).subspan(reduction.syntax->parameters.size());
  if (!reduction.module->is_library || !domain.has_adopted || domain.reads.empty() ||
      !std::ranges::all_of(inputs, is_small))
    return;
  const Span bare = domain.reads[0].span;
  const auto fold_them = [&, domain] {
    fold(context, reduction, domain,
         bind_arguments(context, signature_of(reduction), arguments, span), span);
  };
  if (would_pass(context, fold_them)) return;
  throw Mistake(
      "operand-types", bare,
      "{} has no subscript, so `{}` runs over all of it, and its elements are small arrays",
      quote(context, bare), reduction.syntax->name.text)
      .help(
          "to run along the small arrays, name the index and write it, as in "
          "`[r in R] w = dot(a[r], b[key[r]])`");
}

/// Whether the use is a formula of its own, and so gives one result for any groups that it meets.
enum class Joining { nothing, fields };

CheckedUse check_use(Context& context, const Syntax& call, Form form,
                     Joining joining = Joining::nothing) {
  const Use use = take_apart(call);
  const Entity named = look_up(context, name_of(*use.name), NameKind::callable).entity;
  const ReductionName* reduction = std::get_if<ReductionName>(&named);
  if (!reduction)
    throw Mistake("wrong-kind", use.name->span, "`{}` is {}, not a reduction", use.name->text,
                  describe(named))
        .help(use.name->text.ends_with("median") || use.name->text.ends_with("quantile")
                  ? "for at most n elements, as along one dimension, write `quantile_of(n, "
                    "0.5)[...](x)`; to leave some out of a whole array, `nanmedian(if keep then x "
                    "else nan)`"
                  : "");
  const syntax::Reduction& written = *reduction->syntax;
  Arguments arguments = check_arguments(context, written.name, written.parameters, use.parameters,
                                        call.operands[0].span, "parameter");

  Pushed scope(context.names.scopes);
  Pushed domain(context.domains, {.is_reduction = true});
  const Syntax* key = use.bracket ? check_domain(context, *use.bracket) : nullptr;
  const auto inputs = for_caller(context, signature_of(*reduction), written.inputs);
  for (auto& input : check_arguments(context, written.name, inputs, use.inputs, call.span, "input"))
    arguments.push_back(std::move(input));
  const bool joins_fields = joining == Joining::fields && field_of(context, call);
  if (!domain->region && joins_fields && std::ranges::none_of(arguments, is_small))
    close_domain(context, *domain, point_region(), call.span);
  if (!domain->region)
    return {fold_small(context, *reduction, *domain, std::move(arguments), call.span)};
  refuse_small_elements(context, *reduction, *domain, arguments, call.span);
  const CallBinding binding =
      bind_arguments(context, signature_of(*reduction), std::move(arguments), call.span);
  domain->inputs = values_of(binding);
  if (form == Form::fold && !key && !joins_fields && is_serial(context, *domain, binding))
    if (auto loop = fold_serially(context, *reduction, *domain, binding, call.span))
      return {std::move(*loop), *domain};
  CheckedUse checked{fold(context, *reduction, *domain, binding, call.span)};
  if (key) checked.keys = to_integers(context, check_value(context, *key), "a key");
  checked.domain = *domain;
  if (joins_fields) checked.binding = binding;
  return checked;
}

/// A keyed reduction or a scan fills a statement's region. Anywhere else it is computed first.
Expr place(Context& context, Domain outer, Expr result, bool in_place) {
  const Span span = result.span;
  // One array serves all the indices further out, so it cannot heed a mask that follows them.
  std::erase_if(outer.mask,
                [&](const Expr& mask) { return find_free_index(context, mask, outer.indices); });
  if (in_place && !outer.is_reduction) return result;
  Expr element = store_hidden(context, outer, {"", span}, std::move(result));
  context.arrays[ArrayId(element.id)].is_early = true;
  return element;
}

Expr check_keyed(Context& context, CheckedUse checked, Span span) {
  const Domain& outer = domain_of_keys(context, checked.keys->size(), span);
  const Expr* index = find_free_index(context, checked.fold);
  for (const Expr& key : *checked.keys)
    index = index ? index : find_free_index(context, key, checked.domain.indices);
  if (index)
    throw Mistake("outer-index", index->span, "a reduction by key cannot use the statement's index")
        .help("the key plays that part: `mean[Rays per station](e - offset[station])`");
  make_keyed(context, checked.fold, std::move(*checked.keys), outer);
  return place(context, outer, std::move(checked.fold), &outer == &context.domains.back());
}

/// A read of one of the outer indices that the scan runs along, from inside the scan.
const Expr* find_standing_index(const Context& context, const Expr& fold,
                                const std::vector<VariableId>& along) {
  std::vector<VariableId> others;
  for (const Domain& domain : context.domains)
    for (VariableId index : domain.indices)
      if (!std::ranges::count(along, index)) others.push_back(index);
  return find_free_index(context, fold, others);
}

/// A scan whose inputs differ for each of its results shares no work between them. So it is a fold
/// over the elements up to each, which needs no results but the statement's.
Expr fold_up_to(Context& context, CheckedUse scan, std::vector<Expr> at, Form form, Span span) {
  const Expr& box = scan.domain.region->box;
  Expr last = within(select(contains(context, box, at), flatten(context, box, at), integer(-1)),
                     integer(0), volume(box), "the statement's index is outside this scan", span);
  Expr is_before =
      compare(form == Form::scan ? Op::less_equal : Op::less,
              flatten(context, box, read_variables(context, scan.domain.indices)), std::move(last));
  std::vector<Expr>& mask = scan.fold.reduce[0].domain.mask;
  mask = list(mask.empty() ? std::move(is_before) : both(std::move(is_before), std::move(mask[0])));
  return std::move(scan.fold);
}

/// `domain`, after those around it whose indices the scan uses: it has results for each of these.
/// Their masks say only where its results are used.
Domain with_outer_indices(Context& context, Domain domain, const Expr& scan, Span span) {
  for (const Domain* outer : visible_domains(context)) {
    std::vector<VariableId> others;
    for (const Domain& other : context.domains)
      if (&other != outer) std::ranges::copy(other.indices, std::back_inserter(others));
    if (outer == &context.domains.back() || !find_free_index(context, scan, others)) continue;
    domain = {multiply_regions({*outer->region, *domain.region}, span), domain.indices};
    domain.indices.insert(domain.indices.begin(), outer->indices.begin(), outer->indices.end());
  }
  return domain;
}

/// One reduction of the elements of all fields: `index` counts on from one field to the next.
Expr fold_fields(Context& context, const Syntax& call, std::vector<CheckedUse> fields) {
  const auto reduction = std::get<ReductionName>(
      look_up(context, name_of(*take_apart(call).name), NameKind::callable).entity);
  const auto widest = std::ranges::max_element(
      fields, {}, [](const CheckedUse& field) { return size_of(field.fold.type); });
  std::vector<Expr> states;
  Expr earlier = integer(0);
  for (CheckedUse& field : fields) {
    if (!field.binding || field.keys)
      throw Mistake("several-fields", call.span,
                    "`{}` takes several fields only if all are whole arrays, without a key",
                    reduction.syntax->name.text)
          .help("reduce each field by itself");
    tree::Reduce& use = field.fold.reduce[0];
    use.reduction = instantiate(context, reduction, *field.binding, call.span, Gives::state);
    field.fold.type = context.program.reductions[use.reduction].result;
    if (!states.empty() && field.fold.type != states[0].type)
      throw Mistake("different-fields", call.span,
                    "`{}` cannot combine fields whose elements have these types",
                    reduction.syntax->name.text)
          .help("convert them to one, as with `f64(x)`");
    const Expr& box = field.domain.region->box;
    if (context.program.reductions[use.reduction].sees_index)
      use.inputs.back() = on_integers(
          Op::add, earlier, flatten(context, box, read_variables(context, field.domain.indices)));
    earlier = on_integers(Op::add, std::move(earlier), volume(box));
    states.push_back(std::move(field.fold));
  }
  return combine_states(context, reduction, *widest->binding, std::move(states), call.span);
}

CheckedUse check_as_fold(Context& context, const Syntax& call, Joining joining) {
  CheckedUse checked = check_use(context, call, Form::fold, joining);
  if (checked.domain.region) require_one_reading(context, checked.domain);
  return checked;
}

Expr result_of(Context& context, CheckedUse checked, Span span) {
  return checked.keys ? check_keyed(context, std::move(checked), span) : std::move(checked.fold);
}

/// `sum((m, m * m))` could be one number, as of any tuple of records, or a pair, as for arrays.
bool suits_pairs(Context& context, const Syntax& call) {
  FormulaType type{FormulaType::Kind::reduction, FormulaType::Tuples::elements};
  return would_pass(context, [&] {
    find_type(context, type, [&] { check_use(context, call, Form::fold, Joining::fields); });
  });
}

/// One result for all the fields of any groups in the reduction.
Expr fold_all_fields(Context& context, const Syntax& call, FormulaType::Kind kind) {
  FormulaType type{kind};
  std::vector<CheckedUse> fields = check_each_field(
      context, call, type,
      [&](const Syntax& one, std::size_t) { return check_as_fold(context, one, Joining::fields); });
  const auto goes_by_field = [](const auto& part) { return part.second.takes >= Takes::region; };
  if (std::ranges::none_of(type.parts, goes_by_field))
    return result_of(context, std::move(fields[0]), call.span);
  const FormulaType* outer = context.names.typing;
  for (std::size_t field = 0; field < fields.size(); ++field)
    require_every_dimension(context, call, type, field, fields[field].domain);
  note_total(context, call, *type.shape);
  // In code over a generic region, a named tuple too would be an array of pairs for one array.
  if ((type.nested_tuple && suits_pairs(context, call)) ||
      std::ranges::all_of(type.shape->parts, &Shape::is_generic))
    throw Mistake("ambiguous-tuple", type.nested_tuple.value_or(call.span),
                  "this tuple could be reduced as a whole, or part by part")
        .help("reduce each part by itself");
  Expr result = fold_fields(context, call, std::move(fields));
  if (!outer || outer->is_conditional || find_free_index(context, result)) return result;
  // A formula around it may be checked for each field, and should not reduce again for each.
  result = define(context, {"", call.span}, std::move(result));
  context.variables[VariableId(result.id)].is_early = true;
  return result;
}

}  // namespace

bool is_reduction_use(const Context& context, const Syntax& call) {
  const Use use = take_apart(call);
  if (use.name->kind != Kind::name) return false;
  if (use.name != &call.operands[0]) return !is_derived_function(context, call.operands[0]);
  const Symbol* symbol = find_symbol(context, name_of(*use.name), NameKind::callable);
  const ReductionName* reduction = symbol ? std::get_if<ReductionName>(&symbol->entity) : nullptr;
  // `min(a)` is a reduction and `min(a, b)` a builtin.
  return reduction && (use.inputs.size() == reduction->syntax->inputs.size() ||
                       !std::ranges::count(builtin_names(), reduction->syntax->name.text));
}

Expr check_fold(Context& context, const Syntax& call) {
  const Syntax* bracket = take_apart(call).bracket;
  const bool may_join = !bracket || names_several_regions(context, *bracket);
  if (may_join && !names_tied_index(context, call))
    return fold_all_fields(context, call,
                           bracket ? FormulaType::Kind::regions : FormulaType::Kind::reduction);
  CheckedUse checked = check_as_fold(context, call, Joining::nothing);
  if (may_join) require_within_field(context, call, bracket, checked.fold, checked.domain);
  return result_of(context, std::move(checked), call.span);
}

Expr check_scan(Context& context, const Syntax& scan) {
  const auto depth = deeper(context, scan.span, kLevelsPerCall);
  const Syntax& call = scan.operands[0];
  if (call.kind != Kind::call || !is_reduction_use(context, call))
    throw Mistake("wrong-kind", call.span, "`scan` must be followed by a reduction")
        .help("as in `scan sum[Rays](e)`");
  CheckedUse checked = check_use(context, call, Form::scan);
  if (checked.keys || !checked.domain.region)
    throw Mistake("misplaced", scan.span, "a scan runs over a region, without a key");
  if (context.domains.empty())
    throw Mistake("array-as-value", scan.span,
                  "a scan gives a whole array, but one value is needed here")
        .help("assign it to an array");
  const auto [along, around] = scan_direction(context, checked.domain, scan.span);
  Domain outer = *around;
  checked.domain.scans_along = along;
  require_one_reading(context, checked.domain);
  // In `[i in Line] y = scan sum(a * w[i])`, `a` would move along the scan while `i` stood still.
  const Expr* standing = find_standing_index(context, checked.fold, along);
  if (standing && !checked.domain.names_indices)
    throw Mistake("ambiguous-index", standing->span,
                  "this is the statement's index, which would not move along the scan")
        .help("name the indices that the scan runs along, as in `scan sum[i](a * w[i])`");

  // If the statement covers only part of the scan, all of the scan is computed first.
  std::vector<Expr> ranges;
  for (std::size_t d = 0; d < outer.indices.size(); ++d) {
    const std::size_t inner = std::ranges::find(along, outer.indices[d]) - along.begin();
    ranges.push_back(inner < along.size() ? axis(checked.domain.region->box, inner)
                                          : axis(outer.region->box, d));
  }
  const Expr box = product(std::move(ranges));
  const bool in_place = value_numbers(context, box) == value_numbers(context, outer.region->box);
  const Form form = scan.kind == Kind::scan ? Form::scan : Form::exclusive_scan;
  const bool is_innermost = around == &context.domains.back();
  if ((standing && !in_place) ||
      (!is_innermost && find_free_index(context, checked.fold, outer.indices)))
    return fold_up_to(context, std::move(checked), read_variables(context, along), form, scan.span);
  checked.fold.reduce[0].form = form;
  checked.fold.reduce[0].at = read_variables(context, along);
  if (!in_place) outer = {Region::whole(box), outer.indices};
  if (is_innermost && find_free_index(context, checked.fold, outer.indices)) {
    outer = with_outer_indices(context, std::move(outer), checked.fold, scan.span);
    return place(context, outer, std::move(checked.fold), false);
  }
  return place(context, outer, std::move(checked.fold), in_place && is_innermost);
}

Expr fold_with_library(Context& context, std::string_view name, const Domain& domain,
                       std::vector<Expr> values, Span span) {
  Arguments arguments;
  for (Expr& value : values) arguments.push_back(ArrayExpr{std::move(value), {}, span});
  const auto reduction = std::get<ReductionName>(
      context.top_level.at(context.prelude->spellings.find(name)->second).entity);
  return fold(context, reduction, domain,
              bind_arguments(context, signature_of(reduction), std::move(arguments), span), span);
}

void make_keyed(const Context& context, Expr& fold, std::vector<Expr> keys, const Domain& outer) {
  tree::Reduce& use = fold.reduce[0];
  use.form = Form::keyed;
  use.keys = std::move(keys);
  use.key_region = {outer.region->box};
  use.at = read_variables(context, outer.indices);
}

}  // namespace tessel::check
