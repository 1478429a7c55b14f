#include "front/check/outside_call.h"

#include <algorithm>

#include "base/job/caller.h"
#include "front/check/calls.h"
#include "front/check/conversions.h"
#include "front/check/effects.h"
#include "front/check/expressions.h"
#include "front/check/names.h"
#include "front/check/regions.h"
#include "front/check/statements.h"
#include "front/check/types.h"

namespace tessel::check {
namespace {

using Kind = syntax::TypeExpr::Kind;
using Origin = VariableFacts::Origin;

/// `request[1 + i]` is how many numbers were given for parameter i, of those that can be given, or
/// -1. The length of each generic region follows.
class OutsideCaller {
 public:
  OutsideCaller(Context& context, FunctionName function, Expr request, OutsideCall& call)
      : context_(context),
        function_(function),
        parameters_(function.syntax->parameters),
        span_(function.syntax->name.span),
        request_(std::move(request)),
        call_(call),
        given_(parameters_.size()) {}

  void check() {
    tree::Block block = collect(context_, [&] {
      std::vector<Entity> arguments = take_arguments();
      go_on_if(job::kArgumentsWereRead);
      call_with(arguments);
    });
    for (; !gates_.empty(); gates_.pop_back()) {
      const auto rest = block.begin() + gates_.back().position;
      tree::If gate{std::move(gates_.back().condition),
                    {std::make_move_iterator(rest), std::make_move_iterator(block.end())}};
      block.erase(rest, block.end());
      block.push_back({std::move(gate), span_});
    }
    append(context_, std::move(block));
  }

 private:
  /// The statements from `position` on run only if the condition holds.
  struct Gate {
    std::size_t position;
    Expr condition;
  };
  /// A default that was copied before the statement at `position`.
  struct Copy {
    std::size_t parameter, position;
    Entity original;
  };

  Expr number(std::size_t place) const { return element_of(request_, integer(1 + place)); }
  std::size_t givable_before(std::size_t i) const {
    return std::count_if(parameters_.begin(), parameters_.begin() + i, syntax::can_be_given);
  }
  Expr count_of(std::size_t i) const { return number(givable_before(i)); }
  Expr was_given(std::size_t i) const { return compare(Op::less_equal, integer(0), count_of(i)); }
  bool takes_argument(std::size_t i) const {
    return can_be_given(parameters_[i]) && !call_.left_out.contains(parameters_[i].name.text);
  }

  static std::string path_of(std::string_view name) {
    return fmt::format("{}{}", job::kCallerPrefix, name);
  }
  tree::Stmt read(ArrayId array, std::string_view name) const {
    return {tree::Read{array, {"", {{path_of(name)}}, std::string(name)}}, span_};
  }
  ArrayId one_element(const Type& type) {
    return declare_array(context_, {"", span_}, type, Region::whole(range(integer(0), integer(1))));
  }
  Expr element_in(ArrayId array) { return element_at(context_, array, list(integer(0)), span_); }

  void go_on_if(std::string_view question) {
    const ArrayId answer = one_element(Type::integer());
    context_.out->push_back(read(answer, question));
    gates_.push_back({context_.out->size(), compare(Op::equal, element_in(answer), integer(1))});
  }
  /// Nothing is computed once an argument has been refused, since that might fail or have effects.
  void go_on_if_all_fit() {
    if (std::exchange(has_read_, false)) go_on_if(job::kArgumentsFit);
  }

  /// Reading an array compares the shapes, but a large one is not even made for too few numbers.
  void require_enough(std::size_t i, const Region& region) {
    constexpr int kHarmless = 1 << 20;
    const auto exceeds = [&](Expr limit) { return compare(Op::less, limit, volume(region.box)); };
    tree::Block refusal = collect(context_, [&] {
      const ArrayId nothing = one_element(Type::integer());
      context_.out->push_back(
          read(nothing, std::string(job::kTooSmall) + parameters_[i].name.text));
    });
    emit(context_,
         tree::If{both(was_given(i), both(exceeds(count_of(i)), exceeds(integer(kHarmless)))),
                  std::move(refusal)},
         span_);
    go_on_if(job::kArgumentsFit);
  }

  /// A variable or an array that holds the argument, if one was given.
  Entity receive(std::size_t i, bool is_sized_by_arguments) {
    const syntax::Parameter& parameter = parameters_[i];
    const std::string& name = parameter.name.text;
    if (parameter.type.kind == Kind::array) {
      const Region region = check_extent(context_, *parameter.type.extent);
      if (is_sized_by_arguments) require_enough(i, region);
      const ArrayId array = declare_array(context_, parameter.name, parameter.type, region);
      if (parameter.default_value)
        emit(context_, tree::If{was_given(i), {read(array, name)}}, span_);
      else
        context_.out->push_back(read(array, name));
      has_read_ = true;
      return ArrayView{array};
    }
    // A value arrives as an array of one element. It may narrow, as in any call.
    const Type type = check_type(context_, parameter.type);
    const ArrayId array = one_element(widened(type));
    emit(context_, tree::If{was_given(i), {read(array, name)}}, span_);
    has_read_ = true;
    return define(context_, parameter.name,
                  coerce(context_, element_in(array), type, "`" + name + "`"), Origin::variable);
  }

  static Type widened(const Type& type) {
    if (type.kind == Type::Kind::f32) return Type::real();
    return type.kind == Type::Kind::c64 ? Type{Type::Kind::c128} : type;
  }

  /// Whether `copy`, which has the parameter's type, has the marks that the default has in a call.
  bool has_same_marks(const syntax::Parameter& parameter, ArrayId copy, ArrayId original) const {
    const auto is_sparse = [&](ArrayId array) {
      return context_.program.arrays[array].storage == Storage::sparse;
    };
    return is_sparse(copy) == is_sparse(original) &&
           (parameter.type.border || context_.arrays[original].border.kind == Border::none);
  }

  /// Fills `place` with the default unless the argument was given, or else notes that it is needed.
  void copy_default(std::size_t i, const Entity& place, const BindDefault& bind_default) {
    const syntax::Parameter& parameter = parameters_[i];
    bool will_do = !parameter.inout;
    Entity original;
    tree::Block copying = collect(context_, [&] {
      if (!will_do) return;
      original = bind_default();
      if (const Expr* variable = std::get_if<Expr>(&place))
        return emit(context_, tree::Assign{*variable, std::get<Expr>(original)}, span_);
      const ArrayId copy = std::get<ArrayView>(place).id;
      will_do = has_same_marks(parameter, copy, std::get<ArrayView>(original).id);
      if (will_do) fill_array(context_, copy, {original, {}, parameter.default_value->span});
    });
    if (!will_do) return void(call_.needed.insert(parameter.name.text));
    emit(context_, tree::If{negation(was_given(i)), std::move(copying)}, span_);
    copies_.push_back({i, context_.out->size(), std::move(original)});
  }

  Entity supply(std::size_t i, const BindDefault& bind_default) {
    const syntax::Parameter& parameter = parameters_[i];
    if (!given_[i] || parameter.default_value) go_on_if_all_fit();
    if (!takes_argument(i)) return bind_default();
    if (!given_[i]) given_[i] = receive(i, /*is_sized_by_arguments=*/true);
    if (parameter.default_value) {
      go_on_if_all_fit();
      copy_default(i, *given_[i], bind_default);
    }
    const Expr* variable = std::get_if<Expr>(&*given_[i]);
    return variable && !parameter.inout ? define(context_, parameter.name, *variable) : *given_[i];
  }

  /// A default that is passed as it is shows what later ones change in it, and a copy does not.
  void find_stale_copies() {
    for (const auto& [parameter, position, original] : copies_) {
      const Changes later = changes_of(context_, std::span(*context_.out).subspan(position));
      const auto* view = std::get_if<ArrayView>(&original);
      if (view ? later.arrays.contains(view->id) : later.affect(std::get<Expr>(original)))
        call_.needed.insert(parameters_[parameter].name.text);
    }
  }

  std::vector<Entity> take_arguments() {
    const Signature signature = signature_of(function_);
    Scope generics;
    for (std::size_t place = givable_before(parameters_.size());
         const syntax::Name& generic : signature.generics) {
      const Expr length = define(context_, {"", span_}, number(place++));
      generics[generic.id()] = {
          Region::whole(range(integer(0), length), new_names(context_, generic.text, 1)),
          generic.span};
    }
    Temporarily names(context_.names, signature.around.with(generics));
    // As many as can be are read before any default is computed.
    for (std::size_t i = 0; i < parameters_.size(); ++i)
      if (takes_argument(i) && !type_uses_parameters(context_, signature, i))
        given_[i] = receive(i, /*is_sized_by_arguments=*/false);
    Arguments stand_ins(parameters_.size());
    for (std::size_t i = 0; i < parameters_.size(); ++i)
      if (takes_argument(i) && parameters_[i].inout) stand_ins[i].emplace();
    std::vector<Entity> arguments =
        bind_in_order(context_, signature, std::move(stand_ins), std::move(generics),
                      std::bind_front(&OutsideCaller::supply, this));
    find_stale_copies();
    return arguments;
  }

  void write(const Entity& entity, std::string_view name) {
    const Passed result(context_, entity, span_, "result");
    const Syntax path{
        Syntax::Kind::string, span_, "", {{Syntax::Kind::text, span_, path_of(name)}}};
    check_transfer(context_, {.write = true, .array = result.name, .path = path}, span_);
  }

  void call_with(const std::vector<Entity>& entities) {
    Arguments arguments;
    for (std::size_t i = 0; i < parameters_.size(); ++i) {
      arguments.push_back(ArrayExpr{entities[i], {}, parameters_[i].name.span, /*is_place=*/true});
      if (!can_be_given(parameters_[i])) continue;
      const auto* view = std::get_if<ArrayView>(&entities[i]);
      call_.types.push_back(view ? element_type(context_, *view)
                                 : std::get<Expr>(entities[i]).type);
    }
    if (const auto result = call_function(context_, function_, std::move(arguments), span_)) {
      using enum OutsideCall::Result;
      call_.result = std::holds_alternative<ArrayView>(*result) ? array : value;
      write(*result, "return");
    }
    for (std::size_t i = 0; i < parameters_.size(); ++i)
      if (parameters_[i].inout) write(entities[i], parameters_[i].name.text);
  }

  Context& context_;
  const FunctionName function_;
  const std::vector<syntax::Parameter>& parameters_;
  const Span span_;
  const Expr request_;
  OutsideCall& call_;
  std::vector<std::optional<Entity>> given_;
  std::vector<Gate> gates_;
  std::vector<Copy> copies_;
  bool has_read_ = false;  // Since the last gate.
};

}  // namespace

bool is_outside_call(const Context& context, const Syntax& call) {
  return !context.outside_calls.empty() && call.span.file == FileId{0} &&
         call.operands[0].is_name("caller_call");
}

void check_outside_call(Context& context, const Syntax& call) {
  const Entity function = look_up(context, name_of(call.operands[1]), NameKind::callable).entity;
  OutsideCall& outside = context.outside_calls[call.operands[2].integer];
  outside = {std::move(outside.left_out)};
  OutsideCaller(context, std::get<FunctionName>(function), check_value(context, call.operands[3]),
                outside)
      .check();
}

}  // namespace tessel::check
