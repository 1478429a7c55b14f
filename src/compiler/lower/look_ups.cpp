// Reads at subscripts that are computed, such as  table[material]  or  trace[s, int(time)].
//
// If each tile can afford to hold all that it might read, the sweep indexes that table in its own
// loop. Otherwise the elements are gathered first, at ten times the cost and more. That is known
// only from the sizes, so the program has both.

#include <algorithm>

#include "compiler/ir/walk.h"
#include "compiler/lower/tables.h"

namespace tessel::lower {
namespace {

Expr unmarked(Expr element) {
  element.operands[0] = Expr(element.operands[0].operands[0]);
  return element;
}

Table table_for(const Builder& builder, const Expr& element, const Space& space) {
  return Table(builder, array_of(element), {element.operands.begin(), element.operands.end()},
               space);
}

void gather_into(Builder& builder, ArrayId values, const Expr& element, const Site& site) {
  const Array source = builder.program.arrays[array_of(element)];
  const ArrayId positions =
      builder.materialise("the subscripts of " + source.info.name, site.space,
                          select(site.guard, position_gathered(builder, element), integer(-1)));
  builder.emit(Gather{array_of(element), positions, values});
  const Expr missing =
      apply(Op::less, Type::boolean(), {builder.at_index(positions, site.space), integer(0)});
  const Expr on_border = both(has_border(source, Border::constant), missing);
  if (constant_of(on_border) == 0) return;
  builder.emit_sweep(
      site.space,
      {Store{builder.at_index(values, site.space), builder.read(source.border_value)}, on_border});
}

class ComputedReads {
 public:
  /// The sweep has one task, as all have until the passes join them.
  ComputedReads(Builder& builder, const Sweep& sweep)
      : builder_(builder),
        sweep_(sweep),
        space_{{builder.program.indices.begin(),
                builder.program.indices.begin() + sweep.region.rank()},
               sweep.region} {
    for (const Expr* value : values_of(sweep.tasks[0]))
      walk(*value, [&](const Expr& part) {
        if (!is_computed(part)) return;
        const Expr fits = table_for(builder, unmarked(part), space_).fits(builder);
        if (std::ranges::none_of(conditions_, [&](const Expr& c) { return same(c, fits); }))
          conditions_.push_back(fits);
      });
  }

  /// Emits the sweep, and then `rest` if that ends its reduction. Both are emitted in two versions.
  void emit_in_versions(const std::optional<Statement>& rest) {
    auto version = [&](Way way) {
      return builder_.collect([&] {
        emit(way);
        if (rest) builder_.append({*rest});
      });
    };
    Expr all_fit = boolean(true);
    for (const Expr& fits : conditions_) all_fit = both(all_fit, fits);
    builder_.emit(If{builder_.hold(all_fit), version(Way::in_place),
                     version(conditions_.size() == 1 ? Way::gathered : Way::stored_first),
                     If::Asks::if_table_fits});
  }

  enum class Way { in_place, gathered, stored_first };

  void emit(Way way) {
    Sweep sweep = sweep_;
    Task& task = sweep.tasks[0];
    done_.clear();
    if (task.mask) replace(*task.mask, boolean(true), way);
    for (Expr* value : values_of(task)) replace(*value, task.mask.value_or(boolean(true)), way);
    builder_.emit(std::move(sweep));
  }

 private:
  void replace(Expr& expr, const Expr& guard, Way way) {
    for (std::size_t i = 0; i < expr.operands.size(); ++i) {
      if (!contains(expr.operands[i], is_computed)) continue;
      replace(expr.operands[i], way == Way::in_place ? guard : guard_of_operand(expr, i, guard),
              way);
    }
    if (!is_computed(expr)) return;
    const Expr element = unmarked(expr);
    expr = way == Way::in_place ? looked_up(element)
                                : once(select(guard, element, zero(element.type)), [&] {
                                    return stored(element, {space_, guard}, way);
                                  });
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

  Expr stored(const Expr& element, const Site& site, Way way) {
    const std::string name = builder_.program.arrays[array_of(element)].info.name;
    const ArrayId values =
        builder_.temporary("the values gathered from " + name, element.type, space_.region);
    const Expr result = builder_.at_index(values, space_);
    const auto gather = [&] { gather_into(builder_, values, element, site); };
    const auto look_up = [&] {
      const auto outside = done_;  // What is made in this branch does not outlive it.
      builder_.emit_sweep(
          space_, {Store{result, select(site.guard, looked_up(element), zero(element.type))}});
      done_ = outside;
    };
    if (way == Way::gathered)
      gather();
    else
      builder_.emit(If{builder_.hold(table_for(builder_, element, space_).fits(builder_)),
                       builder_.collect(look_up), builder_.collect(gather),
                       If::Asks::if_table_fits});
    return result;
  }

  Builder& builder_;
  const Sweep& sweep_;
  const Space space_;
  std::vector<Expr> conditions_;
  std::vector<std::pair<Expr, Expr>> done_;  // Equal reads share a table, or an array of values.
};

bool has_computed_reads(const Statement& statement) {
  const Sweep* sweep = statement.as<Sweep>();
  return sweep && std::ranges::any_of(values_of(sweep->tasks[0]), [](const Expr* value) {
           return contains(*value, is_computed);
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
  Block before = std::move(block);
  block = builder.collect([&] {
    for (auto next = before.begin(); next != before.end();) {
      Statement& statement = *next++;
      for (Block* inner : blocks_of(statement)) lower_computed_reads(builder, *inner);
      if (!has_computed_reads(statement)) {
        builder.append({std::move(statement)});
        continue;
      }
      builder.span = statement.span;
      ComputedReads reads(builder, *statement.as<Sweep>());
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

}  // namespace tessel::lower
