// Ghosts for shifts and windows that are long, or that parameters decide, as in `x@(0, -lag)` and
// `sum[d in -half..half + 1](x[t + d])`. Without them each tile would copy all that it reads.
//
// Main starts by working out each distance, so that it is known wherever an array is declared. The
// runtime checks what an array's ghosts cover, so a distance that is of no use does no harm.
#include <algorithm>

#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

class ShiftFinder {
 public:
  explicit ShiftFinder(Program& program) : program_(program) {
    for (const Parameter& parameter : program.parameters)
      for (const VariableId id : {parameter.given, parameter.is_set})
        formulas_[id] = variable(program, id);
    for (const auto& [id, combine] : program.boundary.value_or(Boundary()).variables)
      if (combine == Combine::none) formulas_[id] = variable(program, id);
    for (const auto& [id, value] : definitions(program))
      if (auto formula = at_launch(value)) formulas_[id] = std::move(*formula);
  }

  /// Returns the statements that work out the distances.
  Block run() && {
    for_each_statement(program_, [&](const Statement& statement) {
      if (const auto* sweep = statement.as<Sweep>())
        for (const Task& task : sweep->tasks)
          for (const Expr* read : elements_read(task)) note(*read, sweep->region);
    });
    Block start;
    for (const auto& [distance, id] : distances_)
      start.push_back({Scalar{{tree::Declare{id, distance}}}});
    return start;
  }

 private:
  /// The same value as a formula in the launch's settings, if there is one that needs no guard.
  std::optional<Expr> at_launch(Expr value) const {
    constexpr std::size_t kMostNodes = 400;
    bool is_known = !needs_guard(program_, value);
    rewrite(value, [&](Expr& part) {
      is_known &= part.op != Op::call;  // It may read other variables.
      if (part.op != Op::variable) return;
      const auto formula = formulas_.find(VariableId(part.id));
      is_known &= formula != formulas_.end();
      if (is_known) part = formula->second;
    });
    return is_known && node_count(value) <= kMostNodes ? std::optional(value) : std::nullopt;
  }

  void note(const Expr& read, const Region& region) {
    Array& array = program_.arrays[array_of(read)];
    // Wider ghosts would all be sent wherever the near ones are needed.
    if (array.info.has_near_shifts() || array.info.is_operator || is_table(read)) return;
    const std::vector<Affine> subscripts = subscripts_of(program_, read, region.rank());
    std::set<std::pair<int, VariableId>> found;
    for (int a = 0; a < std::ssize(subscripts); ++a) {
      const Affine& subscript = subscripts[a];
      const std::vector<int> moving = subscript.dimensions();
      if (moving.empty() || moving.size() > 2) return;
      const auto add_distance = [&](const Expr& distance) {
        if (const auto formula = at_launch(distance); formula && constant_of(distance) != 0)
          found.emplace(a, variable_for(*formula));
      };
      for (const int own : moving) {
        if (!subscript.factors[own].is(1)) continue;
        if (moving.size() == 1) add_distance(subscript.offset.expr());
        // Either of two indices may be the window's. The runtime drops the one that goes too far.
        const int window = moving.front() + moving.back() - own;
        if (window == own || region.axes[window] == array.region.axes[a]) continue;
        for (const Expr& end : ends_of(region, window))
          add_distance(
              add(subscript.offset.expr(), multiply(subscript.factors[window].expr(), end)));
      }
    }
    array.info.corners |= !found.empty() && found.begin()->first != found.rbegin()->first;
    array.far_shifts.merge(found);
  }

  std::vector<Expr> ends_of(const Region& region, int d) const {
    const Expr range = axis(program_, region, d);
    return {builtin(Builtin::range_first, Type::integer(), {range}),
            add(builtin(Builtin::range_end, Type::integer(), {range}), integer(-1))};
  }

  VariableId variable_for(const Expr& distance) {
    for (const auto& [known, id] : distances_)
      if (same(known, distance)) return id;
    const VariableId id = program_.source.variables.add({"", Type::integer()});
    program_.procedures[kMain].variables.push_back(id);
    return distances_.emplace_back(distance, id).second;
  }

  Program& program_;
  std::map<VariableId, Expr> formulas_;
  std::vector<std::pair<Expr, VariableId>> distances_;
};

}  // namespace

void find_far_shifts(Program& program) {
  const Block start = ShiftFinder(program).run();
  Block& main = program.procedures[kMain].body;
  main.insert(main.begin(), start.begin(), start.end());
}

}  // namespace tessel::passes
