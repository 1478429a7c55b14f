// `each`. Its body becomes a program of its own. That is lowered by a copy of the builder, so it
// keeps the outer ids of variables and arrays, and all that is known of their values and regions.
#include "base/errors.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/guards.h"
#include "compiler/lower/statements.h"

namespace tessel::lower {
namespace {

/// Leaves no code, and nothing in the frame. Returns the variables that were there.
std::set<VariableId> start_afresh(Program& program) {
  std::set<VariableId> variables;
  for (const Procedure& procedure : program.procedures)
    variables.insert(procedure.variables.begin(), procedure.variables.end());
  program.procedures.items = {{.name = "main"}};
  program.reductions = {};
  program.products = {};
  program.parameters.clear();
  program.lists.clear();
  program.bodies.clear();
  for (Array& array : program.arrays) array.product.reset();
  return variables;
}

/// With the variables that describe its arrays, which a pass may come to read.
Effects effects_of_all(const Program& program) {
  EffectAnalysis analysis(program);
  Effects all;
  for (const Procedure& procedure : program.procedures)
    for (const Statement& statement : procedure.body) all.merge(analysis.of(statement));
  for (const ArrayId id : program.arrays.ids()) {
    const Array& array = program.arrays[id];
    if (!all.arrays.has(id)) continue;
    all.merge(analysis.of(array.border));
    all.variables.read.insert(array.region.variable);
    if (constant_of(array.border).value_or(int(Border::constant)) == int(Border::constant))
      all.variables.read.insert(array.border_value);
  }
  return all;
}

bool changes(const Boundary& members, const Named& named) {
  if (named.variable) {
    const auto found = members.variables.find(*named.variable);
    return found != members.variables.end() && found->second != Combine::none;
  }
  const auto found = members.arrays.find(named.components.front().array);
  return found != members.arrays.end() && found->second.changes();
}

}  // namespace

Boundary StatementLowering::boundary_of(const tree::Members& members) {
  Boundary boundary;
  for (const auto& [id, combine] : members.totals)
    boundary.variables[VariableId(rename(builder_.read(id)).id)] = combine;
  for (const auto& [id, use] : members.arrays) {
    // An array that has two names is only read.
    MemberUse& known = boundary.arrays.try_emplace(array(id), use).first->second;
    if (known != use) known = {};
  }
  return boundary;
}

Program StatementLowering::lower_body(const tree::Loop& loop) {
  Boundary boundary = boundary_of(*loop.members);
  const auto outer = std::tuple(builder_, *current_, sources_, exited_, counted_loop_, changing_,
                                outer_variables_);
  outer_variables_.merge(start_afresh(builder_.program));
  builder_.procedure = kMain;
  ++builder_.loop_depth;
  builder_.changing = arrays_from(changing_ = facts_.arrays_stored_by({loop}));
  // Moved, not copied: the procedures around this loop point into it.
  auto outer_linkages = std::exchange(linkages_, {});
  auto outer_followers = std::exchange(followers_, {});
  counted_loop_ = CountedLoop::iterate;

  boundary.index = builder_.new_given(source_.variables[loop.counter->variable].name);
  const Label end = builder_.new_label();
  current_->loops = {{end, end}};
  Block block = builder_.collect([&] {
    in_own_scope([&] {
      bind(loop.counter->variable, builder_.read(boundary.index));
      scope(end, [&] { lower(loop.body); });
    });
  });
  finish(std::move(block));

  Program body = std::move(builder_.program);
  const Effects effects = effects_of_all(body);
  for (const VariableId id : outer_variables_) {
    TESSEL_CHECK(boundary.variables.contains(id) || !effects.variables.written.contains(id),
                 "a member sets an outer variable");
    if (effects.variables.has(id)) boundary.variables.try_emplace(id, Combine::none);
  }
  std::erase_if(boundary.arrays, [&](const auto& one) { return !effects.arrays.has(one.first); });
  Procedure& main = body.procedures[kMain];
  for (const auto& [id, combine] : boundary.variables) main.variables.push_back(id);
  for (const auto& [id, use] : boundary.arrays) main.arrays.push_back(id);
  main.body.push_back({Contribute{}, builder_.span});
  main.body.push_back({Return{}, builder_.span});
  body.boundary = std::move(boundary);
  mark_guards(body);

  std::tie(builder_, *current_, sources_, exited_, counted_loop_, changing_, outer_variables_) =
      outer;
  linkages_ = std::move(outer_linkages);
  followers_ = std::move(outer_followers);
  return body;
}

void StatementLowering::lower_each(const tree::Loop& loop) {
  const VariableId range = builder_.hold(value(loop.counter->range));
  std::optional<VariableId> tiles;
  if (loop.members->tiles) tiles = builder_.hold(value(*loop.members->tiles));
  Program body = lower_body(loop);
  Program& program = builder_.program;
  for (const auto& [id, use] : body.boundary->arrays)
    program.arrays[id].info.is_queried |= builder_.may_be_sparse.contains(id);
  const Members members{std::uint32_t(program.bodies.size()), range,
                        builder_.new_variable("", Type::boolean()), builder_.loop_depth > 0, tiles};
  const ScopeId names = current_scope();
  for (Named& named : program.scopes[names]) named.is_changing |= changes(*body.boundary, named);
  program.bodies.push_back(std::move(body));

  const Label after = builder_.new_label();
  const auto trip = [&] {
    builder_.emit(members);
    exit_unless(apply(Op::logical_not, Type::boolean(), {builder_.read(members.done)}), after);
    builder_.emit(Iteration{.marks = Iteration::Marks::counted_trip, .scope = names});
  };
  scope(after, [&] { builder_.emit(Repeat{builder_.collect(trip)}); });
  refresh_followers();
}

}  // namespace tessel::lower
