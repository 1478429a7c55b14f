// Marks each product whose result is fed to its transpose, as in A'(w * A x) or A'(b - A x).
#include <algorithm>
#include <map>
#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

const Feed* feed_of(const Statement& statement) {
  const auto* sweep = statement.as<Sweep>();
  return sweep ? std::get_if<Feed>(&sweep->tasks[0].work) : nullptr;
}

/// Follows the statements after a product is fed, to see whether its transpose is fed a function of
/// its result and of what was known by then.
class Follower {
 public:
  Follower(Program& program, Product& forward)
      : program_(program), forward_(forward), analysis_(program) {}

  /// Returns whether to go on to the next.
  bool follow(const Statement& statement) {
    const auto* sweep = statement.as<Sweep>();
    const Feed* back = feed_of(statement);
    if (back && is_transpose(program_.products[back->product].info) && mark(*back, sweep->region))
      return false;
    std::optional<std::pair<ArrayId, Expr>> stored;
    if (const auto* store = sweep ? std::get_if<Store>(&sweep->tasks[0].work) : nullptr)
      if (const auto value = as_known(store->value, sweep->region);
          value && !sweep->tasks[0].mask && is_aligned(program_, store->target, sweep->region))
        stored = {array_of(store->target), *value};
    const Effects effects = analysis_.of(statement);
    for (ArrayId array : effects.arrays.written) formulas_.erase(array);
    if (stored) formulas_.insert(std::move(*stored));
    since_.merge(effects);
    return !since_.barrier && !since_.arrays.written.contains(forward_.info.matrix);
  }

 private:
  bool is_transpose(const plan::Product& info) const {
    return info.transposed && info.matrix == forward_.info.matrix && info.lanes == 1 &&
           !info.scales;
  }

  /// The value in terms of the result, and of arrays and variables that have not changed since.
  std::optional<Expr> as_known(Expr value, const Region& rows) {
    if (rows.axes != program_.arrays[forward_.result].region.axes) return std::nullopt;
    bool is_known = true;
    const auto replace = [&](const auto& self, Expr& part) -> void {
      if (part.op == Op::variable) is_known &= !uses(part, program_.indices);
      if (part.op != Op::element)
        return (void)std::ranges::for_each(part.operands, [&](Expr& e) { self(self, e); });
      const ArrayId array = array_of(part);
      is_known &= is_aligned(program_, part, rows);
      if (formulas_.contains(array))
        part = formulas_.at(array);
      else if (array != forward_.result)
        is_known &= !since_.arrays.written.contains(array) && !program_.arrays[array].product;
    };
    is_known = has_not_changed(analysis_.of(value));
    replace(replace, value);
    return is_known ? std::optional(value) : std::nullopt;
  }

  bool has_not_changed(const Effects& reads) const {
    return !reads.needs_guard() &&
           std::ranges::none_of(reads.variables.read, [&](VariableId variable) {
             return since_.variables.written.contains(variable);
           });
  }

  bool mark(const Feed& back, const Region& rows) {
    const auto fed = as_known(back.value, rows);
    const Product& transposed = program_.products[back.product];
    Effects until_fed = since_;
    until_fed.merge(analysis_.of(back.value));
    if (!fed || !has_not_changed(analysis_.of(transposed, false)) ||
        until_fed.arrays.read.contains(transposed.result))
      return false;
    std::set<ArrayId> operands;
    walk(*fed, [&](const Expr& part) {
      if (part.op == Op::element) operands.insert(array_of(part));
    });
    if (operands.erase(forward_.result) == 0) return false;
    forward_.info.fusion = {back.product, {operands.begin(), operands.end()}};
    forward_.fed_back = fed;
    return true;
  }

  Program& program_;
  Product& forward_;
  EffectAnalysis analysis_;
  Effects since_;
  std::map<ArrayId, Expr> formulas_;  // Of the arrays that have been stored since, where known.
};

}  // namespace

void fuse_normal_products(Program& program) {
  for_each_block(program, [&](Block& block) {
    for (auto first = block.begin(); first != block.end(); ++first) {
      const Feed* feed = feed_of(*first);
      if (!feed) continue;
      Product& forward = program.products[feed->product];
      if (forward.info.transposed || forward.info.lanes > 1) continue;
      Follower follower(program, forward);
      for (auto next = first + 1; next != block.end() && follower.follow(*next);) ++next;
    }
  });
}

}  // namespace tessel::passes
