// Loop partitioning. A test of a border, such as  j > 0,  or the check of a[j + 1], has one outcome
// in nearly all of a row. This guesses each outcome, and gives the nest a second body without the
// tests, for the part of a row where all the guesses hold. A wrong guess only makes that part
// small.
//
//   select(j == 0, 0, look_up_or(t, 0, j + lag, n))      look_up(t, j + lag)
//                                                        where 0 < j and 0 <= j + lag < n
#include <algorithm>

#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/loops/loops.h"

namespace tessel::loops {
namespace {

using ir::Builtin;
using ir::Op;

class InteriorFinder {
 public:
  InteriorFinder(const ir::Program& program, const ir::Region& region, const Nest& nest)
      : program_(program),
        region_(region),
        nest_(nest),
        index_(program.indices[region.rank() - 1]) {
    for_each_instruction(nest, [&](const Instruction& instruction) {
      if (instruction.result) locals_[instruction.result->id] = instruction.as<Let>();
    });
    for (const Instruction& instruction : nest.per_index)
      if (instruction.result) varying_.insert(instruction.result->id);
  }

  std::optional<Interior> run(const std::optional<Expr>& true_within_limits) && {
    if (true_within_limits) interior_.limits = nest_.limits;
    for (Instruction instruction : nest_.per_index) {
      const std::optional<Expr>& result = instruction.result;
      if (result && true_within_limits && ir::same(*result, *true_within_limits))
        instruction.work = Let{ir::boolean(true)};
      // A step's inputs keep their names, since one text may take them from either body.
      if (!instruction.as<Accumulate>())
        for (Expr* value : values_of(instruction)) simplify(*value);
      if (const auto* let = instruction.as<Let>(); let && result && line_of(let->value))
        lines_[result->id] = let->value;
      interior_.per_index.push_back(std::move(instruction));
    }
    const auto cuts_rows = [](const Limit& limit) { return limit.slope != 0; };
    if (std::ranges::none_of(interior_.limits, cuts_rows)) return std::nullopt;
    return std::move(interior_);
  }

 private:
  /// The int as a multiple of the last index plus something that can be computed before the row.
  std::optional<ir::Affine> line_of(const Expr& expr) const {
    constexpr std::size_t kMostNodes = 32;
    const auto varies = [&](const Expr& part) {
      return part.op == Op::call || ir::is_truncation(part) ||
             ir::is_scalar_without_shortcut(part) ||
             (part.op == Op::variable && varying_.contains(part.id));
    };
    if (expr.type != Type::integer() || node_count(expr) > kMostNodes ||
        ir::contains(expr, varies) || ir::needs_guard(program_, expr))
      return std::nullopt;
    const auto line = ir::affine_in(expr, {&index_, 1});
    return line && line->factors[0].is_near() ? line : std::nullopt;
  }
  bool moves(const Expr& expr) const {
    const auto line = line_of(expr);
    return line && !line->factors[0].is(0);
  }

  /// Confines the interior to where each of these is less than the next, or with a slack of 1 at
  /// most that. Returns false, and does nothing, if it cannot.
  bool assume(const std::vector<Expr>& rising, const std::vector<std::int64_t>& slacks) {
    std::vector<Limit> limits;
    for (std::size_t i = 0; i < slacks.size(); ++i) {
      const auto low = line_of(rising[i]), high = line_of(rising[i + 1]);
      if (!low || !high) return false;
      limits.push_back({low->factors[0].constant - high->factors[0].constant, low->offset.expr(),
                        high->offset.expr(), slacks[i]});
    }
    for (Limit& limit : limits)
      if (std::ranges::none_of(interior_.limits, [&](const Limit& known) {
            return known.slope == limit.slope && known.slack == limit.slack &&
                   ir::same(known.left, limit.left) && ir::same(known.right, limit.right);
          }))
        interior_.limits.push_back(std::move(limit));
    return true;
  }
  bool assume_inside(const Expr& x, const Expr& low, const Expr& high) {
    return assume({low, x, high}, {1, 0});
  }

  /// Whether it has such a part, or one of the hoisted locals that it names has.
  bool reaches(const Expr& expr, const std::function<bool(const Expr&)>& is_wanted) const {
    std::set<std::uint32_t> seen;
    const auto search = [&](const auto& self, const Expr& value) -> bool {
      return ir::contains(value, [&](const Expr& part) {
        const Let* let = hoisted(part);
        return is_wanted(part) || (let && seen.insert(part.id).second && self(self, let->value));
      });
    };
    return search(search, expr);
  }
  const Let* hoisted(const Expr& expr) const {
    return expr.op == Op::variable && locals_.contains(expr.id) && !varying_.contains(expr.id)
               ? locals_.at(expr.id)
               : nullptr;
  }
  bool has_index(const Expr& expr) const {
    return reaches(expr, [&](const Expr& part) {
      return part.op == Op::variable && ir::uses(part, program_.indices);
    });
  }
  bool has_data(const Expr& expr) const {
    return reaches(expr, [&](const Expr& part) {
      const bool is_loaded =
          part.op == Op::variable && locals_.contains(part.id) && !locals_.at(part.id);
      return is_loaded || part.builtin == Builtin::remainder || part.builtin == Builtin::bit_and;
    });
  }

  /// A bound that is made of a size, as `n - 1` is, lies above most indices. Any other lies below.
  bool is_high(const Expr& bound) {
    constexpr std::int64_t kWidestBorder = 40;
    if (const auto known = ir::constant_of(bound)) return *known > kWidestBorder;
    if (sizes_.empty()) {
      sizes_ = {region_.variable};
      const auto all = ir::definitions(program_);
      for (auto definition = all.rbegin(); definition != all.rend(); ++definition)
        if (sizes_.contains(definition->first))
          sizes_.merge(ir::EffectAnalysis(program_).of(definition->second).variables.read);
    }
    return reaches(bound, [&](const Expr& part) {
      return part.type.kind == Type::Kind::region ||
             (part.op == Op::variable && sizes_.contains(ir::VariableId(part.id)));
    });
  }

  /// Whether `left` is likely to be the smaller, if one is made of indices and the other a bound.
  std::optional<bool> is_likely_less(const Expr& left, const Expr& right) {
    if (!line_of(left) || !line_of(right) || has_data(left) || has_data(right) ||
        has_index(left) == has_index(right))
      return std::nullopt;
    return has_index(left) ? is_high(right) : !is_high(left);
  }

  std::optional<Expr> comparison(const Expr& test) {
    const Expr &left = test.operands[0], &right = test.operands[1];
    const auto is_less = is_likely_less(left, right);
    if (!is_less) return std::nullopt;
    if (*is_less)
      assume({left, right}, {test.op == Op::less_equal});
    else
      assume({right, left}, {test.op == Op::less});
    return ir::boolean(test.op == Op::not_equal || (*is_less && test.op != Op::equal));
  }

  /// For `min` and `max`, if the side that moves is likely to be the result.
  std::optional<Expr> extreme(const Expr& call) {
    const Expr &left = call.operands[0], &right = call.operands[1];
    const auto is_less = is_likely_less(left, right);
    if (!is_less) return std::nullopt;
    const Expr &low = *is_less ? left : right, &high = *is_less ? right : left;
    const Expr& result = call.builtin == Builtin::min ? low : high;
    if (!moves(result) || !assume({low, high}, {1})) return std::nullopt;
    interior_.spares_gathers = true;
    return result;
  }

  std::optional<Expr> look_up(const Expr& call) {
    std::vector<Expr> operands{call.operands[0]};
    for (std::size_t i = 2; i < call.operands.size(); ++i) {
      if (!line_of(call.operands[i])) return std::nullopt;
      if (i % 2 == 0) operands.push_back(call.operands[i]);
    }
    if (!moves(operands.back())) return std::nullopt;
    for (std::size_t i = 2; i < call.operands.size(); i += 2)
      assume_inside(call.operands[i], ir::integer(0), call.operands[i + 1]);
    interior_.spares_gathers = true;
    return ir::builtin(Builtin::look_up, call.type, operands);
  }

  /// For a border that repeats elements.
  std::optional<Expr> position(const Expr& range, const Expr& index) {
    const auto of_range = [&](Builtin what) { return ir::builtin(what, Type::integer(), {range}); };
    const Expr first = of_range(Builtin::range_first);
    if (!moves(index) ||
        !assume_inside(index, first, ir::add(first, of_range(Builtin::range_count))) ||
        !assume({of_range(Builtin::range_stride), ir::integer(1)}, {1}))
      return std::nullopt;
    interior_.spares_gathers = true;
    return ir::apply(Op::subtract, Type::integer(), {index, first});
  }

  /// Its operands have been simplified.
  std::optional<Expr> simplified(const Expr& expr) {
    const std::vector<Expr>& parts = expr.operands;
    if (expr.op == Op::variable && lines_.contains(expr.id)) return lines_.at(expr.id);
    if (const Let* let = hoisted(expr); let && expr.type == Type::boolean()) {
      if (!tests_.contains(expr.id)) simplify(tests_[expr.id] = let->value);
      return ir::constant_of(tests_.at(expr.id)) ? std::optional(tests_.at(expr.id)) : std::nullopt;
    }
    if (expr.op == Op::logical_not) return ir::negation(parts[0]);
    if (expr.op == Op::logical_and) return ir::both(parts[0], parts[1]);
    if (expr.op == Op::logical_or) return ir::either(parts[0], parts[1]);
    if (expr.op >= Op::equal && expr.op <= Op::less_equal) return comparison(expr);
    if (expr.op == Op::within && assume_inside(parts[0], parts[1], parts[2])) return parts[0];
    if (expr.builtin == Builtin::remainder && moves(parts[0]) && !ir::constant_of(parts[1]) &&
        is_high(parts[1]) && !is_high(parts[0]) &&
        assume_inside(parts[0], ir::integer(0), parts[1]))
      return parts[0];
    if (expr.builtin == Builtin::clamp && moves(parts[0]) &&
        assume({parts[1], parts[0], parts[2]}, {1, 1})) {
      interior_.spares_gathers = true;
      return parts[0];
    }
    if (expr.builtin == Builtin::min || expr.builtin == Builtin::max) return extreme(expr);
    if (expr.builtin == Builtin::look_up_or) return look_up(expr);
    if (expr.builtin >= Builtin::clamp_position && expr.builtin <= Builtin::reflect_position)
      return position(parts[0], parts[1]);
    return std::nullopt;
  }

  /// A branch that is not taken must not confine the interior.
  void simplify(Expr& expr) {
    for (std::size_t i = 0; i < expr.operands.size(); ++i) {
      if (ir::is_lazy(expr) &&
          ir::constant_of(ir::guard_of_operand(expr, i, ir::boolean(true))) == 0)
        continue;
      simplify(expr.operands[i]);
    }
    if (auto shorter = simplified(expr)) expr = std::move(*shorter);
  }

  const ir::Program& program_;
  const ir::Region& region_;
  const Nest& nest_;
  const ir::VariableId index_;
  std::map<std::uint32_t, const Let*> locals_;  // Null if it is loaded.
  std::set<std::uint32_t> varying_;
  std::map<std::uint32_t, Expr> lines_;  // Varying locals that have a `line_of`.
  std::map<std::uint32_t, Expr> tests_;  // Hoisted bools, as they are in the interior.
  std::set<ir::VariableId> sizes_;       // What the region is made of.
  Interior interior_;
};

}  // namespace

void find_interior(const ir::Program& program, const ir::Region& region, Nest& nest,
                   const std::optional<Expr>& true_within_limits) {
  const bool is_call = !nest.per_index.empty() && nest.per_index.back().as<CallInLanes>();
  if (region.axes.back().unit_stride && !is_call)
    nest.interior = InteriorFinder(program, region, nest).run(true_within_limits);
}

}  // namespace tessel::loops
