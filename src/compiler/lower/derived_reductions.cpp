#include "compiler/lower/derived_reductions.h"

#include <algorithm>
#include <limits>

#include "compiler/ir/effects.h"
#include "compiler/ir/reduction_traits.h"

namespace tessel::lower {
namespace {

Expr read(const tree::Program& program, VariableId id) {
  return {.op = Op::variable, .type = program.variables[id].type, .id = id.value};
}

bool is_integer_sum(const tree::Program& program, const Expr& expr) {
  return expr.op == Op::reduce && expr.type.is_integer() &&
         is_sum(program.reductions[expr.reduce[0].reduction]);
}

void retype(tree::Program& program, Expr& sum, const Type& type) {
  tree::Reduce& use = sum.reduce[0];
  Expr& term = use.inputs[0];
  const bool was_widened = term.op == Op::convert && type.kind == Type::Kind::i32;
  if (was_widened && term.operands[0].type == type) term = Expr(term.operands[0]);
  if (term.type != type) term = apply(Op::convert, type, {term});
  const tree::Reduction& declared = program.reductions[use.reduction];
  use.reduction = declare_sum(program, declared.name, declared.span, type);
  use.parameters.clear();
  sum.type = type;
}

void unify_if_sum(tree::Program& program, Expr& expr) {
  if (expr.op == Op::reduce && is_sum(program.reductions[expr.reduce[0].reduction]) &&
      expr.reduce[0].inputs[0].type != expr.type) {
    const Type result = expr.type;
    const Type total = total_type(program, program.reductions[expr.reduce[0].reduction]);
    retype(program, expr, result.is_integer() ? result : total);
    expr = converted(std::move(expr), result);
    return;
  }
  if (expr.op != Op::convert || expr.type.kind != Type::Kind::i32 ||
      !is_integer_sum(program, expr.operands[0]))
    return;
  retype(program, expr.operands[0], expr.type);
  expr = Expr(expr.operands[0]);
}

/// Replaces parts of `accumulate` by new inputs.
class InputFinder {
 public:
  /// `settings` are the values of the step's parameters.
  InputFinder(Builder& builder, tree::Reduction given, const std::vector<Expr>& settings,
              const std::vector<Expr>& inputs, const std::set<VariableId>& globals)
      : builder_(builder), steps(std::move(given)), values(inputs) {
    for (std::size_t i = 0; i < inputs.size(); ++i) known_[steps.inputs[i]] = inputs[i];
    for (std::size_t i = 0; i < settings.size(); ++i) known_[steps.parameters[i]] = settings[i];
    for (VariableId global : globals) known_[global] = builder.read(global);
    std::erase_if(known_, [&](const auto& one) { return is_assigned(one.first); });
  }

  /// What is under a test of the state is seldom needed, so it stays there.
  void search(tree::Block& block) {
    for (tree::Stmt& stmt : block) {
      auto* declare = std::get_if<tree::Declare>(&stmt.node);
      auto* branch = std::get_if<tree::If>(&stmt.node);
      if (declare) known_.erase(declare->variable);  // Copies of a step share their names.
      if (declare && declare->value && is_of_element(*declare->value) &&
          !is_assigned(declare->variable) && is_small(declare->value->type)) {
        if (uses(*declare->value, steps.inputs) || uses(*declare->value, lets_))
          lets_.push_back(declare->variable);
        known_[declare->variable] = outside(*declare->value);
        continue;
      }
      if (branch ? !is_of_element(branch->condition)
                 : !declare && !std::holds_alternative<tree::Assign>(stmt.node))
        break;
      for_each_expression(stmt, [&](Expr& expr) { search(expr); });
      if (branch)
        for (tree::Block* inner : {&branch->then, &branch->otherwise}) search(*inner);
    }
    for (std::size_t i = block.size(); i-- > 0;) {
      const auto* declare = std::get_if<tree::Declare>(&block[i].node);
      if (declare && known_.contains(declare->variable) && !uses(block, {&declare->variable, 1}))
        block.erase(block.begin() + i);
    }
  }

  /// A test of the element that guards the whole step becomes its mask, which takes no branch.
  void make_test_a_mask() {
    const tree::If* test = sifting_test(steps);
    if (!test || steps.accumulate.size() > 1 || test->condition.op != Op::variable) return;
    tree::Block body = test->then;
    body.insert(body.begin(),
                {tree::If{negation(test->condition), {{tree::Return{}}}}, steps.span});
    steps.accumulate = std::move(body);
  }

 private:
  void search(Expr& expr) {
    // What is counted stays a bool, for ir::only_counts to see.
    const bool is_flag = expr.op == Op::convert && expr.operands[0].type == Type::boolean() &&
                         expr.type.is_integer();
    if (is_worth_moving(expr)) return move(is_flag ? expr.operands[0] : expr);
    for (std::size_t i = 0; i < (is_lazy(expr) ? 1 : expr.operands.size()); ++i)
      search(expr.operands[i]);
  }

  bool is_assigned(VariableId variable) const {
    bool found = false;
    for_each_statement(steps.accumulate, [&](const tree::Stmt& stmt) {
      const auto* assign = std::get_if<tree::Assign>(&stmt.node);
      found |= assign && root_of(assign->target) == variable;
    });
    return found;
  }

  /// Whether it needs no state, and is harmless for any element.
  bool is_of_element(const Expr& expr) const {
    constexpr std::size_t kMostNodes = 2000;  // A chain of `let`s could double at each link.
    const Effects effects = EffectAnalysis(builder_.program).of(expr);
    return !effects.needs_guard() &&
           std::ranges::all_of(effects.variables.read,
                               [&](VariableId id) { return known_.contains(id); }) &&
           node_count(outside(expr)) <= kMostNodes;
  }

  bool is_worth_moving(const Expr& expr) const {
    constexpr std::size_t kLeastNodes = 4;
    const bool is_flag = expr.type == Type::boolean() && !expr.operands.empty();
    const bool is_long = expr.op == Op::call || is_flag || node_count(expr) >= kLeastNodes;
    return (expr.type.is_number() || expr.type == Type::boolean()) &&
           (uses(expr, lets_) || (is_long && uses(expr, steps.inputs))) && is_of_element(expr);
  }

  Expr outside(Expr expr) const {
    rewrite(expr, [&](Expr& part) {
      if (part.op == Op::variable) part = known_.at(VariableId(part.id));
    });
    return expr;
  }

  void move(Expr& expr) {
    Expr value = outside(expr);
    // `counts[bin] += 1` names its bin twice.
    const std::size_t place =
        std::ranges::find_if(values, [&](const Expr& known) { return same(known, value); }) -
        values.begin();
    if (place == values.size()) {
      steps.inputs.push_back(builder_.new_local("", expr.type));
      values.push_back(std::move(value));
    }
    expr = builder_.read(steps.inputs[place]);
  }

  Builder& builder_;
  std::map<VariableId, Expr> known_;  // What each variable is, outside the step.
  std::vector<VariableId> lets_;      // Those of the step that follow the element.

 public:
  tree::Reduction steps;
  std::vector<Expr> values;  // Of its inputs.
};

/// Makes `use` run these steps. It drops `accumulate_run`, which only the gaps of sparse arrays
/// need, and those have been lowered by now.
void redeclare(Builder& builder, Reduction& use, tree::Reduction steps) {
  steps.accumulate_run.reset();
  steps.sees_index = false;
  use.declaration = builder.program.source.reductions.add(std::move(steps));
}

/// Adds the mask to the reduction's inputs. It goes before `index`, which must stay last.
void add_mask(Builder& builder, tree::Reduction& steps, std::vector<Expr>& inputs,
              const Expr& mask) {
  inputs.insert(inputs.end() - steps.sees_index, mask);
  const Expr is_kept = builder.read(*steps.inputs.insert(steps.inputs.end() - steps.sees_index,
                                                         builder.new_local("", Type::boolean())));
  const tree::Stmt skip{tree::If{negation(is_kept), {{tree::Return{}}}}, steps.span};
  if (auto& run = steps.accumulate_run) run->body.insert(run->body.begin(), skip);
  if (sifting_test(steps) && steps.accumulate.size() == 1) {
    Expr& test = std::get<tree::If>(steps.accumulate[0].node).condition;
    test = both(is_kept, test);
  } else {
    steps.accumulate.insert(steps.accumulate.begin(), skip);
  }
}

}  // namespace

Expr converted(Expr number, const Type& type) {
  return number.type == type ? number : apply(Op::convert, type, {std::move(number)});
}

tree::ReductionId declare_sum(tree::Program& program, std::string name, Span span,
                              const Type& type) {
  tree::Reduction sum{.name = name, .span = span, .commutative = true, .result = type};
  sum.inputs = {program.variables.add({"x", type})};
  sum.state = program.variables.add({"state", Type::tuple({type})});
  sum.right = program.variables.add({"right", Type::tuple({type})});
  const Expr total = field(read(program, sum.state), 0);
  const auto adding = [&](Expr term) {
    return tree::Block{{tree::Assign{total, apply(Op::add, type, {total, std::move(term)})}}};
  };
  sum.accumulate = adding(read(program, sum.inputs[0]));
  sum.combine = adding(field(read(program, sum.right), 0));
  sum.finalize = {{tree::Return{total}}};
  return program.reductions.add(std::move(sum));
}

std::size_t state_bytes(const Builder& builder, const tree::Reduce& reduce) {
  const tree::Program& source = builder.program.source;
  return size_of(source.variables[source.reductions[reduce.reduction].state].type);
}

std::size_t element_bytes(const Builder& builder, const tree::Reduce& reduce) {
  const bool sees_index = builder.program.source.reductions[reduce.reduction].sees_index;
  std::size_t bytes = 0;
  for (const Expr& input : std::span(reduce.inputs).first(reduce.inputs.size() - sees_index))
    bytes += std::max<std::size_t>(8, size_of(input.type));
  return bytes;
}

void move_work_into_inputs(Builder& builder, Reduction& use, std::vector<Expr>& inputs) {
  std::vector<Expr> settings;
  for (const VariableId parameter : use.parameters) settings.push_back(builder.read(parameter));
  InputFinder finder(builder, builder.program.source.reductions[use.declaration], settings, inputs,
                     EffectAnalysis(builder.program).of(use.declaration).variables.read);
  tree::Reduction& steps = finder.steps;
  finder.search(steps.accumulate);
  if (finder.values.size() == inputs.size()) return;
  finder.make_test_a_mask();
  // An input that is now unused is part of a new one, unless it was never used.
  const tree::Block& before = builder.program.source.reductions[use.declaration].accumulate;
  for (std::size_t i = inputs.size(); i-- > 0;) {
    if (uses(steps.accumulate, {&steps.inputs[i], 1}) || !uses(before, {&steps.inputs[i], 1}) ||
        EffectAnalysis(builder.program).of(inputs[i]).can_fail)
      continue;
    steps.inputs.erase(steps.inputs.begin() + i);
    finder.values.erase(finder.values.begin() + i);
  }
  inputs = std::move(finder.values);
  redeclare(builder, use, std::move(steps));
}

void move_work_into_arguments(Builder& builder, Expr& call) {
  tree::Program& source = builder.program.source;
  const tree::FunctionId id(call.id);
  EffectAnalysis effects(builder.program);
  if (is_small(call.type) || !source.functions[id].tables.empty() || is_recursive(source, id) ||
      std::ranges::any_of(call.operands,
                          [&](const Expr& one) { return effects.of(one).may_do_harm(); }))
    return;
  tree::Function function = source.functions[id];
  tree::Reduction step{.accumulate = function.body};
  std::vector<Expr> small;
  for (std::size_t i = 0; i < call.operands.size(); ++i) {
    if (!is_small(call.operands[i].type)) continue;
    step.inputs.push_back(function.parameters[i]);
    small.push_back(call.operands[i]);
  }
  if (small.size() == call.operands.size()) return;  // It updates nothing.
  InputFinder finder(builder, std::move(step), {}, small, effects.of(id).variables.read);
  finder.search(finder.steps.accumulate);
  if (finder.values.size() == small.size()) return;
  function.body = std::move(finder.steps.accumulate);
  for (std::size_t i = small.size(); i < finder.values.size(); ++i) {
    function.parameters.push_back(finder.steps.inputs[i]);
    call.operands.push_back(std::move(finder.values[i]));
  }
  call.id = source.functions.add(std::move(function)).value;
}

void put_constants_in_step(Builder& builder, Reduction& use, std::vector<Expr>& inputs) {
  if (!std::ranges::count(inputs, Op::literal, &Expr::op)) return;
  tree::Reduction steps = builder.program.source.reductions[use.declaration];
  for (std::size_t i = inputs.size(); i-- > 0;) {
    if (inputs[i].op != Op::literal) continue;
    rewrite(steps.accumulate, [&](Expr& part) {
      if (is_variable(part, steps.inputs[i])) part = inputs[i];
    });
    steps.inputs.erase(steps.inputs.begin() + i);
    inputs.erase(inputs.begin() + i);
  }
  redeclare(builder, use, std::move(steps));
}

void make_mask_an_input(Builder& builder, Reduction& use, std::vector<Expr>& inputs,
                        const Expr& mask) {
  if (constant_of(mask) == 1) return;
  tree::Reduction steps = builder.program.source.reductions[use.declaration];
  // What is harmless anywhere is computed everywhere, since a branch might not be vectorised.
  for (Expr& input : inputs)
    if (needs_guard(builder.program, input) || contains(input, is_computed) ||
        contains(input, is_table))
      input = select(mask, input, zero(input.type));
  add_mask(builder, steps, inputs, mask);
  redeclare(builder, use, std::move(steps));
}

Expr with_mask_as_input(Builder& builder, Expr expr) {
  tree::Reduce& use = expr.reduce[0];
  tree::Reduction steps = builder.program.source.reductions[use.reduction];
  for (Expr& input : use.inputs)
    if (!input.operands.empty()) input = select(use.domain.mask[0], input, zero(input.type));
  add_mask(builder, steps, use.inputs, std::exchange(use.domain.mask, {})[0]);
  use.reduction = builder.program.source.reductions.add(std::move(steps));
  return expr;
}

void unify_sums(tree::Program& program) {
  const auto unify = [&](Expr& expr) { unify_if_sum(program, expr); };
  rewrite(program.main, unify);
  for (tree::Function& function : program.functions) rewrite(function.body, unify);
}

Expr without_finalize(Builder& builder, Expr expr) {
  tree::Program& source = builder.program.source;
  tree::Reduction steps = source.reductions[expr.reduce[0].reduction];
  steps.finalize = {{tree::Return{builder.read(steps.state)}}};
  expr.type = steps.result = source.variables[steps.state].type;
  expr.reduce[0].reduction = source.reductions.add(std::move(steps));
  return expr;
}

std::pair<Expr, Expr> split_off_finalize(Builder& builder, Expr expr) {
  tree::Program& source = builder.program.source;
  tree::Reduce& use = expr.reduce[0];
  const tree::Reduction steps = source.reductions[use.reduction];
  for (Expr& parameter : use.parameters)
    parameter = builder.read(builder.hold(lower_value(builder, parameter)));

  tree::Function finalize{steps.name, steps.span, true, steps.parameters, {}, steps.result};
  finalize.parameters.insert(finalize.parameters.begin(), steps.state);
  finalize.body = steps.finalize;
  Expr call = apply(Op::call, expr.type, use.parameters);
  call.id = source.functions.add(std::move(finalize)).value;

  return {without_finalize(builder, std::move(expr)), std::move(call)};
}

Expr with_indices(Expr expr, const std::vector<VariableId>& indices) {
  const std::vector<VariableId> own = std::exchange(expr.reduce[0].domain.indices, indices);
  rewrite(expr, [&](Expr& part) {
    for (std::size_t d = 0; d < std::min(own.size(), indices.size()); ++d)
      if (is_variable(part, own[d])) {
        part.id = indices[d].value;
        return;
      }
  });
  return expr;
}

void reduce_at_owners(Builder& builder, ReductionId id) {
  Reduction at_owners = builder.program.reductions[id];
  tree::Reduction steps = builder.program.source.reductions[at_owners.declaration];
  std::vector<Expr> inputs;
  std::vector<Type> types;
  for (const VariableId input : steps.inputs)
    types.push_back(inputs.emplace_back(builder.read(input)).type);
  const Type record = Type::tuple(types);

  tree::Reduction recording{.name = steps.name,
                            .span = steps.span,
                            .parameters = steps.parameters,
                            .inputs = steps.inputs,
                            .state = builder.new_local("state", record),
                            .right = builder.new_local("right", record),
                            .result = record};
  const Expr state = builder.read(recording.state);
  recording.accumulate = {{tree::Assign{state, apply(Op::make_tuple, record, inputs)}}};
  recording.finalize = {{tree::Return{state}}};

  steps.inputs = {builder.new_local("record", record)};
  for (std::uint32_t i = inputs.size(); i-- > 0;)
    steps.accumulate.insert(
        steps.accumulate.begin(),
        {tree::Declare{VariableId(inputs[i].id), field(builder.read(steps.inputs[0]), i)}});
  at_owners.form = Reduction::Form::along;
  redeclare(builder, at_owners, std::move(steps));
  const ReductionId owners = builder.program.reductions.add(std::move(at_owners));
  builder.program.reductions[id].at_owners = owners;
  redeclare(builder, builder.program.reductions[id], std::move(recording));
}

std::vector<Expr*> settings_to_guard(const Builder& builder, tree::Reduce& use) {
  EffectAnalysis analysis(builder.program);
  std::vector<Expr*> found;
  const auto search = [&](const auto& self, Expr& setting) -> void {
    if (setting.type.kind == Type::Kind::region)
      for (Expr& operand : setting.operands) self(self, operand);
    else if (!is_table(setting) && analysis.of(setting).needs_guard())
      found.push_back(&setting);
  };
  if (use.form <= tree::Reduce::Form::keyed) search(search, use.domain.region);
  for (Expr& parameter : use.parameters) search(search, parameter);
  return found;
}

bool states_need_guard(const Builder& builder, const tree::Reduce& use) {
  const tree::Reduction& steps = builder.program.source.reductions[use.reduction];
  if (steps.can_be_switched_off) return false;
  EffectAnalysis analysis(builder.program);
  Effects effects = analysis.of(steps.identity);
  // By the laws `combine` bears two identities, unless its surroundings are wrong.
  Effects of_combine = analysis.of(steps.combine);
  for (const VariableId state : {steps.state, steps.right}) of_combine.forget(state);
  if (!of_combine.variables.read.empty()) effects.merge(of_combine);
  effects.trusts_subscripts = false;  // They are the steps' own.
  const bool is_trusted = builder.program.source.sources[steps.span.file].library;
  return is_trusted ? effects.asserts : effects.needs_guard();
}

Expr with_switch(Builder& builder, Expr expr, Expr is_on) {
  tree::Reduce& use = expr.reduce[0];
  tree::Reduction steps = builder.program.source.reductions[use.reduction];
  steps.can_be_switched_off = true;
  use.parameters.push_back(std::move(is_on));
  const VariableId parameter =
      steps.parameters.emplace_back(builder.new_local("", Type::boolean()));
  const tree::Stmt skip{tree::If{negation(builder.read(parameter)), {{tree::Return{}}}},
                        steps.span};
  for (tree::Block* step : {&steps.identity, &steps.accumulate, &steps.combine})
    step->insert(step->begin(), skip);
  if (auto& run = steps.accumulate_run) run->body.insert(run->body.begin(), skip);
  use.reduction = builder.program.source.reductions.add(std::move(steps));
  return expr;
}

bool has_settings_to_guard(const Builder& builder, tree::Reduce use) {
  return states_need_guard(builder, use) || !settings_to_guard(builder, use).empty();
}

bool finalize_needs_guard(const Builder& builder, const tree::Reduce& use) {
  const tree::Block& step = builder.program.source.reductions[use.reduction].finalize;
  Effects effects = EffectAnalysis(builder.program).of(step);
  effects.trusts_subscripts = false;  // They are the step's own.
  return effects.needs_guard();
}

std::optional<Expr> lower_with_guarded_finalize(Builder& builder, const Expr& expr,
                                                const Site& site) {
  const bool is_whole = !uses(expr, site.space.indices);
  const Expr guard = is_whole ? uniform_guard(builder, site) : site.guard;
  if (constant_of(guard) == 1 || !finalize_needs_guard(builder, expr.reduce[0]))
    return std::nullopt;

  auto [states, finalize] = split_off_finalize(builder, expr);
  finalize.operands.insert(finalize.operands.begin(), lower_reduce(builder, states, site));
  if (is_whole) return builder.read(builder.hold(select(guard, finalize, zero(expr.type))));
  const Space results = followed_by(builder, site.space, {finalize, guard});
  return builder.at_index(builder.materialise("a finalized result", results, finalize, guard),
                          results);
}

}  // namespace tessel::lower
