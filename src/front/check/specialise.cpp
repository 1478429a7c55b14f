#include "front/check/specialise.h"

#include <algorithm>

#include "front/check/captures.h"
#include "front/check/default_regions.h"
#include "front/check/domains.h"
#include "front/check/facts.h"
#include "front/check/group_results.h"
#include "front/check/names.h"
#include "front/check/regions.h"

namespace tessel::check {
namespace {

using syntax::TypeExpr;
using Kind = TypeExpr::Kind;

/// The type of a parameter that has none written. It adds generics, with names that no program has.
TypeExpr type_to_take(Context& context, const ArrayExpr& argument, const syntax::Name& name,
                      std::vector<syntax::Name>& generics) {
  const Span span = name.span;
  const Expr* value = std::get_if<Expr>(&argument.entity);
  const bool is_array = region_of(context, argument).has_value();
  if (std::holds_alternative<Region>(argument.entity)) return {Kind::region, span};
  if (!value && !is_array) return {Kind::function, span};
  if (value && value->type.kind == Type::Kind::string) {
    const std::string text = to_string(value->type);
    return as_type({text, span, {context.builtins.spellings.at(text)}});
  }
  TypeExpr element =
      as_type(generics.emplace_back(derived_name(context, name, "the type of " + name.text)));
  if (!is_array) return element;
  const Syntax region = as_expression(
      generics.emplace_back(derived_name(context, name, fmt::format("region_of({})", name.text))));
  return {.kind = Kind::array,
          .span = span,
          .parts = {element},
          .extent = Syntax{Syntax::Kind::bracket, span, "", {region}}};
}

std::optional<WrittenFields> fields_of(Context& context, const FunctionName& function,
                                       const TypeExpr& type) {
  if (type.kind != Kind::name && type.kind != Kind::tuple) return std::nullopt;
  const Temporarily names(context.names, names_around(function));
  return written_fields(context, type);
}

/// `0..1`, which takes the place of a number's region in a product.
Syntax written_point(Span span) {
  return {.kind = Syntax::Kind::binary,
          .span = span,
          .operands = {{Syntax::Kind::integer, span},
                       {.kind = Syntax::Kind::integer, .span = span, .integer = 1}},
          .op = Operator::range};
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
        if (parameter.type.kind == Kind::inferred) {
          names.push_back({parameter.name, as_generic(*shape, false)});
          names.back().shape.was_generic |= shape->is_generic;
        }
        if (generic_regions(parameter.type).size() == 1) split_a_region(i, *shape);
      }
    }
    for (std::size_t i = 0; i < arguments.size(); ++i)
      if (const auto shape = shape_given(i)) split_a_region(i, *shape);
    for (std::size_t i = 0; i < arguments.size(); ++i) {
      const SplitName* region = split_region(written_.parameters[i].type);
      const auto own = shape_given(i);
      // The fields keep their names, whichever argument has them.
      if (region && own && region->shape.names.empty() &&
          suffixes_of(*own).size() == suffixes_of(region->shape).size())
        names[region - names.data()].shape = over_generic(*own);
    }
    for (const syntax::Parameter& parameter : written_.parameters)
      if (const SplitName* region = split_region(parameter.type))
        names.push_back({parameter.name, region->shape});
  }

  /// Gives the arguments for the parameters that it puts into `made`.
  Arguments rewrite(syntax::Function& made) {
    std::vector<std::vector<ArrayExpr>> fields(arguments_.size());
    for (std::size_t i = 0; i < arguments_.size(); ++i)
      if (arguments_[i])
        fields[i] = split(context_, *arguments_[i], shape_of(written_.parameters[i].name));
    for (SplitName& name : names) find_numbers(name, fields);
    for (const syntax::Name& generic : written_.generics) {
      const SplitName* whole = find(generic.id());
      if (!whole) made.generics.push_back(generic);
      for (std::size_t field = 0; whole && field < count_fields(whole->shape); ++field)
        if (!whole->numbers.contains(field))
          made.generics.push_back(name_of_field(context_, *whole, field));
    }
    Arguments all;
    for (std::size_t i = 0; i < arguments_.size(); ++i) {
      const Shape shape = shape_of(written_.parameters[i].name);
      for (std::size_t field = 0; field < count_fields(shape); ++field)
        made.parameters.push_back(shape.parts.empty() ? written_.parameters[i]
                                                      : parameter_for(i, field));
      std::ranges::move(fields[i], std::back_inserter(all));
      all.resize(made.parameters.size());
    }
    return all;
  }

  std::vector<SplitName> names;

 private:
  const SplitName* find(NameId name) const { return find_split(names, name); }
  /// Without parts if the name is not split.
  Shape shape_of(const syntax::Name& name) const {
    const SplitName* whole = find(name.id());
    return whole ? whole->shape : Shape{};
  }

  Shape over_generic(Shape shape) const {
    shape.is_for_users_generic |= !function_.module->is_library;
    return as_generic(std::move(shape), true);
  }

  std::vector<syntax::Name> generic_regions(const TypeExpr& type) const {
    std::vector<syntax::Name> regions;
    if (type.kind != Kind::array) return regions;
    for (const Syntax& item : type.extent->operands)
      for (const syntax::Name& generic : written_.generics)
        if (item.is_name(generic.id())) regions.push_back(generic);
    return regions;
  }

  const SplitName* split_region(const TypeExpr& type) const {
    for (const syntax::Name& region : generic_regions(type))
      if (const SplitName* found = find(region.id())) return found;
    return nullptr;
  }

  /// Makes one of the generics in the brackets of parameter `i` stand for several regions.
  void split_a_region(std::size_t i, const Shape& shape) {
    const TypeExpr& type = written_.parameters[i].type;
    const auto regions = generic_regions(type);
    if (!regions.empty() && !split_region(type))
      names.push_back(
          {differ_only_later(i) ? regions.back() : regions.front(), over_generic(shape)});
  }

  /// Whether the fields of an argument agree in their first dimension, and not in their last. That
  /// says which generic of `[R, S]` stands for several regions.
  bool differ_only_later(std::size_t i) const {
    std::set<std::pair<int, DimensionName>> firsts, lasts;
    for (const ArrayExpr& field : fields_in(*arguments_[i]))
      if (const auto region = region_of(context_, field)) {
        const std::vector<Dimension> all = dimensions_of(context_, *region);
        firsts.emplace(all.front().bounds, all.front().declaration);
        lasts.emplace(all.back().bounds, all.back().declaration);
      }
    return firsts.size() == 1 && lasts.size() > 1;
  }

  /// Finds the fields of a generic region for which the arguments have only numbers. But in an
  /// array of tuples, such as `(d, 0)`, a number is over the region of the whole.
  void find_numbers(SplitName& generic, std::vector<std::vector<ArrayExpr>>& fields) const {
    const int point = value_numbers(context_, point_region().box)[0];
    for (std::size_t field = 0; field < count_fields(generic.shape); ++field) {
      bool has_number = false, has_array = false;
      std::optional<std::size_t> of_tuples;
      for (std::size_t i = 0; i < fields.size(); ++i) {
        const TypeExpr& type = written_.parameters[i].type;
        if (!arguments_[i] || split_region(type) != &generic) continue;
        const bool is_product = type.extent->operands.size() > 1;
        if (const auto region = region_of(context_, fields[i][field]))
          has_array |=
              !is_product || std::ranges::count(value_numbers(context_, region->box), point) == 0;
        else if (arguments_[i]->domain.region)
          of_tuples = i;
        else
          has_number |= !is_product && group_in(*arguments_[i]);
      }
      if (has_array) continue;
      if (has_number)
        generic.numbers.insert(field);
      else if (of_tuples)
        close_domain(context_, fields[*of_tuples][field].domain,
                     *arguments_[*of_tuples]->domain.region, generic.name.span);
    }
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
          type.parts[0].meanings != element.meanings || !arguments_[i])
        continue;
      for (const ArrayExpr& array : fields_in(*arguments_[i]))
        if (region_of(context_, array) && element_type(context_, array).is_number()) return true;
    }
    return false;
  }

  /// Only a generic that is an item of the brackets, and the `x` of `border like(x)`, become those
  /// of the field. Anywhere else in the type or the default, a name stands for the whole group.
  syntax::Parameter parameter_for(std::size_t i, std::size_t field) const {
    syntax::Parameter parameter = written_.parameters[i];
    const Shape shape = shape_of(parameter.name);
    parameter.name = name_of_field(context_, *find(parameter.name.id()), field);
    TypeExpr& type = parameter.type;
    if (field_types_.contains(i)) type = field_types_.at(i)[field];
    const SplitName* region = split_region(written_.parameters[i].type);
    if (!region) return parameter;
    const bool is_number = region->numbers.contains(field);
    const auto rename = [&](Syntax& name) {
      const SplitName* other = name.meanings.empty() ? nullptr : find(name.meanings.front());
      if (other == region && is_number) {
        name = written_point(name.span);
      } else if (other && count_fields(other->shape) == count_fields(shape)) {
        const syntax::Name part = name_of_field(context_, *other, field);
        name = as_expression({part.text, name.span, part.meanings});
      }
    };
    std::ranges::for_each(type.extent->operands, rename);
    if (type.border && is_border_like(*type.border)) rename(type.border->operands[1]);
    if (is_number) type.border.reset();
    if (is_number && type.extent->operands.size() == 1) type = written_.parameters[i].type.parts[0];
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

void join_split_names(Context& context, const syntax::Function& function, Scope& scope) {
  const auto names = context.split_names.find(&function);
  if (names == context.split_names.end()) return;
  for (const SplitName& whole : names->second) {
    const auto& [name, shape, numbers] = whole;
    std::vector<ArrayExpr> fields;
    for (std::size_t field = 0; field < count_fields(shape); ++field) {
      if (numbers.contains(field))
        fields.push_back({integer(0), {}, name.span});
      else if (const auto part = scope.find(name_of_field(context, whole, field).id());
               part != scope.end())
        fields.push_back({part->second.entity, {}, name.span});
    }
    if (fields.size() == count_fields(shape))
      scope[name.id()] = {make_group(shape, std::move(fields)), name.span};
  }
}

const SplitName* find_split(std::span<const SplitName> names, NameId name) {
  for (const SplitName& one : names)
    if (one.name.id() == name) return &one;
  return nullptr;
}

syntax::Name name_of_field(Context& context, const SplitName& whole, std::size_t field) {
  return derived_name(context, whole.name, whole.name.text + suffixes_of(whole.shape)[field]);
}

FunctionName specialise(Context& context, FunctionName function, Arguments& arguments) {
  const syntax::Function& written = *function.syntax;
  if (written.library) return function;
  syntax::Function made{.name = written.name, .result = written.result};
  fill_default_regions(context, function, arguments);
  Splitter splitter(context, function, arguments);
  arguments = splitter.rewrite(made);
  std::string key;
  for (const auto& [name, shape, numbers] : splitter.names)
    key += fmt::format("{}{}={};", name.id().value, shape_key(shape), fmt::join(numbers, ","));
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
