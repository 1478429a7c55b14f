// A loop's trips go back last first, and each needs values that later trips have overwritten.
//
// The trips are cut into **segments**. A **snapshot** holds the loop's **state** at the start of a
// segment: those names that carry needed values from trip to trip. To go back over a segment, it is
// run again from a snapshot, and each trip leaves on a **tape** what its backward code reads.
//
//   trips      0 1 2 3 | 4 5 6 7 | 8 9        forward, with a snapshot at each |
//                                  8 9 9 8    again onto the tape, and back
//                        4 5 6 7 7 6 5 4
//              0 1 2 3 3 2 1 0
//
// If there are more segments than snapshots, they share them as in Griewank's binomial scheme; see
// stdlib/derivatives.tsl. A loop whose backward code needs no state, as a linear one, keeps
// nothing.
#include <algorithm>
#include <ranges>

#include "base/kernel/abi.h"
#include "front/check/arrays.h"
#include "front/check/derive/activity.h"
#include "front/check/derive/copier.h"
#include "front/check/derive/jumps.h"
#include "front/check/derive/prune.h"
#include "front/check/derive/reverse.h"
#include "front/check/effects.h"

namespace tessel::check::derive {
namespace {

Expr sum(Expr left, Expr right) { return on_integers(Op::add, std::move(left), std::move(right)); }
Expr difference(Expr left, Expr right) {
  return on_integers(Op::subtract, std::move(left), std::move(right));
}

/// Several values of some names, each in a numbered slot.
class Shelves {
 public:
  /// Declares them, with `count` slots. A variable's shelf is a small array, so if there is one,
  /// `count` may be at most the derivation's number of snapshots.
  Shelves(Derivation& derivation, const NameSet& names, const Expr& count, std::string_view role)
      : derivation_(derivation) {
    for (const Name name : names) {
      shelves_.emplace(name, shelf_for(name, count, std::string(role)));
      emit_declaration(derivation, shelves_.at(name));
    }
  }

  /// Where the slot has what `place`, a variable or an element, had.
  Expr at(const Expr& slot, Expr place) const {
    const Name shelf = shelves_.at(Name::of(place));
    if (!shelf.is_array)
      return element_of(read_variable(derivation_.context, shelf.variable()), slot);
    place.id = shelf.id;
    place.operands.insert(place.operands.begin(), slot);
    return place;
  }

  void put(const Expr& slot, Name name) const {
    const auto [site, place] = whole(derivation_, name);
    emit_store(derivation_, site, at(slot, place), place);
  }
  void put(const Expr& slot) const {
    for (const Name name : std::views::keys(shelves_)) put(slot, name);
  }

  void take(const Expr& slot, Name name, Name into) const {
    auto [site, place] = whole(derivation_, name);
    Expr value = at(slot, place);
    place.id = into.id;
    emit_store(derivation_, site, std::move(place), std::move(value));
  }
  void take(const Expr& slot) const {
    for (const Name name : std::views::keys(shelves_)) take(slot, name, name);
  }

 private:
  Name shelf_for(Name name, const Expr& count, const std::string& role) {
    Context& context = derivation_.context;
    if (!name.is_array) {
      const Type type = context.program.variables[name.variable()].type;
      const std::int64_t length = integer_literal(count).value_or(derivation_.snapshots);
      return new_variable(context, {"", derivation_.place}, Type::small(type, length),
                          Origin::variable);
    }
    tree::Array array = context.program.arrays[name.array()];
    array.name = role + (array.name.empty() ? "a temporary array" : array.name);
    array.factors.insert(array.factors.begin(), 1);
    if (array.storage != Storage::sparse) array.storage = Storage::dense;
    array.is_block_variable = false;
    array.size_origins.clear();
    ++array.rank;
    const BorderRule border = context.arrays[name.array()].border;
    return array_like(derivation_, std::move(array),
                      product({range(integer(0), count), box_of(derivation_, name.array())}),
                      border.is_computed() ? BorderRule() : border);
  }

  Derivation& derivation_;
  std::map<Name, Name> shelves_;
};

/// Nothing is known of an adjoint that a loop may change, either at its start or after it.
void forget_zeros(Derivation& derivation, const Uses& loop) {
  std::erase_if(derivation.zeros,
                [&](Name name) { return loop.read.contains(name) || loop.written.contains(name); });
}

/// The arrays from outside of which the loop stores only parts.
NameSet partly_stored(Context& context, const Stmt& loop) {
  NameSet arrays;
  for_each_statement(loop, [&](const Stmt& statement) {
    if (const auto name = target_of(statement); name && !overwrites(context, statement))
      arrays.insert(*name);
  });
  return in_both(arrays, Uses(context, std::span(&loop, 1)).written);
}

/// The members' backward code would have to know whose value the total took.
void require_sums(const Derivation& derivation, const Stmt& each) {
  const NameSet outer = Uses(derivation.context, std::span(&each, 1)).written;
  const VariableId member = std::get<tree::Loop>(each.node).counter->variable;
  for_each_statement(each, [&](const Stmt& statement) {
    const auto target = target_of(statement);
    if (!target || !outer.contains(*target) || !is_active(derivation, *target)) return;
    const auto* assign = std::get_if<tree::Assign>(&statement.node);
    const auto* store = std::get_if<tree::Parallel>(&statement.node);
    const auto is_own = [&](const Expr& subscript) { return names(subscript, member); };
    const Combine update = assign  ? root_of(assign->target).update
                           : store ? store->update
                                   : Combine::none;
    if (update != Combine::none && update != Combine::add &&
        !(store && std::ranges::any_of(store->subscripts, is_own)))
      refuse(derivation, statement.span, "the members of an `each` make a total that is no sum",
             "give each member its own element of an array, and reduce that after the loop");
  });
}

/// The loop, with what `make` makes of a trip as its body.
Stmt with_trips(Derivation& derivation, const Stmt& statement,
                Block (*make)(Derivation&, Block, const NameSet&)) {
  const Temporarily place(derivation.place, statement.span);
  Stmt made = statement;
  auto& loop = std::get<tree::Loop>(made.node);
  if (loop.members) require_sums(derivation, statement);
  const Uses uses(derivation.context, std::span(&statement, 1));
  forget_zeros(derivation, uses);
  loop.body = make(derivation, trip_of(derivation, loop).body,
                   partly_stored(derivation.context, statement));
  forget_zeros(derivation, uses);
  return made;
}

class LoopReversal {
 public:
  LoopReversal(Derivation& derivation, const Stmt& statement)
      : derivation_(derivation),
        context_(derivation.context),
        span_(statement.span),
        loop_(std::get<tree::Loop>(statement.node)) {
    const Uses uses(context_, std::span(&statement, 1));
    Trip trip = trip_of(derivation, loop_);
    ends_early_ = trip.is_last || !loop_.counter;
    forget_zeros(derivation, uses);
    trip_ = sweeps_of(derivation, std::move(trip.body), partly_stored(context_, statement));
    forget_zeros(derivation, uses);

    NameSet adjoints;
    for (const Name name : std::views::values(derivation.adjoints)) adjoints.insert(name);
    adjoints = in_both(adjoints, Uses(context_, trip_.backward).written);
    prune(context_, trip_.backward, adjoints);
    again_ = without_effects(context_, trip_.forward);
    Block both = again_;
    both.insert(both.end(), trip_.backward.begin(), trip_.backward.end());
    Block repeated{{tree::Loop{.body = std::move(both)}, span_}};
    state_ = in_both(prune(context_, repeated, adjoints), uses.written);
    plan_tape();
  }

  Sweeps run() && {
    Sweeps sweeps;
    Block& backward = sweeps.backward;
    sweeps.forward = collect(context_, [&] {
      const auto written =
          ends_early_ ? std::nullopt : written_count(context_, loop_.counter->range);
      if (!state_.empty() && written > 0 && written <= derivation_.snapshots)
        return with_one_tape(integer(*written), backward);
      count_ = ends_early_ ? define(context_, {"", span_}, integer(0), Origin::variable)
                           : define(context_, {"", span_}, volume(loop_.counter->range));
      if (!state_.empty() && !ends_early_) return with_early_snapshots(backward);
      tree::Loop counted = loop_;
      Block& start = counted.condition ? counted.prelude : counted.body;
      if (ends_early_)
        start.insert(start.begin(), {tree::Assign{count_, sum(count_, integer(1))}, span_});
      emit(context_, std::move(counted), span_);
      backward = collect(context_, [&] {
        if (state_.empty()) return without_state();
        emit_segments(start_schedule());
      });
    });
    backward = privately(derivation_, backward, Uses(context_, sweeps.forward).declared);
    return sweeps;
  }

 private:
  /// The tape takes the values that the backward code reads, if they fit on one. Otherwise it takes
  /// the state, and each trip is run once more just before it goes back.
  void plan_tape() {
    const Uses forward(context_, trip_.forward);
    Uses backward(context_, trip_.backward);
    for (const Stmt& statement : std::views::reverse(trip_.forward)) {
      const auto* declare = std::get_if<tree::Declare>(&statement.node);
      if (!declare || !declare->value || !is_constant(context_, declare->variable) ||
          !is_stable(context_, *declare->value) || backward.read.erase(declare->variable) == 0)
        continue;
      add_reads(context_, statement, backward.read);
      constants_.insert(constants_.begin(), statement);
    }
    NameSet own = forward.declared;
    own.insert(forward.written.begin(), forward.written.end());
    taped_ = in_both(backward.read, own);
    tapes_state_ = !in_both(backward.written, own).empty();
    if (loop_.counter) own.insert(loop_.counter->variable);
    for (const Name name : taped_) tapes_state_ |= !fits_on_tape(name, own);
    // A trip that keeps many temporary arrays is better run again.
    tapes_state_ |= width_of(taped_) > kMostTapePerState * width_of(state_);
    if (tapes_state_) taped_ = state_;
  }

  bool fits_on_tape(Name name, const NameSet& changing) const {
    if (!name.is_array) {
      const Type::Kind kind = context_.program.variables[name.variable()].type.kind;
      return kind != Type::Kind::region && kind != Type::Kind::string;
    }
    NameSet in_region;
    add_reads(context_, box_of(derivation_, name.array()), in_region);
    return in_both(in_region, changing).empty() &&
           !context_.arrays[name.array()].border.is_computed() &&
           context_.program.arrays[name.array()].rank < kernel::kMaxRank;
  }

  /// For one index, of those arrays that have as many dimensions as any of the state.
  std::size_t width_of(const NameSet& names) const {
    const auto rank_of = [&](Name name) {
      return name.is_array ? context_.program.arrays[name.array()].rank : 0;
    };
    std::size_t bytes = 0;
    for (const Name name : names)
      if (name.is_array &&
          std::ranges::none_of(state_, [&](Name other) { return rank_of(other) > rank_of(name); }))
        bytes += size_of(context_.program.arrays[name.array()].element);
    return bytes;
  }

  /// Of the arrays among them.
  Expr bytes_of(const NameSet& names) {
    Expr total = real(0);
    for (const Name name : names) {
      if (!name.is_array) continue;
      const auto width = double(size_of(context_.program.arrays[name.array()].element));
      const Expr count =
          make(Op::convert, Type::real(), {volume(box_of(derivation_, name.array()))});
      total = plus(context_, std::move(total), times(real(width), count));
    }
    return total;
  }

  /// A loop whose body is what `trip` emits for each number.
  void emit_loop(Expr low, Expr high, bool downward, bool iterate,
                 const std::function<void(const Expr&)>& trip) {
    const Expr numbers = range(std::move(low), std::move(high));
    const VariableId counter =
        new_variable(context_, {"", span_}, Type::integer(), Origin::counter, &numbers);
    Block body = collect(context_, [&] { trip(read_variable(context_, counter)); });
    emit(
        context_,
        tree::Loop{
            .counter = {{counter, numbers, downward}}, .body = std::move(body), .iterate = iterate},
        span_);
  }

  /// Trips are numbered from 0, in the order in which they are made.
  Expr from_start_or_end(Expr position) const {
    if (!loop_.counter->downward) return position;
    return difference(difference(volume(loop_.counter->range), integer(1)), std::move(position));
  }

  void declare_counter(const Expr& trip) {
    if (!loop_.counter) return;
    const Expr origin = origin_of_range(context_, loop_.counter->range);
    const Expr position = from_start_or_end(trip);
    Expr value = origin.op == Op::range && integer_literal(origin.operands[0])
                     ? sum(position, origin.operands[0])
                     : on_range(Builtin::range_index, {loop_.counter->range, position});
    emit(context_, tree::Declare{loop_.counter->variable, std::move(value)}, span_);
  }

  /// `code` is the trip's forward code, with or without its effects.
  void record(const Block& code, const Shelves& tape, const Expr& slot) {
    std::map<Name, const Stmt*> last_store;
    for (const Stmt& statement : code) {
      const Uses uses(context_, std::span(&statement, 1));
      for (const NameSet* stored : {&uses.written, &uses.declared})
        for (const Name name : in_both(*stored, taped_)) last_store[name] = &statement;
    }
    if (tapes_state_) tape.put(slot);
    for (const Stmt& statement : code) {
      context_.out->push_back(statement);
      const Temporarily place(derivation_.place, statement.span);
      for (const auto& [name, last] : last_store)
        if (last == &statement && !tapes_state_) tape.put(slot, name);
    }
  }

  void play(const Shelves& tape, const Expr& slot) {
    if (tapes_state_) {
      tape.take(slot);
      append(context_, again_);
      return append(context_, trip_.backward);
    }
    Block code = constants_;
    code.insert(code.end(), trip_.backward.begin(), trip_.backward.end());
    for (const Name name : taped_) {
      if (name.is_array && is_read_in_place(name.array())) {
        for (Stmt& statement : code)
          rewrite(statement, [&](Expr& part) {
            if (part.op == Op::element && part.id == name.id) part = tape.at(slot, std::move(part));
          });
        continue;
      }
      const Name copy = name.is_array
                            ? declare_like(derivation_, name, ", from the tape")
                            : Name::of(define(context_, {"", span_},
                                              tape.at(slot, whole(derivation_, name).second)));
      if (name.is_array) tape.take(slot, name, copy);
      for (Stmt& statement : code) rename_reads(statement, name, copy);
    }
    append(context_, std::move(code));
  }

  /// Then it can be read straight from the tape.
  bool is_read_in_place(ArrayId array) const {
    bool is_transformed = false;
    for_each_statement(trip_.backward, [&](const Stmt& statement) {
      const auto* transform = std::get_if<tree::Transform>(&statement.node);
      is_transformed |= transform && transform->source == array;
    });
    return !is_transformed && !any_expr(trip_.backward, [&](const Expr& part) {
      const auto is_computed = [](const Expr& subscript) { return subscript.op != Op::variable; };
      return part.op == Op::element && part.id == array.value &&
             std::ranges::any_of(part.operands, is_computed);
    });
  }

  void without_state() {
    emit_loop(integer(0), count_, true, loop_.iterate, [&](const Expr& trip) {
      declare_counter(trip);
      append(context_, again_);
      append(context_, trip_.backward);
    });
  }

  /// A short loop fills its tape at once.
  void with_one_tape(const Expr& count, Block& backward) {
    const Shelves tape(derivation_, taped_, count, "the tape of ");
    const Block forward = collect(context_, [&] {
      emit_loop(integer(0), count, false, loop_.iterate, [&](const Expr& trip) {
        declare_counter(trip);
        record(trip_.forward, tape, trip);
      });
    });
    Copier(derivation_).emit_copy(forward);
    backward = collect(context_, [&] {
      emit_loop(integer(0), count, true, loop_.iterate, [&](const Expr& trip) {
        declare_counter(trip);
        play(tape, trip);
      });
    });
  }

  /// The snapshots are a stack, in the order of their segments.
  struct Schedule {
    Expr length, segments, slots;
    Expr top, starts;  // The last slot in use, and the segment of each.
    Expr next;         // The segment that should get a snapshot next.
    Shelves snapshots;
  };

  /// Takes the first snapshot.
  Schedule start_schedule() {
    const bool may_grow = std::ranges::all_of(taped_, &Name::is_array);  // See Shelves.
    const auto constant = [&](Expr value) {
      return define(context_, {"", span_}, std::move(value));
    };
    const Expr plan =
        constant(call_library(derivation_, "plan_segments",
                              {count_, integer(derivation_.snapshots), bytes_of(state_),
                               bytes_of(taped_), boolean(may_grow)}));
    const Expr slots = constant(field_of(plan, 2));
    Schedule schedule{
        constant(field_of(plan, 0)),
        constant(field_of(plan, 1)),
        slots,
        declare_over(derivation_, {}, Type::integer()),
        declare_over(derivation_, {}, Type::small(Type::integer(), derivation_.snapshots)),
        declare_over(derivation_, {}, Type::integer()),
        Shelves(derivation_, state_, slots, "the snapshots of ")};
    schedule.snapshots.put(integer(0));
    return schedule;
  }

  /// For a run from the last snapshot to the segment before `end`.
  void choose_next(const Schedule& schedule, const Expr& end) {
    const Expr free = difference(difference(schedule.slots, integer(1)), schedule.top);
    emit_store(derivation_, {}, schedule.next,
               call_library(derivation_, "next_snapshot",
                            {element_of(schedule.starts, schedule.top), end, free}));
  }

  void take_snapshot_if(Expr is_due, const Schedule& schedule, const Expr& end) {
    const Expr above = sum(schedule.top, integer(1));
    emit_if(derivation_, both(std::move(is_due), compare(Op::less, above, schedule.slots)), [&] {
      emit_store(derivation_, {}, schedule.top, above);
      emit_store(derivation_, {}, element_of(schedule.starts, schedule.top), schedule.next);
      schedule.snapshots.put(computed_over(derivation_, {}, schedule.top));
      choose_next(schedule, end);
    });
  }

  /// If the number of trips is known beforehand, the forward loop takes the snapshots as it goes.
  void with_early_snapshots(Block& backward) {
    const Schedule schedule = start_schedule();
    choose_next(schedule, schedule.segments);
    tree::Loop loop = loop_;
    loop.body = collect(context_, [&] {
      const Expr trip = from_start_or_end(
          on_range(Builtin::range_position,
                   {loop.counter->range, read_variable(context_, loop.counter->variable)}));
      take_snapshot_if(
          compare(Op::equal, trip, on_integers(Op::multiply, schedule.next, schedule.length)),
          schedule, schedule.segments);
      append(context_, loop_.body);
    });
    emit(context_, std::move(loop), span_);
    backward = collect(context_, [&] { emit_segments(schedule); });
  }

  void emit_segments(const Schedule& schedule) {
    const Shelves tape(derivation_, taped_, schedule.length, "the tape of ");
    const Expr last_start = element_of(schedule.starts, schedule.top);
    const auto emit_trips = [&](const Expr& segment, bool downward, const auto& emit_trip) {
      const Expr first =
          computed_over(derivation_, {}, on_integers(Op::multiply, segment, schedule.length));
      const Expr count = applied(Builtin::min, {schedule.length, difference(count_, first)});
      emit_loop(integer(0), count, downward, false, [&](const Expr& slot) {
        declare_counter(sum(first, slot));
        emit_trip(slot);
      });
    };
    emit_loop(integer(0), schedule.segments, true, loop_.iterate, [&](const Expr& segment) {
      const Expr end = sum(segment, integer(1));
      emit_if(derivation_, compare(Op::less, segment, last_start), [&] {
        emit_store(derivation_, {}, schedule.top, difference(schedule.top, integer(1)));
      });
      schedule.snapshots.take(computed_over(derivation_, {}, schedule.top));
      choose_next(schedule, end);
      emit_loop(computed_over(derivation_, {}, last_start), end, false, false,
                [&](const Expr& earlier) {
                  take_snapshot_if(both(compare(Op::equal, earlier, schedule.next),
                                        compare(Op::less, earlier, segment)),
                                   schedule, end);
                  emit_trips(earlier, false, [&](const Expr& slot) { record(again_, tape, slot); });
                });
      emit_trips(segment, true, [&](const Expr& slot) { play(tape, slot); });
    });
  }

  static constexpr std::size_t kMostTapePerState = 4;

  Derivation& derivation_;
  Context& context_;
  const Span span_;
  const tree::Loop& loop_;
  bool ends_early_ = false;
  Expr count_;  // Of the trips that were made.
  Sweeps trip_;
  Block again_;  // The trip's forward code, without its effects.
  NameSet state_, taped_;
  bool tapes_state_ = false;
  Block constants_;  // Declarations that are repeated, in place of being taped.
};

}  // namespace

Sweeps reverse_loop(Derivation& derivation, const Stmt& loop) {
  const auto depth = deeper(derivation.context, loop.span, kLevelsPerCall);
  if (!std::get<tree::Loop>(loop.node).members) return LoopReversal(derivation, loop).run();
  return {{loop}, {with_trips(derivation, loop, replay)}};
}

bool has_independent_trips(const Derivation& derivation, const Stmt& statement) {
  const auto& loop = std::get<tree::Loop>(statement.node);
  if (loop.members) return true;
  if (!loop.counter || loop.condition || breaks(loop.body)) return false;
  NameSet totals = Uses(derivation.context, std::span(&statement, 1)).written;
  std::erase_if(totals, [&](Name name) { return !is_active(derivation, name); });
  bool only_adds = !any_expr(loop.body, [&](const Expr& part) {
    return (part.op == Op::variable || part.op == Op::element) && totals.contains(Name::of(part)) &&
           part.update != Combine::add;
  });
  for_each_statement(loop.body, [&](const Stmt& inner) {
    const auto* store = std::get_if<tree::Parallel>(&inner.node);
    const auto* transform = std::get_if<tree::Transform>(&inner.node);
    if (const auto target = target_of(inner);
        target && target->is_array && totals.contains(*target))
      only_adds &= store && store->update == Combine::add;
    only_adds &= !transform || !totals.contains(transform->source);
  });
  return only_adds;
}

Stmt with_backward_trips(Derivation& derivation, const Stmt& loop) {
  return with_trips(derivation, loop, there_and_back);
}

}  // namespace tessel::check::derive
