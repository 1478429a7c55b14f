// Finds the loops that can run as one kernel (plan/private_loop.h), and emits them so.

#include "compiler/lower/private_loops.h"

#include <ranges>

#include "base/thresholds.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/walk.h"
#include "compiler/lower/inlined_calls.h"
#include "compiler/lower/legs.h"
#include "compiler/lower/one_index.h"
#include "compiler/lower/recurrences.h"
#include "compiler/lower/statements.h"
#include "compiler/lower/strips.h"

namespace tessel::lower {
namespace {

using Rows = PrivateLoop::Rows;

/// What becomes of a loop that is not private.
enum class Otherwise { in_step, written_out };

/// Whether only a sweep would have it in vectors.
bool needs_straight_code(const Expr& part) {
  const bool divides = part.op == Op::divide || part.builtin == Builtin::remainder;
  return part.op == Op::call || (divides && part.type.is_integer()) ||
         (is_lazy(part) && contains(part, is_long_call));
}

/// For stores to the index's own elements. Some processors are very slow to store under a mask.
void unmask_stores(const Program& program, tree::Block& code) {
  for_each_statement(code, [&](tree::Stmt& stmt) {
    const auto* branch = std::get_if<tree::If>(&stmt.node);
    if (!branch || branch->then.size() != 1 || !branch->otherwise.empty()) return;
    tree::Stmt plain = branch->then[0];
    auto* store = std::get_if<tree::Parallel>(&plain.node);
    if (!store) return;
    store->value =
        select(branch->condition, store->value,
               element(program, ArrayId(store->array.value), store->subscripts, plain.span));
    stmt = std::move(plain);
  });
}

class PrivateLoopLowering {
 public:
  PrivateLoopLowering(Builder& builder, OneIndex one, const std::set<ArrayId>& cleared)
      : builder_(builder),
        cleared_(cleared),
        program_(builder.program),
        one_(std::move(one)),
        rank_(one_.region ? int(one_.region->type.length) : 0),
        accesses_(accesses_of(program_, one_.code)),
        changing_(variables_set_by(one_.code)) {}

  /// Emits what the step needs to know beforehand.
  std::optional<PrivateLoop> run(Otherwise otherwise) && {
    const Effects effects = EffectAnalysis(program_).of(one_.code);
    if (effects.calls_extern || rank_ == kernel::kMaxRank ||
        (one_.region && !effects.variables.written.empty()))
      return std::nullopt;
    if (!find_operands(rank_)) return std::nullopt;
    // Without an array to walk along, the loop steps in time, which sweeps do as well. But a
    // block's own variables should not go to memory on each trip.
    const auto walked =
        std::ranges::find_if(loop_.operands, [&](const Rows& rows) { return is_walked(rows); });
    const bool walks = walked != loop_.operands.end();
    if (!walks) {
      if (otherwise == Otherwise::written_out || effects.can_fail || !only_steps_variables())
        return std::nullopt;
      unmask_stores(program_, one_.code);
      if (any_expr(one_.code, needs_straight_code)) return std::nullopt;
    }

    loop_.region = one_.region ? builder_.region(*one_.region) : builder_.space_of_one().region;
    const bool are_neighbours =
        !walks || (one_.region && walked->dimensions.back().follows == rank_ - 1);
    if (!walks)
      for_each_statement(one_.code, [&](tree::Stmt& stmt) {
        for_each_expression(stmt, [&](Expr& expr) { tabulate_formulas(expr); });
      });
    const auto is_known = [&](const tree::Stmt& stmt) {
      return known_trips(std::get<tree::Loop>(stmt.node)).has_value();
    };
    loop_.diverges = one_.diverges;
    if (std::ranges::all_of(one_.code, is_known)) find_legs(builder_, loop_, one_.code);
    if (!write_code(are_neighbours)) return std::nullopt;
    loop_.has_evident_overlaps = has_evident_overlaps();
    loop_.trips = builder_.hold(trips_of(one_.code));
    loop_.outer_trips = builder_.hold(outer_trips());
    loop_.done = builder_.new_variable("", Type::boolean());
    return std::move(loop_);
  }

  std::optional<PrivateLoop> run_as_store(bool updates) && {
    const auto stored = std::ranges::find_if(accesses_, &Access::writes);
    const auto reads_target = [&](const Access& access) {
      return !access.writes && access.element.id == stored->element.id;
    };
    const int least_followed = updates || std::ranges::none_of(accesses_, reads_target) ? 1 : rank_;
    const auto is_sparse = [&](const Rows& rows) {
      return builder_.may_be_sparse.contains(rows.array);
    };
    if (EffectAnalysis(program_).of(one_.code).calls_extern || rank_ == kernel::kMaxRank ||
        !find_operands(least_followed) || std::ranges::any_of(loop_.operands, is_sparse))
      return std::nullopt;
    loop_.region = builder_.region(one_.region.value());
    name_subscripts(one_.code);
    loop_.code = with_borders(builder_, loop_, one_.code);
    loop_.trips = loop_.outer_trips = builder_.hold(as_real(integer(1)));
    loop_.done = builder_.new_variable("", Type::boolean());
    return std::move(loop_);
  }

 private:
  /// Of a lone store. They are computed once, though its checks and its value may name them too.
  void name_subscripts(tree::Block& code) {
    if (auto* masked = std::get_if<tree::If>(&code.back().node))
      return name_subscripts(masked->then);
    tree::Stmt last = code.back();
    code.pop_back();
    auto& store = std::get<tree::Parallel>(last.node);
    for (Expr& subscript : store.subscripts) {
      if (subscript.op == Op::variable) continue;
      const VariableId local = builder_.new_local("", Type::integer());
      const Expr formula = std::exchange(subscript, builder_.read(local));
      code.push_back({tree::Declare{local, formula}, last.span});
      rewrite(store.value, [&](Expr& part) {
        if (same(part, formula)) part = subscript;
      });
    }
    code.push_back(std::move(last));
  }

  /// Each array that is stored must follow so many of the indices.
  bool find_operands(int least_followed) {
    for (const Access& access : accesses_)
      if (!std::ranges::count(loop_.operands, array_of(access.element), &Rows::array))
        loop_.operands.push_back(rows_of(array_of(access.element)));
    return std::ranges::all_of(loop_.operands, [&](const Rows& rows) {
      return suits(rows) && (!rows.writes || rows.count_followed() >= least_followed);
    });
  }

  /// Whether it can be evaluated before the loop, once and for all.
  bool is_invariant(const Expr& expr) const {
    const Effects effects = EffectAnalysis(program_).of(expr);
    const auto is_read = [&](VariableId id) { return effects.variables.has(id); };
    return !names_array(expr) && !effects.needs_guard() &&
           std::ranges::none_of(changing_, is_read) &&
           std::ranges::none_of(program_.indices, is_read);
  }

  std::vector<Expr> subscripts_of(ArrayId array, int dimension) const {
    std::vector<Expr> found;
    for (const auto& [element, writes] : accesses_) {
      if (array_of(element) != array) continue;
      const Expr& subscript = element.operands[dimension];
      if (std::ranges::none_of(found, [&](const Expr& other) { return same(other, subscript); }))
        found.push_back(subscript);
    }
    return found;
  }

  Rows rows_of(ArrayId id) {
    Rows rows{id};
    for (const auto& [element, writes] : accesses_)
      rows.writes |= writes && array_of(element) == id;
    rows.lasts = !rows.writes && builder_.loop_depth > 0 && !builder_.changing.contains(id);
    const auto border = constant_of(program_.arrays[id].border);
    const bool may_shift =
        !rows.writes && (border == int(Border::none) || border == int(Border::constant));
    for (int a = 0; a < program_.arrays[id].region.rank(); ++a) {
      const std::vector<Expr> subscripts = subscripts_of(id, a);
      std::optional<Rows::Dimension> found;
      for (int d = 0; d < rank_; ++d)
        if (const auto along = following(d, subscripts);
            along && (may_shift || along->is_own()) &&
            !std::ranges::count(rows.dimensions, d, &Rows::Dimension::follows))
          found = along;
      if (may_shift && subscripts.size() == 1 && is_fixed_for_index(subscripts[0]))
        found = Rows::Dimension{.picked_by = array_of(subscripts[0])};
      rows.dimensions.push_back(found ? *found : bounded(subscripts));
    }
    return rows;
  }

  /// Like the source of a ray.
  bool is_fixed_for_index(const Expr& subscript) const {
    const auto stores_it = [&](const Access& access) {
      return access.writes && access.element.id == subscript.id;
    };
    return subscript.op == Op::element &&
           std::ranges::equal(subscript.operands, std::span(program_.indices).first(rank_),
                              is_variable) &&
           std::ranges::none_of(accesses_, stores_it);
  }

  std::optional<Rows::Dimension> following(int d, const std::vector<Expr>& subscripts) const {
    Rows::Dimension dimension{d, INT64_MAX, INT64_MIN};
    for (const Expr& subscript : subscripts) {
      const auto shift = distance_between(subscript, builder_.read(program_.indices[d]));
      if (!shift) return std::nullopt;
      dimension.least_shift = std::min(dimension.least_shift, *shift);
      dimension.most_shift = std::max(dimension.most_shift, *shift);
    }
    return dimension;
  }

  Rows::Dimension bounded(const std::vector<Expr>& subscripts) {
    Rows::Dimension dimension;
    for (const Expr& subscript : subscripts) {
      const auto bounds = bounds_of(subscript);
      if (!bounds) return {};
      const VariableId first = builder_.hold(bounds->first);
      dimension.bounds.emplace_back(first, builder_.hold(bounds->second));
    }
    return dimension;
  }

  /// The least and the greatest value of an invariant, or of a counter plus a constant.
  std::optional<std::pair<Expr, Expr>> bounds_of(const Expr& subscript) const {
    if (is_invariant(subscript)) return {{subscript, subscript}};
    std::optional<std::pair<Expr, Expr>> bounds;
    for_each_statement(one_.code, [&](const tree::Stmt& stmt) {
      const auto* loop = std::get_if<tree::Loop>(&stmt.node);
      if (!loop || !loop->counter || !is_invariant(loop->counter->range)) return;
      const auto shift = distance_between(subscript, builder_.read(loop->counter->variable));
      if (!shift) return;
      const auto of_range = [&](Builtin end, std::int64_t more) {
        return add(builtin(end, Type::integer(), {loop->counter->range}), integer(more));
      };
      bounds = {of_range(Builtin::range_first, *shift), of_range(Builtin::range_end, *shift - 1)};
    });
    return bounds;
  }

  bool suits(const Rows& rows) const {
    const Array& array = program_.arrays[rows.array];
    if (!constant_of(array.border) || !std::ranges::all_of(array.region.axes, &Axis::unit_stride))
      return false;
    return !rows.writes || (is_built(rows) ? cleared_.contains(rows.array)
                                           : !builder_.may_be_sparse.contains(rows.array));
  }

  bool is_built(const Rows& rows) const {
    return rows.writes && program_.arrays[rows.array].info.storage == Storage::sparse;
  }

  bool is_walked(const Rows& rows) const {
    const auto is_stored = [&](const Expr& part) {
      return part.op == Op::element &&
             std::ranges::find(loop_.operands, array_of(part), &Rows::array)->writes;
    };
    const auto moves = [&](const Expr& subscript) {
      return uses(subscript, changing_) || contains(subscript, is_stored);
    };
    return rows.count_followed() == rank_ &&
           std::ranges::any_of(accesses_, [&](const Access& access) {
             return array_of(access.element) == rows.array &&
                    std::ranges::any_of(access.element.operands, moves);
           });
  }

  /// Whether it stores only a block's variables, in steps that a strip can take in vectors. Sweeps
  /// do better with shifts and look-ups.
  bool only_steps_variables() const {
    if (!one_.region || one_.diverges) return false;
    const std::vector<VariableId> locals(one_.locals.begin(), one_.locals.end());
    const auto is_shared = [&](const Expr& subscript) {
      return !names_array(subscript) && !uses(subscript, program_.indices) &&
             !uses(subscript, locals);
    };
    for (const Rows& rows : loop_.operands) {
      if (builder_.may_be_sparse.contains(rows.array) ||
          (rows.writes && !program_.arrays[rows.array].is_block_variable))
        return false;
      for (int a = 0; a < std::ssize(rows.dimensions); ++a)
        if (!rows.dimensions[a].is_own() &&
            !std::ranges::all_of(subscripts_of(rows.array, a), is_shared))
          return false;
    }
    return std::ranges::any_of(loop_.operands, &Rows::writes);
  }

  /// A costly formula of the indices that no trip changes, such as an oscillator's frequency, is
  /// stored before the loop. Each takes a whole array, so they never outnumber the loop's own.
  void tabulate_formulas(Expr& expr) {
    const auto is_costly = [](const Expr& part) {
      return part.op == Op::divide || part.op == Op::builtin || part.op == Op::call;
    };
    if (!uses(expr, program_.indices) || !contains(expr, is_costly)) return;
    if (!expr.type.is_float() || names_array(expr) || uses(expr, changing_)) {
      for (Expr& operand : expr.operands) tabulate_formulas(operand);
      return;
    }
    const Space space{{program_.indices.begin(), program_.indices.begin() + rank_}, loop_.region};
    auto known =
        std::ranges::find_if(tabulated_, [&](const auto& made) { return same(made.first, expr); });
    if (known == tabulated_.end()) {
      if (2 * tabulated_.size() >= loop_.operands.size()) return;
      known = tabulated_.emplace(known, expr,
                                 builder_.materialise("what no trip changes", space, expr));
      Rows& rows = loop_.operands.emplace_back(Rows{known->second});
      for (int d = 0; d < rank_; ++d) rows.dimensions.push_back({d});
    }
    expr = builder_.at_index(known->second, space);
  }

  /// If neighbouring indices have neighbouring elements, a strip is long enough to stream.
  bool write_code(bool are_neighbours) {
    loop_.strip = are_neighbours ? threshold(512, 3) : threshold(kernel::kLanes, 2);
    const bool builds =
        std::ranges::any_of(loop_.operands, [&](const Rows& rows) { return is_built(rows); });
    if (auto strips = one_.region && !builds ? in_strips(builder_, loop_, one_) : std::nullopt) {
      loop_.code = std::move(*strips);
      return true;
    }
    loop_.strip = 1;
    loop_.code = one_at_a_time(builder_, loop_, one_.code);
    // Trips in step do better than one index that goes against the grain, or through a hash table.
    return one_.diverges || !(are_neighbours || builds);
  }

  bool has_evident_overlaps() const {
    const std::vector<VariableId> locals(one_.locals.begin(), one_.locals.end());
    const auto is_evident = [&](const Expr& one, const Expr& other) {
      return distance_between(one, other) && !uses(one, locals);
    };
    for (const auto& [stored, writes] : accesses_)
      for (const Access& other : accesses_)
        if (writes && other.element.id == stored.id &&
            !std::ranges::equal(stored.operands, other.element.operands, is_evident))
          return false;
    return true;
  }

  std::optional<Expr> known_trips(const tree::Loop& loop) const {
    if (!loop.counter || loop.condition || !is_invariant(loop.counter->range)) return std::nullopt;
    return builtin(Builtin::range_count, Type::integer(), {loop.counter->range});
  }

  Expr outer_trips() const {
    if (one_.outermost_diverges) return as_real(integer(plan::PrivateLoop::kEachItsOwn));
    Expr total = as_real(integer(0));
    for (const tree::Stmt& stmt : one_.code) {
      const std::optional<Expr> trips = known_trips(std::get<tree::Loop>(stmt.node));
      if (!trips) return as_real(integer(plan::PrivateLoop::kOpenEnded));
      total = apply(Op::add, total.type, {total, as_real(*trips)});
    }
    return total;
  }

  Expr trips_of(const tree::Block& code) const {
    Expr total = as_real(integer(1));
    const auto count = [&](Expr more) {
      total = apply(Op::add, total.type, {total, std::move(more)});
    };
    for (const tree::Stmt& stmt : code) {
      if (const auto* branch = std::get_if<tree::If>(&stmt.node))
        for (const tree::Block* arm : {&branch->then, &branch->otherwise})
          if (Expr inside = trips_of(*arm); inside.op == Op::add) count(std::move(inside));
      const auto* loop = std::get_if<tree::Loop>(&stmt.node);
      if (!loop) continue;
      const Expr trips = known_trips(*loop).value_or(integer(plan::PrivateLoop::kGuessedTrips));
      count(apply(Op::multiply, total.type, {as_real(trips), trips_of(loop->body)}));
    }
    return total;
  }

  Builder& builder_;
  const std::set<ArrayId> cleared_;
  const Program& program_;
  OneIndex one_;
  const int rank_;
  const std::vector<Access> accesses_;
  const std::vector<VariableId> changing_;
  std::vector<std::pair<Expr, ArrayId>> tabulated_;
  PrivateLoop loop_;
};

/// Whether the code can be renamed before it is lowered: no array comes from a call or a file in
/// it, and it asks for the region of none that it declares. A true reduction rules it out too.
bool is_plain(const tree::Block& code) {
  std::set<std::uint32_t> declared;
  bool is_plain = true;
  for_each_statement(code, [&](const tree::Stmt& stmt) {
    if (const auto* declare = std::get_if<tree::DeclareArray>(&stmt.node))
      declared.insert(declare->array.value);
    is_plain &= !std::holds_alternative<tree::Call>(stmt.node) &&
                !std::holds_alternative<tree::Read>(stmt.node);
    if (const auto* loop = std::get_if<tree::Loop>(&stmt.node)) is_plain &= !loop->iterate;
  });
  return is_plain && !any_expr(code, [&](const Expr& part) {
           return (part.op == Op::region_of && declared.contains(part.id)) ||
                  (part.op == Op::reduce && !part.reduce[0].asks_who_is_left);
         });
}

bool is_alike(const PrivateLoop& one, const PrivateLoop& other) {
  return one.strip == other.strip && one.region.axes == other.region.axes &&
         one.has_evident_overlaps == other.has_evident_overlaps;
}

bool has_recurrence(const Block& block) {
  bool found = false;
  walk(block, [&](const Statement& statement) {
    found |= statement.as<PrivateLoop>() && statement.as<PrivateLoop>()->recurrence;
  });
  return found;
}

}  // namespace

std::optional<PrivateLoop> as_private_store(Builder& builder, tree::Block store, bool updates) {
  std::optional<OneIndex> one = for_each_index(builder, std::move(store));
  return one ? PrivateLoopLowering(builder, std::move(*one), {}).run_as_store(updates)
             : std::nullopt;
}

/// A kernel has no trip to save after. So a loop whose every trip is an iteration stays as it is,
/// unless it is a block's, and its indices each make their own trips.
bool StatementLowering::may_be_private(const tree::Stmt& stmt) const {
  const auto* loop = std::get_if<tree::Loop>(&stmt.node);
  if (!loop || loop->iterate || is_second_version_ || is_scalar_code(stmt)) return false;
  const auto marks = marks_of(stmt, *loop);
  return !marks || marks == Iteration::Marks::inner_trip || diverges(stmt);
}

tree::Block StatementLowering::with_names_of_ir(tree::Block loops) {
  for (tree::Stmt& loop : loops) rename(loop);
  for_each_statement(loops, [&](tree::Stmt& stmt) {
    if (current_ != &main_ && source_.sources[stmt.span.file].library) stmt.span = builder_.span;
    if (auto* store = std::get_if<tree::Parallel>(&stmt.node))
      store->array = tree::ArrayId(array_named(store->array, stmt.span).value);
    if (auto* declare = std::get_if<tree::DeclareArray>(&stmt.node))
      declare->array = tree::ArrayId(array(declare->array).value);
  });
  return loops;
}

StatementLowering::Attempt StatementLowering::try_private_loop(
    std::span<const tree::Stmt> statements, const std::set<ArrayId>& cleared) {
  Attempt made;
  tree::Block loops(statements.begin(), statements.end());
  const std::map<Span, std::string> names = inline_procedures(builder_, source_, loops);
  if (!is_plain(loops)) return made;
  const Otherwise otherwise = count_written_out(std::get<tree::Loop>(statements[0].node))
                                  ? Otherwise::written_out
                                  : Otherwise::in_step;
  loops = with_names_of_ir(std::move(loops));
  for (const auto& [place, name] : names) builder_.program.names_as_written[place] = name;
  const auto attempt = [&](const std::function<std::optional<PrivateLoop>()>& make) {
    std::optional<PrivateLoop> loop;
    Block before = builder_.collect([&] { loop = make(); });
    if (loop) made.push_back({std::move(before), std::move(*loop)});
  };
  const auto lowered = [&](std::optional<OneIndex> one) {
    return one ? PrivateLoopLowering(builder_, std::move(*one), cleared).run(otherwise)
               : std::nullopt;
  };
  attempt([&] { return lowered(for_each_index(builder_, loops)); });
  if (!made.empty()) return made;
  if (loops.size() == 1) attempt([&] { return as_recurrence(builder_, loops[0]); });
  attempt([&] { return lowered(as_serial_code(builder_, loops)); });
  return made;
}

/// Only a guess, which the runtime checks. That check would sort an array that is still being
/// built.
std::set<ArrayId> StatementLowering::arrays_cleared_by(std::span<const tree::Stmt> statements) {
  std::set<tree::ArrayId> sources;
  for (const tree::Stmt& stmt : statements) {
    for (const tree::ArrayId stored : facts_.arrays_stored_by(stmt)) sources.erase(stored);
    if (const auto* declare = std::get_if<tree::DeclareArray>(&stmt.node))
      sources.insert(declare->array);
    const auto* store = std::get_if<tree::Parallel>(&stmt.node);
    if (store && store->domain.mask.empty() && real_constant(store->value) == 0.0)
      sources.insert(store->array);
  }
  std::set<ArrayId> cleared;
  for (const tree::ArrayId source : sources) cleared.insert(array(source));
  return cleared;
}

std::size_t StatementLowering::lower_private_loops(std::span<const tree::Stmt> block,
                                                   std::size_t first) {
  const auto statements = block.subspan(first);
  if (!may_be_private(statements[0])) return 0;
  const std::set<ArrayId> cleared = arrays_cleared_by(block.first(first));
  const Span outer = builder_.span;
  if (current_ == &main_ || !source_.sources[statements[0].span.file].library)
    builder_.span = statements[0].span;
  // Neighbours, such as an elimination and its back substitution, move their rows only once.
  Attempt best = try_private_loop(statements.first(1), cleared);
  std::size_t count = best.empty() ? 0 : 1;
  const auto can_join = [&](const Attempt& one) {
    return one.size() == 1 && !one[0].loop.recurrence && is_alike(one[0].loop, best[0].loop);
  };
  for (; can_join(best) && count < statements.size() && may_be_private(statements[count]);
       ++count) {
    if (diverges(statements[count]) != diverges(statements[0]) ||
        !can_join(try_private_loop(statements.subspan(count, 1), cleared)))
      break;
    Attempt joined = try_private_loop(statements.first(count + 1), cleared);
    if (!joined.empty()) joined[0].loop.has_evident_overlaps = best[0].loop.has_evident_overlaps;
    if (!can_join(joined)) break;
    best = std::move(joined);
  }
  if (!best.empty()) {
    // If it is declined only for its length, the loops inside it can still be private.
    is_second_version_ = std::ranges::any_of(statements.first(count), diverges);
    Block rest = builder_.collect([&] {
      for (const tree::Stmt& stmt : statements.first(count)) lower(stmt);
    });
    is_second_version_ = false;
    best.back().loop.holds_recurrence = best.back().loop.is_serial() && has_recurrence(rest);
    for (auto& [before, loop] : best | std::views::reverse)
      rest = builder_.collect([&] {
        builder_.append(std::move(before));
        builder_.emit(loop);
        builder_.emit(If{loop.done, {}, std::move(rest), If::Asks::if_rows_are_at_hand});
      });
    builder_.append(std::move(rest));
  }
  builder_.span = outer;
  return count;
}

}  // namespace tessel::lower
