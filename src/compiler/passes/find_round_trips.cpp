// Marks each product whose result is fed straight to its transpose.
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

/// The round trip, if `back` is fed the result of `forward`, perhaps times an array of weights.
std::optional<plan::Product::RoundTrip> as_round_trip(const Program& program,
                                                      const Product& forward, const Feed& back,
                                                      const Region& rows) {
  const plan::Product& info = program.products[back.product].info;
  if (!info.transposed || info.matrix != forward.info.matrix) return std::nullopt;
  auto is_result = [&](const Expr& e) {
    return e.op == Op::element && array_of(e) == forward.result;
  };
  if (is_result(back.value)) return {{back.product}};
  if (back.value.op != Op::multiply) return std::nullopt;
  for (int side : {0, 1}) {
    const Expr& weights = back.value.operands[1 - side];
    if (is_result(back.value.operands[side]) && weights.op == Op::element &&
        is_aligned(program, weights, rows) && !program.arrays[array_of(weights)].product)
      return {{back.product, array_of(weights)}};
  }
  return std::nullopt;
}

}  // namespace

void find_round_trips(Program& program) {
  for_each_block(program, [&](Block& block) {
    for (auto first = block.begin(); first != block.end(); ++first) {
      const Feed* feed = feed_of(*first);
      if (!feed || program.products[feed->product].info.transposed) continue;
      Product& forward = program.products[feed->product];
      Effects between;
      for (auto next = first; next != block.end() && !between.barrier; ++next) {
        between.merge(EffectAnalysis(program).of(*next));
        const Feed* back = feed_of(*next);
        const auto trip =
            back ? as_round_trip(program, forward, *back, next->as<Sweep>()->region) : std::nullopt;
        if (!trip) continue;
        const auto& changed = between.arrays.written;
        if (!changed.contains(forward.info.matrix) &&
            !(trip->weights && changed.contains(*trip->weights)))
          forward.info.round_trip = trip;
        break;
      }
    }
  });
}

}  // namespace tessel::passes
