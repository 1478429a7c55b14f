#include "front/check/binding.h"

#include <algorithm>

#include "base/overloaded.h"
#include "front/check/captures.h"
#include "front/check/conversions.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/generics.h"
#include "front/check/groups.h"
#include "front/check/implicit_index.h"
#include "front/check/inout.h"
#include "front/check/names.h"
#include "front/check/places.h"
#include "front/check/regions.h"
#include "front/check/specialise.h"
#include "front/check/types.h"
#include "front/tree/walk.h"

namespace tessel::check {
namespace {

using Kind = syntax::TypeExpr::Kind;

/// Text in quotes is bound when the instance is made, like a function, so it never has to be
/// copied.
bool is_passed_at_run_time(const Expr& value) {
  return value.type.kind != Type::Kind::string || value.op != Op::literal;
}

/// Checks a parameter's default, over its region if it is an array.
using CheckDefault = std::function<ArrayExpr(const std::optional<Region>&)>;

Entity bind_value(Context& context, const syntax::Parameter& parameter,
                  std::optional<ArrayExpr> argument, const CheckDefault& check_default,
                  std::int64_t trial) {
  if (parameter.inout && (parameter.default_value || parameter.type.kind == Kind::region ||
                          parameter.type.kind == Kind::function || parameter.type.is_string()))
    throw Mistake("bad-signature", parameter.name.span,
                  "only a value or an array, without a default, can be `inout`");
  if (!argument && parameter.default_value) argument = check_default(std::nullopt);
  if (parameter.type.kind == Kind::region)
    return as_region(context, std::move(argument->entity), argument->span);
  if (parameter.type.kind == Kind::function) return std::move(argument->entity);
  const Type type = check_type(context, parameter.type);
  if (parameter.inout && argument) require_changeable(context, parameter, type, *argument);
  if (!argument && type.is_integer()) return convert(context, integer(trial), type);
  if (!argument)
    return type.kind == Type::Kind::string
               ? zero_of(type)
               : read_variable(context,
                               new_variable(context, parameter.name, type, Origin::variable));
  return coerce(context, value_of(context, std::move(argument->entity), argument->span), type,
                fmt::format("`{}`", parameter.name.text));
}

void require_in_place(const Context& context, const syntax::Parameter& parameter,
                      const ArrayExpr& argument, bool fits) {
  const ArrayView* view = std::get_if<ArrayView>(&argument.entity);
  if (fits && argument.is_place && is_writable(context, view->id)) return;
  throw Mistake("bad-inout", argument.span,
                "`{}` is `inout`, so it needs a `var` array of exactly its type",
                parameter.name.text)
      .see(parameter.type.span, "its type")
      .help("copy this into such an array first");
}

BorderRule converted_border(Context& context, ArrayId array, const Type& element, Span span) {
  BorderRule border = border_of(context, array, span);
  if (border.value && converts_implicitly(border.value->type, element))
    border.value = convert(context, std::move(*border.value), element);
  return border;
}

ArrayView bind_array(Context& context, const Signature& signature,
                     const syntax::Parameter& parameter, std::optional<ArrayExpr> argument,
                     const CheckDefault& check_default) {
  const Type element = check_type(context, parameter.type.parts[0]);
  const Region region = check_extent(context, *parameter.type.extent);
  box_of(region, parameter.type.extent->span);
  BorderRule border = check_border(context, parameter.type, element);
  if (!argument && parameter.default_value) argument = check_default(region);
  if (!argument) return {new_array(context, parameter.name, element, region, border)};

  require_over(context, *argument, region,
               fmt::format("the argument `{}` of `{}`", parameter.name.text, signature.name.text),
               argument->span);
  const ArrayView* view = std::get_if<ArrayView>(&argument->entity);
  const std::string wanted = border_key(context, border);
  // The word changes how zeros multiply, which only floats can show.
  const bool must_be_sparse = parameter.type.storage == Storage::sparse && !element.is_integer() &&
                              element != Type::boolean();
  const bool fits =
      view && !view->shape && element_type(context, *view) == element &&
      (!must_be_sparse || context.program.arrays[view->id].storage == Storage::sparse) &&
      (!parameter.type.border ||
       (!border.is_computed() && wanted == border_key(context, context.arrays[view->id].border)));
  if (parameter.inout) require_in_place(context, parameter, *argument, fits);
  if (fits) return {.id = view->id, .names = region.names};
  // An array that is only converted keeps its border, and the word `sparse`.
  Storage storage = parameter.type.storage;
  if (view && !view->shape) {
    if (!parameter.type.border)
      border = converted_border(context, view->id, element, argument->span);
    if (context.program.arrays[view->id].storage == Storage::sparse) storage = Storage::sparse;
  }
  const ArrayId copy =
      declare_array(context, {"", argument->span}, element, region, border, storage);
  fill_array(context, copy, std::move(*argument));
  return {copy};
}

/// That of the parameter as it was written: `m` for `m.vp`.
NameId written_name(const Context& context, const syntax::Parameter& parameter) {
  return context.name_facts[parameter.name.id()].whole.value_or(parameter.name.id());
}

UsedNames names_in(Context& context, const Signature& signature, const auto& written) {
  const Temporarily names(context.names, signature.around);
  return used_names(context, written);
}

/// Binds each parameter after those that its type and its default name.
class Binder {
 public:
  Binder(Context& context, const Signature& signature, Arguments arguments, CallBinding& binding,
         std::int64_t trial, Supply supply = nullptr)
      : context_(context),
        signature_(signature),
        arguments_(std::move(arguments)),
        binding_(binding),
        trial_(trial),
        supply_(std::move(supply)),
        progress_(arguments_.size()) {}

  void bind(std::size_t i) {
    const syntax::Parameter& parameter = *signature_.parameters[i];
    if (progress_[i] == Progress::done) return;
    if (std::exchange(progress_[i], Progress::begun) == Progress::begun)
      throw Mistake("bad-signature", parameter.name.span, "`{}` is defined in terms of itself",
                    parameter.name.text)
          .help("let a generic stand for the array's region, as in `fn f<R>(x: [R] f64)`");
    const auto depth = deeper(context_, parameter.name.span);
    const bool takes_default = !arguments_[i] && parameter.default_value;
    if (takes_default) refuse_constant_default(i);
    const Names of_default = takes_default ? names_for(i, *parameter.default_value) : Names{};
    const auto check_default = [&](const std::optional<Region>& over) {
      const Temporarily names(context_.names, of_default);
      return default_of(parameter, over);
    };
    const Temporarily names(context_.names, names_for(i, parameter.type));
    const auto as_written = [&]() -> Entity {
      if (is_array(i))
        return bind_array(context_, signature_, parameter, arguments_[i], check_default);
      return bind_value(context_, parameter, arguments_[i], check_default, trial_);
    };
    binding_.arguments[i] = supply_ ? supply_(i, as_written) : as_written();
    progress_[i] = Progress::done;
  }

 private:
  enum class Progress { none, begun, done };

  bool is_array(std::size_t i) const { return signature_.parameters[i]->type.kind == Kind::array; }

  /// The names for the type or the default of parameter `i`. Binds the parameters that it uses.
  Names names_for(std::size_t i, const auto& written) {
    const UsedNames used = names_in(context_, signature_, written);
    Scope scope = binding_.generics;
    for (std::size_t j = 0; j < arguments_.size(); ++j) {
      const syntax::Parameter& other = *signature_.parameters[j];
      if (j == i || !is_among(context_, used, other)) continue;
      bind(j);
      scope[other.name.id()] = {binding_.arguments[j], other.name.span};
    }
    if (signature_.function) join_split_names(context_, *signature_.function, scope);
    const Temporarily names(context_.names, signature_.around.with(std::move(scope)));
    // Only now is it known what a parameter that is a function does to its arguments.
    UsedNames exactly = used_names(context_, written);
    for (const syntax::Parameter* other : signature_.parameters)
      if (const NameId name = written_name(context_, *other);
          !other->inout && exactly[name].is_stored)
        throw Mistake("bad-inout", written.span, "this would change `{}`, which is not `inout`",
                      context_.name_facts[name].text);
    return context_.names;
  }

  /// The default of a parameter that was split is checked once, and gives each field its part.
  ArrayExpr default_of(const syntax::Parameter& parameter, const std::optional<Region>& over) {
    const NameId whole = written_name(context_, parameter);
    if (whole == parameter.name.id())
      return check_argument(context_, parameter, *parameter.default_value, over);
    if (!default_fields_.contains(parameter.name.id())) {
      const SplitName& name = *find_split(context_.split_names.at(signature_.function), whole);
      const syntax::Parameter group{.type = {Kind::group}};
      std::vector<ArrayExpr> fields =
          split(context_, check_argument(context_, group, *parameter.default_value), name.shape);
      for (std::size_t field = 0; field < fields.size(); ++field)
        default_fields_[name_of_field(context_, name, field).id()] = std::move(fields[field]);
    }
    return default_fields_.at(parameter.name.id());
  }

  void refuse_constant_default(std::size_t i) const {
    const syntax::Parameter& parameter = *signature_.parameters[i];
    const Syntax* place = name_of_place(context_, *parameter.default_value);
    for (const syntax::Parameter* earlier : std::span(signature_.parameters).first(i))
      if (is_array(i) && parameter.inout && !earlier->inout && place &&
          place->is_name(written_name(context_, *earlier)))
        throw Mistake("bad-inout", parameter.default_value->span,
                      "`{}` is `inout`, so its default cannot be `{}`, which is not",
                      context_.name_facts[written_name(context_, parameter)].text, place->text)
            .help("pass a `var` array for it, or copy the other into a `var` in the function");
  }

  Context& context_;
  const Signature& signature_;
  const Arguments arguments_;
  CallBinding& binding_;
  std::int64_t trial_;
  Supply supply_;
  std::vector<Progress> progress_;
  std::map<NameId, ArrayExpr> default_fields_;
};

/// In `axpy(inout y, a, y)` the second `y` keeps the values that it had at the call.
void copy_if_also_changed(Context& context, const Signature& signature, CallBinding& binding,
                          Span use) {
  std::set<ArrayId> changed;
  for (std::size_t i = 0; i < binding.arguments.size(); ++i)
    if (signature.parameters[i]->inout && !is_inout_value(*signature.parameters[i]))
      changed.insert(std::get<ArrayView>(binding.arguments[i]).id);
  for (std::size_t i = 0; i < binding.arguments.size(); ++i) {
    ArrayView* view = std::get_if<ArrayView>(&binding.arguments[i]);
    if (!view || signature.parameters[i]->inout || !changed.contains(view->id)) continue;
    const Region region = context.arrays[view->id].region;
    const ArrayId copy =
        declare_array(context, {"", use}, element_type(context, *view), region,
                      border_of(context, view->id, use), context.program.arrays[view->id].storage);
    fill_array(context, copy, {*view, {}, use});
    view->id = copy;
  }
}

std::vector<syntax::Name> passed_regions(const CallBinding& binding,
                                         const syntax::Function& function) {
  std::vector<syntax::Name> names;
  for (const CallBinding::RegionSource& source : binding.regions) names.push_back(source.name);
  for (const syntax::Parameter& parameter : function.parameters)
    if (parameter.type.kind == Kind::region) names.push_back(parameter.name);
  return names;
}

void replace_reads(Expr& expr, VariableId variable, const Expr& value) {
  if (expr.op == Op::variable && expr.id == variable.value) expr = with_span(value, expr.span);
  for_each_child(expr, [&](Expr& child) { replace_reads(child, variable, value); });
}

CallBinding bind_written(Context& context, const Signature& signature, Arguments arguments,
                         Span use, std::int64_t trial) {
  CallBinding binding{std::vector<Entity>(arguments.size())};
  deduce_generics(context, signature, arguments, binding, use, trial != 0);
  Temporarily names(context.names, signature.around.with(binding.generics));
  Temporarily domains(context.domains, {});
  Binder binder(context, signature, std::move(arguments), binding, trial);
  for (std::size_t i = 0; i < binding.arguments.size(); ++i) {
    binder.bind(i);
    declare(context, signature.parameters[i]->name, binding.arguments[i]);
  }
  copy_if_also_changed(context, signature, binding, use);
  for (const Entity& argument : binding.arguments) binding.key += key_of(context, argument) + ";";
  for (const auto& [name, generic] : binding.generics)
    binding.key += key_of(context, generic.entity) + ";";
  binding.names = context.names;
  return binding;
}

}  // namespace

std::string key_of(Context& context, const Entity& entity) {
  return match(
      entity,
      [&](const Expr& value) {
        return is_passed_at_run_time(value) ? type_key(value.type)
                                            : std::to_string(value_numbers(context, value)[0]);
      },
      [&](const ArrayView& view) {
        const tree::Array& array = context.program.arrays[view.id];
        return fmt::format("[{}]{} {} {}", fmt::join(array.factors, ","), type_key(array.element),
                           int(array.storage), border_key(context, context.arrays[view.id].border));
      },
      [&](const Region& region) {
        std::string key = fmt::format("region {}", fmt::join(factors_of(region), ","));
        for (const Region::Mask& mask : region.masks)
          key += fmt::format(" where {} {}", mask.first, key_of(context, ArrayView{mask.array}));
        return key;
      },
      [&](const Group& group) {
        std::string key = shape_key(group.shape);
        for (const ArrayExpr& field : *group.fields) key += key_of(context, field.entity) + ";";
        return key;
      },
      [](const Type& type) { return type_key(type); },
      [](const BuiltinName& builtin) { return builtin.name; },
      [](const Broken&) { return std::string(); },
      [](const auto& declared) { return fmt::format("{}", fmt::ptr(declared.syntax)); });
}

CallBinding bind_arguments(Context& context, const Signature& signature, Arguments arguments,
                           Span use, std::int64_t trial) {
  CallBinding binding = bind_written(context, signature, std::move(arguments), use, trial);
  // A parameter without a type keeps the names of its argument's dimensions.
  for (const CallBinding::RegionSource& source : binding.regions)
    if (signature.parameters[source.parameter]->is_inferred)
      binding.key += fmt::format(
          "{};",
          fmt::join(std::get<Region>(binding.generics.at(source.name.id()).entity).names, ","));
  if (signature.function && lends_names(signature.around, binding))
    for (const CallBinding::RegionSource& source : binding.regions)
      binding.key += fmt::format("{};", fmt::join(users_names(context, binding, source), ","));
  bind_captures(context, signature.captures, binding, use);
  if (signature.around.tie) binding.key += "tied;";
  return binding;
}

std::vector<Entity> bind_in_order(Context& context, const Signature& signature, Arguments stand_ins,
                                  Scope generics, const Supply& supply) {
  CallBinding binding{std::vector<Entity>(stand_ins.size()), std::move(generics)};
  Binder binder(context, signature, std::move(stand_ins), binding, 0, supply);
  for (std::size_t i = 0; i < binding.arguments.size(); ++i) binder.bind(i);
  return std::move(binding.arguments);
}

bool type_uses_parameters(Context& context, const Signature& signature, std::size_t parameter) {
  const UsedNames used = names_in(context, signature, signature.parameters[parameter]->type);
  return std::ranges::any_of(signature.parameters, [&](const syntax::Parameter* other) {
    return is_among(context, used, *other);
  });
}

bool is_among(const Context& context, const UsedNames& names, const syntax::Parameter& parameter) {
  return names.contains(parameter.name.id()) || names.contains(written_name(context, parameter));
}

std::vector<Expr> values_of(const CallBinding& binding) {
  std::vector<Expr> values;
  for (const Capture& capture : binding.captured)
    if (const Expr* value = std::get_if<Expr>(&capture.symbol.entity)) values.push_back(*value);
  for (const Entity& argument : binding.arguments) {
    if (const Expr* value = std::get_if<Expr>(&argument); value && is_passed_at_run_time(*value))
      values.push_back(*value);
    if (const Region* region = std::get_if<Region>(&argument)) values.push_back(region->box);
  }
  return values;
}

std::vector<DimensionName> passed_names(const CallBinding& binding,
                                        const syntax::Function& function, const Scope& scope) {
  std::vector<DimensionName> all;
  for (const syntax::Name& name : passed_regions(binding, function))
    if (const auto symbol = scope.find(name.id());
        symbol != scope.end() && !keeps_names(binding, function, name.id()))
      for (DimensionName one : names_of(std::get<Region>(symbol->second.entity)))
        all.push_back(one);
  return all;
}

bool lends_names(const Names& around, const CallBinding& binding) {
  return around.module->is_library && std::ranges::any_of(binding.arguments, [](const Entity& one) {
           return std::holds_alternative<FunctionName>(one);
         });
}

std::vector<DimensionName> users_names(const Context& context, const CallBinding& binding,
                                       const CallBinding::RegionSource& source) {
  std::vector<DimensionName> names =
      names_of(std::get<Region>(binding.generics.at(source.name.id()).entity));
  for (DimensionName& name : names)
    if (const DimensionName passed = context.dimensions[name].passed_as) name = passed;
  return names;
}

bool keeps_names(const CallBinding& binding, const syntax::Function& function, NameId region) {
  const auto source =
      std::ranges::find(binding.regions, region, [](const auto& one) { return one.name.id(); });
  return source != binding.regions.end() && function.parameters[source->parameter].is_inferred;
}

Names names_as_declared(Context& context, const syntax::Function& function,
                        const CallBinding& binding) {
  Temporarily names(context.names, binding.names);
  Temporarily domains(context.domains, {});
  Scope& scope = context.names.scopes.back();
  for (const syntax::Name& name : passed_regions(binding, function))
    if (const auto symbol = scope.find(name.id()); symbol != scope.end()) {
      Region& region = std::get<Region>(symbol->second.entity);
      if (!keeps_names(binding, function, name.id()))
        region.names = new_names(context, name.text, region.rank());
    }
  for (const syntax::Parameter& parameter : function.parameters)
    if (const auto symbol = scope.find(parameter.name.id());
        symbol != scope.end() && parameter.type.kind == Kind::array)
      collect(context, [&] {
        std::get<ArrayView>(symbol->second.entity).names =
            check_extent(context, *parameter.type.extent).names;
      });
  return context.names;
}

Instantiation* find_instance(Context& context, std::multimap<InstanceKey, Instantiation>& instances,
                             const InstanceKey& key, const std::vector<Expr>& values) {
  auto agrees = [&](VariableId parameter, const Expr& value) {
    const auto pinned = context.variables[parameter].pinned;
    return !pinned || pinned == demand_constant(context, value);
  };
  for (auto [entry, end] = instances.equal_range(key); entry != end; ++entry)
    if (std::ranges::equal(entry->second.parameters, values, agrees)) return &entry->second;
  return nullptr;
}

void substitute_pinned(const Context& context, tree::Block& block,
                       const std::vector<VariableId>& parameters) {
  for (VariableId parameter : parameters) {
    const auto pinned = context.variables[parameter].pinned;
    if (!pinned || context.program.variables[parameter].type != Type::integer()) continue;
    for_each_statement(block, [&](tree::Stmt& statement) {
      for_each_expression(statement,
                          [&](Expr& expr) { replace_reads(expr, parameter, integer(*pinned)); });
    });
  }
}

}  // namespace tessel::check
