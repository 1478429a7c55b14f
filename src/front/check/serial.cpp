#include "front/check/serial.h"

#include <algorithm>

#include "front/check/domains.h"
#include "front/check/effects.h"
#include "front/check/facts.h"
#include "front/check/per_element.h"
#include "front/check/reductions.h"
#include "front/tree/walk.h"

namespace tessel::check {
namespace {

constexpr std::int64_t kMostIndices = 1024;

bool has_few_indices(const Context& context, const Domain& domain) {
  std::int64_t count = 1;
  for (VariableId index : domain.indices) {
    const auto bounds = context.variables[index].bounds;
    if (!bounds || (count *= bounds->most - bounds->least + 1) > kMostIndices) return false;
  }
  return true;
}

bool returns(const tree::Block& block) {
  bool found = false;
  for_each_statement(block, [&](const tree::Stmt& statement) {
    found |= std::holds_alternative<tree::Return>(statement.node);
  });
  return found;
}

/// Leaving `accumulate` is going on to the next element, except from inside a loop of its own.
void continue_instead_of_return(tree::Block& block) {
  for (tree::Stmt& statement : block) {
    if (std::holds_alternative<tree::Return>(statement.node)) statement.node = tree::Continue{};
    if (auto* branch = std::get_if<tree::If>(&statement.node)) {
      continue_instead_of_return(branch->then);
      continue_instead_of_return(branch->otherwise);
    }
  }
}

}  // namespace

bool is_serial(const Context& context, const Domain& domain, const CallBinding& binding) {
  const Routine::Kind kind = context.routine.kind;
  const bool reads_tables = kind == Routine::Kind::per_element && domain.names_indices;
  if (kind == Routine::Kind::main ||
      !(reads_tables || kind == Routine::Kind::step || has_few_indices(context, domain)))
    return false;
  std::vector<Expr> all = values_of(binding);
  all.push_back(domain.region->box);
  all.insert(all.end(), domain.mask.begin(), domain.mask.end());
  auto needs_all = [&](const Expr& expr) {
    return reads_tables ? expr.op == Op::reduce : is_distributed(expr);
  };
  return std::ranges::none_of(all, [&](const Expr& expr) { return find_expr(expr, needs_all); });
}

std::optional<Expr> fold_serially(Context& context, ReductionName reduction, const Domain& domain,
                                  const CallBinding& binding, Span span) {
  tree::Reduction steps = check_steps(context, reduction, binding, span);
  continue_instead_of_return(steps.accumulate);
  if (returns(steps.identity) || returns(steps.accumulate)) return std::nullopt;
  Closure closure{context};
  for (VariableId index : domain.indices)
    closure.renamed[index] = new_variable(context, {"", span}, Type::integer(), Origin::counter);
  std::vector<Expr> values = values_of(binding);
  if (steps.sees_index) values.push_back(index_seen(context, domain));

  tree::Block trip;
  auto value = values.begin();
  for (VariableId parameter : steps.parameters) closure.pass(parameter, *value++);
  for (VariableId input : steps.inputs)
    trip.push_back({tree::Declare{input, closure.adopt(*value++)}, span});
  std::ranges::move(steps.accumulate, std::back_inserter(trip));
  for (const Expr& mask : domain.mask)
    trip = {{tree::If{closure.adopt(mask), std::move(trip)}, span}};
  for (int d = domain.region->rank(); d-- > 0;) {
    tree::Loop::Counter counter{closure.renamed[domain.indices[d]],
                                closure.adopt(axis(domain.region->box, d))};
    trip = {{tree::Loop{.counter = std::move(counter), .body = std::move(trip)}, span}};
  }
  tree::Block body = {{tree::Declare{steps.state}, span}};
  for (tree::Block* part : {&steps.identity, &trip, &steps.finalize})
    std::ranges::move(*part, std::back_inserter(body));
  return closure.call(steps.name, steps.result, std::move(body), span);
}

}  // namespace tessel::check
