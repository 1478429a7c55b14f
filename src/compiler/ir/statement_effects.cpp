// What each kind of task and statement reads and writes. See effects.h.
#include <algorithm>

#include "base/overloaded.h"
#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"

namespace tessel::ir {
namespace {

/// `inside` holds the scopes that an Exit can leave without leaving the outermost statement.
bool is_barrier(const Statement& statement, std::set<Label> inside = {}) {
  if (statement.as<Call>() || statement.as<Return>()) return true;
  if (const auto* iteration = statement.as<Iteration>())
    return iteration->marks != Iteration::Marks::other_trip;
  if (statement.as<Members>() || statement.as<Contribute>()) return true;
  if (statement.as<Renumber>()) return true;
  if (const auto* prepare = statement.as<Prepare>()) return prepare->may_lay_out_again;
  if (const auto* exit = statement.as<Exit>()) return !inside.contains(exit->label);
  if (const auto* scope = statement.as<Scope>()) inside.insert(scope->label);
  return std::ranges::any_of(blocks_of(statement), [&](const Block* block) {
    return std::ranges::any_of(*block, [&](const Statement& s) { return is_barrier(s, inside); });
  });
}

void add_tunables(const Program& program, Effects& effects) {
  for (const Parameter& parameter : program.parameters)
    if (parameter.declared.is_tunable)
      effects.variables.written.insert(parameter.declared.variable);
}

/// Then a sweep over the region takes no longer than a pass over memory.
bool is_over_one_of(const Program& program, const Region& region, const Touched<ArrayId>& arrays) {
  const auto is_over = [&](ArrayId id) { return program.arrays[id].region.axes == region.axes; };
  return std::ranges::any_of(arrays.read, is_over) || std::ranges::any_of(arrays.written, is_over);
}

Effects effects_of(const Program& program, EffectAnalysis& analysis, const PrivateLoop& loop) {
  Effects effects = analysis.of(loop.code);
  // Indices that go side by side share their loops. If no element steers those, no value that
  // stands in after a trap can, so only the functions that they call might not end.
  bool is_steered = loop.strip == 1, calls_may_not_end = false;
  for_each_statement(loop.code, [&](const tree::Stmt& stmt) {
    for_each_expression(
        stmt, [&](const Expr& expr) { calls_may_not_end |= analysis.of(expr).may_not_end; });
  });
  tree::Block shared = loop.code;
  for_each_statement(shared, [&](tree::Stmt& stmt) {
    auto* inner = std::get_if<tree::Loop>(&stmt.node);
    if (inner && inner->counter && std::ranges::count(program.indices, inner->counter->variable))
      inner->body.clear();
    for_each_expression(stmt, [&](const Expr& expr) { is_steered |= names_array(expr); });
  });
  if (!is_steered) effects.may_not_end = calls_may_not_end;

  for (const VariableId index : program.indices) effects.forget(index);
  std::set<VariableId>& read = effects.variables.read;
  read.insert(effects.variables.written.begin(), effects.variables.written.end());
  read.insert({loop.region.variable, loop.trips, loop.outer_trips});
  for (const auto& leg : loop.legs) read.insert({leg.first, leg.end});
  if (loop.recurrence) read.insert({loop.recurrence->forms, loop.recurrence->piece});
  effects.variables.written.insert(loop.done);
  effects.trusts_sizes = true;
  for (const PrivateLoop::Rows& rows : loop.operands) {
    effects.arrays.read.insert(rows.array);
    if (rows.writes) effects.arrays.written.insert(rows.array);
    read.insert(program.arrays[rows.array].region.variable);
    for (const auto& dimension : rows.dimensions)
      for (const auto& [first, last] : dimension.bounds) read.insert({first, last});
  }
  return effects;
}

}  // namespace

std::vector<Region> regions_laid_out(const Program& program, const Statement& statement,
                                     const Touched<ArrayId>& arrays) {
  if (statement.as<Declare>() || statement.as<Release>() || statement.as<Alias>() ||
      statement.as<Call>() || statement.as<Return>() || statement.as<Clear>() ||
      statement.as<TestRoom>())
    return {};
  std::vector<Region> regions;
  for (const std::set<ArrayId>* touched : {&arrays.read, &arrays.written})
    for (ArrayId array : *touched) regions.push_back(program.arrays[array].region);
  if (const auto* sweep = statement.as<Sweep>(); sweep && !sweep->anchor)
    regions.push_back(sweep->region);
  return regions;
}

bool settles_traps(const Program& program, EffectAnalysis& effects, const Statement& statement) {
  if (!blocks_of(statement).empty() || !effects.of(statement).may_do_harm()) return false;
  const auto* round = statement.as<Round>();
  const auto* deliver = statement.as<Deliver>();
  if (!round && !deliver) return true;
  // Its sweep has settled all earlier traps. An element that a step refuses leaves a state that can
  // be combined like any other, so that alone is not worth a round.
  return std::ranges::any_of(round ? round->reductions : deliver->reductions, [&](ReductionId id) {
    const Reduction& use = program.reductions[program.reductions[id].at_owners.value_or(id)];
    return effects.of(use.declaration).may_do_harm() &&
           (program.reductions[id].inputs_can_fail ||
            effects.of(program.source.reductions[use.declaration].finalize).may_do_harm());
  });
}

bool always_readable(const Program& program, const Expr& element, const Region& region) {
  if (runs_over_axes(program, element, program.indices, region)) return true;
  const Array& array = program.arrays[array_of(element)];
  // Even with a border, an index between the strides is an error.
  return constant_of(array.border).value_or(0) != std::int64_t(Border::none) &&
         std::ranges::all_of(array.region.axes, &Axis::unit_stride);
}

void EffectAnalysis::add_use(Effects& effects, ReductionId reduction) {
  const Reduction& use = program_.reductions[reduction];
  effects.merge(of(use.declaration));
  if (use.at_owners) effects.merge(of(program_.reductions[*use.at_owners].declaration));
  effects.variables.read.insert(use.parameters.begin(), use.parameters.end());
  effects.states.written.insert(reduction);
}

void EffectAnalysis::add_traversal(Effects& effects, const Traversal& traversal) {
  for (const Expr* value : values_of(traversal)) add(effects, *value);
  for (const Traversal::Inner& inner : traversal.inners) {
    add_use(effects, inner.reduction);
    effects.forget(inner.result);
  }
  if (traversal.reduction) add_use(effects, *traversal.reduction);
  if (traversal.target) effects.arrays.written.insert(array_of(*traversal.target));
  for (VariableId index : program_.indices) effects.forget(index);
}

/// A call is a barrier, so only its arrays matter: it may use any of main's that a procedure names.
void EffectAnalysis::add_call(Effects& effects, const Call& call) {
  effects.arrays.read.insert(call.arguments.begin(), call.arguments.end());
  if (call.result) effects.arrays.written.insert(*call.result);
  add_tunables(program_, effects);
  const std::set<ArrayId>& shared = shared_arrays();
  effects.arrays.read.insert(shared.begin(), shared.end());
}

const std::set<ArrayId>& EffectAnalysis::shared_arrays() {
  if (shared_arrays_) return *shared_arrays_;
  Effects named;
  for (ProcedureId id : program_.procedures.ids()) {
    if (id == kMain) continue;
    walk(program_.procedures[id].body, [&](const Statement& statement) {
      if (const auto* inner = statement.as<Call>())
        named.arrays.read.insert(inner->arguments.begin(), inner->arguments.end());
      else if (blocks_of(statement).empty())
        named.merge(of(statement));
    });
  }
  shared_arrays_.emplace();
  for (ArrayId array : program_.procedures[kMain].arrays)
    if (named.arrays.has(array)) shared_arrays_->insert(array);
  return *shared_arrays_;
}

Effects EffectAnalysis::of(const Task& task, const Region& region) {
  Effects effects;
  effects.variables.read.insert(region.variable);
  effects.variables.read.insert(task.checks.begin(), task.checks.end());
  if (task.when) effects.variables.read.insert(*task.when);
  for (const Expr* value : values_of(task)) add(effects, *value);
  for (const Expr* read : elements_read(task))
    effects.can_fail |= !always_readable(program_, *read, region);
  match(
      task.work,
      [&](const Store& store) {
        for (const Expr& subscript : store.target.operands) add(effects, subscript);
        if (store.kept) effects.arrays.written.insert(array_of(store.target));
        effects.can_fail |= !is_aligned(program_, store.target, region);
      },
      [&](const Fold& fold) { add_use(effects, fold.reduction); },
      [&](const Group& group) {
        add_use(effects, group.reduction);
        effects.arrays.written.insert(program_.reductions[group.reduction].target);
      },
      [&](const Lines& lines) {
        for (const Lines::Inner& inner : lines.inners) {
          add_use(effects, inner.reduction);
          effects.states.written.erase(inner.reduction);  // It also ends here.
          effects.forget(inner.result);
        }
        add_use(effects, lines.reduction);
        effects.arrays.written.insert(program_.reductions[lines.reduction].target);
      },
      [&](const Append& append) {
        effects.arrays.written.insert(append.array);
        if (!append.replaces) effects.arrays.read.insert(append.array);
        if (append.if_few) effects.variables.written.insert(*append.if_few);
      },
      [&](const Feed& feed) {
        add_product(effects, feed.product);
        effects.vectors.written.insert(feed.product);
      });
  for (VariableId index : program_.indices) effects.forget(index);
  return effects;
}

Effects EffectAnalysis::of(const Statement& statement) {
  Effects effects;
  auto reads = [&](auto... arrays) { (effects.arrays.read.insert(arrays), ...); };
  auto writes = [&](auto... arrays) { (effects.arrays.written.insert(arrays), ...); };
  auto settles = [&](const Region& region) {
    effects.layouts.written.insert(region.axes);
    effects.settles = true;
  };
  auto text = [&](const tree::Text& pieces) {
    for (const tree::TextPiece& piece : pieces)
      if (piece.value) add(effects, *piece.value);
  };
  auto pattern = [&](const auto& step) {
    effects.variables.read.insert(step.region.variable);
    step.pattern.for_each_leaf([&](const Expr& leaf) { add(effects, leaf); });
    for (VariableId index : program_.indices) effects.forget(index);
  };
  auto gives = [&](const Boundary& boundary) {
    for (const auto& [id, combine] : boundary.variables) effects.variables.read.insert(id);
    for (const auto& [id, use] : boundary.arrays) reads(id);
    effects.visible = true;
  };
  match(
      statement.node, [&](const Scalar& s) { effects = of(s.code); },
      [&](const If& s) {
        effects.variables.read.insert(s.condition);
        if (s.asks == If::Asks::if_inside) effects.variables.written.insert(s.condition);
      },
      [&](const Repeat&) { effects.may_not_end = true; }, [](const Scope&) {}, [](const Exit&) {},
      [](const Bands&) {}, [&](const Call& s) { add_call(effects, s); },
      [&](const Return& s) {
        if (s.array) reads(*s.array);
      },
      [&](const Iteration& s) {
        if (s.is_last) effects.variables.read.insert(*s.is_last);
        add_tunables(program_, effects);
      },
      [&](const Declare& s) {
        const Array& array = program_.arrays[s.array];
        effects.variables.read = {array.region.variable};
        if (constant_of(array.border) == std::int64_t(Border::constant))
          effects.variables.read.insert(array.border_value);
        effects.trusts_sizes = true;
        writes(s.array);
      },
      [&](const Release& s) { writes(s.array); },
      [&](const Alias& s) {
        reads(s.from);
        writes(s.to);
      },
      [&](const Swap& s) {
        reads(s.first, s.second);
        writes(s.first, s.second);
      },
      [&](const Settle& s) {
        effects.variables.read = {s.region.variable};
        settles(s.region);
      },
      [&](const Prepare& s) {
        reads(s.matrix);
        effects.settles = true;
      },
      [&](const Sweep& s) {
        for (const Task& task : s.tasks) effects.merge(of(task, s.region));
        if (s.anchor) add(effects, *s.anchor);
        effects.trusts_sizes = !is_over_one_of(program_, s.region, effects.arrays);
        if (const auto listed = listed_in(program_, s.region); listed && effects.can_fail)
          effects.arrays.read.insert(listed->indices.begin(), listed->indices.end());
        for (VariableId index : program_.indices) effects.forget(index);
      },
      [&](const PrivateLoop& s) { effects = effects_of(program_, *this, s); },
      [&](const StartHalo& s) { reads(s.array); },
      [&](const Round& s) {
        for (ReductionId id : s.reductions) {
          add_use(effects, id);
          effects.variables.written.insert(program_.reductions[id].result);
        }
      },
      [&](const Deliver& s) {
        for (ReductionId id : s.reductions) {
          add_use(effects, id);
          reads(program_.reductions[id].target);  // The sweep may have filled it already.
          writes(program_.reductions[id].target);
        }
      },
      [&](const Fourier& s) {
        reads(s.source);
        writes(s.target);
        effects.trusts_sizes = true;
      },
      [&](const Sort& s) {
        reads(s.source);
        writes(s.target);
        effects.trusts_sizes = true;
      },
      [&](const Renumber& s) {
        reads(s.elements, s.nodes);
        const bool begins = s.kind == Renumber::Kind::begin;
        if (begins) effects.arrays.written = {s.elements, s.nodes};
        for (const Renumber::Along& along : s.arrays) {
          reads(along.array);
          if (!begins) writes(along.array);
        }
      },
      [&](const Scatter& s) {
        reads(s.values, s.positions);
        writes(s.target);
      },
      [&](const TestPattern& s) {
        pattern(s);
        effects.variables.written.insert(s.result);
      },
      [&](const TestRoom& s) {
        reads(s.array);
        effects.variables.read.insert(s.stores);
        effects.variables.written.insert(s.result);
      },
      [&](const ListPattern& s) {
        pattern(s);
        effects.variables.written.insert(s.entries);
        for (ArrayId array : s.indices) {
          writes(array);
          settles(program_.arrays[array].region);
        }
        if (s.values) writes(*s.values);
      },
      [&](const Traversal& s) {
        pattern(s);
        add_traversal(effects, s);
      },
      [&](const MultiplyMatrices& s) {
        reads(s.left, s.right, s.wanted.value_or(s.left));
        writes(s.result);
      },
      [&](const Assemble& s) {
        reads(s.rows);
        writes(s.target);
      },
      [&](const Clear& s) {
        if (s.only_if_unwritten) reads(s.array);
        writes(s.array);
      },
      [&](const Multiply& s) {
        add_product(effects, s.product);
        effects.vectors.read.insert(s.product);
        writes(program_.products[s.product].result);
        if (const auto& fusion = program_.products[s.product].info.fusion)
          writes(program_.products[fusion->back].result);
      },
      [&](const Members& s) {
        const Boundary& boundary = *program_.bodies[s.body].boundary;
        gives(boundary);
        effects.variables.read.insert(s.range);
        if (s.tiles) effects.variables.read.insert(*s.tiles);
        effects.variables.written.insert(s.done);
        add_tunables(program_, effects);
        for (const auto& [id, combine] : boundary.variables)
          if (combine != Combine::none) effects.variables.written.insert(id);
        for (const auto& [id, use] : boundary.arrays)
          if (use.changes()) writes(id);
        effects.reads_files = true;
      },
      [&](const Contribute&) { gives(*program_.boundary); },
      [&](const Print& s) {
        text(s.text);
        effects.visible = true;
      },
      [&](const Fail& s) {
        text(s.text);
        effects.visible = effects.asserts = true;
      },
      [&](const Measure& s) {
        text(s.file.path);
        effects.reads_files = true;
        effects.variables.written.insert(s.result);
      },
      [&](const Ask& s) {
        text(s.text);
        effects.reads_files = true;
        effects.variables.written.insert(s.result);
      },
      [&](const Read& s) {
        text(s.file.start);
        text(s.file.path);
        writes(s.array);
        effects.reads_files = true;
        effects.settles = program_.arrays[s.array].info.is_operator;
      },
      [&](const Write& s) {
        text(s.file.path);
        reads(s.array);
        effects.visible = true;
      });

  // One that fails in a kernel is reported only later, so it protects nothing by coming first.
  effects.asserts &= statement.as<Scalar>() || statement.as<Fail>() || statement.as<Print>();
  for (const Region& region : regions_laid_out(program_, statement, effects.arrays))
    effects.layouts.read.insert(region.axes);
  for (const Block* block : blocks_of(statement))
    for (const Statement& inner : *block) effects.merge(of(inner));
  effects.barrier = is_barrier(statement);
  return effects;
}

}  // namespace tessel::ir
