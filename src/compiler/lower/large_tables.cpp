// A function that reads an array at subscripts of its own making, as a loop over compressed rows
// does, would need a copy of all of it on every process. Unless such tables are small, the call is
// therefore made first, in a sweep that fetches just the elements that it turns out to read
// (plan::Fetching). That is known only from the sizes, so the program has both.

#include <algorithm>

#include "base/thresholds.h"
#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/walk.h"
#include "compiler/lower/values.h"

namespace tessel::lower {
namespace {

class LargeTables {
 public:
  /// The sweep has one task, as all have until the passes join them.
  LargeTables(Builder& builder, const Sweep& sweep)
      : builder_(builder),
        program_(builder.program),
        sweep_(sweep),
        space_{{program_.indices.begin(), program_.indices.begin() + sweep.region.rank()},
               sweep.region} {
    for (const Expr* value : values_of(sweep.tasks[0]))
      walk(*value, [&](const Expr& part) {
        if (!can_fetch(part)) return;
        for (const Expr& operand : part.operands)
          if (is_shared_table(operand)) arrays_.insert(array_of(operand));
        result_bytes_ += size_of(part.type);
      });
  }

  bool may_be_large() const {
    double elements = 0;
    for (const ArrayId array : arrays_) {
      double own = 1;
      for (const Axis axis : program_.arrays[array].region.axes)
        own *= builder_.known_count(axis).value_or(most_copied() + 1);
      elements += own;
    }
    // A product's result is never stored, so only one sweep can have it.
    const auto is_product = [&](const Expr* read) {
      return program_.arrays[array_of(*read)].product.has_value();
    };
    return elements > most_copied() &&
           std::ranges::none_of(elements_read(sweep_.tasks[0]), is_product);
  }

  /// Emits the sweep, and then `rest` if that ends its reduction. Both are emitted in two versions.
  void emit_in_versions(const Block& rest) {
    const auto version = [&](bool is_large) {
      return builder_.collect([&] {
        builder_.emit(is_large ? with_calls_made_first() : sweep_);
        builder_.append(rest);
      });
    };
    builder_.emit(If{builder_.hold(copies_will_do()), version(false), version(true),
                     If::Asks::if_table_fits});
  }

  /// For a sweep that must be the only one of its kind, as one that feeds a product must.
  void emit_in_one_version() {
    copies_will_do_ = builder_.hold(copies_will_do());
    builder_.emit(with_calls_made_first());
  }

  /// For a sweep that cannot fetch, in the first of two versions that mean the same.
  void choose_only_if_copies_will_do(If& versions) const {
    versions.condition = builder_.hold(both(builder_.read(versions.condition), copies_will_do()));
  }

 private:
  /// A part of the task that can fail, as it is evaluated: under its guard.
  struct Check {
    Expr value;
    std::size_t calls_before;
  };

  Sweep with_calls_made_first() {
    Sweep sweep = sweep_;
    const auto for_each_value = [](Task& task, const auto& visit) {
      for (Expr* value : values_of(task))
        visit(*value, task.mask && value != &*task.mask ? *task.mask : boolean(true));
    };
    for_each_value(sweep.tasks[0],
                   [&](Expr& value, const Expr& guard) { find_checks(value, guard); });
    calls_ = 0;
    for_each_value(sweep.tasks[0], [&](Expr& value, const Expr& guard) { replace(value, guard); });
    return sweep;
  }

  static std::int64_t most_copied() { return threshold<std::int64_t>(1 << 16, 4); }

  /// A bool: whether the tables are small, or smaller than a tile's share of the calls' results.
  Expr copies_will_do() const {
    const Expr tiles = builtin(Builtin::tile_count, Type::integer(), {});
    Expr elements = as_real(integer(0)), bytes = elements;
    for (const ArrayId id : arrays_) {
      const Array& array = program_.arrays[id];
      const auto add_to = [&](Expr& total, std::int64_t each) {
        total =
            apply(Op::add, total.type, {total, times_size(builder_, integer(each), array.region)});
      };
      add_to(elements, 1);
      add_to(bytes, size_of(array.info.element));
    }
    const auto is_at_most = [](const Expr& left, const Expr& right) {
      return apply(Op::less_equal, Type::boolean(), {left, right});
    };
    const Expr all_copies = apply(Op::multiply, bytes.type, {bytes, as_real(tiles)});
    return either(
        either(equal(tiles, integer(1)), is_at_most(elements, as_real(integer(most_copied())))),
        is_at_most(all_copies, times_size(builder_, integer(result_bytes_), space_.region)));
  }

  /// Whether it is a table of which several tiles would each hold the same elements.
  bool is_shared_table(const Expr& operand) const {
    if (operand.op != Op::element || !is_table(operand)) return false;
    const std::vector<TableExtent> extents = extents_of(operand);
    const std::vector<Affine> subscripts = subscripts_of(program_, operand, space_.region.rank());
    const auto follows = [](const Affine& subscript) { return !subscript.dimensions().empty(); };
    const auto whole = std::ranges::count(extents, TableExtent::whole);
    const bool are_own_rows = follows(subscripts[0]) ||
                              std::ranges::count_if(subscripts, follows) == space_.region.rank();
    // Only a copy has the border along the dimensions that are followed.
    return whole > 0 && !are_own_rows &&
           (whole == std::ssize(extents) ||
            constant_of(program_.arrays[array_of(operand)].border) == int(Border::none));
  }

  bool can_fetch(const Expr& call) const {
    return call.op == Op::call &&
           std::ranges::any_of(call.operands, [&](const Expr& e) { return is_shared_table(e); });
  }

  bool fetches(const Expr& expr) const {
    return contains(expr, [&](const Expr& part) { return can_fetch(part); });
  }

  /// Notes the checks that need no result of a call. Those in its arguments go with it anyway.
  void find_checks(const Expr& expr, const Expr& guard) {
    if (expr.op == Op::element) return;
    const bool is_check = expr.op == Op::within || expr.op == Op::nonzero || expr.op == Op::call;
    if (is_check && !fetches(expr)) {
      if (!fetches(guard) && effects_.of(expr).can_fail)
        checks_.push_back({select(guard, expr, zero(expr.type)), calls_});
      return;
    }
    for (std::size_t i = 0; i < expr.operands.size(); ++i) {
      const Expr& operand = expr.operands[i];
      if (fetches(operand) || (!can_fetch(expr) && effects_.of(operand).can_fail))
        find_checks(operand, guard_of_operand(expr, i, guard));
    }
    calls_ += can_fetch(expr);
  }

  /// A call that is made first must not overtake a check that protects it, nor report its failure
  /// before one at an earlier index. So its sweep makes the task's checks too, in their order.
  Expr among_checks(const Expr& call) {
    std::vector<Expr> parts;
    for (const Check& check : checks_)
      if (check.calls_before <= calls_) parts.push_back(check.value);
    const std::uint32_t place = parts.size();
    parts.push_back(call);
    // A call that has missed an element may yet fail, and so protects nothing.
    for (const Check& check : checks_)
      if (check.calls_before > calls_ && !effects_.of(check.value).may_do_harm())
        parts.push_back(check.value);
    if (parts.size() == 1) return call;
    std::vector<Type> types;
    for (const Expr& part : parts) types.push_back(part.type);
    return field(apply(Op::make_tuple, Type::tuple(std::move(types)), parts), place);
  }

  void replace(Expr& expr, const Expr& guard) {
    for (std::size_t i = 0; i < expr.operands.size(); ++i)
      if (fetches(expr.operands[i])) replace(expr.operands[i], guard_of_operand(expr, i, guard));
    if (!can_fetch(expr)) return;
    const Expr key = select(guard, expr, zero(expr.type));
    auto known =
        std::ranges::find_if(stored_, [&](const auto& one) { return same(one.first, key); });
    if (known == stored_.end()) known = stored_.insert(known, {key, store(expr, guard)});
    expr = known->second;
    ++calls_;
  }

  Expr store(const Expr& call, const Expr& guard) {
    const Expr result = builder_.at_index(
        builder_.temporary("the results of a call", call.type, space_.region), space_);
    const auto storing = [&](const Expr& value) {
      return builder_.collect([&] {
        builder_.emit_sweep(space_,
                            {Store{result, among_checks(select(guard, value, zero(call.type)))}});
      });
    };
    Fetching fetching{.done = builder_.new_variable("", Type::boolean())};
    fetching.sweep = *storing(with_fetched_tables(call, fetching.arrays)).back().as<Sweep>();
    Block fetch = builder_.collect([&] {
      builder_.emit(fetching);
      builder_.emit(If{fetching.done, {}, storing(call), If::Asks::if_fetching_pays});
    });
    if (copies_will_do_)
      builder_.emit(If{*copies_will_do_, storing(call), std::move(fetch), If::Asks::if_table_fits});
    else
      builder_.append(std::move(fetch));
    return result;
  }

  /// The row-major position in its array at which a table starts.
  Expr origin_of(const Expr& table) const {
    const Region& region = program_.arrays[array_of(table)].region;
    const std::vector<TableExtent> extents = extents_of(table);
    Expr position = integer(0);
    for (int d = 0; d < region.rank(); ++d) {
      position = multiply(position, builder_.count_of(region, d));
      if (extents[d] == TableExtent::followed)
        position = add(position, builtin(Builtin::range_position, Type::integer(),
                                         {axis(program_, region, d), table.operands[d]}));
    }
    return position;
  }

  /// The call goes inside a function of its own, where no pass can part it from its tables.
  Expr with_fetched_tables(Expr call, std::vector<ArrayId>& arrays) {
    tree::Function function{
        .name = "a call that fetches", .span = call.span, .pure = true, .result = call.type};
    Expr outer{Op::call, call.type, call.span};
    const auto pass = [&](Expr argument) {
      function.parameters.push_back(builder_.new_local("", argument.type));
      outer.operands.push_back(std::move(argument));
      return builder_.read(function.parameters.back());
    };
    for (Expr& operand : call.operands) {
      if (!is_shared_table(operand)) {
        operand = pass(operand);
        continue;
      }
      if (!std::ranges::count(arrays, array_of(operand))) arrays.push_back(array_of(operand));
      const auto number = std::ranges::find(arrays, array_of(operand)) - arrays.begin();
      operand =
          builtin(Builtin::fetched, operand.type, {integer(number), pass(origin_of(operand))});
    }
    function.body = {{tree::Return{call}, call.span}};
    outer.id = program_.source.functions.add(std::move(function)).value;
    return outer;
  }

  Builder& builder_;
  Program& program_;
  const Sweep& sweep_;
  const Space space_;
  std::set<ArrayId> arrays_;
  std::int64_t result_bytes_ = 0;              // Of all the calls at one index.
  std::vector<std::pair<Expr, Expr>> stored_;  // Equal calls share an array of results.
  EffectAnalysis effects_{program_};
  std::vector<Check> checks_;
  std::size_t calls_ = 0;                     // That fetch, so far in the task.
  std::optional<VariableId> copies_will_do_;  // If each call is to ask that for itself.
};

/// How many of the statements that follow a sweep must stay in its block, if it may have versions.
std::optional<int> statements_that_end(const Program& program, const Sweep& sweep,
                                       std::span<const Statement> following) {
  const auto& work = sweep.tasks[0].work;
  const auto* lines = std::get_if<Lines>(&work);
  if (lines && !lines->inners.empty()) return std::nullopt;
  if (std::holds_alternative<Store>(work) || std::holds_alternative<Append>(work) ||
      (lines && program.reductions[lines->reduction].is_scan()))
    return 0;
  const bool reduces =
      std::holds_alternative<Fold>(work) || std::holds_alternative<Group>(work) || lines;
  if (reduces && !following.empty() && (following[0].as<Round>() || following[0].as<Deliver>()))
    return 1;
  return std::nullopt;
}

/// A sweep with one reduction inside another cannot make its calls first. Its other version, which
/// has a sweep for each reduction, can.
void keep_apart_if_large(Builder& builder, If& versions) {
  for (const Statement& statement : versions.then) {
    const Sweep* sweep = statement.as<Sweep>();
    if (!sweep) continue;
    if (const LargeTables tables(builder, *sweep); tables.may_be_large())
      tables.choose_only_if_copies_will_do(versions);
  }
}

}  // namespace

void lower_large_tables(Builder& builder, Block& block) {
  Block before = std::move(block);
  block = builder.collect([&] {
    for (auto next = before.begin(); next != before.end();) {
      Statement& statement = *next++;
      for (Block* inner : blocks_of(statement)) lower_large_tables(builder, *inner);
      if (If* versions = statement.as<If>();
          versions && versions->asks == If::Asks::if_inner_results_are_many)
        keep_apart_if_large(builder, *versions);
      const Sweep* sweep = statement.as<Sweep>();
      const auto ending =
          sweep ? statements_that_end(builder.program, *sweep, {next, before.end()}) : std::nullopt;
      const bool feeds = sweep && std::holds_alternative<Feed>(sweep->tasks[0].work);
      if ((!ending && !feeds) || !LargeTables(builder, *sweep).may_be_large()) {
        builder.append({std::move(statement)});
        continue;
      }
      builder.span = statement.span;
      if (feeds) {
        LargeTables(builder, *sweep).emit_in_one_version();
        continue;
      }
      LargeTables(builder, *sweep).emit_in_versions({next, next + *ending});
      next += *ending;
    }
  });
}

}  // namespace tessel::lower
