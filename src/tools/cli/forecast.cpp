#include "tools/cli/forecast.h"

#include <algorithm>
#include <set>

#include "base/overloaded.h"
#include "base/types/values.h"
#include "front/tree/walk.h"

namespace tessel::cli {
namespace {

using namespace tree;
using Count = std::optional<double>;  // Nothing if unknown. A double cannot overflow.

bool may_end_early(const Block& body) {
  return std::ranges::any_of(body, [](const Stmt& statement) {
    const auto* branch = std::get_if<If>(&statement.node);
    return std::holds_alternative<Break>(statement.node) ||
           std::holds_alternative<Return>(statement.node) ||
           (branch && (may_end_early(branch->then) || may_end_early(branch->otherwise)));
  });
}

class Forecast {
 public:
  explicit Forecast(const LoadedProgram& loaded) : program_(loaded.tree) {
    for_each_node<Assign>(program_, [&](const Assign& assign, Span) {
      if (assign.target.op == Op::variable) changing_.insert(assign.target.id);
    });
    for (const Parameter& parameter : program_.parameters) {
      const auto& [name, type, span] = program_.variables[parameter.variable];
      if (type != Type::integer() || !loaded.parameters.contains(name)) continue;
      const Bytes value = parse_value(name, type, loaded.parameters.at(name));
      values_[parameter.variable.value] = from_bytes<std::int64_t>(value.data());
      set_at_launch_.insert(parameter.variable);
    }
  }

  Count iterations(const Block& block) {
    double total = 0;
    for (const Stmt& statement : block) {
      const Count count = match(statement.node, [&](const auto& node) { return iterations(node); });
      if (!count) return std::nullopt;
      total += *count;
    }
    return total;
  }

 private:
  Count iterations(const auto&) { return 0; }

  Count iterations(const Declare& declare) {
    if (declare.value && !set_at_launch_.contains(declare.variable)) {
      values_[declare.variable.value] = value(*declare.value);
    }
    return 0;
  }

  Count iterations(const If& branch) {
    const Count count = iterations(branch.then);
    return count == iterations(branch.otherwise) ? count : std::nullopt;
  }

  Count iterations(const Loop& loop) {
    const Count each = iterations(loop.body);
    if (!each || *each + loop.iterate == 0) return each;
    if (!loop.counter || loop.condition || may_end_early(loop.body)) return std::nullopt;
    const Expr& range = loop.counter->range;
    if (range.op != Op::range) return std::nullopt;
    const Count low = value(range.operands[0]), high = value(range.operands[1]);
    if (!low || !high) return std::nullopt;
    return std::max(0.0, *high - *low) * (*each + loop.iterate);
  }

  Count iterations(const Call& call) {
    if (++calls_ > 1000) return std::nullopt;  // It probably recurses.
    const Function& function = program_.functions[call.function];
    for (std::size_t i = 0; i < call.values.size(); ++i) {
      values_[function.parameters[i].value] = value(call.values[i]);
    }
    return iterations(function.body);
  }

  Count value(const Expr& expr) {
    if (expr.type != Type::integer()) return std::nullopt;
    if (expr.op == Op::literal) return from_bytes<std::int64_t>(expr.value.data());
    if (expr.op == Op::variable && !changing_.contains(expr.id)) return values_[expr.id];
    if (expr.op != Op::add && expr.op != Op::subtract && expr.op != Op::multiply) return {};
    const Count a = value(expr.operands[0]), b = value(expr.operands[1]);
    if (!a || !b) return std::nullopt;
    return expr.op == Op::add ? *a + *b : expr.op == Op::subtract ? *a - *b : *a * *b;
  }

  const Program& program_;
  std::map<std::uint32_t, Count> values_;
  std::set<std::uint32_t> changing_;
  std::set<VariableId> set_at_launch_;
  int calls_ = 0;
};

}  // namespace

std::int64_t forecast_iterations(const LoadedProgram& program) {
  const Count count = Forecast(program).iterations(program.tree.main);
  return count && *count < 1e15 ? static_cast<std::int64_t>(*count) : 0;
}

}  // namespace tessel::cli
