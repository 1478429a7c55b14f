#include "compiler/emit/effort.h"

#include "base/overloaded.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/operations.h"
#include "compiler/ir/walk.h"

namespace tessel::emit {
namespace {

// Each lies between a vector's time in the cache and a lone element's in memory.
constexpr double kOperationNs = 0.05, kStoreNs = 0.3, kPrivateTripNs = 2, kMovedElementNs = 10;
constexpr double kGuessedTrips = 100;

double guess_trips(const std::optional<Expr>& range) {
  if (!range || range->op != Op::range) return kGuessedTrips;
  const auto low = constant_of(range->operands[0]), high = constant_of(range->operands[1]);
  return low && high ? std::clamp(double(*high) - double(*low), 0.0, 100 * kGuessedTrips)
                     : kGuessedTrips;
}

using Marks = plan::Iteration::Marks;
using Steps = std::vector<std::uint32_t>;

/// The ways through a plan that pass no counted trip's end. A function may return to any call.
class Paths {
 public:
  explicit Paths(const plan::Plan& plan) : earlier_(plan.steps.size() + 2) {
    const std::uint32_t count = plan.steps.size(), any_return = count + 1;
    std::uint32_t end_of_main = count;
    for (std::uint32_t at = 0; at < count; ++at) {
      match(
          plan.steps.items[at].action,
          [&](const plan::Jump& jump) {
            earlier_[jump.target.value].push_back(at);
            if (jump.unless) earlier_[at + 1].push_back(at);
          },
          [&](const plan::Call& call) {
            end_of_main = std::min(end_of_main, call.entry.value);
            earlier_[call.entry.value].push_back(at);
            earlier_[at + 1].push_back(any_return);
          },
          [&](const plan::Return&) { earlier_[any_return].push_back(at); },
          [&](const plan::Iteration& iteration) {
            if (iteration.marks != Marks::counted_trip) earlier_[at + 1].push_back(at);
          },
          [&](const auto&) { earlier_[at + 1].push_back(at); });
    }
    Steps& returns = earlier_[any_return];
    returns.erase(returns.begin(), std::ranges::lower_bound(returns, end_of_main));
  }

  /// By step.
  std::vector<bool> leading_to(Steps goals) const {
    std::vector<bool> leads(earlier_.size());
    while (!goals.empty()) {
      const std::uint32_t at = goals.back();
      goals.pop_back();
      if (!leads[at]) goals.insert(goals.end(), earlier_[at].begin(), earlier_[at].end());
      leads[at] = true;
    }
    return leads;
  }

 private:
  std::vector<Steps> earlier_;
};

}  // namespace

std::optional<plan::Effort> effort_of(Writer& writer, const Statement& statement) {
  using Found = std::optional<plan::Effort>;
  const auto over = [&](const Region& region, double index_ns) {
    return Found({writer.slot(region.variable), region.rank(), index_ns});
  };
  const auto reading = [](std::vector<ArrayId> arrays) {
    return Found({.index_ns = 1, .arrays = std::move(arrays)});
  };
  const auto of_sweep = [&](const Sweep& sweep) {
    OperationCounter operations(writer.program, guess_trips);
    double index_ns = 0;
    for (const Task& task : sweep.tasks) {
      index_ns += kStoreNs;
      for (const Expr* value : values_of(task)) index_ns += kOperationNs * operations.of(*value);
    }
    return over(sweep.region, index_ns);
  };
  const auto moving = [&](ArrayId array) {
    return Found({.index_ns = kMovedElementNs, .arrays = {array}});
  };
  return match(
      statement.node, of_sweep,
      [&](const PrivateLoop& s) { return over(s.region, kPrivateTripNs); },
      [&](const Multiply& s) { return reading({writer.program.products[s.product].info.matrix}); },
      [&](const MultiplyMatrices& s) { return moving(s.left); },
      [&](const Traversal&) {
        const Touched<ArrayId> arrays = writer.effects.of(statement).arrays;
        std::vector<ArrayId> read;
        std::ranges::set_difference(arrays.read, arrays.written, std::back_inserter(read));
        return reading(read);
      },
      [&](const Fourier& s) { return moving(s.source); },
      [&](const Sort& s) { return moving(s.source); },
      [&](const Scatter& s) { return moving(s.positions); },
      [&](const Read& s) { return moving(s.array); },
      [&](const Write& s) { return moving(s.array); }, [](const auto&) { return Found(); });
}

void drop_unweighed_efforts(plan::Plan& plan) {
  Steps splits;
  for (const plan::StepId id : plan.steps.ids())
    if (auto* end = std::get_if<plan::Iteration>(&plan.steps[id].action); end && end->may_split)
      splits.push_back(id.value);
  const std::vector<bool> is_weighed = Paths(plan).leading_to(splits);
  for (const plan::StepId id : plan.steps.ids())
    if (!is_weighed[id.value]) plan.steps[id].effort.reset();
}

}  // namespace tessel::emit
