// Flattens the IR's blocks into the plan's steps and jumps.

#include "compiler/emit/generate.h"

#include <fmt/core.h>

#include <algorithm>

#include "compiler/emit/effort.h"
#include "compiler/emit/operands.h"
#include "compiler/emit/private_loops.h"
#include "compiler/emit/products.h"
#include "compiler/emit/reducers.h"
#include "compiler/emit/sweeps.h"
#include "compiler/emit/traversals.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"

namespace tessel::emit {
namespace {

using plan::StepId;

class PlanWriter {
 public:
  explicit PlanWriter(const Program& program)
      : program_(program), writer_(program), plan_(writer_.plan), trusting_(program) {
    trusting_.trust_library_reductions();
  }

  Generated write() && {
    write_procedures();
    return std::move(writer_).finish();
  }

  Generated write_with_epilogues(const IntactArrays& intact, plan::Epilogues& epilogues) && {
    write_procedures();
    const std::uint32_t first_kernel = plan_.kernel_count;
    Effects effects;
    for (const Pause& pause : std::exchange(pauses_, {}))
      epilogues[pause.step] =
          write_epilogue(pause, intact.at(pause.scope), intact.moved().at(pause.scope), effects);
    // Where a checkpoint is read, the program's libraries may be missing.
    if (!effects.calls_extern) plan_.externs.clear();

    std::set<std::string> used;
    for (std::uint32_t id = first_kernel; id < plan_.kernel_count; ++id)
      used.insert(fmt::format("tessel_kernel_{}", id));
    Generated generated = std::move(writer_).finish();
    const bool reduces = !effects.states.written.empty();
    std::erase_if(generated.source.pieces, [&](const KernelSource::Named& piece) {
      return piece.name.starts_with("tessel_kernel_") ? !used.contains(piece.name) : !reduces;
    });
    return generated;
  }

 private:
  /// A step at which a checkpoint may find a procedure: an Iteration, or else a Call.
  struct Pause {
    StepId step;
    ProcedureId procedure;
    ScopeId scope;
    const Iteration* iteration = nullptr;
  };

  void write_procedures() {
    describe_program();
    if (program_.boundary) describe_boundary(*program_.boundary);
    write_reducers(writer_);
    write_products(writer_);
    std::map<ProcedureId, StepId> entries;
    for (ProcedureId id : program_.procedures.ids()) {
      entries[procedure_ = id] = here();
      write(program_.procedures[id].body);
    }
    for (const auto& [step, procedure] : calls_)
      action<plan::Call>(step).entry = entries[procedure];
    drop_unweighed_efforts(plan_);
  }

  /// The updates that were put off past it. One that concerns anything `moved` cannot be made, so
  /// what it stores is added to that.
  Block updates_due(const Iteration& iteration, const ArraySet& intact, Effects& moved) {
    Block work = iteration.deferred, possible;
    // The inputs of an update are saved only if its target is live.
    for (const Statement& update : iteration.rotated)
      if (std::ranges::includes(intact, writer_.effects.of(update).arrays.written))
        work.push_back(update);
    for (const Statement& update : work) {
      Effects effects = writer_.effects.of(update);
      if (conflict(moved, effects)) {
        moved.variables.written.merge(effects.variables.written);
        moved.arrays.written.merge(effects.arrays.written);
      } else {
        possible.push_back(update);
      }
    }
    return possible;
  }

  /// Adds its effects to `all`.
  plan::Epilogue write_epilogue(const Pause& pause, const ArraySet& intact, Effects moved,
                                Effects& all) {
    const Block work = pause.iteration ? updates_due(*pause.iteration, intact, moved) : Block();
    plan::Epilogue epilogue{.intact = intact, .entry = here()};
    for (const Named& named : program_.scopes[pause.scope]) {
      const auto& [name, variable, components, is_changing] = named;
      const Type& type = variable ? writer_.type_of(*variable)
                                  : components.front().record.value_or(
                                        program_.arrays[components.front().array].info.element);
      const auto slot = variable ? std::optional(writer_.slot(*variable)) : std::nullopt;
      epilogue.variables.push_back(
          {name, type, slot, components, is_changing || stores(moved, named)});
    }
    if (pause.procedure != kMain) {
      epilogue.shared = program_.procedures[kMain].arrays;
      std::ranges::copy(program_.procedures[pause.procedure].parameters,
                        std::back_inserter(epilogue.shared));
    }
    if (!pause.iteration) return epilogue;

    for (const Statement& statement : work) {
      const Effects effects = writer_.effects.of(statement);
      epilogue.needed.insert(effects.arrays.read.begin(), effects.arrays.read.end());
      epilogue.needed.insert(effects.arrays.written.begin(), effects.arrays.written.end());
      epilogue.lagging.insert(effects.arrays.written.begin(), effects.arrays.written.end());
      for (const VariableId id : effects.variables.written)
        for (std::size_t i = 0; i < epilogue.variables.size(); ++i)
          epilogue.variables[i].lags |= program_.scopes[pause.scope][i].variable == id;
      all.merge(effects);
    }
    write(work);
    add(plan::Return{});
    return epilogue;
  }

  void describe_program() {
    plan_.sources = program_.source.sources;
    plan_.subnormals = program_.source.subnormals;
    for (const Array& array : program_.arrays) {
      plan::Array& info = plan_.arrays[plan_.arrays.add(array.info)];
      for (const auto& [d, distance] : array.far_shifts)
        info.far_shifts.emplace_back(d, writer_.slot(distance));
    }
    for (const tree::Extern& function : program_.source.externs)
      plan_.externs.push_back({function.library, function.symbol, function.span});
    for (const Parameter& parameter : program_.parameters) {
      const tree::Variable& declared = program_.source.variables[parameter.declared.variable];
      plan_.parameters.push_back({declared.name, declared.type, parameter.declared.required,
                                  writer_.slot(parameter.given), writer_.slot(parameter.is_set),
                                  declared.span});
      if (parameter.declared.is_tunable)
        plan_.parameters.back().tunable = writer_.slot(parameter.declared.variable);
    }
  }

  void describe_boundary(const Boundary& boundary) {
    const auto& variables = program_.source.variables;
    plan_.boundary = {variables[boundary.index].name, writer_.slot(boundary.index)};
    for (const auto& [id, combine] : boundary.variables)
      plan_.boundary.values.push_back({writer_.slot(id), variables[id].type, combine});
    for (const auto& [id, use] : boundary.arrays) plan_.boundary.arrays.push_back({id, use});
  }

  StepId here() const { return StepId(plan_.steps.size()); }

  template <class Action>
  StepId add(Action action) {
    return plan_.steps.add({std::move(action), {span_}});
  }
  template <class Action>
  Action& action(StepId step) {
    return std::get<Action>(plan_.steps[step].action);
  }

  void write(const Block& block) {
    for (auto next = block.begin(); next != block.end();) {
      span_ = next->span;
      const auto end =
          std::find_if(next, block.end(), [](const Statement& s) { return !s.as<Scalar>(); });
      if (end == next) {
        std::visit([this](const auto& node) { write(node); }, next->node);
        if (auto effort = effort_of(writer_, *next)) plan_.steps.items.back().effort = *effort;
      } else {
        write_scalars({next, end});
      }
      for (const auto last = std::max(end, next + 1); next != last; ++next)
        if (settles_traps(program_, trusting_, *next))
          plan_.steps.items.back().settles_traps = true;
    }
  }

  /// Neighbouring scalar statements share a kernel.
  void write_scalars(std::span<const Statement> statements) {
    std::set<VariableId> variables;
    tree::Block code;
    for (const Statement& statement : statements) {
      tree::Stmt stmt = statement.as<Scalar>()->code;
      Effects effects = writer_.effects.of(stmt);
      variables.merge(effects.variables.read);
      variables.merge(effects.variables.written);
      if (const auto* declare = std::get_if<tree::Declare>(&stmt.node)) {
        const Expr target = variable(program_, declare->variable);
        stmt.node = tree::Assign{target, declare->value.value_or(zero(target.type))};
      }
      code.push_back(std::move(stmt));
    }
    const std::string body =
        "tk::Checked k{context};\n" + writer_.refer(variables) + writer_.block(code, "");
    add(plan::Scalars{writer_.add_kernel(KernelKind::scalar, body)});
  }

  void write(const If& branch) {
    const StepId test = add(plan::Jump{.unless = writer_.slot(branch.condition)});
    write(branch.then);
    const std::optional<StepId> skip =
        branch.otherwise.empty() ? std::nullopt : std::optional(add(plan::Jump{}));
    action<plan::Jump>(test).target = here();
    write(branch.otherwise);
    if (skip) action<plan::Jump>(*skip).target = here();
  }

  void write(const Repeat& loop) {
    const StepId head = here();
    write(loop.body);
    add(plan::Jump{head});
    // An exit that has no target yet is from a scope around the loop.
    for (const auto& [label, exits] : exits_)
      for (const StepId exit : exits)
        if (auto& jump = action<plan::Jump>(exit); exit >= head && jump.target == StepId())
          jump.leaves_iterations |= loop.iterate;
  }

  void write(const Scope& scope) {
    write(scope.body);
    for (StepId exit : exits_[scope.label]) action<plan::Jump>(exit).target = here();
  }

  void write(const Bands& bands) {
    const StepId first = here();
    write(bands.body);
    std::vector<std::uint32_t> sweeps;
    for (std::uint32_t step = first.value; step < here().value; ++step)
      if (std::holds_alternative<plan::Sweep>(plan_.steps.items[step].action))
        sweeps.push_back(step);
    ArraySet unborn = bands.shrunk;
    for (std::size_t i = 0; const Statement& statement : bands.body) {
      if (!statement.as<Sweep>()) continue;
      plan::Band band{bands.dimensions[i], sweeps.back() - sweeps[i]};
      for (const ArrayId array : writer_.effects.of(statement).arrays.written)
        if (unborn.erase(array) > 0) band.shrunk.push_back(array);
      action<plan::Sweep>(StepId(sweeps[i++])).band = std::move(band);
    }
    // A profile charges the loop to its first step, which so names the lines of the others.
    for (const std::uint32_t step : std::span(sweeps).subspan(1))
      std::ranges::copy(plan_.steps.items[step].spans,
                        std::back_inserter(plan_.steps[first].spans));
  }

  void write(const Exit& exit) { exits_[exit.label].push_back(add(plan::Jump{})); }

  void write(const Call& call) {
    const Procedure& callee = program_.procedures[call.procedure];
    const auto [begin, end] = writer_.slots_of(call.procedure);
    pauses_.push_back({here(), procedure_, call.scope});
    calls_.emplace_back(
        add(plan::Call{
            {}, begin, end, callee.arrays, callee.parameters, call.arguments, call.result}),
        call.procedure);
  }

  void write(const Iteration& iteration) {
    plan::Iteration step{
        .marks = iteration.marks, .live = iteration.live, .changing = iteration.changing};
    if (iteration.marks == Iteration::Marks::inner_trip ||
        iteration.marks == Iteration::Marks::other_trip) {
      step.may_split = !iteration.is_barred;
      step.clock = iteration.clock;
    }
    step.leaves_loop = iteration.leaves_loop;
    if (iteration.is_last) step.is_last = writer_.slot(*iteration.is_last);
    pauses_.push_back({add(step), procedure_, iteration.scope, &iteration});
  }

  void write(const Declare& declare) {
    const Array& array = program_.arrays[declare.array];
    plan::Declare step{declare.array, writer_.slot(array.region.variable),
                       Border(constant_of(array.border).value())};
    if (step.border == Border::constant) step.border_value = writer_.slot(array.border_value);
    step.overwritten = declare.overwritten;
    add(step);
  }

  void write(const Settle& settle) {
    add(plan::Settle{writer_.slot(settle.region.variable), settle.region.rank(),
                     settle.prefer_order, settle.layer_rank, settle.free_rank,
                     settle.prefer_one_tile, settle.is_coarse_level, settle.whole_dimension});
  }

  void write(const PrivateLoop& loop) { add(write_private_loop(writer_, loop)); }

  void write(const Sweep& sweep) {
    auto& spans = plan_.steps[add(write_sweep(writer_, sweep))].spans;
    spans.clear();
    for (const Task& task : sweep.tasks) {
      if (!std::ranges::count(spans, task.span)) spans.push_back(task.span);
      spans.insert(spans.end(), task.absorbed.begin(), task.absorbed.end());
    }
  }

  void write(const Round& round) {
    auto& spans = plan_.steps[add(round)].spans;
    for (ReductionId id : round.reductions)
      if (const Span span = program_.reductions[id].span;
          !program_.source.sources[span.file].library)
        spans.push_back(span);
  }

  plan::Pattern pattern(const Pattern& source, int rank) const {
    plan::Pattern out{plan::Pattern::Kind(source.kind)};
    if (source.kind == Pattern::Kind::nonzero) out.leaf = access_of(writer_, source.leaf, rank);
    for (const Pattern& part : source.parts) out.parts.push_back(pattern(part, rank));
    return out;
  }
  void write(const TestPattern& test) {
    const int rank = test.region.rank();
    add(plan::TestPattern{writer_.slot(test.region.variable), rank, pattern(test.pattern, rank),
                          writer_.slot(test.result)});
  }
  void write(const TestRoom& test) {
    add(plan::TestRoom{test.array, writer_.slot(test.stores), writer_.slot(test.result)});
  }
  void write(const ListPattern& list) {
    const int rank = list.region.rank();
    add(plan::ListPattern{writer_.slot(list.region.variable), rank, pattern(list.pattern, rank),
                          writer_.slot(list.entries), list.indices, list.values, list.repeats});
  }
  void write(const Traversal& traversal) {
    plan::Traversal step = write_traversal(writer_, traversal);
    step.pattern = pattern(traversal.pattern, traversal.bound);
    add(std::move(step));
  }

  plan::Text text(const tree::Text& pieces) const {
    plan::Text out;
    for (const tree::TextPiece& piece : pieces) {
      out.push_back({.literal = piece.literal, .format = piece.format});
      if (!piece.value) continue;
      out.back().value = writer_.slot(VariableId(piece.value->id));
      out.back().type = piece.value->type;
    }
    return out;
  }
  plan::File file(const tree::File& file) const {
    return {file.name, text(file.path), file.subject, text(file.start)};
  }

  void write(const Print& print) { add(plan::Print{text(print.text)}); }
  void write(const Fail& fail) { add(plan::Fail{text(fail.text)}); }
  void write(const Read& read) { add(plan::Read{read.array, file(read.file)}); }
  void write(const Write& write) { add(plan::Write{write.array, file(write.file)}); }
  void write(const Ask& ask) {
    add(plan::Ask{writer_.slot(ask.result), writer_.type_of(ask.result), ask.verb, text(ask.text),
                  ask.span});
  }
  void write(const Measure& measure) {
    add(plan::Measure{writer_.slot(measure.result), file(measure.file), measure.array,
                      measure.dimension});
  }
  void write(const Members& members) {
    plan::Members step{members.body, writer_.slot(members.range), writer_.slot(members.done)};
    for (const auto& [id, combine] : program_.bodies[members.body].boundary->variables)
      step.values.push_back(writer_.slot(id));
    step.repeats = members.repeats;
    if (members.tiles) step.tiles = writer_.slot(*members.tiles);
    add(std::move(step));
  }
  void write(const Contribute&) {}
  void write(const Scalar&) {}

  /// The rest are the plan's own steps.
  template <class Action>
  void write(const Action& step) {
    add(step);
  }

  const Program& program_;
  Writer writer_;
  plan::Plan& plan_;
  EffectAnalysis trusting_;
  Span span_;
  ProcedureId procedure_;
  std::vector<Pause> pauses_;
  std::map<Label, std::vector<StepId>> exits_;
  std::vector<std::pair<StepId, ProcedureId>> calls_;
};

}  // namespace

Generated generate(const Program& program) { return PlanWriter(program).write(); }

Generated generate_epilogues(const Program& program, const IntactArrays& intact,
                             plan::Epilogues& epilogues) {
  return PlanWriter(program).write_with_epilogues(intact, epilogues);
}

}  // namespace tessel::emit
