#include "front/check/default_regions.h"

#include <algorithm>

#include "front/check/domains.h"
#include "front/check/facts.h"
#include "front/check/generics.h"
#include "front/check/group_results.h"
#include "front/check/regions.h"

namespace tessel::check {
namespace {

using Kind = syntax::TypeExpr::Kind;

bool has_number(const Context& context, const Expr& value) {
  if (value.op != Op::make_tuple) return !find_free_index(context, value);
  return std::ranges::any_of(value.operands,
                             [&](const Expr& part) { return has_number(context, part); });
}

bool has_number(const Context& context, const ArrayExpr& argument) {
  return std::ranges::any_of(fields_in(argument), [&](const ArrayExpr& field) {
    const Expr* value = std::get_if<Expr>(&field.entity);
    return value && has_number(context, *value);
  });
}

/// With an array in place of each formula.
Entity as_passed(Context& context, const ArrayExpr& argument) {
  if (!group_in(argument)) return computed(context, argument);
  std::vector<ArrayExpr> fields;
  for (const ArrayExpr& field : fields_in(argument))
    fields.push_back({computed(context, field), {}, field.span});
  return make_group(group_in(argument)->shape, std::move(fields));
}

/// Adds the generic regions that argument `i` decides, if all its fields agree on them.
void add_generics(Context& context, const Signature& signature, std::size_t i,
                  const ArrayExpr& argument, Scope& scope) {
  std::optional<Scope> agreed;
  for (const ArrayExpr& field : fields_in(argument)) {
    const auto region = region_of(context, field);
    if (!region) return;
    const Scope own = deduce_regions(context, signature, i, *region, field.span);
    if (!agreed) agreed = own;
    std::erase_if(*agreed, [&](const auto& generic) {
      return value_numbers(context, std::get<Region>(generic.second.entity).box) !=
             value_numbers(context, std::get<Region>(own.at(generic.first).entity).box);
    });
  }
  scope.merge(*agreed);
}

/// What the generics and the parameters stand for, as far as the arguments beside `filled` say.
/// Formulas and defaults are computed only if they are among the `used` names.
Scope scope_of_call(Context& context, const Signature& signature, const Arguments& arguments,
                    std::size_t filled, UsedNames used) {
  Scope scope;
  for (std::size_t i = arguments.size(); i-- > 0;) {
    const syntax::Parameter& parameter = *signature.parameters[i];
    if (arguments[i] && i != filled && parameter.type.kind == Kind::array)
      add_generics(context, signature, i, *arguments[i], scope);
    if (!arguments[i] && is_among(context, used, parameter))
      for (const auto& [name, use] : used_names(context, *parameter.default_value))
        used[name].is_read |= use.is_read;
  }

  for (std::size_t i = 0; i < arguments.size(); ++i) {
    const syntax::Parameter& parameter = *signature.parameters[i];
    if (!is_among(context, used, parameter)) continue;
    const Temporarily names(context.names, signature.around.with(scope));
    const ArrayExpr given =
        arguments[i] ? *arguments[i]
                     : check_argument(context, for_caller(context, signature, {&parameter, 1})[0],
                                      *parameter.default_value);
    scope[parameter.name.id()] = {as_passed(context, given), given.span};
  }
  return scope;
}

struct Filling {
  Shape shape;                    // Without parts if the default is one region.
  std::vector<Region> regions;    // Of each of the parameter's fields.
  std::set<std::size_t> numbers;  // In these fields, a number stays one.
};

Filling find_filling(Context& context, const Signature& signature, const Arguments& arguments,
                     std::size_t filled, NameId generic, const Syntax& written) {
  const Temporarily names(context.names, signature.around);
  const Temporarily domains(context.domains, {});
  const Syntax& extent = *signature.parameters[filled]->type.extent;
  const Savepoint before(context);
  Filling filling;
  FormulaType type;
  const auto check = [&](const std::vector<Syntax>& both, std::size_t field) {
    const Pushed decided(context.names.scopes,
                         {{generic, {check_region(context, both[0]), written.span}}});
    const auto region = in_earlier_terms(context, check_extent(context, both[1]), before);
    if (!region)
      throw Mistake("undecided-generic", written.span,
                    "this region does not follow from the arguments");
    box_of(*region, written.span);
    if (type.numbers.contains(field) && is_point(context, *region)) filling.numbers.insert(field);
    return *region;
  };
  collect(context, [&] {
    UsedNames used = used_names(context, extent);
    used.merge(used_names(context, written));
    Scope scope = scope_of_call(context, signature, arguments, filled, std::move(used));
    context.names.scopes.push_back(std::move(scope));
    filling.regions = check_each_field(context, std::vector{written, extent}, type, check);
    filling.shape = type.shape.value_or(Shape{});
  });
  before.roll_back(context);
  return filling;
}

void fill(Context& context, ArrayExpr& argument, const Filling& filling) {
  const Group* group = group_in(argument);
  Shape shape = group && (filling.shape.parts.empty() || agree(group->shape, filling.shape))
                    ? group->shape
                    : filling.shape;
  std::vector<ArrayExpr> fields = split(context, argument, shape);
  for (std::size_t i = 0; i < fields.size(); ++i) {
    const Region& region = filling.regions[i % filling.regions.size()];
    if (is_value(fields[i]) && !filling.numbers.contains(i % filling.regions.size()))
      close_domain(context, fields[i].domain, region, fields[i].span);
  }
  argument = shape.parts.empty() ? std::move(fields[0])
                                 : ArrayExpr{make_group(std::move(shape), std::move(fields)),
                                             {},
                                             argument.span,
                                             argument.is_place};
}

}  // namespace

void fill_default_regions(Context& context, const FunctionName& function, Arguments& arguments) {
  for (std::size_t i = 0; i < arguments.size(); ++i) {
    const syntax::TypeExpr& type = function.syntax->parameters[i].type;
    if (type.kind != Kind::array || !arguments[i]) continue;
    for (const Syntax& item : type.extent->operands)
      for (const auto& [place, region] : function.syntax->default_regions)
        if (const NameId generic = function.syntax->generics[place].id();
            item.is_name(generic) && has_number(context, *arguments[i]))
          fill(context, *arguments[i],
               find_filling(context, signature_of(function), arguments, i, generic, region));
  }
}

}  // namespace tessel::check
