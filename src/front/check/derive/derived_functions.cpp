#include "front/check/derive/derived_functions.h"

#include <algorithm>

#include "front/check/builtins.h"
#include "front/check/calls.h"
#include "front/check/conversions.h"
#include "front/check/derive/activity.h"
#include "front/check/derive/copier.h"
#include "front/check/derive/flatten.h"
#include "front/check/derive/linearity.h"
#include "front/check/derive/prune.h"
#include "front/check/derive/reverse.h"
#include "front/check/expressions.h"
#include "front/check/groups.h"
#include "front/check/names.h"
#include "front/check/regions.h"

namespace tessel::check {
namespace {

using derive::Derivation;
using derive::Name;
using derive::NameSet;
using TypeKind = syntax::TypeExpr::Kind;

constexpr std::string_view kAdjoint = "adjoint", kWithGradient = "with_gradient";
constexpr std::string_view kDerive = "derive f";
constexpr std::int64_t kUsualSnapshots = 32, kMostSnapshots = 65536;

// The function that the user gets.

FunctionName check_subject(Context& context, const Syntax& call) {
  const std::string& builtin = call.operands[0].text;
  const syntax::Parameter wanted{{"the argument of " + builtin}, {TypeKind::function}};
  const Syntax& written = call.operands[1];
  const ArrayExpr argument = check_argument(context, wanted, written);
  const auto* function = std::get_if<FunctionName>(&argument.entity);
  if (!function)
    throw Mistake("wrong-kind", written.span, "`{}` takes a function that the program declares",
                  builtin)
        .help("write one around it, as in `fn(x: [Line] c128) = fft(x)`");
  const syntax::Function& declared = *function->syntax;
  const auto is_needed = [](const syntax::Parameter& one) { return !one.default_value; };
  if (declared.parameters.empty() || declared.parameters[0].inout ||
      std::any_of(declared.parameters.begin() + 1, declared.parameters.end(), is_needed))
    throw Mistake("bad-signature", written.span,
                  "`{}` takes a function of one parameter, which is not `inout`", builtin)
        .see(declared.name.span, "declared here")
        .help(
            "put several unknowns in a record, and fix other arguments as in `fn(x: Model) = "
            "f(x, data)`");
  if (builtin == kAdjoint &&
      (declared.parameters[0].type.kind == TypeKind::inferred || !declared.generics.empty()))
    throw Mistake("bad-signature", written.span,
                  "`adjoint` needs the type of the function's parameter, without generics")
        .see(declared.parameters[0].name.span, "the adjoint's result has this type")
        .help("write it, as in `adjoint(fn(x: [Grid] f64 border 0) = smooth(x))`");
  return *function;
}

std::int64_t check_snapshots(Context& context, const Syntax& call) {
  if (call.operands.size() < 3) return kUsualSnapshots;
  const Syntax& option = call.operands[2];
  if (option.kind != Syntax::Kind::named || option.text != "snapshots")
    throw Mistake("argument-name", option.span, "the only option of `with_gradient` is `snapshots`")
        .help("as in `with_gradient(misfit, snapshots = 10)`");
  const auto count = demand_constant(context, check_integer(context, option.operands[0]));
  if (!count || *count < 1 || *count > kMostSnapshots)
    throw Mistake("bad-length", option.span,
                  "`snapshots` must be known at launch, and from 1 to {}", kMostSnapshots);
  return *count;
}

/// The operands of its `derive f` are f, the argument, and what goes with that: y, or the gradient
/// and the value. Its `integer` is the number of snapshots.
syntax::Function write_function(Context& context, const Syntax& call,
                                const syntax::Function& subject, std::int64_t snapshots) {
  const Span span = call.span;
  const auto new_name = [&](const std::string& text, Span place) {
    return syntax::Name{text, place, {context.name_facts.add({text, place})}};
  };
  const auto declaration = [&](const syntax::Name& name, const syntax::TypeExpr& type) {
    return syntax::Stmt{syntax::Declare{syntax::Declare::Kind::var, as_expression(name), type},
                        span};
  };
  const std::string& builtin = call.operands[0].text;
  const std::string& called = subject.name.text;
  const syntax::TypeExpr inferred{TypeKind::inferred, span};
  const syntax::Name x = new_name(subject.parameters[0].name.text, span);
  const syntax::Name other = new_name(builtin == kAdjoint ? "y" : "gradient", span);
  Syntax derive{.kind = Syntax::Kind::call, .span = span, .integer = snapshots};
  derive.operands = {{.span = span, .text = std::string(kDerive)},
                     as_expression(new_name(called, call.operands[1].span)),
                     as_expression(x),
                     as_expression(other)};
  syntax::Function made{new_name(fmt::format("{}({})", builtin, called), span)};
  syntax::Name result = x;
  if (builtin == kAdjoint) {
    made.parameters = {{other, inferred}};
    made.body = {declaration(x, subject.parameters[0].type)};
  } else {
    made.parameters = {{x, subject.generics.empty() ? subject.parameters[0].type : inferred},
                       {other, inferred, true}};
    made.result = as_type({"f64", span, {context.builtins.spellings.at("f64")}});
    result = new_name("the value", span);
    made.body = {declaration(result, *made.result)};
    derive.operands.push_back(as_expression(result));
  }
  made.body.push_back({syntax::Evaluate{std::move(derive)}, span});
  made.body.push_back({syntax::Return{as_expression(result)}, span});
  return made;
}

// Its statement `derive f`.

Name name_in(const ArrayExpr& field) {
  const auto* view = std::get_if<ArrayView>(&field.entity);
  return view ? Name(view->id) : Name::of(std::get<Expr>(field.entity));
}

Shape shape_of(const ArrayExpr& whole) {
  return group_in(whole) ? group_in(whole)->shape : Shape();
}

class Deriver {
 public:
  Deriver(Context& context, const Syntax& call)
      : context_(context),
        call_(call),
        span_(call.span),
        subject_(std::get<FunctionName>(operand(1).entity)),
        x_(operand(2)),
        derivation_{context, quote(context, call.operands[1].span), call.integer,
                    ArrayId(context.arrays.size()), span_} {
    if (derivation_.subject == "this" || subject_.syntax->name.text == "fn")
      derivation_.subject = "this function";
    for (const ArrayExpr& field : fields_in(x_)) {
      const bool is_data = region_of(context, field) || std::holds_alternative<Expr>(field.entity);
      if (!is_data || !derive::has_only_floats(element_type(context, field)))
        throw Mistake("no-derivative", span_, "the argument of {} must be made of floats",
                      derivation_.subject)
            .see(subject_.syntax->parameters[0].name.span, "this is its parameter")
            .help("let the function take anything else from its surroundings");
      arguments_.insert(name_in(field));
    }
    derivation_.varied = derivation_.zeros = arguments_;
  }

  void emit_gradient() {
    const Expr value = std::get<Expr>(operand(4).entity);
    const tree::Block code = collect(context_, [&] {
      const ArrayExpr result = call_subject();
      const Expr* number = std::get_if<Expr>(&result.entity);
      if (!number || !number->type.is_float())
        throw Mistake("no-derivative", span_, "{} must give one real number, but gives {}",
                      derivation_.subject, describe(result.entity))
            .help("reduce it to one, as with `sum`; for a linear function, there is `adjoint`");
      emit(context_, tree::Assign{value, convert(context_, *number, value.type)}, span_);
    });
    derivation_.useful = {Name::of(value)};
    emit_tidily([&] {
      tree::Block flat = flatten(code);
      emit(context_, tree::Declare{adjoint_of(derivation_, Name::of(value)).variable(), real(1)},
           span_);
      append(context_, there_and_back(derivation_, std::move(flat)));
      store_adjoints(split(context_, operand(3), shape_of(x_)), "the gradient");
    });
  }

  void emit_adjoint() {
    std::vector<std::pair<Name, ArrayExpr>> results;
    const tree::Block code = collect(context_, [&] {
      ArrayExpr result = call_subject();
      const ArrayExpr y = operand(3);
      const Shape shape = group_in(result) ? shape_of(result) : shape_of(y);
      const std::vector<ArrayExpr> seeds = split(context_, y, shape);
      for (std::size_t i = 0; ArrayExpr & field : split(context_, std::move(result), shape)) {
        results.emplace_back(emit_result(std::move(field), seeds[i]), seeds[i]);
        ++i;
      }
    });
    for (const auto& [name, seed] : results) derivation_.useful.insert(name);
    const NameSet result_names = derivation_.useful;
    bool is_complex = false;
    for (const ArrayExpr& field : fields_in(x_)) {
      is_complex |= has_complex(element_type(context_, field));
      if (const Name name = name_in(field);
          name.is_array && context_.arrays[name.array()].border.kind == Border::none)
        derivation_.unchecked.insert(name);
    }
    emit_tidily([&] {
      const tree::Block flat = flatten(code);
      require_linear(derivation_, flat, arguments_, result_names, is_complex);
      for (const auto& [name, seed] : results) {
        emit_declaration(derivation_, name);
        emit_seed(name, seed);
      }
      append(context_, privately(derivation_, there_and_back(derivation_, quietly(flat))));
      store_adjoints({fields_in(x_).begin(), fields_in(x_).end()}, "the result");
    });
  }

 private:
  static bool has_complex(const Type& type) {
    return type.is_complex() || std::ranges::any_of(type.fields, has_complex);
  }

  ArrayExpr operand(std::size_t place) const {
    return {
        look_up(context_, name_of(call_.operands[place]), NameKind::anything).entity, {}, span_};
  }

  ArrayExpr call_subject() {
    Arguments arguments(subject_.syntax->parameters.size());
    arguments[0] = x_;
    const std::size_t failures = context_.failures;
    std::optional<Entity> result = call_function(context_, subject_, std::move(arguments), span_);
    // A function with a mistake has lost a statement, and nothing true can be said of the rest.
    const auto is_ours = [](const Diagnostic& earlier) {
      return earlier.code == "not-linear" || earlier.code == "no-derivative";
    };
    if (context_.failures != failures || !std::ranges::all_of(context_.diagnostics, is_ours))
      throw Mistake();
    if (!result) throw Mistake("no-result", span_, "{} gives no result", derivation_.subject);
    return {std::move(*result), {}, span_};
  }

  /// Stores one field of the result in a name from outside the code, which is over the region of
  /// its seed.
  Name emit_result(ArrayExpr field, const ArrayExpr& seed) {
    const Type type = element_type(context_, field);
    const auto region = region_of(context_, field), given = region_of(context_, seed);
    if (!region && given && derive::is_zero(std::get<Expr>(field.entity))) return nothing();
    if (region.has_value() != given.has_value())
      throw Mistake("type-mismatch", context_.uses.back().span,
                    "the adjoint of {} takes {} here, as that gives", derivation_.subject,
                    region ? "an array" : "a value");
    if (!region) {
      const VariableId value = new_variable(context_, {"", span_}, type, Origin::variable);
      emit(context_, tree::Assign{read_variable(context_, value), std::get<Expr>(field.entity)},
           span_);
      return value;
    }
    require_over(context_, seed, *region, "the argument of the adjoint", span_);
    const ArrayId array = array_like(
        derivation_, {"", type, given->rank(), factors_of(*given), Storage::automatic, span_},
        given->box, {});
    auto [site, element] = derive::whole(derivation_, to_array(context_, std::move(field)));
    Expr place = element;
    place.id = array.value;
    emit_store(derivation_, site, std::move(place), std::move(element));
    return array;
  }

  Name nothing() { return new_variable(context_, {"", span_}, Type::integer(), Origin::variable); }

  void emit_seed(Name result, ArrayExpr seed) {
    const Name adjoint = adjoint_of(derivation_, result);
    emit_declaration(derivation_, adjoint);
    if (!derivation_.varied.contains(result)) return;
    seed.span = context_.uses.back().span;
    if (adjoint.is_array) return fill_array(context_, adjoint.array(), std::move(seed));
    const Expr place = read_variable(context_, adjoint.variable());
    emit_store(derivation_, {}, place,
               coerce(context_, with_span(std::get<Expr>(seed.entity), seed.span), place.type,
                      "the argument of the adjoint"));
  }

  /// An adjoint does nothing that the function does, but it checks that regions agree.
  tree::Block quietly(const tree::Block& code) {
    const auto compares_regions = [](const Expr& part) {
      return part.builtin == Builtin::range_equal;
    };
    return collect(context_, [&] {
      for (const tree::Stmt& statement : code) {
        const auto* branch = std::get_if<tree::If>(&statement.node);
        const bool is_check = branch && branch->then.size() == 1 && branch->otherwise.empty() &&
                              std::holds_alternative<tree::Fail>(branch->then[0].node) &&
                              find_expr(branch->condition, compares_regions);
        tree::Block one(1, statement);
        append(context_, is_check ? one : derive::without_effects(context_, one));
      }
    });
  }

  void store_adjoints(const std::vector<ArrayExpr>& targets, const std::string& what) {
    const Span use = context_.uses.back().span;
    for (std::size_t i = 0; const ArrayExpr& field : fields_in(x_)) {
      const ArrayExpr& target = targets[i++];
      const auto region = region_of(context_, field);
      if ((std::holds_alternative<ArrayView>(target.entity) != region.has_value() ||
           (!region && region_of(context_, target))))
        throw Mistake("type-mismatch", use, "{} must have the shape of the argument", what);
      if (region) require_over(context_, target, *region, what, use);
      auto [site, adjoint] = derive::whole(derivation_, name_in(field));
      adjoint = with_span(adjoint_place(derivation_, std::move(adjoint)), use);
      Expr place = region ? element_at(context_, name_in(target).array(), adjoint.operands, span_)
                          : std::get<Expr>(target.entity);
      if (!derive::has_only_floats(place.type))
        throw Mistake("type-mismatch", use, "{} must be made of floats", what);
      Expr value = coerce(context_, std::move(adjoint), place.type, what);
      emit_store(derivation_, site, std::move(place), std::move(value));
    }
  }

  /// Declares the adjoints of the argument, and of what the code stores to outside itself.
  tree::Block flatten(const tree::Block& code) {
    const NameSet results = derivation_.useful;
    tree::Block flat = derive::flattened(derivation_, code);
    find_activity(derivation_, flat);
    for (const Name name : derive::Uses(context_, flat).written)
      if (is_active(derivation_, name) && !results.contains(name)) derivation_.zeros.insert(name);
    for (const Name name : derivation_.zeros)
      emit_declaration(derivation_, adjoint_of(derivation_, name));
    return flat;
  }

  void emit_tidily(const std::function<void()>& write) {
    tree::Block code = collect(context_, write);
    const NameSet outputs = derive::Uses(context_, code).written;
    derive::prune(context_, code, outputs);
    derive::forward_copies(context_, code);
    derive::prune(context_, code, outputs);
    derive::Copier(derivation_).emit_copy(code);
  }

  Context& context_;
  const Syntax& call_;
  const Span span_;
  const FunctionName subject_;
  const ArrayExpr x_;
  Derivation derivation_;
  NameSet arguments_;
};

}  // namespace

void add_derivative_builtins(BuiltinRules& rules) {
  const auto check = [](const BuiltinCall& call) -> Entity {
    return check_derived_function(call.context, call.written);
  };
  rules[std::string(kAdjoint)] = {1, 1, check};
  rules[std::string(kWithGradient)] = {1, 2, check};
}

bool is_derived_function(const Context& context, const Syntax& written) {
  if (written.kind != Syntax::Kind::call) return false;
  const Syntax& callee = written.operands[0];
  return (callee.is_name(kAdjoint) || callee.is_name(kWithGradient)) &&
         is_builtin(context, callee, NameKind::callable);
}

FunctionName check_derived_function(Context& context, const Syntax& written) {
  const FunctionName subject = check_subject(context, written);
  const std::int64_t snapshots = check_snapshots(context, written);
  const Span span = written.span;
  const InstanceKey key{&kDerive, fmt::format("{} {} {} {}", fmt::ptr(subject.syntax),
                                              span.file.value, span.begin, snapshots)};
  if (!context.specialised.contains(key))
    context.specialised[key] = write_function(context, written, *subject.syntax, snapshots);
  const syntax::Function& made = context.specialised.at(key);
  // The parameter's type may name what the subject has captured.
  std::vector<Capture> captures = subject.captures ? *subject.captures : std::vector<Capture>();
  const Syntax& f = std::get<syntax::Evaluate>(made.body[1].node).call.operands[1];
  captures.push_back({f.text, {subject, f.span}, false, f.meanings[0]});
  return {&made, subject.module, std::make_shared<const std::vector<Capture>>(std::move(captures))};
}

bool is_derivation(const Syntax& call) { return call.operands[0].is_name(kDerive); }

void check_derivation(Context& context, const Syntax& call) {
  const Temporarily no_formula(context.names.typing, nullptr);
  const Temporarily own_budget(context.work, 0);
  Deriver deriver(context, call);
  if (call.operands.size() > 4)
    deriver.emit_gradient();
  else
    deriver.emit_adjoint();
}

}  // namespace tessel::check
