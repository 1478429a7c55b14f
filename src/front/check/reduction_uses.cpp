#include "front/check/reduction_uses.h"

#include <algorithm>

#include "front/check/builtins.h"

#include "front/check/domains.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/implicit_index.h"
#include "front/check/names.h"
#include "front/check/reductions.h"
#include "front/check/serial.h"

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

/// Refuses reductions that are well formed, but whose meaning is hardly ever what the user meant.
void refuse_likely_slips(const Context& context, const Domain& domain, const Expr& fold,
                         bool is_plain_fold) {
  if (domain.element_read && !domain.names_indices)
    throw Mistake("element-in-reduction", domain.element_read->first,
                  "{} is one element's value, so there is nothing to reduce",
                  quote(context, domain.element_read->first))
        .see(domain.element_read->second, "declared for each index of the block")
        .help(
            "declare it as an array before the block; or if it should stay fixed, name the "
            "reduction's indices");
  // Whoever writes `x[j]` inside the reduction may well mean the statement's index by plain `x`.
  std::optional<Span> read;
  if (is_plain_fold && domain.uses_names) read = domain.twofold_read;
  // The same in `let r = count[j in N](x[j] < x)`, where `x` would be what makes `r` an array.
  const bool may_make_array = context.domains.size() > 1 && !context.domains.end()[-2].region;
  if (!read && is_plain_fold && may_make_array && domain.spells_out_index) read = domain.plain_read;
  if (!read && find_free_index(context, fold)) read = domain.doubtful_read;
  if (read)
    throw Mistake("ambiguous-index", *read,
                  "{} could be read at the reduction's index or at the statement's",
                  quote(context, *read))
        .help(may_make_array ? "give it the reduction's index as a subscript; or for an array of "
                               "results, write `[i in R] r = count[j in R](x[j] < x[i])`"
                             : "name the indices, and give it a subscript");
}

/// A use, checked as if it were a fold.
struct CheckedUse {
  Expr fold;
  Domain domain;
  std::optional<std::vector<Expr>> keys;
};

CheckedUse check_use(Context& context, const Syntax& call, Form form) {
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
  for (auto& input :
       check_arguments(context, written.name, written.inputs, use.inputs, call.span, "input"))
    arguments.push_back(std::move(input));
  if (!domain->region)
    return {fold_small(context, *reduction, *domain, std::move(arguments), call.span)};
  const CallBinding binding =
      bind_arguments(context, signature_of(*reduction), std::move(arguments), call.span);
  if (form == Form::fold && !key && is_serial(context, *domain, binding))
    if (auto loop = fold_serially(context, *reduction, *domain, binding, call.span))
      return {std::move(*loop)};
  CheckedUse checked{fold(context, *reduction, *domain, binding, call.span)};
  if (key) checked.keys = to_integers(context, check_value(context, *key), "a key");
  refuse_likely_slips(context, *domain, checked.fold, form == Form::fold && !key);
  checked.domain = *domain;
  return checked;
}

/// A keyed reduction or a scan fills a statement's region. Anywhere else it is computed first.
Expr place(Context& context, const Domain& outer, Expr result, bool in_place) {
  const Span span = result.span;
  return in_place && !outer.is_reduction
             ? result
             : store_hidden(context, outer, {"", span}, std::move(result));
}

Expr check_keyed(Context& context, CheckedUse checked, Span span) {
  if (context.domains.empty() || !context.domains.back().region)
    throw Mistake("no-region", span, "a reduction by key needs the region of its keys")
        .help("put it before the statement, as in `[Stations] bias = mean[Rays per station](e)`");
  const Domain& outer = context.domains.back();
  if (checked.keys->size() != outer.indices.size())
    throw Mistake("rank-mismatch", span, "the key has {}, but the statement's region has {}",
                  counted(checked.keys->size(), "number"),
                  counted(outer.indices.size(), "dimension"));
  const Expr* index = find_free_index(context, checked.fold);
  for (const Expr& key : *checked.keys)
    index = index ? index : find_free_index(context, key, checked.domain.indices);
  if (index)
    throw Mistake("outer-index", index->span, "a reduction by key cannot use the statement's index")
        .help("the key plays that part: `mean[Rays per station](e - offset[station])`");
  make_keyed(context, checked.fold, std::move(*checked.keys), outer);
  return place(context, outer, std::move(checked.fold), true);
}

/// The indices of `outer` that the scan over `inner` runs along.
std::vector<VariableId> scanned_indices(const Domain& outer, const Domain& inner, Span span) {
  auto is_outer = [&](VariableId index) { return std::ranges::count(outer.indices, index) > 0; };
  std::vector<VariableId> along = inner.replaced;
  if (along.empty() || !std::ranges::all_of(along, is_outer)) {
    if (inner.indices.size() == outer.indices.size()) return outer.indices;
    along.clear();
    for (const Expr& part : inner.region->parts)
      for (VariableId index : indices_over(outer, part)) along.push_back(index);
  }
  if (std::set(along.begin(), along.end()).size() == inner.indices.size()) return along;
  throw Mistake("scan-direction", span,
                "it is not clear which of the statement's dimensions this scan runs along")
      .help("name it: `[(i, j) in Grid] total = scan sum[j](a)`");
}

/// In `[i in Line] y = scan sum(a * w[i])`, `a` would move along the scan while `i` stood still.
void refuse_standing_index(const Context& context, const CheckedUse& scan,
                           const std::vector<VariableId>& along) {
  if (scan.domain.names_indices) return;
  std::vector<VariableId> others;
  for (const Domain& domain : context.domains)
    for (VariableId index : domain.indices)
      if (!std::ranges::count(along, index)) others.push_back(index);
  if (const Expr* index = find_free_index(context, scan.fold, others))
    throw Mistake("ambiguous-index", index->span,
                  "this is the statement's index, which would not move along the scan")
        .help("name the indices that the scan runs along, as in `scan sum[i](a * w[i])`");
}

}  // namespace

bool is_reduction_use(const Context& context, const Syntax& call) {
  const Use use = take_apart(call);
  if (use.name->kind != Kind::name) return false;
  if (use.name != &call.operands[0]) return true;
  const Symbol* symbol = find_symbol(context, use.name->text, NameKind::callable);
  const ReductionName* reduction = symbol ? std::get_if<ReductionName>(&symbol->entity) : nullptr;
  // `min(a)` is a reduction and `min(a, b)` a builtin.
  return reduction && (use.inputs.size() == reduction->syntax->inputs.size() ||
                       !std::ranges::count(builtin_names(), reduction->syntax->name.text));
}

Expr check_fold(Context& context, const Syntax& call) {
  CheckedUse checked = check_use(context, call, Form::fold);
  return checked.keys ? check_keyed(context, std::move(checked), call.span)
                      : std::move(checked.fold);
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
  if (!context.domains.back().region)
    close_domain(context, context.domains.back(), *checked.domain.region, scan.span);
  Domain outer = context.domains.back();
  const std::vector<VariableId> along = scanned_indices(outer, checked.domain, scan.span);
  refuse_standing_index(context, checked, along);
  checked.fold.reduce[0].form = scan.kind == Kind::scan ? Form::scan : Form::exclusive_scan;
  checked.fold.reduce[0].at = read_variables(context, along);

  // If the statement covers only part of the scan, all of the scan is computed first.
  std::vector<Expr> ranges;
  for (std::size_t d = 0; d < outer.indices.size(); ++d) {
    const std::size_t inner = std::ranges::find(along, outer.indices[d]) - along.begin();
    ranges.push_back(inner < along.size() ? axis(checked.domain.region->box, inner)
                                          : axis(outer.region->box, d));
  }
  const Expr box = product(std::move(ranges));
  const bool in_place = value_numbers(context, box) == value_numbers(context, outer.region->box);
  if (!in_place) outer = {Region::whole(box), outer.indices};
  return place(context, outer, std::move(checked.fold), in_place);
}

Expr fold_with_library(Context& context, std::string_view name, const Domain& domain,
                       std::vector<Expr> values, Span span) {
  Arguments arguments;
  for (Expr& value : values) arguments.push_back(ArrayExpr{std::move(value), {}, span});
  const auto reduction = std::get<ReductionName>(context.prelude->scope.find(name)->second.entity);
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
