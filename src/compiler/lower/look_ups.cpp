// Reads at subscripts that are computed, such as  table[material]  or  sound[other[k], f].
//
// Most become look-ups in a table, and the runtime decides how each tile gets at that
// (runtime/large_tables.h). But where one subscript serves a whole row, or many trips, a sweep
// first stores which rows are read, and the runtime plans for just those (runtime/picked_rows.h).

#include <algorithm>

#include "base/thresholds.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/large_tables.h"
#include "compiler/ir/walk.h"
#include "compiler/lower/tables.h"

namespace tessel::lower {
namespace {

/// What the loops around a statement change, outermost first.
using Loops = std::vector<Effects>;

Expr unmarked(Expr element) {
  element.operands[0] = Expr(element.operands[0].operands[0]);
  return element;
}

Table table_for(const Builder& builder, const Expr& element, const Space& space) {
  return Table(builder, array_of(element), {element.operands.begin(), element.operands.end()},
               space);
}

bool may_be_sparse(const Builder& builder, ArrayId array) {
  return builder.may_be_sparse.contains(array) || builder.sparse_temporaries.contains(array) ||
         builder.may_come_sparse.contains(array);
}

/// How many of the element's subscripts say which row it is in. The others run along that row, by
/// indices that neither those nor the guard follow.
int picked_rank(const Builder& builder, const Expr& element, const Site& site) {
  int rank = int(element.operands.size());
  const auto runs_along_row = [&](int a) {
    if (!builder.runs_over_axis(site.space, element, a)) return false;
    const VariableId index(element.operands[a].id);
    const auto follows = [&](const Expr& expr) { return uses(expr, {&index, 1}); };
    return !follows(site.guard) && std::ranges::count_if(element.operands, follows) == 1;
  };
  while (rank > 1 && runs_along_row(rank - 1)) --rank;
  return rank;
}

/// The indices that decide which row is read.
Space picking_space(Builder& builder, const Expr& element, int rank, const Site& site) {
  std::vector<Expr> deciding(element.operands.begin(), element.operands.begin() + rank);
  deciding.push_back(site.guard);
  const Space space = followed_by(builder, site.space, deciding);
  return space.indices.empty() ? site.space : space;
}

/// Emits the sweep that stores which rows are read, and gives the read through those.
Expr picked(Builder& builder, const Expr& element, const Site& site) {
  const Array source = builder.program.arrays[array_of(element)];
  const int rank = picked_rank(builder, element, site);
  Expr table = element, first = element;
  table.type = Type::table(element.type);
  for (int a = 0; a < source.region.rank(); ++a) {
    (a < rank ? table : first).operands[a] = builder.first_of(source.region, a);
    add_extent(table, a < rank ? TableExtent::picked : TableExtent::followed);
  }
  normalise_subscripts(builder, table, {site.space});
  Region rows = source.region;
  rows.axes.resize(rank);
  const Expr position = checked_position(builder, rows, fold_into(builder, source, first.operands),
                                         builder.program.quoted_as_written(element), element.span);
  const Space space = picking_space(builder, element, rank, site);
  const Expr is_read = space.indices == site.space.indices
                           ? site.guard
                           : both(has_indices(builder, site.space.region), site.guard);
  Expr picks = builder.at_index(
      builder.materialise(
          "the subscripts of " + source.info.name, space,
          select(is_read, unless_on_border(builder, first, position, integer(-1)), integer(-1))),
      space);

  // As a table, no pass puts the formula in its place, or runs the two sweeps as one.
  picks.type = Type::table(Type::integer());
  std::vector<Expr> to_distance(1 + picks.operands.size(), integer(0));
  for (std::size_t d = 0; d < picks.operands.size(); ++d) add_extent(picks, TableExtent::picks);
  to_distance.front() = std::move(picks);
  std::vector<Expr> to_element(1 + table.operands.size(), integer(0));
  to_element.front() = std::move(table);
  to_element.back() = builtin(Builtin::look_up, Type::integer(), std::move(to_distance));
  return builtin(Builtin::look_up, element.type, std::move(to_element));
}

class ComputedReads {
 public:
  /// The sweep has one task, as all have until the passes join them.
  ComputedReads(Builder& builder, Sweep& sweep, const Loops& loops)
      : builder_(builder),
        task_(sweep.tasks[0]),
        loops_(loops),
        space_{{builder.program.indices.begin(),
                builder.program.indices.begin() + sweep.region.rank()},
               sweep.region} {}

  /// Emits what must come before the sweep.
  void lower() {
    if (task_.mask) lower(*task_.mask, boolean(true));
    for (Expr* value : values_of(task_))
      if (!task_.mask || value != &*task_.mask) lower(*value, task_.mask.value_or(boolean(true)));
  }

 private:
  /// Inner reads come first.
  void lower(Expr& expr, const Expr& guard) {
    for (std::size_t i = 0; i < expr.operands.size(); ++i)
      if (contains(expr.operands[i], is_computed))
        lower(expr.operands[i], guard_of_operand(expr, i, guard));
    if (!is_computed(expr)) return;
    const Expr element = unmarked(expr);
    const Site site{space_, guard};
    expr = is_worth_picking(element, site) ? once(select(guard, element, zero(element.type)),
                                                  [&] { return picked(builder_, element, site); })
                                           : looked_up(element);
  }

  bool is_worth_picking(const Expr& element, const Site& site) {
    const ArrayId id = array_of(element);
    const int rank = picked_rank(builder_, element, site);
    // A store to a sparse array may run over far more indices than any array could have.
    if (is_small_table(builder_.program, id) || may_be_sparse(builder_, id) ||
        std::holds_alternative<Append>(task_.work) ||
        table_for(builder_, element, space_).follows_any_of(rank))
      return false;
    double row = 1;
    for (const Axis axis : std::span(builder_.program.arrays[id].region.axes).subspan(rank))
      row *= double(builder_.known_count(axis).value_or(INT32_MAX));
    if (row >= threshold(8.0, 2.0)) return true;

    // A grid's picks would take more memory than its own arrays.
    const auto stays_in_all = [&](const Expr& expr) { return stays(expr, loops_.front()); };
    return !loops_.empty() && loops_.back().arrays.written.contains(id) &&
           stays_in_all(site.guard) && std::ranges::all_of(element.operands, stays_in_all) &&
           picking_space(builder_, element, rank, site).indices.size() == 1;
  }

  bool stays(const Expr& expr, const Effects& loop) const {
    const Effects own = EffectAnalysis(builder_.program).of(expr);
    return std::ranges::none_of(own.arrays.read,
                                [&](ArrayId id) { return loop.arrays.written.contains(id); }) &&
           std::ranges::none_of(own.variables.read,
                                [&](VariableId id) { return loop.variables.written.contains(id); });
  }

  Expr once(const Expr& key, const std::function<Expr()>& make) {
    for (const auto& [known, value] : done_)
      if (same(known, key)) return value;
    Expr value = make();
    done_.emplace_back(key, value);
    return value;
  }

  Expr looked_up(const Expr& element) {
    const Table table = table_for(builder_, element, space_);
    Expr operand = table.operand(builder_);
    operand.span = element.span;
    const Expr view = once(Expr(operand), [&] {
      normalise_subscripts(builder_, operand, {space_});
      return operand;
    });
    return table.read_in_sweep(builder_, view, element);
  }

  Builder& builder_;
  Task& task_;
  const Loops& loops_;
  const Space space_;
  std::vector<std::pair<Expr, Expr>> done_;  // Equal reads share a table, or their picks.
};

bool has_computed_reads(const Statement& statement) {
  const Sweep* sweep = statement.as<Sweep>();
  return sweep && std::ranges::any_of(values_of(sweep->tasks[0]), [](const Expr* value) {
           return contains(*value, is_computed);
         });
}

void lower_reads_in(Builder& builder, Block& block, Loops& loops) {
  Block before = std::move(block);
  block = builder.collect([&] {
    for (Statement& statement : before) {
      if (statement.as<Repeat>()) loops.push_back(EffectAnalysis(builder.program).of(statement));
      for (Block* inner : blocks_of(statement)) lower_reads_in(builder, *inner, loops);
      if (statement.as<Repeat>()) loops.pop_back();
      if (has_computed_reads(statement)) {
        builder.span = statement.span;
        ComputedReads(builder, *statement.as<Sweep>(), loops).lower();
      }
      builder.append({std::move(statement)});
    }
  });
}

}  // namespace

bool is_computed(const Expr& expr) {
  return expr.op == Op::element && expr.operands[0].builtin == Builtin::computed;
}

// The mark surrounds the first subscript, so that nothing takes the element for one in normal form.
Expr computed_read(Expr element) {
  element.operands[0] = builtin(Builtin::computed, Type::integer(), {element.operands[0]});
  return element;
}

Expr position_gathered(const Builder& builder, Expr element) {
  if (is_computed(element)) element = unmarked(std::move(element));
  const Array& source = builder.program.arrays[array_of(element)];
  const Expr position =
      checked_position(builder, source.region, fold_into(builder, source, element.operands),
                       builder.program.quoted_as_written(element), element.span);
  return unless_on_border(builder, element, position, integer(-1));
}

void lower_computed_reads(Builder& builder, Block& block) {
  Loops loops;
  lower_reads_in(builder, block, loops);
}

}  // namespace tessel::lower
