// Reads at subscripts that are computed, such as  table[material]  or  sound[other[k], f].
//
// A table that is small, or that a tile reads much of, is held whole, and the sweep indexes it at
// will. Of any other, a sweep first stores which rows are read, and only those are fetched
// (runtime/picked_rows.h). Where only the sizes can tell which is better, the program has both.

#include <algorithm>

#include "base/thresholds.h"
#include "compiler/ir/effects.h"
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

/// For an array that may be sparse, whose owners search for each element.
Expr gathered(Builder& builder, const Expr& element, const Site& site) {
  const Array source = builder.program.arrays[array_of(element)];
  const ArrayId values = builder.temporary("the values gathered from " + source.info.name,
                                           element.type, site.space.region);
  const ArrayId positions =
      builder.materialise("the subscripts of " + source.info.name, site.space,
                          select(site.guard, position_gathered(builder, element), integer(-1)));
  builder.emit(Gather{array_of(element), positions, values});
  const Expr missing =
      apply(Op::less, Type::boolean(), {builder.at_index(positions, site.space), integer(0)});
  const Expr on_border = both(has_border(source, Border::constant), missing);
  Expr value = builder.at_index(values, site.space);
  if (constant_of(on_border) != 0)
    builder.emit_sweep(site.space, {Store{value, builder.read(source.border_value)}, on_border});
  return value;
}

class ComputedReads {
 public:
  /// The sweep has one task, as all have until the passes join them.
  ComputedReads(Builder& builder, const Sweep& sweep, const Loops& loops)
      : builder_(builder),
        sweep_(sweep),
        loops_(loops),
        space_{{builder.program.indices.begin(),
                builder.program.indices.begin() + sweep.region.rank()},
               sweep.region} {
    Sweep marked = sweep;
    for_each_read(marked.tasks[0], [&](Expr& read, const Expr& guard) {
      const Expr& test = tests_.emplace_back(is_held_whole(unmarked(read), {space_, guard}));
      const auto is_same = [&](const Expr& other) { return same(other, test); };
      if (!constant_of(test) && std::ranges::none_of(conditions_, is_same))
        conditions_.push_back(test);
    });
  }

  /// Emits the sweep, and then `rest` if that ends its reduction. Both may have two versions.
  void emit_in_versions(const std::optional<Statement>& rest) {
    auto version = [&](Way way) {
      return builder_.collect([&] {
        emit(way);
        if (rest) builder_.append({*rest});
      });
    };
    if (conditions_.empty()) return builder_.append(version(Way::whole));
    Expr all_fit = boolean(true);
    for (const Expr& fits : conditions_) all_fit = both(all_fit, fits);
    builder_.emit(If{builder_.hold(all_fit), version(Way::whole), version(Way::fetched),
                     If::Asks::if_table_fits});
  }

  /// For the reads that only the sizes can decide.
  enum class Way { whole, fetched, stored_first };

  void emit(Way way) {
    Sweep sweep = sweep_;
    done_.clear();
    auto test = tests_.begin();
    for_each_read(sweep.tasks[0], [&](Expr& read, const Expr& guard) {
      const Expr element = unmarked(read), &is_whole = *test++;
      const Site site{space_, guard};
      const auto known = constant_of(is_whole);
      read = known.value_or(way == Way::whole)
                 ? looked_up(element)
                 : once(select(guard, element, zero(element.type)), [&] {
                     return known || way == Way::fetched ? fetched(element, site)
                                                         : stored(element, site, is_whole);
                   });
    });
    builder_.emit(std::move(sweep));
  }

 private:
  using Visit = std::function<void(Expr& read, const Expr& guard)>;

  /// Inner reads come first.
  static void for_each_read(Task& task, const Visit& visit) {
    const auto search = [&](const auto& self, Expr& expr, const Expr& guard) -> void {
      for (std::size_t i = 0; i < expr.operands.size(); ++i)
        if (contains(expr.operands[i], is_computed))
          self(self, expr.operands[i], guard_of_operand(expr, i, guard));
      if (is_computed(expr)) visit(expr, guard);
    };
    if (task.mask) search(search, *task.mask, boolean(true));
    for (Expr* value : values_of(task))
      if (!task.mask || value != &*task.mask)
        search(search, *value, task.mask.value_or(boolean(true)));
  }

  /// A bool: whether a tile had better hold all of the table that it might read.
  Expr is_held_whole(const Expr& element, const Site& site) {
    const ArrayId id = array_of(element);
    const Region region = builder_.program.arrays[id].region;
    const auto bytes = std::int64_t(size_of(element.type));
    const auto kSmall = threshold<std::int64_t>(16384, 4);
    double size = 1;
    for (const Axis axis : region.axes)
      size *= double(builder_.known_count(axis).value_or(INT32_MAX));
    if (size > 0 && size <= double(kSmall)) return boolean(true);
    const Table table = table_for(builder_, element, space_);
    if (builder_.may_be_sparse.contains(id) || builder_.sparse_temporaries.contains(id))
      return table.fits(builder_, kSmall);

    // One copy of a table that lasts serves all the trips.
    const int rank = picked_rank(builder_, element, site);
    const bool lasts = !loops_.empty() && !loops_.back().arrays.written.contains(id);
    const auto stays_in = [&](const Effects& loop) {
      return stays(site.guard, loop) && std::ranges::all_of(element.operands, [&](const Expr& one) {
               return stays(one, loop);
             });
    };
    const bool picks_stay = !loops_.empty() && stays_in(loops_.back());
    const auto kLastingBytes = threshold<std::int64_t>(8 << 20, 0);
    Expr fits = table.fits(builder_,
                           lasts && !picks_stay ? std::max(kSmall, kLastingBytes / bytes) : kSmall);
    if (lasts || may_be_sparse(builder_, id) || table.follows_any_of(rank)) return fits;

    // A grid's picks would take more memory than its own arrays, however small the table.
    const Space space = picking_space(builder_, element, rank, site);
    if (picks_stay && stays_in(loops_.front()) && space.indices.size() == 1) return boolean(false);
    const auto kBytesLikeOnePick = threshold<std::int64_t>(64, 1);
    const Expr picking = picks_stay
                             ? as_real(integer(0))
                             : times_size(builder_, integer(kBytesLikeOnePick), space.region);
    const Expr tiles = builtin(Builtin::tile_count, Type::integer(), {});
    const Expr copying =
        times_size(builder_, multiply(add(tiles, integer(-1)), integer(bytes)), region);
    const Expr planning = as_real(multiply(tiles, integer(kSmall * bytes)));
    return both(fits, apply(Op::less_equal, Type::boolean(),
                            {copying, apply(Op::add, picking.type, {picking, planning})}));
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
    return table.read_if_it_fits(builder_, view, element);
  }

  Expr fetched(const Expr& element, const Site& site) {
    return may_be_sparse(builder_, array_of(element)) ? gathered(builder_, element, site)
                                                      : picked(builder_, element, site);
  }

  /// For a sweep that can have only one version.
  Expr stored(const Expr& element, const Site& site, const Expr& is_whole) {
    const std::string name = builder_.program.arrays[array_of(element)].info.name;
    Expr result = builder_.at_index(
        builder_.temporary("the values gathered from " + name, element.type, space_.region),
        space_);
    const auto storing = [&](bool is_held) {
      const auto outside = done_;  // What is made in a branch does not outlive it.
      Block block = builder_.collect([&] {
        const Expr value = is_held ? looked_up(element) : fetched(element, site);
        builder_.emit_sweep(space_, {Store{result, select(site.guard, value, zero(element.type))}});
      });
      done_ = outside;
      return block;
    };
    builder_.emit(
        If{builder_.hold(is_whole), storing(true), storing(false), If::Asks::if_table_fits});
    return result;
  }

  Builder& builder_;
  const Sweep& sweep_;
  const Loops& loops_;
  const Space space_;
  std::vector<Expr> tests_;                  // `is_held_whole` of each read in turn,
  std::vector<Expr> conditions_;             // and those of them that differ and are not known.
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
    for (auto next = before.begin(); next != before.end();) {
      Statement& statement = *next++;
      if (statement.as<Repeat>()) loops.push_back(EffectAnalysis(builder.program).of(statement));
      for (Block* inner : blocks_of(statement)) lower_reads_in(builder, *inner, loops);
      if (statement.as<Repeat>()) loops.pop_back();
      if (!has_computed_reads(statement)) {
        builder.append({std::move(statement)});
        continue;
      }
      builder.span = statement.span;
      ComputedReads reads(builder, *statement.as<Sweep>(), loops);
      // A reduction must end in the block where it begins, and so must the feeding of a product.
      const auto& work = statement.as<Sweep>()->tasks[0].work;
      const auto* lines = std::get_if<Lines>(&work);
      const bool reduces =
          std::holds_alternative<Fold>(work) || std::holds_alternative<Group>(work) || lines;
      // One that looks for few stores may run over far more indices than an array could have.
      const auto* append = std::get_if<Append>(&work);
      if (std::holds_alternative<Store>(work) ||
          (append && (append->if_few || !append->position)) ||
          (lines && builder.program.reductions[lines->reduction].is_scan()))
        reads.emit_in_versions(std::nullopt);
      else if (reduces && next != before.end() && (next->as<Round>() || next->as<Deliver>()))
        reads.emit_in_versions(*next++);
      else
        reads.emit(ComputedReads::Way::stored_first);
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
