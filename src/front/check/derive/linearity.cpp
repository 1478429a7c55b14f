#include "front/check/derive/linearity.h"

#include <algorithm>

#include "front/check/derive/activity.h"
#include "front/check/derive/flatten.h"
#include "front/check/derive/partials.h"
#include "front/check/derive/prepare.h"
#include "front/check/derive/spell_out.h"
#include "front/tree/sparseness.h"

namespace tessel::check::derive {
namespace {

/// What a value is, as a function of the argument. That of an array is of all its elements.
struct Degree {
  enum Kind { zero, constant, linear, other };
  bool operator==(const Degree& second) const {
    return kind == second.kind && parts == second.parts;
  }
  const Degree& part(std::size_t i) const { return parts.empty() ? *this : parts[i]; }
  /// The first of its numbers that is at least of this kind.
  const Degree* find(Kind least) const {
    for (const Degree& one : parts)
      if (const Degree* found = one.find(least)) return found;
    return parts.empty() && kind >= least ? this : nullptr;
  }

  Kind kind = zero;
  Span span;                  // Where it became `constant` or `other`,
  std::string why;            // and how.
  std::vector<Degree> parts;  // If those of a composite value differ.
};
using Degrees = std::map<Name, Degree>;

/// The library's other reductions are better refused by their names.
bool may_be_linear(const Derivation& derivation, const Stmt& statement) {
  const Expr* value = stored_value(statement);
  if (!value || !is_active(derivation, statement)) return false;
  if (value->op != Op::reduce) return true;
  const tree::Program& program = derivation.context.program;
  const tree::Reduction& steps = program.reductions[value->reduce[0].reduction];
  return !program.sources[steps.span.file].library || steps.name == "sum" || steps.name == "dot" ||
         steps.name == "mean" || steps.name == "in_order";
}

/// The code with every active statement prepared and spelled out.
Block expanded(Derivation& derivation, Block code) {
  return collect(derivation.context, [&] {
    for (Stmt& statement : prepared(derivation, std::move(code))) {
      const Temporarily place(derivation.place, statement.span);
      if (auto* branch = std::get_if<tree::If>(&statement.node)) {
        branch->then = expanded(derivation, std::move(branch->then));
        branch->otherwise = expanded(derivation, std::move(branch->otherwise));
      } else if (auto* loop = std::get_if<tree::Loop>(&statement.node)) {
        loop->prelude = expanded(derivation, std::move(loop->prelude));
        loop->body = expanded(derivation, std::move(loop->body));
      } else if (auto plainer = may_be_linear(derivation, statement)
                                    ? spelled_out(derivation, statement)
                                    : std::nullopt) {
        append(derivation.context, expanded(derivation, std::move(*plainer)));
        continue;
      }
      derivation.context.out->push_back(std::move(statement));
    }
  });
}

class Follower {
 public:
  Follower(Derivation& derivation, bool is_complex)
      : derivation_(derivation), context_(derivation.context), is_complex_(is_complex) {}

  void run(const Block& code) {
    for (const Stmt& statement : code) {
      const Temporarily place(derivation_.place, statement.span);
      if (const auto* branch = std::get_if<tree::If>(&statement.node))
        run_branch(*branch);
      else if (const auto* loop = std::get_if<tree::Loop>(&statement.node))
        run_loop(statement, *loop);
      else if (std::holds_alternative<tree::Break>(statement.node) ||
               std::holds_alternative<tree::Continue>(statement.node))
        jump();
      else if (const auto target = target_of(statement))
        run_store(statement, *target);
    }
  }

  Degrees degrees;

 private:
  struct LoopState {
    Degrees between;              // The trips, and after the last.
    std::optional<Degree> cause;  // That makes the number of trips depend on the argument.
  };

  Degree made(Degree::Kind kind, Span span, std::string why = "") const {
    return {kind, users_span(derivation_, span), std::move(why)};
  }

  /// Of a sum, or of what is either.
  Degree joined(const Degree& one, const Degree& second, Span span = {}) const {
    if (const std::size_t count = std::max(one.parts.size(), second.parts.size()); count > 0) {
      Degree whole;
      for (std::size_t i = 0; i < count; ++i)
        whole.parts.push_back(joined(one.part(i), second.part(i), span));
      return whole;
    }
    if (std::min(one.kind, second.kind) == Degree::constant &&
        std::max(one.kind, second.kind) == Degree::linear)
      return made(Degree::other, span,
                  "part of this does not depend on the argument, and is not 0");
    return one.kind >= second.kind ? one : second;
  }

  void join_into(Degrees& all, const Degrees& more) const {
    for (const auto& [name, degree] : more) {
      const auto [entry, is_new] = all.try_emplace(name, degree);
      if (!is_new) entry->second = joined(entry->second, degree);
    }
  }

  /// Before a store that may not happen: what is from outside has been a constant until now.
  void note_outer_names(const Block& code) {
    for (const Name name : Uses(context_, code).written) degrees.try_emplace(name, of(name, {}));
  }

  Degree of(Name name, Span span) const {
    const auto found = degrees.find(name);
    return found == degrees.end() ? made(Degree::constant, span) : found->second;
  }

  /// Why a condition, a subscript or a region depends on the argument, if it does.
  std::optional<Degree> cause_in(const Expr& expr) {
    const Degree degree = of(expr);
    const Degree* const cause = degree.find(Degree::other);
    return cause ? std::optional(*cause) : std::nullopt;
  }

  Degree under(std::span<const Expr> controls, Degree value) {
    for (const Expr& control : controls)
      if (auto cause = cause_in(control)) return std::move(*cause);
    return value;
  }

  void run_branch(const tree::If& branch) {
    const Temporarily cause(cause_, cause_ ? cause_ : cause_in(branch.condition));
    note_outer_names(branch.then);
    note_outer_names(branch.otherwise);
    const Degrees before = degrees;
    run(branch.then);
    const Degrees then = std::exchange(degrees, before);
    run(branch.otherwise);
    join_into(degrees, then);
  }

  void run_loop(const Stmt& statement, const tree::Loop& loop) {
    note_outer_names({statement});
    LoopState state{degrees, loop.counter ? cause_in(loop.counter->range) : std::nullopt};
    const Temporarily innermost(loop_, &state);
    for (bool grows = true; grows;) {
      const LoopState before = state;
      const Temporarily cause(cause_, cause_ ? cause_ : state.cause);
      run(loop.prelude);
      if (loop.condition && !state.cause) state.cause = cause_in(*loop.condition);
      join_into(state.between, degrees);
      run(loop.body);
      join_into(state.between, degrees);
      degrees = state.between;
      grows = state.between != before.between || state.cause != before.cause;
    }
  }

  void jump() {
    if (!loop_->cause) loop_->cause = cause_;
    join_into(loop_->between, degrees);
  }

  void run_store(const Stmt& statement, Name target) {
    Degree value = made(Degree::constant, {});
    if (const auto* store = std::get_if<tree::Parallel>(&statement.node)) {
      const Temporarily site(site_, Site(store->domain));
      value = under(site_.guards, under(site_.ranges, under(store->subscripts, of(store->value))));
    } else if (const Expr* formula = stored_value(statement)) {
      value = of(*formula);
    } else if (const auto* transform = std::get_if<tree::Transform>(&statement.node)) {
      value = of(transform->source, {});
      const auto* kind = std::get_if<fourier::Kind>(&transform->kind);
      if (!kind)
        value = not_linear({value}, statement.span, "sort");
      else if (*kind == fourier::Kind::irfft)
        value = real_linear(value, {}, "irfft");
    } else if (const auto* declare = std::get_if<tree::DeclareArray>(&statement.node)) {
      value = under(std::span(&declare->region, 1), {});
    } else if (std::holds_alternative<tree::Declare>(statement.node)) {
      value = {};
    } else {
      for_each_expression(statement, [&](const Expr& expr) {
        value = joined(value, not_linear({of(expr)}, expr.span, "this"));
      });
    }
    if (cause_) value = *cause_;
    if (const auto* assign = std::get_if<tree::Assign>(&statement.node))
      return store_part(assign->target, value);
    degrees.insert_or_assign(
        target, overwrites(context_, statement) ? value : joined(of(target, {}), value));
  }

  void store_part(const Expr& place, const Degree& value) {
    if (place.op == Op::variable) {
      degrees.insert_or_assign(Name::of(place), value);
      return;
    }
    const Degree old = of(place.operands[0]);
    const auto part = fixed_part(place);
    if (!part)
      return store_part(place.operands[0],
                        filled(place.operands[0].type, under(std::span(place.operands).subspan(1),
                                                             joined(any_part(old), value))));
    Degree whole;
    for (std::size_t i = 0; i < count_parts(place.operands[0].type); ++i)
      whole.parts.push_back(i == part ? value : old.part(i));
    store_part(place.operands[0], whole);
  }

  static std::size_t count_parts(const Type& type) {
    return type.kind == Type::Kind::small ? type.length : type.fields.size();
  }

  static std::optional<std::size_t> fixed_part(const Expr& step) {
    constexpr std::int64_t kLongest = 64;
    if (step.op == Op::field) return step.id;
    const auto place = integer_literal(step.operands[1]);
    const std::int64_t length = step.operands[0].type.length;
    return place >= 0 && place < length && length <= kLongest ? place : std::nullopt;
  }

  static Degree filled(const Type& small, const Degree& element) {
    return element.parts.empty() ? element : Degree{.parts = std::vector(small.length, element)};
  }

  Degree any_part(const Degree& small) const {
    Degree all = small.part(0);
    for (const Degree& part : small.parts) all = joined(all, part);
    return all;
  }

  Degree not_linear(const std::vector<Degree>& operands, Span span, std::string_view what) const {
    for (const Degree& operand : operands)
      if (const Degree* cause = operand.find(Degree::other)) return *cause;
    for (const Degree& operand : operands)
      if (operand.find(Degree::linear))
        return made(Degree::other, span, fmt::format("{} is not linear in the argument", what));
    return made(Degree::constant, span);
  }

  Degree real_linear(const Degree& value, Span span, std::string_view name) const {
    if (!is_complex_ || value.kind != Degree::linear) return value;
    return made(Degree::other, span, fmt::format("`{}` is not linear in a complex argument", name));
  }

  Degree of_product(const Expr& expr, const Degree& left, const Degree& right) const {
    if (left.kind == Degree::other || right.kind == Degree::other) return joined(left, right);
    if (expr.op == Op::divide && right.kind == Degree::linear)
      return made(Degree::other, expr.span, "this divides by what depends on the argument");
    if (left.kind == Degree::linear && right.kind == Degree::linear)
      return made(Degree::other, expr.span, "both factors depend on the argument");
    if (left.kind == Degree::zero || (right.kind == Degree::zero && expr.op == Op::multiply))
      return {};
    return right.kind == Degree::linear ? right : left;
  }

  Degree of_element(const Expr& element) {
    const ArrayId array(element.id);
    Degree value = of(array, element.span);
    const BorderRule border = context_.arrays[array].border;
    for (int d = 0; border.value && !is_zero(*border.value) && d < std::ssize(element.operands);
         ++d)
      if (!is_evidently_inside(context_, site_, element.operands[d],
                               axis(box_of(derivation_, array), d))) {
        if (value.find(Degree::linear) && !value.find(Degree::other))
          return made(Degree::other, element.span, "this may read a border that is not 0");
        value = joined(value, made(Degree::constant, element.span));
      }
    return under(element.operands, value);
  }

  Degree of_reduction(const Expr& expr) {
    const tree::Reduce& use = expr.reduce[0];
    const Temporarily outer(site_, site_);
    site_.enter(use.domain);
    std::vector<Degree> inputs;
    for (const std::vector<Expr>* list : {&use.inputs, &use.parameters})
      for (const Expr& input : *list) inputs.push_back(of(input));
    const std::string name = fmt::format("`{}`", context_.program.reductions[use.reduction].name);
    Degree result = has_rule(context_, expr) ? inputs[0] : not_linear(inputs, expr.span, name);
    if (has_rule(context_, expr) && use.inputs.size() > 1) result = filled(expr.type, result);
    return under(std::span(&use.domain.region, 1),
                 under(use.domain.mask, under(use.keys, std::move(result))));
  }

  Degree of_call(const Expr& call) {
    const std::string name = context_.program.functions[tree::FunctionId(call.id)].name;
    if (std::ranges::count(calls_, call.id) > 0)
      refuse(derivation_, call.span, fmt::format("`{}` calls itself", name), "write a loop");
    // The arguments come first, since they may call it too.
    const VariableId first_own(context_.variables.size());
    Expr inner = call;
    for (Expr& operand : inner.operands) {
      if (is_table(operand)) continue;
      const VariableId copy = new_variable(context_, {}, operand.type, Origin::variable);
      degrees[copy] = of(operand);
      if (is_varied(derivation_, operand)) derivation_.varied.insert(copy);
      operand = read_variable(context_, copy);
    }
    const Pushed open(calls_, call.id);
    const Temporarily place(derivation_.place, users_span(derivation_, call.span));
    Expr result;
    const Block body = collect(context_, [&] { result = write_out(derivation_, inner); });
    find_activity(derivation_, body);
    run(body);
    Degree value = of(result);
    // Each visit makes new variables, which would keep a loop around it from coming to rest.
    std::erase_if(degrees, [&](const auto& entry) {
      return !entry.first.is_array && entry.first.variable() >= first_own;
    });
    return value;
  }

  Degree of(const Expr& expr) {
    const std::vector<Expr>& operands = expr.operands;
    if (expr.op == Op::literal) return is_zero(expr) ? Degree() : made(Degree::constant, expr.span);
    if (expr.op == Op::variable) return of(Name::of(expr), expr.span);
    if (expr.op == Op::element) return of_element(expr);
    if (expr.op == Op::reduce) return of_reduction(expr);
    if (expr.op == Op::call && is_varied(derivation_, expr)) return of_call(expr);
    if (expr.builtin == Builtin::after || tree::is_sparseness_mark(expr))
      return of(operands.back());
    std::vector<Degree> all;
    for (const Expr& operand : operands) all.push_back(of(operand));
    switch (expr.op) {
      case Op::negate:
        return all[0];
      case Op::add:
      case Op::subtract:
        return joined(all[0], all[1], expr.span);
      case Op::multiply:
      case Op::divide:
        return of_product(expr, all[0], all[1]);
      case Op::select:
        return all[0].kind == Degree::other ? all[0] : joined(all[1], all[2], expr.span);
      case Op::make_tuple:
      case Op::make_small:
        return {.parts = std::move(all)};
      case Op::fill_small:
        return filled(expr.type, all[0]);
      case Op::field:
      case Op::small_element:
        if (const auto part = fixed_part(expr)) return all[0].part(*part);
        return all[1].kind == Degree::other ? all[1] : any_part(all[0]);
      case Op::convert:
        if (has_floats(expr.type) || all[0].kind == Degree::zero) return all[0];
        return not_linear(all, expr.span, "this conversion");
      case Op::builtin:
        return of_builtin(expr, all);
      default:
        return not_linear(all, expr.span, expr.type == Type::boolean() ? "this test" : "this");
    }
  }

  Degree of_builtin(const Expr& call, const std::vector<Degree>& operands) const {
    const char* const name = tree::name_of(call.builtin);
    if (call.builtin == Builtin::complex) return joined(operands[0], operands[1], call.span);
    if (call.builtin == Builtin::real || call.builtin == Builtin::imag ||
        call.builtin == Builtin::conj)
      return real_linear(operands[0], call.span, name);
    return not_linear(operands, call.span,
                      call.builtin == Builtin::power ? "a power" : fmt::format("`{}`", name));
  }

  Derivation& derivation_;
  Context& context_;
  const bool is_complex_;
  Site site_;
  std::optional<Degree> cause_;  // That makes whether this code runs depend on the argument.
  LoopState* loop_ = nullptr;
  std::deque<std::uint32_t> calls_;
};

void require_linear(const Derivation& derivation, const Degree& result) {
  for (const Degree& part : result.parts) require_linear(derivation, part);
  if (!result.parts.empty() || result.kind == Degree::zero || result.kind == Degree::linear) return;
  throw Mistake("not-linear", result.span, "{} is not linear, so it has no adjoint",
                derivation.subject)
      .label(result.kind == Degree::other ? result.why
                                          : "this reaches the result, but does not depend on the "
                                            "argument")
      .help(
          "move a constant term to the other side of the equation; for a gradient, use "
          "`with_gradient`");
}

}  // namespace

void require_linear(Derivation& derivation, const Block& code, const NameSet& arguments,
                    const NameSet& results, bool is_complex) {
  Follower follower(derivation, is_complex);
  for (const Name name : arguments) follower.degrees[name] = {Degree::linear};
  for (const Name name : results) follower.degrees[name] = {};
  follower.run(expanded(derivation, code));
  for (const Name name : results) require_linear(derivation, follower.degrees.at(name));
}

}  // namespace tessel::check::derive
