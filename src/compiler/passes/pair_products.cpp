// Makes two neighbouring products with one matrix a single product with two lanes.
#include <algorithm>
#include <map>

#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

/// Both of a pair are computed with the first one's term.
bool is_entry_times_element(const Product& product) {
  const Expr& term = product.inputs[0];
  if (term.op != Op::multiply || !is_variable(term.operands[1], product.element)) return false;
  const Expr& entry = term.operands[0];
  return is_variable(entry.op == Op::convert ? entry.operands[0] : entry, product.entry);
}

Feed* feed_of(Statement& statement) {
  auto* sweep = statement.as<Sweep>();
  return sweep ? std::get_if<Feed>(&sweep->tasks[0].work) : nullptr;
}

/// The plain products of f64s that are fed in one place, and are no part of a fused normal product.
/// A pair of those takes its terms in the same order as each would alone.
std::set<ProductId> candidates(const Program& program) {
  std::map<ProductId, int> feeds;
  for_each_statement(program, [&](const Statement& statement) {
    if (const auto* multiply = statement.as<Multiply>()) ++feeds[multiply->product];
  });
  std::set<ProductId> found;
  for (const auto& [id, count] : feeds) {
    const plan::Product& info = program.products[id].info;
    if (count == 1 && info.inspected == Type::real() && info.lanes == 1 && !info.fusion &&
        is_entry_times_element(program.products[id]))
      found.insert(id);
  }
  for (const Product& product : program.products)
    if (product.info.fusion) found.erase(product.info.fusion->back);
  return found;
}

/// A plain sum uses no parameter, so those need not agree.
bool are_alike(const Program& program, const plan::Product& one, const plan::Product& other) {
  return one.matrix == other.matrix && one.transposed == other.transposed &&
         program.reductions[one.reduction].declaration ==
             program.reductions[other.reduction].declaration;
}

/// Whoever reads either result reads its lane of the first.
void share_result(Program& program, Product& first, const Product& second) {
  first.info.lanes = 2;
  const Type pair = program.arrays[first.result].info.element = Type::small(Type::real(), 2);
  const auto read_lane = [&](Expr& part) {
    if (part.op != Op::element ||
        (array_of(part) != first.result && array_of(part) != second.result))
      return;
    const Expr lane = integer(array_of(part) == second.result);
    part.id = first.result.value;
    part.type = pair;
    part = apply(Op::small_element, Type::real(), {part, lane});
  };
  for_each_block(program, [&](Block& block) {
    for (Statement& statement : block)
      if (auto* sweep = statement.as<Sweep>())
        for (Expr* value : values_of(sweep->tasks[0])) rewrite(*value, read_lane);
  });
}

/// The next statement that feeds a product, if it could come just as well before those in between.
Block::iterator next_feed(const Program& program, Block& block, Block::iterator first) {
  EffectAnalysis analysis(program);
  Effects between;
  auto next = first + 1;
  for (; next != block.end() && !feed_of(*next); ++next) {
    if (next->as<Round>() || !blocks_of(*next).empty()) return block.end();
    between.merge(analysis.of(*next));
  }
  const bool can_move = next != block.end() && next + 1 != block.end() && next[1].as<Multiply>() &&
                        !conflict(between, analysis.of(next[0])) &&
                        !conflict(between, analysis.of(next[1]));
  return can_move ? next : block.end();
}

}  // namespace

void pair_products(Program& program) {
  const std::set<ProductId> unpaired = candidates(program);
  for_each_block(program, [&](Block& block) {
    for (auto statement = block.begin(); statement != block.end(); ++statement) {
      Feed* const first = feed_of(*statement);
      const auto next = first && unpaired.contains(first->product)
                            ? next_feed(program, block, statement)
                            : block.end();
      if (next == block.end()) continue;
      const Feed& second = *feed_of(*next);
      Product &kept = program.products[first->product], &dropped = program.products[second.product];
      if (!unpaired.contains(second.product) || !are_alike(program, kept.info, dropped.info))
        continue;
      first->value =
          apply(Op::make_small, Type::small(Type::real(), 2), {first->value, second.value});
      statement->as<Sweep>()->tasks[0].absorbed.push_back(next->span);
      block.erase(next, next + 2);
      share_result(program, kept, dropped);
    }
  });
}

}  // namespace tessel::passes
