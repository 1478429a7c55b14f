#include "compiler/ir/walk.h"

#include <algorithm>

#include "base/overloaded.h"
#include "compiler/ir/expressions.h"

namespace tessel::ir {
namespace {

void visit_blocks(Block& block, const std::function<void(Block&)>& visit) {
  for (Statement& statement : block)
    for (Block* inner : blocks_of(statement)) visit_blocks(*inner, visit);
  visit(block);
}

}  // namespace

std::vector<Block*> blocks_of(Statement& statement) {
  if (auto* branch = statement.as<If>()) return {&branch->then, &branch->otherwise};
  if (auto* loop = statement.as<Repeat>()) return {&loop->body};
  if (auto* scope = statement.as<Scope>()) return {&scope->body};
  if (auto* bands = statement.as<Bands>()) return {&bands->body};
  return {};
}

std::vector<const Block*> blocks_of(const Statement& statement) {
  const auto blocks = blocks_of(const_cast<Statement&>(statement));
  return {blocks.begin(), blocks.end()};
}

void for_each_block(Program& program, const std::function<void(Block&)>& visit) {
  for (Procedure& procedure : program.procedures) visit_blocks(procedure.body, visit);
}

void walk(const Block& block, const std::function<void(const Statement&)>& visit) {
  for (const Statement& statement : block) {
    visit(statement);
    for (const Block* inner : blocks_of(statement)) walk(*inner, visit);
  }
}

void for_each_statement(const Program& program,
                        const std::function<void(const Statement&)>& visit) {
  for (const Procedure& procedure : program.procedures) walk(procedure.body, visit);
}

std::vector<Iteration*> offers_in(Statement& statement) {
  std::vector<Iteration*> offers;
  if (auto* loop = statement.as<Repeat>(); loop && loop->offer) offers.push_back(&*loop->offer);
  for (Block* block : blocks_of(statement))
    for (Statement& inner : *block) std::ranges::copy(offers_in(inner), std::back_inserter(offers));
  return offers;
}

std::vector<Expr*> values_of(Task& task) {
  std::vector<Expr*> values;
  if (task.mask) values.push_back(&*task.mask);
  auto add_all = [&](std::vector<Expr>& inputs) {
    for (Expr& input : inputs) values.push_back(&input);
  };
  match(
      task.work, [&](Store& store) { values.push_back(&store.value); },
      [&](Append& append) {
        if (append.position) values.push_back(&*append.position);
        values.push_back(&append.value);
      },
      [&](Feed& feed) { values.push_back(&feed.value); }, [&](Fold& fold) { add_all(fold.inputs); },
      [&](Group& group) {
        add_all(group.inputs);
        if (group.key) values.push_back(&*group.key);
      },
      [&](Lines& lines) {
        for (Lines::Inner& inner : lines.inners) add_all(inner.inputs);
        add_all(lines.inputs);
      });
  return values;
}

std::vector<const Expr*> values_of(const Task& task) {
  const auto values = values_of(const_cast<Task&>(task));
  return {values.begin(), values.end()};
}

std::vector<const Expr*> values_of(const Traversal& traversal) {
  std::vector<const Expr*> values;
  auto add = [&](const auto& reduction) {
    if (reduction.mask) values.push_back(&*reduction.mask);
    for (const Expr& input : reduction.inputs) values.push_back(&input);
  };
  std::ranges::for_each(traversal.inners, add);
  add(traversal);
  return values;
}

std::optional<plan::Listed> listed_in(const Program& program, const Region& region) {
  for (int d = 0; d < region.rank(); ++d)
    if (const auto list = program.lists.find(region.axes[d].number); list != program.lists.end())
      return plan::Listed{d, list->second};
  return std::nullopt;
}

std::vector<const Expr*> elements_read(const Task& task) {
  std::vector<const Expr*> elements;
  for (const Expr* value : values_of(task))
    walk(*value, [&](const Expr& part) {
      if (part.op == Op::element) elements.push_back(&part);
    });
  return elements;
}

std::vector<std::span<const Task>> stages_of(const Sweep& sweep) {
  std::vector<std::span<const Task>> stages;
  for (auto first = sweep.tasks.begin(), end = first; first != sweep.tasks.end(); first = end) {
    while (end != sweep.tasks.end() && end->stage == first->stage) ++end;
    stages.emplace_back(first, end);
  }
  return stages;
}

const Expr* target_of(const Task& task) {
  const auto* store = std::get_if<Store>(&task.work);
  return store ? &store->target : nullptr;
}

bool is_sure_round(const Program& program, const Statement& statement) {
  const auto* round = statement.as<Round>();
  const auto* deliver = statement.as<Deliver>();
  return (round || deliver) &&
         std::ranges::any_of(round ? round->reductions : deliver->reductions, [&](ReductionId id) {
           return !program.reductions[id].is_conditional;
         });
}

bool runs_alone(const Task& task) {
  return std::holds_alternative<Lines>(task.work) || std::holds_alternative<Append>(task.work);
}

bool same_placement(const Program& program, const Sweep& left, const Sweep& right) {
  if (left.region.axes != right.region.axes || left.sharing != right.sharing ||
      left.ordered != right.ordered)
    return false;
  if (!left.anchor || !right.anchor) return !left.anchor && !right.anchor;
  auto axes = [&](const Expr& anchor) { return program.arrays[array_of(anchor)].region.axes; };
  return axes(*left.anchor) == axes(*right.anchor) &&
         same(left.anchor->operands, right.anchor->operands);
}

}  // namespace tessel::ir
