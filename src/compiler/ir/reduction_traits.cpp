#include "compiler/ir/reduction_traits.h"

#include <algorithm>
#include <set>

#include "compiler/ir/expressions.h"

namespace tessel::ir {
namespace {

template <class Node>
const Node* only(const tree::Block& block) {
  return block.size() == 1 ? std::get_if<Node>(&block[0].node) : nullptr;
}

bool is_first_field(const Expr& expr, VariableId record) {
  return expr.op == Op::field && expr.id == 0 && is_variable(expr.operands[0], record);
}

bool is_zero(const Expr& expr) {
  if (expr.op == Op::convert) return is_zero(expr.operands[0]);
  return expr.op == Op::literal && expr.value == Bytes(expr.value.size());
}

/// Looks through a conversion that changes a number's precision and not its kind.
const Expr& at_any_precision(const Expr& expr) {
  if (expr.op != Op::convert) return expr;
  const Type &to = expr.type, &from = expr.operands[0].type;
  const bool same_kind = (to.is_integer() && from.is_integer()) ||
                         (to.is_float() && from.is_float()) ||
                         (to.is_complex() && from.is_complex());
  return same_kind ? expr.operands[0] : expr;
}

/// Whether the block is `total = total + term`, in either order.
bool adds(const tree::Block& block, VariableId state,
          const std::function<bool(const Expr&)>& is_term) {
  const auto* assign = only<tree::Assign>(block);
  if (!assign || !is_first_field(assign->target, state) || assign->value.op != Op::add)
    return false;
  const auto& sides = assign->value.operands;
  return (is_first_field(sides[0], state) && is_term(sides[1])) ||
         (is_first_field(sides[1], state) && is_term(sides[0]));
}

bool ignores_order(const Expr& on_integers) {
  return on_integers.op == Op::add || on_integers.op == Op::multiply ||
         has(on_integers.builtin, tree::kIgnoresOrder);
}

/// How many scalars a value has. A long small array counts as too many, since it fills a vector by
/// itself and gains nothing from lanes.
int count_scalars(const Type& type) {
  constexpr int kTooMany = 1000, kLongestSmall = 7;
  if (type.is_number() || type.kind == Type::Kind::boolean) return 1;
  if (type.kind == Type::Kind::small && type.length <= kLongestSmall)
    return std::min<int>(kTooMany, type.length * count_scalars(type.fields[0]));
  if (type.kind != Type::Kind::tuple) return kTooMany;
  int count = 0;
  for (const Type& field : type.fields) count = std::min(kTooMany, count + count_scalars(field));
  return count;
}

bool has_small_array(const Type& type) {
  return type.kind == Type::Kind::small || std::ranges::any_of(type.fields, has_small_array);
}

/// Whether unrolling the block's loops, and those of what it calls, makes every subscript a number.
bool has_fixed_subscripts(const tree::Program& source, const tree::Block& block, int depth = 0) {
  constexpr int kDeepest = 8;
  std::set<VariableId> counters;
  const auto varies = [&](const Expr& expr) {
    return contains(expr, [&](const Expr& part) {
      return part.op == Op::variable && !counters.contains(VariableId(part.id));
    });
  };
  const auto spoils = [&](const Expr& part) {
    if (part.op == Op::small_element) return varies(part.operands[1]);
    return part.op == Op::call &&
           (depth == kDeepest ||
            !has_fixed_subscripts(source, source.functions[tree::FunctionId(part.id)].body,
                                  depth + 1));
  };
  bool is_fixed = true;
  for_each_statement(block, [&](const tree::Stmt& stmt) {
    const auto* loop = std::get_if<tree::Loop>(&stmt.node);
    if (loop && loop->counter && !varies(loop->counter->range))
      counters.insert(loop->counter->variable);
    is_fixed &= !std::holds_alternative<tree::Break>(stmt.node);
    for_each_expression(stmt,
                        [&](const Expr& expr) { is_fixed = is_fixed && !contains(expr, spoils); });
  });
  return is_fixed;
}

/// Also those of the functions that it calls, and those that they call.
int count_nodes(const tree::Program& source, const tree::Block& block, int depth = 0) {
  constexpr int kDeepest = 2, kVeryMany = 1000;
  int nodes = 0;
  walk(block, [&](const Expr& part) {
    if (part.op != Op::call)
      ++nodes;
    else if (depth == kDeepest)
      nodes += kVeryMany;
    else
      nodes += count_nodes(source, source.functions[tree::FunctionId(part.id)].body, depth + 1);
    nodes = std::min(nodes, kVeryMany);
  });
  return nodes;
}

bool is_all_ints(const Type& type) {
  return type.is_composite() ? std::ranges::all_of(type.fields, is_all_ints)
                             : type == Type::integer();
}

bool is_zero_or_one(const Expr& step) {
  if (step.op == Op::select)
    return is_zero_or_one(step.operands[1]) && is_zero_or_one(step.operands[2]);
  if (step.op == Op::convert) return step.operands[0].type == Type::boolean();
  return constant_of(step) == 0 || constant_of(step) == 1;
}

}  // namespace

bool is_sum(const tree::Reduction& reduction) {
  if (!reduction.commutative || reduction.inputs.size() != 1 || reduction.sees_index) return false;
  const VariableId state = reduction.state;
  const auto* start = only<tree::Assign>(reduction.identity);
  const auto* result = only<tree::Return>(reduction.finalize);
  return (reduction.identity.empty() || (start && is_zero(start->value))) && result &&
         result->value && is_first_field(at_any_precision(*result->value), state) &&
         adds(reduction.accumulate, state,
              [&](const Expr& term) {
                const Expr& input = at_any_precision(term);
                return is_variable(input, reduction.inputs[0]) &&
                       size_of(term.type) >=
                           std::max(size_of(input.type), size_of(reduction.result));
              }) &&
         adds(reduction.combine, state,
              [&](const Expr& term) { return is_first_field(term, reduction.right); });
}

const Type& total_type(const tree::Program& source, const tree::Reduction& sum) {
  return source.variables[sum.state].type.fields[0];
}

bool is_exact(const tree::Program& source, const tree::Reduction& reduction) {
  std::set<std::uint32_t> joined;
  return std::ranges::all_of(
             reduction.combine,
             [&](const tree::Stmt& stmt) {
               const auto* assign = std::get_if<tree::Assign>(&stmt.node);
               if (!assign || !assign->target.type.is_integer() || !ignores_order(assign->value))
                 return false;
               const auto is_field = [&](const Expr& expr, VariableId state) {
                 return expr.op == Op::field && expr.id == assign->target.id &&
                        is_variable(expr.operands[0], state);
               };
               const auto& sides = assign->value.operands;
               return is_field(assign->target, reduction.state) &&
                      is_field(sides[0], reduction.state) && is_field(sides[1], reduction.right) &&
                      joined.insert(assign->target.id).second;
             }) &&
         joined.size() == source.variables[reduction.state].type.fields.size();
}

bool gives_its_state(const tree::Program& source, const tree::Reduction& reduction) {
  const auto* result = only<tree::Return>(reduction.finalize);
  if (!result || !result->value) return false;
  return is_variable(*result->value, reduction.state) ||
         (is_first_field(*result->value, reduction.state) &&
          source.variables[reduction.state].type.fields.size() == 1);
}

bool has_flat_state(const tree::Program& source, const tree::Reduction& reduction) {
  constexpr int kMostScalars = 16;
  const Type& state = source.variables[reduction.state].type;
  return count_scalars(state) <= kMostScalars &&
         (!has_small_array(state) || has_fixed_subscripts(source, reduction.accumulate));
}

bool updates_densely(const tree::Program& source, const tree::Reduction& reduction) {
  return !sifting_test(reduction) && has_fixed_subscripts(source, reduction.accumulate);
}

const tree::Assign* counting_statement(const tree::Reduction& reduction) {
  for (const tree::Stmt& stmt : reduction.accumulate) {
    const auto* count = std::get_if<tree::Assign>(&stmt.node);
    if (!count || count->target.op != Op::field ||
        !is_variable(count->target.operands[0], reduction.state) || count->value.op != Op::add ||
        !same(count->value.operands[0], count->target) || !real_constant(count->value.operands[1]))
      continue;
    bool is_spoilt = false;
    for_each_statement(reduction.accumulate, [&](const tree::Stmt& other) {
      const auto* assign = std::get_if<tree::Assign>(&other.node);
      is_spoilt |=
          std::holds_alternative<tree::Return>(other.node) ||
          std::holds_alternative<tree::Fail>(other.node) ||
          std::holds_alternative<tree::Loop>(other.node) ||
          (assign && assign != count &&
           (is_variable(assign->target, reduction.state) || same(assign->target, count->target)));
    });
    if (!is_spoilt) return count;
  }
  return nullptr;
}

std::optional<std::size_t> mask_of(const tree::Reduction& reduction) {
  const auto* test =
      reduction.accumulate.empty() ? nullptr : std::get_if<tree::If>(&reduction.accumulate[0].node);
  if (!test || test->condition.op != Op::logical_not || !only<tree::Return>(test->then))
    return std::nullopt;
  for (std::size_t i = 0; i < reduction.inputs.size(); ++i)
    if (is_variable(test->condition.operands[0], reduction.inputs[i])) return i;
  return std::nullopt;
}

bool only_counts(const tree::Program& source, const tree::Reduction& reduction) {
  int uses = 0, counts = 0;
  bool has_loop = false;
  walk(reduction.accumulate, [&](const Expr& part) { uses += is_variable(part, reduction.state); });
  for_each_statement(reduction.accumulate, [&](const tree::Stmt& stmt) {
    const auto* count = std::get_if<tree::Assign>(&stmt.node);
    if (count && root_of(count->target) == reduction.state && count->value.op == Op::add &&
        same(count->value.operands[0], count->target) && is_zero_or_one(count->value.operands[1]))
      ++counts;
    has_loop |= std::holds_alternative<tree::Loop>(stmt.node);
  });
  const Type& state = source.variables[reduction.state].type;
  return uses == 2 * counts && counts <= kernel::Taker::kMostCountsPerElement && !has_loop &&
         size_of(state) > 0 && is_all_ints(state);
}

int lanes_for_line(const tree::Program& source, const tree::Reduction& reduction) {
  const int scalars = count_scalars(source.variables[reduction.state].type);
  return kernel::kLanes * (scalars <= 2 ? 4 : scalars <= 6 ? 2 : 1);
}

int lanes_for_whole(const tree::Program& source, const tree::Reduction& reduction) {
  constexpr int kLongStep = 40;
  if (count_nodes(source, reduction.accumulate) < kLongStep ||
      lanes_for_line(source, reduction) == kernel::kLanes)
    return kernel::kLanes;
  return (counting_statement(reduction) ? 3 : 2) * kernel::kLanes;
}

int shortest_line_for_lanes(const tree::Program& source, const tree::Reduction& reduction) {
  constexpr int kLeast = 48, kMost = 512;
  if (!has_flat_state(source, reduction)) return kLeast;
  // Lanes that must keep their order combine one by one, and others in vectors.
  return reduction.commutative ? std::clamp(count_nodes(source, reduction.combine), kLeast, kMost)
                               : kMost;
}

const tree::If* sifting_test(const tree::Block& body) {
  auto declares = [](const tree::Stmt& s) { return std::holds_alternative<tree::Declare>(s.node); };
  if (body.empty() || !std::all_of(body.begin(), body.end() - 1, declares)) return nullptr;
  const auto* test = std::get_if<tree::If>(&body.back().node);
  return test && test->otherwise.empty() ? test : nullptr;
}

bool runs_in_lanes(const Program& program, ReductionId id) {
  const Reduction& use = program.reductions[id];
  const tree::Reduction& reduction = program.source.reductions[use.declaration];
  // An element that must beat the state seldom does, and skipping it does not wait for the last
  // one.
  const tree::If* test = sifting_test(reduction);
  return use.form == Reduction::Form::whole && reduction.commutative &&
         has_flat_state(program.source, reduction) &&
         !(test && uses(test->condition, {&reduction.state, 1}));
}

bool is_sifted(const Program& program, ReductionId id) {
  constexpr std::size_t kMostStateBytes = 2048;  // It is copied for each block.
  const Reduction& use = program.reductions[id];
  const tree::Reduction& reduction = program.source.reductions[use.declaration];
  const std::size_t bytes = size_of(program.source.variables[reduction.state].type);
  return use.form == Reduction::Form::whole && sifting_test(reduction) && bytes > 0 &&
         bytes <= kMostStateBytes && !runs_in_lanes(program, id);
}

}  // namespace tessel::ir
