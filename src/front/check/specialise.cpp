#include "front/check/specialise.h"

#include <algorithm>

#include "front/check/captures.h"
#include "front/check/domains.h"
#include "front/check/group_results.h"
#include "front/check/regions.h"

namespace tessel::check {
namespace {

using syntax::TypeExpr;
using Kind = TypeExpr::Kind;

/// The type of a parameter that has none written. It adds generics, with names that no program has.
TypeExpr type_to_take(const Context& context, const ArrayExpr& argument, const syntax::Name& name,
                      std::vector<syntax::Name>& generics) {
  const Span span = name.span;
  const Expr* value = std::get_if<Expr>(&argument.entity);
  const bool is_array = region_of(context, argument).has_value();
  if (std::holds_alternative<Region>(argument.entity)) return {Kind::region, span};
  if (!value && !is_array) return {Kind::function, span};
  if (value && value->type.kind == Type::Kind::string)
    return {Kind::name, span, to_string(value->type)};
  TypeExpr element{Kind::name, span, "the type of " + name.text};
  generics.push_back({element.name, span});
  if (!is_array) return element;
  const Syntax region{Syntax::Kind::name, span, fmt::format("region_of({})", name.text)};
  generics.push_back({region.text, span});
  return {.kind = Kind::array,
          .span = span,
          .parts = {element},
          .extent = Syntax{Syntax::Kind::bracket, span, "", {region}}};
}

std::optional<WrittenFields> fields_of(Context& context, const FunctionName& function,
                                       const TypeExpr& type) {
  if (type.kind != Kind::name && type.kind != Kind::tuple) return std::nullopt;
  Scope generics;  // They hide records.
  for (const syntax::Name& generic : function.syntax->generics) generics[generic.text];
  const Temporarily names(context.names, names_around(function).with(std::move(generics)));
  return written_fields(context, type);
}

/// The regions that a generic's default gives, one for each field. Its calls are checked, but not
/// made.
std::vector<Region> default_regions(Context& context, const FunctionName& function,
                                    const Arguments& arguments, const Syntax& written) {
  Scope scope;
  for (std::size_t i = 0; i < arguments.size(); ++i)
    if (arguments[i] && !arguments[i]->domain.region)
      scope[function.syntax->parameters[i].name.text] = {arguments[i]->entity, arguments[i]->span};
  const Temporarily names(context.names, names_around(function).with(std::move(scope)));
  const Temporarily domains(context.domains, {});
  const Savepoint before(context);
  std::vector<Region> regions;
  const auto add_region = [&] {
    const auto region = in_earlier_terms(context, check_region(context, written), before);
    if (!region)
      throw Mistake("undecided-generic", written.span,
                    "this region does not follow from the arguments");
    box_of(*region, written.span);
    regions.push_back(*region);
  };
  collect(context, [&] { for_each_field(context, add_region); });
  before.roll_back(context);
  return regions;
}

/// A number that is given for `x: [R] T`, or for one of its fields, fills R's default region.
void apply_default_regions(Context& context, const FunctionName& function, const Arguments& given,
                           std::size_t parameter, std::vector<ArrayExpr>& fields) {
  const TypeExpr& type = function.syntax->parameters[parameter].type;
  const auto is_number = [&](const ArrayExpr& field) {
    return std::holds_alternative<Expr>(field.entity) && !field.domain.region;
  };
  if (type.kind != Kind::array || type.extent->operands.size() != 1 ||
      std::ranges::none_of(fields, is_number))
    return;
  const auto written = function.syntax->default_regions.find(type.extent->operands[0].text);
  if (written == function.syntax->default_regions.end()) return;
  const std::vector<Region> regions = default_regions(context, function, given, written->second);
  if (regions.size() != 1 && regions.size() != fields.size()) return;
  for (std::size_t i = 0; i < fields.size(); ++i)
    if (is_number(fields[i]))
      close_domain(context, fields[i].domain, regions[i % regions.size()], fields[i].span);
}

/// Gives a function one parameter for each field of a group, and one generic for each region.
class Splitter {
 public:
  Splitter(Context& context, const FunctionName& function, const Arguments& arguments)
      : context_(context), function_(function), written_(*function.syntax), arguments_(arguments) {
    for (std::size_t i = 0; i < arguments.size(); ++i) {
      const syntax::Parameter& parameter = written_.parameters[i];
      if (auto fields = fields_of(context, function, parameter.type)) {
        names.push_back({parameter.name, fields->shape});
        field_types_[i] = std::move(fields->types);
      } else if (const auto shape = shape_given(i)) {
        if (parameter.type.kind == Kind::inferred) names.push_back({parameter.name, *shape});
        const auto regions = generic_regions(parameter.type);
        if (!regions.empty() && !split_region(parameter.type))
          names.push_back({differ_only_later(i) ? regions.back() : regions.front(), *shape});
      }
    }
    for (std::size_t i = 0; i < arguments.size(); ++i) {
      const SplitName* region = split_region(written_.parameters[i].type);
      const auto own = shape_given(i);
      // The fields keep their names, whichever argument has them.
      if (region && own && region->shape.names.empty() &&
          suffixes_of(*own).size() == suffixes_of(region->shape).size())
        names[region - names.data()].shape = *own;
    }
    for (const syntax::Parameter& parameter : written_.parameters)
      if (const SplitName* region = split_region(parameter.type))
        names.push_back({parameter.name, region->shape});
  }

  /// Gives the arguments for the parameters that it puts into `made`.
  Arguments rewrite(syntax::Function& made) {
    for (const syntax::Name& generic : written_.generics)
      for (const std::string& suffix : suffixes_of(shape_of(generic.text)))
        made.generics.push_back({generic.text + suffix, generic.span});
    Arguments all;
    for (std::size_t i = 0; i < arguments_.size(); ++i) {
      const Shape shape = shape_of(written_.parameters[i].name.text);
      for (std::size_t field = 0; field < suffixes_of(shape).size(); ++field)
        made.parameters.push_back(shape.parts.empty() ? written_.parameters[i]
                                                      : parameter_for(i, field));
      if (arguments_[i]) {
        std::vector<ArrayExpr> fields = split(context_, *arguments_[i], shape);
        apply_default_regions(context_, function_, arguments_, i, fields);
        std::ranges::move(fields, std::back_inserter(all));
      }
      all.resize(made.parameters.size());
    }
    return all;
  }

  std::vector<SplitName> names;

 private:
  const SplitName* find(const std::string& name) const {
    const auto found =
        std::ranges::find_if(names, [&](const SplitName& one) { return one.name.text == name; });
    return found == names.end() ? nullptr : &*found;
  }
  Shape shape_of(const std::string& name) const { return find(name) ? find(name)->shape : Shape{}; }

  std::vector<syntax::Name> generic_regions(const TypeExpr& type) const {
    std::vector<syntax::Name> regions;
    if (type.kind != Kind::array) return regions;
    for (const Syntax& item : type.extent->operands)
      for (const syntax::Name& generic : written_.generics)
        if (item.is_name(generic.text)) regions.push_back(generic);
    return regions;
  }

  const SplitName* split_region(const TypeExpr& type) const {
    for (const syntax::Name& region : generic_regions(type))
      if (const SplitName* found = find(region.text)) return found;
    return nullptr;
  }

  /// Whether the fields of an argument agree in their first dimension, and not in their last. That
  /// says which generic of `[R, S]` stands for several regions.
  bool differ_only_later(std::size_t i) const {
    const Group* group = group_in(*arguments_[i]);
    if (!group) return false;
    std::set<int> firsts, lasts;
    for (const ArrayExpr& field : *group->fields)
      if (const auto region = region_of(context_, field)) {
        const ValueNumbers numbers = value_numbers(context_, region->box);
        firsts.insert(numbers.front());
        lasts.insert(numbers.back());
      }
    return firsts.size() == 1 && lasts.size() > 1;
  }

  /// `(a, b)` is one array of pairs if both are over one region. It is split all the same if
  /// another argument says that the elements are numbers.
  std::optional<Shape> shape_given(std::size_t i) const {
    if (!arguments_[i]) return std::nullopt;
    if (const Group* group = group_in(*arguments_[i])) return group->shape;
    const TypeExpr& type = written_.parameters[i].type;
    if (type.kind != Kind::array || !region_of(context_, *arguments_[i])) return std::nullopt;
    const Type element = element_type(context_, *arguments_[i]);
    if (element.kind != Type::Kind::tuple || !is_number(type.parts[0])) return std::nullopt;
    return Shape{"", element.field_names, std::vector<Shape>(element.fields.size())};
  }

  bool is_number(const TypeExpr& element) const {
    for (std::size_t i = 0; i < arguments_.size(); ++i) {
      const TypeExpr& type = written_.parameters[i].type;
      if (element.kind != Kind::name || type.kind != Kind::array ||
          type.parts[0].name != element.name || !arguments_[i])
        continue;
      const Group* group = group_in(*arguments_[i]);
      const ArrayExpr& array = group ? group->fields->front() : *arguments_[i];
      if (region_of(context_, array) && element_type(context_, array).is_number()) return true;
    }
    return false;
  }

  syntax::Parameter parameter_for(std::size_t i, std::size_t field) const {
    syntax::Parameter parameter = written_.parameters[i];
    const auto rename = [&](std::string& name) {
      if (const auto suffixes = suffixes_of(shape_of(name)); field < suffixes.size())
        name += suffixes[field];
    };
    rename(parameter.name.text);
    if (field_types_.contains(i))
      parameter.type = field_types_.at(i)[field];
    else
      rename_in(parameter.type, rename);
    if (parameter.default_value) rename_in(*parameter.default_value, rename);
    return parameter;
  }

  Context& context_;
  const FunctionName& function_;
  const syntax::Function& written_;
  const Arguments& arguments_;
  std::map<std::size_t, std::vector<TypeExpr>>
      field_types_;  // Of parameters that have them written.
};

}  // namespace

std::vector<syntax::Parameter> parameters_of(Context& context, const FunctionName& function) {
  std::vector<syntax::Parameter> parameters = function.syntax->parameters;
  for (syntax::Parameter& parameter : parameters)
    if (fields_of(context, function, parameter.type)) parameter.type.kind = Kind::group;
  return parameters;
}

void join_split_names(const Context& context, const syntax::Function& function, Scope& scope) {
  const auto names = context.split_names.find(&function);
  if (names == context.split_names.end()) return;
  for (const auto& [name, shape] : names->second) {
    std::vector<ArrayExpr> fields;
    for (const std::string& suffix : suffixes_of(shape))
      fields.push_back({scope.at(name.text + suffix).entity, {}, name.span});
    scope[name.text] = {make_group(shape, std::move(fields)), name.span};
  }
}

FunctionName specialise(Context& context, FunctionName function, Arguments& arguments) {
  const syntax::Function& written = *function.syntax;
  if (written.library) return function;
  syntax::Function made{.name = written.name, .result = written.result};
  Splitter splitter(context, function, arguments);
  arguments = splitter.rewrite(made);
  std::string key;
  for (const auto& [name, shape] : splitter.names) key += name.text + shape_key(shape);
  for (std::size_t i = 0; i < arguments.size(); ++i) {
    syntax::Parameter& parameter = made.parameters[i];
    if (parameter.type.kind != Kind::inferred) continue;
    parameter.type = type_to_take(context, *arguments[i], parameter.name, made.generics);
    parameter.is_inferred = true;
    key += fmt::format("{}{};", int(parameter.type.kind), parameter.type.name);
  }
  if (key.empty()) return function;
  const auto [entry, is_new] = context.specialised.try_emplace({&written, key}, std::move(made));
  if (is_new) {
    entry->second.body = written.body;
    context.split_names[&entry->second] = splitter.names;
  }
  function.declared = std::exchange(function.syntax, &entry->second);
  return function;
}

}  // namespace tessel::check
