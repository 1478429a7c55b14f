#include "front/check/group_results.h"

#include <algorithm>

#include "front/check/conversions.h"
#include "front/check/expressions.h"

namespace tessel::check {
namespace {

constexpr int kLongestFormula = 2000;

using IsInSight = std::function<bool(const Expr& name)>;

/// Writes out the constants and arrays that are not in sight. False if it needs anything that can
/// change.
bool write_out(const Context& context, Expr& expr, const IsInSight& is_in_sight, int& nodes_left) {
  if (--nodes_left < 0 || !is_stable(context, expr)) return false;
  const auto write_part = [&](Expr& part) {
    return write_out(context, part, is_in_sight, nodes_left);
  };
  if (expr.op != Op::variable && expr.op != Op::region_of)
    return std::ranges::all_of(expr.operands, write_part);
  if (is_in_sight(expr)) return true;
  if (expr.op == Op::variable && context.variables[VariableId(expr.id)].origin != Origin::constant)
    return false;
  const std::optional<Expr>& formula = expr.op == Op::variable
                                           ? context.variables[VariableId(expr.id)].definition
                                           : context.arrays[ArrayId(expr.id)].formula;
  if (formula) expr = *formula;
  return formula && write_part(expr);
}

std::optional<Region> written_out(const Context& context, Region region,
                                  const IsInSight& is_in_sight) {
  int nodes_left = kLongestFormula;
  const auto is_known = [&](Expr& expr) {
    return write_out(context, expr, is_in_sight, nodes_left);
  };
  if (!is_known(region.box) || !std::ranges::all_of(region.parts, is_known)) return std::nullopt;
  return region;
}

void pass_arguments(const Context& context, Expr& expr, const tree::Call& call) {
  const tree::Function& function = context.program.functions[call.function];
  for (std::size_t i = 0; i < call.values.size(); ++i)
    if (expr.op == Op::variable && expr.id == function.parameters[i].value) {
      expr = call.values[i];
      return;
    }
  for (std::size_t i = 0; i < call.arrays.size(); ++i)
    if (expr.op == Op::region_of && expr.id == function.array_parameters[i].value) {
      expr = context.arrays[call.arrays[i]].region.box;
      return;
    }
  for (Expr& part : expr.operands) pass_arguments(context, part, call);
}

/// The first `return` has decided the types, so a later one would silently lose digits.
void refuse_narrowing(const Context& context, const ArrayExpr& field, const Type& type,
                      const std::string& what) {
  const Expr* value = std::get_if<Expr>(&field.entity);
  const auto met = meet(Expr{Op::variable, type},
                        value ? *value : Expr{Op::variable, element_type(context, field)});
  if (met && met->type != type)
    throw Mistake("bad-return", field.span, "{} has a wider type here than in the first `return`",
                  what)
        .help("write the result's type, as in `-> ([Grid] f64, [Events] f64)`");
}

}  // namespace

std::optional<Region> in_terms_of_parameters(const Context& context, Region region) {
  return written_out(context, std::move(region), [&](const Expr& name) {
    if (name.op == Op::region_of) return name.id < context.routine.first_array.value;
    return context.variables[VariableId(name.id)].origin == Origin::argument ||
           is_fixed_at_top(context, name);
  });
}

std::optional<Region> in_earlier_terms(const Context& context, Region region,
                                       const Savepoint& then) {
  return written_out(context, std::move(region), [&](const Expr& name) {
    return name.id < (name.op == Op::region_of ? then.arrays : then.variables);
  });
}

Region in_terms_of_arguments(const Context& context, Region region, const tree::Call& call) {
  pass_arguments(context, region.box, call);
  for (Expr& part : region.parts) pass_arguments(context, part, call);
  return region;
}

void declare_group_result(Context& context, const GroupType& type, Span span) {
  std::vector<ArrayExpr> fields;
  std::vector<Type> values;
  for (const FieldType& field : type.fields) {
    if (!field.region) {
      fields.push_back({Expr{Op::variable, values.emplace_back(field.type)}});
      continue;
    }
    const auto region = in_terms_of_parameters(context, *field.region);
    if (!region)
      throw Mistake("bad-return", span,
                    "the region of `{}` in this result does not follow from the parameters",
                    suffixes_of(type.shape)[fields.size()])
          .note("the caller makes the arrays of a result that has several")
          .help("pass the region as a parameter, or return this array by itself");
    if (field.border.is_computed() && !is_fixed_at_top(context, *field.border.value))
      throw Mistake("bad-return", span, "the border of `{}` in this result is computed",
                    suffixes_of(type.shape)[fields.size()])
          .help("write the result's type, with a number or a `param` for the border");
    const ArrayId array =
        new_array(context, {"", span}, field.type, *region, field.border, field.storage);
    context.arrays[array].numbers = value_numbers(context, field.region->box);
    fields.push_back({ArrayView{array}, {region}});
  }
  context.routine.result = {.group = make_group(type.shape, std::move(fields))};
  if (!values.empty()) context.routine.result->type = Type::tuple(std::move(values));
}

void add_result_parameters(const Context& context, const Result& result, tree::Function& function) {
  if (!result.group) return;
  for (const ArrayExpr& field : *result.group->fields) {
    const auto* view = std::get_if<ArrayView>(&field.entity);
    if (!view || std::ranges::count(function.array_parameters, view->id) > 0) continue;
    function.known.push_back(
        {context.arrays[view->id].border.kind, function.array_parameters.size()});
    function.array_parameters.push_back(view->id);
  }
}

void return_group(Context& context, ArrayExpr value, Span span) {
  const Group result = *context.routine.result->group;
  std::vector<ArrayExpr> fields = split(context, std::move(value), result.shape);
  const std::vector<std::string> suffixes = suffixes_of(result.shape);
  std::vector<Expr> values;
  for (std::size_t i = 0; i < fields.size(); ++i) {
    const std::string what =
        fmt::format("`{}` of the result of `{}`", suffixes[i], context.routine.name);
    if (context.routine.returned)
      refuse_narrowing(context, fields[i], element_type(context, (*result.fields)[i]), what);
    const Entity& target = (*result.fields)[i].entity;
    if (const auto* view = std::get_if<ArrayView>(&target)) {
      require_over(context, fields[i], region_of(context, *view), what, span);
      fill_array(context, view->id, std::move(fields[i]));
    } else {
      values.push_back(coerce(context, value_of(context, fields[i].entity, fields[i].span),
                              std::get<Expr>(target).type, what));
      require_uniform(context, values.back(), what);
    }
  }
  emit(context,
       tree::Return{values.empty() ? std::nullopt : std::optional(tuple_of(std::move(values)))},
       span);
}

Group receive_group(Context& context, const Group& result, tree::Call& call,
                    const RenameDimensions& rename, Span span) {
  std::vector<ArrayExpr> fields;
  for (const ArrayExpr& field : *result.fields) {
    fields.push_back({field.entity, {}, span});
    auto* view = std::get_if<ArrayView>(&fields.back().entity);
    if (!view) continue;
    Region region = in_terms_of_arguments(context, *field.domain.region, call);
    region.names = rename(region.names);
    view->id =
        declare_array(context, {"", span}, element_type(context, *view), region,
                      context.arrays[view->id].border, context.program.arrays[view->id].storage);
    context.arrays[view->id].access = ArrayFacts::Access::constant;
    call.arrays.push_back(view->id);
  }
  return make_group(result.shape, std::move(fields));
}

Group with_values(const Group& received, const std::optional<Expr>& returned) {
  std::vector<ArrayExpr> fields = *received.fields;
  std::size_t next = 0;
  for (ArrayExpr& field : fields)
    if (std::holds_alternative<Expr>(field.entity)) field.entity = field_of(*returned, next++);
  return make_group(received.shape, std::move(fields));
}

}  // namespace tessel::check
