// Writes, as a checked tree, the reduction that a user would write by hand:
//
//   state { inner, first, next }         // `inner` covers the positions first <= p < next
//   accumulate { if next == 0 { first = p } else { inner = gap(inner, next, p) }; ...; next = p + 1
//   }
//
// The original's steps become pure functions from one state to the next.

#include "compiler/lower/gaps.h"

namespace tessel::lower {
namespace {

using tree::Stmt;

Stmt assign(Expr target, Expr value) { return {tree::Assign{std::move(target), std::move(value)}}; }
Stmt when(Expr condition, tree::Block then, tree::Block otherwise = {}) {
  return {tree::If{std::move(condition), std::move(then), std::move(otherwise)}};
}
Stmt repeat_while(Expr condition, tree::Block body) {
  return {tree::Loop{.condition = std::move(condition), .body = std::move(body)}};
}
Expr less(Expr left, Expr right) { return apply(Op::less, Type::boolean(), {left, right}); }
Expr minus(Expr left, Expr right) { return apply(Op::subtract, Type::integer(), {left, right}); }

class GapWriter {
 public:
  GapWriter(Builder& builder, tree::ReductionId id, bool may_be_strided = false)
      : builder_(builder),
        may_be_strided_(may_be_strided),
        original_(builder.program.source.reductions[id]),
        inner_(builder.read(original_.state).type) {
    std::vector<VariableId> step_inputs{original_.state};
    step_inputs.insert(step_inputs.end(), original_.inputs.begin(), original_.inputs.end());
    tree::Block identity{{tree::Declare{original_.state}}};
    identity.insert(identity.end(), original_.identity.begin(), original_.identity.end());
    identity_ = as_function({}, identity, inner_);
    accumulate_ = as_function(step_inputs, original_.accumulate, inner_);
    combine_ = as_function({original_.state, original_.right}, original_.combine, inner_);
    finalize_ = as_function({original_.state}, original_.finalize, original_.result);
    if (const auto& run = original_.accumulate_run) {
      step_inputs.push_back(run->length);
      run_ = as_function(step_inputs, run->body, inner_);
    }
  }

  /// Its parameters are the original's, then the background, the number of elements, and the first
  /// `index` and its stride. Its inputs have the element's position in place of `index`.
  tree::ReductionId write() {
    tree::Reduction out{.name = original_.name, .span = original_.span, .result = original_.result};
    // If order means nothing then all the gaps can be taken as one, at the end.
    out.commutative = original_.commutative && !original_.sees_index;
    auto declare = [&](std::vector<VariableId>& list, const Type& type) {
      return builder_.read(list.emplace_back(builder_.new_local("", type)));
    };
    for (VariableId parameter : original_.parameters)
      parameters_.push_back(declare(out.parameters, builder_.read(parameter).type));
    std::vector<Expr> inputs;
    for (std::size_t i = 0; i < original_.inputs.size() - original_.sees_index; ++i) {
      const Type type = builder_.read(original_.inputs[i]).type;
      background_.push_back(declare(out.parameters, type));
      inputs.push_back(declare(out.inputs, type));
    }
    const Expr size = declare(out.parameters, Type::integer());
    first_index_ = declare(out.parameters, Type::integer());
    stride_ = declare(out.parameters, Type::integer());
    const Expr position = declare(out.inputs, Type::integer());

    const Type type = Type::tuple({inner_, Type::integer(), Type::integer()});
    const Expr state = builder_.read(out.state = builder_.new_local("state", type));
    const Expr right = builder_.read(out.right = builder_.new_local("right", type));
    const Expr inner = field(state, 0), first = field(state, 1), next = field(state, 2);
    const Stmt take = assign(inner, call(accumulate_, with_inputs(inner, inputs, position)));
    const Stmt append = assign(inner, call(combine_, {inner, field(right, 0)}));
    const Expr is_empty = equal(next, integer(0));
    out.identity = {assign(inner, call(identity_, {}))};
    if (out.commutative) {
      out.accumulate = {take, assign(next, add(next, integer(1)))};
      out.combine = {append, assign(next, add(next, field(right, 2)))};
    } else {
      out.accumulate = {when(is_empty, {assign(first, position)}, gap(inner, next, position)), take,
                        assign(next, add(position, integer(1)))};
      tree::Block joined = gap(inner, next, field(right, 1));
      joined.insert(joined.end(), {append, assign(next, field(right, 2))});
      out.combine = {when(less(integer(0), field(right, 2)),
                          {when(is_empty, {assign(state, right)}, joined)})};
    }

    const Expr total = local(out.finalize, call(identity_, {}));
    out.finalize.push_back(when(boolean(true), gap(total, integer(0), first)));
    out.finalize.push_back(assign(total, call(combine_, {total, inner})));
    out.finalize.push_back(when(boolean(true), gap(total, next, size)));
    out.finalize.push_back({tree::Return{call(finalize_, {total})}});
    return builder_.program.source.reductions.add(std::move(out));
  }

  bool may_visit_zeros() const { return original_.sees_index && (!run_ || may_be_strided_); }

  const char* method() const {
    if (run_) return "each gap of zeros is one accumulate_run";
    return original_.sees_index
               ? "its zeros are visited one by one: declare accumulate_run to spare that"
               : "gaps of zeros are taken by doubling";
  }

  tree::FunctionId write_after_gap(bool finalizes) {
    tree::Function out{
        original_.name, original_.span, true, {}, {}, finalizes ? original_.result : inner_};
    const auto declare = [&](const Type& type) {
      return builder_.read(out.parameters.emplace_back(builder_.new_local("", type)));
    };
    const Expr total = local(out.body, declare(inner_)), count = declare(Type::integer());
    for (VariableId input : original_.inputs)
      background_.push_back(declare(builder_.read(input).type));
    for (VariableId parameter : original_.parameters)
      parameters_.push_back(declare(builder_.read(parameter).type));
    out.body.push_back(when(boolean(true), gap(total, integer(0), count)));
    out.body.push_back({tree::Return{finalizes ? call(finalize_, {total}) : total}});
    return builder_.program.source.functions.add(std::move(out));
  }

  Expr write_fold(const tree::Reduce& use, std::vector<std::vector<Expr>> elements) {
    const Builder::StepFunctions steps =
        builder_.step_functions.insert({use.reduction, {identity_, accumulate_, finalize_}})
            .first->second;
    parameters_ = use.parameters;
    Expr state = call(steps.identity, {});
    for (std::vector<Expr>& inputs : elements) {
      inputs.insert(inputs.begin(), std::move(state));
      state = call(steps.accumulate, std::move(inputs));
    }
    return call(steps.finalize, {std::move(state)});
  }

 private:
  tree::FunctionId as_function(std::vector<VariableId> parameters, tree::Block body,
                               const Type& result) {
    const Expr state = builder_.read(original_.state);
    if (result == inner_) body.push_back({tree::Return{}});
    for_each_statement(body, [&](Stmt& stmt) {
      auto* leave = std::get_if<tree::Return>(&stmt.node);
      if (leave && !leave->value) leave->value = state;
    });
    parameters.insert(parameters.end(), original_.parameters.begin(), original_.parameters.end());
    return builder_.program.source.functions.add(
        {original_.name, original_.span, true, std::move(parameters), {}, result, std::move(body)});
  }

  Expr call(tree::FunctionId function, std::vector<Expr> arguments) const {
    arguments.insert(arguments.end(), parameters_.begin(), parameters_.end());
    Expr expr =
        apply(Op::call, builder_.program.source.functions[function].result, std::move(arguments));
    expr.id = function.value;
    return expr;
  }

  std::vector<Expr> with_inputs(const Expr& state, std::vector<Expr> inputs,
                                const Expr& position) const {
    inputs.insert(inputs.begin(), state);
    if (original_.sees_index) inputs.push_back(add(first_index_, multiply(position, stride_)));
    return inputs;
  }

  Expr local(tree::Block& block, Expr value) {
    const VariableId id = builder_.new_local("", value.type);
    block.push_back({tree::Declare{id, std::move(value)}});
    return builder_.read(id);
  }

  /// Statements that add the positions from <= p < to to `state`.
  tree::Block gap(const Expr& state, const Expr& from, const Expr& to) {
    tree::Block code;
    tree::Block one_by_one;
    const Expr at = local(one_by_one, from);
    one_by_one.push_back(repeat_while(
        less(at, to), {assign(state, call(accumulate_, with_inputs(state, background_, at))),
                       assign(at, add(at, integer(1)))}));
    if (run_) {
      auto arguments = with_inputs(state, background_, from);
      arguments.push_back(minus(to, from));
      // A run's indices are consecutive, which those of a strided region are not.
      code = {assign(state, call(*run_, std::move(arguments)))};
      if (may_visit_zeros()) code = {when(equal(stride_, integer(1)), code, one_by_one)};
    } else if (original_.sees_index) {
      code = one_by_one;
    } else {
      const Expr left = local(code, minus(to, from));
      const Expr power =
          local(code, call(accumulate_, with_inputs(call(identity_, {}), background_, from)));
      const Expr is_odd =
          equal(builtin(Builtin::remainder, Type::integer(), {left, integer(2)}), integer(1));
      const Expr more = less(integer(0), left);
      code.push_back(
          repeat_while(more, {when(is_odd, {assign(state, call(combine_, {state, power}))}),
                              assign(left, apply(Op::divide, Type::integer(), {left, integer(2)})),
                              when(more, {assign(power, call(combine_, {power, power}))})}));
      // One trip for each bit at most. The counter shows ir::Effects that it ends.
      std::get<tree::Loop>(code.back().node).counter = {
          builder_.new_local("", Type::integer()),
          apply(Op::range, Type::region(1), {integer(0), integer(64)})};
    }
    return {when(less(from, to), std::move(code))};
  }

  Builder& builder_;
  const bool may_be_strided_;
  const tree::Reduction original_;
  const Type inner_;
  tree::FunctionId identity_, accumulate_, combine_, finalize_;
  std::optional<tree::FunctionId> run_;
  std::vector<Expr> parameters_, background_;
  Expr first_index_, stride_;
};

}  // namespace

tree::FunctionId finalize_after_gap(Builder& builder, tree::ReductionId original) {
  return GapWriter(builder, original).write_after_gap(true);
}

tree::FunctionId state_after_gap(Builder& builder, tree::ReductionId original) {
  return GapWriter(builder, original).write_after_gap(false);
}

Expr fold_by_calls(Builder& builder, const tree::Reduce& use,
                   std::vector<std::vector<Expr>> elements) {
  return GapWriter(builder, use.reduction).write_fold(use, std::move(elements));
}

Expr count_indices(const Builder& builder, const Region& region) {
  Expr count = integer(1);
  for (int d = 0; d < region.rank(); ++d) count = multiply(count, builder.count_of(region, d));
  return count;
}

Expr fill_gaps(Builder& builder, Expr use, const Region& region,
               const std::vector<Expr>& background, std::string& method) {
  tree::Reduce& reduce = use.reduce[0];
  const auto of_axis = [&](Builtin function, int d, std::vector<Expr> more = {}) {
    more.insert(more.begin(), axis(builder.program, region, d));
    return builtin(function, Type::integer(), std::move(more));
  };
  Expr position = integer(0);
  for (int d = 0; d < region.rank(); ++d)
    position = add(multiply(position, builder.count_of(region, d)),
                   of_axis(Builtin::range_position, d, {builder.read(reduce.domain.indices[d])}));
  const bool is_line = region.rank() == 1;
  GapWriter writer(builder, reduce.reduction, is_line && !region.axes[0].unit_stride);
  method = writer.method();
  reduce.reduction = writer.write();
  // Its steps may then take any time, so it must not be trusted as one of the library's.
  if (writer.may_visit_zeros()) builder.program.source.reductions[reduce.reduction].span = use.span;
  reduce.parameters.insert(reduce.parameters.end(), background.begin(), background.end());
  reduce.parameters.insert(
      reduce.parameters.end(),
      {count_indices(builder, region), is_line ? of_axis(Builtin::range_first, 0) : integer(0),
       is_line ? of_axis(Builtin::range_stride, 0) : integer(1)});
  reduce.inputs.resize(background.size());
  const bool is_ordered = !builder.program.source.reductions[reduce.reduction].commutative;
  reduce.inputs.push_back(is_ordered ? position : integer(0));
  return use;
}

}  // namespace tessel::lower
