#include "runtime/executor.h"

#include <fmt/core.h>

#include <utility>

#include "base/errors.h"
#include "base/hash.h"
#include "base/thresholds.h"
#include "runtime/appender.h"
#include "runtime/effort.h"
#include "runtime/file_steps.h"
#include "runtime/new_layouts.h"
#include "runtime/renumbering.h"
#include "runtime/retained.h"
#include "runtime/snapshot.h"
#include "runtime/sort_step.h"
#include "runtime/survey.h"

namespace tessel::runtime {

using kernel::kDeepestCalls;

namespace {

/// Any other step may fail between storing an array and giving it a new version.
bool stores_no_array(const plan::Step& step) {
  return std::holds_alternative<plan::Scalars>(step.action) ||
         std::holds_alternative<plan::Round>(step.action) ||
         std::holds_alternative<plan::Print>(step.action) ||
         std::holds_alternative<plan::Iteration>(step.action);
}

}  // namespace

Executor::Executor(Worker& worker) : worker_(worker), instances_(worker.instances) {
  kept_.items.resize(worker.plan.steps.size());
  worker.traps.hide_indices_if([&worker] { return is_renumbered(worker); });
}

void Executor::run(Meter& meter) try {
  Progress& progress = worker_.progress;
  job::Whereabouts* const whereabouts = worker_.host.whereabouts();
  if (progress.next.value > 0) {
    const plan::Step& saved = worker_.plan.steps.items[progress.next.value - 1];
    if (const auto* end = std::get_if<plan::Iteration>(&saved.action)) {
      note_end_of_trip(*end);
      worker_.seals.resume_after(*end);
    }
  }
  note_save();
  if (!progress.is_inside_a_trip()) make_due_changes();
  if (progress.point().is_shortcut()) progress.interim = 0;
  const std::size_t end = worker_.plan.steps.size();
  while (progress.next.value < end && !(is_survey_ && progress.iterations > 0)) {
    const plan::StepId step = progress.next;
    const std::int64_t iterations = progress.iterations;
    if (whereabouts != nullptr) {
      whereabouts->step.store(step.value, std::memory_order_relaxed);
      whereabouts->moment.store(progress.moment + 1, std::memory_order_relaxed);
    }
    meter.show(step);
    worker_.seals.come_to(step);
    if (forgets_) forget(worker_.plan.steps[step]);
    const bool timed = meter.times(step);
    if (timed) meter.start_step();
    if (std::holds_alternative<plan::Sweep>(worker_.plan.steps[step].action))
      meter.subnormals().run(step, [&] {
        take_step();
        return !kept_[step].sweeper || !kept_[step].sweeper->has_put_off_trips();
      });
    else
      take_step();
    if (timed) meter.end_step(step);
    if (progress.iterations > iterations) meter.end_iteration();
  }
  catch_up();
  worker_.traps.check_now();
  worker_.inputs.hash_postponed();
} catch (const BrokenSeal& broken) {
  worker_.seals.report(broken);
} catch (const UserError& error) {
  // No tunable mends a file, so none should take the job back.
  const auto* trapped = dynamic_cast<const Trapped*>(&error);
  const plan::Step& step = worker_.plan.steps[current_];
  const bool is_asserted = std::holds_alternative<plan::Fail>(step.action);
  if ((trapped == nullptr || trapped->is_about_a_file) && !is_asserted) note_trip({});
  if (is_asserted || (trapped != nullptr && stores_no_array(step))) worker_.seals.rule_out_damage();
  throw;
} catch (const std::bad_alloc&) {
  Diagnostic diagnostic = instances_.out_of_memory();
  if (const std::vector<Span>& spans = worker_.plan.steps[current_].spans; !spans.empty())
    diagnostic.labels.insert(diagnostic.labels.begin(), {spans.front(), "while running this"});
  const std::string details = render(worker_.plan.sources, diagnostic);
  throw WorldError("ran out of memory\n" + details.substr(0, details.size() - 1));
}

void Executor::take_step() {
  current_ = worker_.progress.next;
  ++worker_.progress.next.value;
  ++worker_.progress.moment;
  const plan::Step& step = worker_.plan.steps[current_];
  if (is_survey_ && is_left_out_of_survey(step)) return;
  worker_.team.endpoint().check_lockstep([this] { return describe_common_state(); });
  if (!lagging_.empty()) catch_up(&step);
  if (step.settles_traps) worker_.traps.settle();
  if (worker_.inputs.is_behind() && may_use_files(step)) return_to_files(worker_);
  if (worker_.inputs.has_postponed() && !only_prepares_readings(step))
    worker_.inputs.hash_postponed();
  std::visit([this](const auto& action) { execute(action); }, step.action);
  if (step.effort && takes_snapshots_) add_effort(worker_, step);
  if (is_survey_) note_storage(worker_);
}

void Executor::catch_up(const plan::Step* next) {
  std::erase_if(lagging_, [&](Sweeper* sweeper) {
    if (next != nullptr && sweeper->replay().can_lag_past(*next)) return false;
    sweeper->catch_up();
    return true;
  });
}

/// Drops all that only spares work, but for what is under way before the `next` step.
void Executor::forget(const plan::Step& next) {
  catch_up();
  if (traversed_.empty())
    for (Kept& kept : kept_) kept = {};
  if (!std::holds_alternative<plan::StartHalo>(next.action) &&
      !std::holds_alternative<plan::Swap>(next.action) &&
      !std::holds_alternative<plan::Multiply>(next.action))
    instances_.forget();
  if (std::holds_alternative<plan::Iteration>(next.action)) worker_.forget_reductions();
}

/// What every worker must have alike before a step, since the step's decisions rest on it.
std::string Executor::describe_common_state() const {
  std::vector<std::uint64_t> arrays;
  for (const SharedInstance& instance : instances_.names())
    if (instance)
      arrays.insert(arrays.end(),
                    {instance->serial, instance->dense.has_value(), instance->is_sparse(),
                     instance->version() == 0, instance->is_as_read(),
                     instance->dense && instance->dense->ghosts_are_fresh()});
  Bytes scalars(worker_.frame.bytes().begin(), worker_.frame.bytes().end());
  for (const auto& [slot, type] : worker_.plan.composites)
    clear_padding(type, &scalars[slot.value]);
  return fmt::format("step {}, scalars {:x}, arrays {:x}", current_.value, hash_bytes(scalars),
                     hash_bytes(std::as_bytes(std::span(arrays))));
}

void Executor::fail_here(Diagnostic diagnostic) {
  if (const std::vector<Span>& spans = worker_.plan.steps[current_].spans; !spans.empty())
    diagnostic.labels = {{spans.front(), ""}};
  worker_.traps.raise(diagnostic);
}

void Executor::execute(const plan::Scalars& scalars) {
  kernel::ScalarKernel& kernel = kept_[current_].scalars;
  if (!kernel) kernel = worker_.kernels.scalar_kernel(scalars.kernel);
  kernel(&worker_.context());
  if (worker_.note_trap()) worker_.traps.report();
}

void Executor::execute(const plan::Jump& jump) {
  if (jump.unless && worker_.frame.get<bool>(*jump.unless)) return;
  worker_.progress.next = jump.target;
  if (jump.leaves_iterations) worker_.products.search_vectors_again();
}

void Executor::execute(const plan::Call& call) {
  if (worker_.stack.size() == kDeepestCalls)
    fail_here({.code = "run",
               .message = fmt::format("calls are nested more than {} deep", kDeepestCalls),
               .help = "make sure that the recursion ends, or write it as a loop"});
  std::vector<SharedInstance> arguments;
  for (plan::ArrayId id : call.arguments) arguments.push_back(instances_.name(id));

  PendingCall& caller = worker_.stack.emplace_back(PendingCall{
      current_, Bytes(worker_.frame.at(call.slots_begin), worker_.frame.at(call.slots_end))});
  for (plan::ArrayId id : call.own_arrays) caller.arrays.push_back(std::move(instances_.name(id)));
  for (std::size_t i = 0; i < arguments.size(); ++i)
    instances_.name(call.parameters[i]) = std::move(arguments[i]);
  worker_.progress.next = call.entry;
}

void Executor::execute(const plan::Return& result) {
  if (worker_.stack.empty()) {
    worker_.progress.next = plan::StepId(worker_.plan.steps.size());
    return;
  }
  PendingCall caller = std::move(worker_.stack.back());
  worker_.stack.pop_back();
  const auto& call = std::get<plan::Call>(worker_.plan.steps[caller.call].action);
  SharedInstance returned = result.array ? instances_.name(*result.array) : nullptr;

  std::ranges::copy(caller.slots, worker_.frame.at(call.slots_begin));
  for (std::size_t i = 0; i < caller.arrays.size(); ++i)
    instances_.name(call.own_arrays[i]) = std::move(caller.arrays[i]);
  if (call.result) instances_.name(*call.result) = std::move(returned);
  worker_.progress.next = plan::StepId(caller.call.value + 1);
}

void Executor::execute(const plan::Iteration& iteration) {
  using enum plan::Iteration::Marks;
  Progress& progress = worker_.progress;
  if (worker_.loops.is_at_interim()) return save_interim(iteration);
  const bool may_split = iteration.may_split && takes_snapshots_;
  const bool is_left = iteration.is_last && worker_.frame.get<bool>(*iteration.is_last);
  const auto marks = is_left ? outer_trip_start : iteration.marks;
  const bool has_ended = progress.pass(marks);
  if (!has_ended && may_split && split_long_iteration(worker_, iteration)) {
    move_spectra_back(iteration);
  } else if (!has_ended) {
    if (marks == outer_trip)
      make_due_changes();
    else if (takes_snapshots_)
      save_if_overdue(iteration);
    return;
  }
  note_end_of_trip(iteration);
  if (iteration.marks == outer_trip)
    progress.passes = {progress.iterations, progress.iterations - progress.passes.last_end};
  // A loop that has no rounds would otherwise run to its end before anyone heard of a trap.
  constexpr std::int64_t kMostUnsettled = 256;
  if (progress.iterations % kMostUnsettled == 0) worker_.traps.settle();
  if (progress.iterations == excused_until_) worker_.team.endpoint().excuse_absences({});
  worker_.seals.end_iteration(iteration);
  worker_.host.end_iteration(
      progress.iterations, [this, &iteration] { return begin_save(iteration); },
      [this] { worker_.team.endpoint().progress(); });
  if (!progress.is_at_a_split()) make_due_changes();
}

void Executor::save_if_overdue(const plan::Iteration& iteration) {
  Progress& progress = worker_.progress;
  std::optional<job::Point> shortcut;
  if (!heeds_the_clock(progress, iteration)) {
    if (!may_take_shortcut(progress, iteration)) return;
    shortcut = worker_.host.next_shortcut(progress.iterations);
    if (!shortcut) return;
  }
  if (!kept_[current_].overdue.is_save_overdue(worker_) ||
      !may_save_by_the_clock(worker_, iteration))
    return;
  if (!shortcut) return save_interim(iteration);
  progress.interim = shortcut->interim;
  save_here(iteration);
  progress.interim = 0;
}

void Executor::save_interim(const plan::Iteration& iteration) {
  ++worker_.progress.interim;
  TESSEL_CHECK(!worker_.progress.point().is_shortcut(), "an interim save cannot be numbered");
  save_here(iteration);
}

void Executor::save_here(const plan::Iteration& iteration) {
  move_spectra_back(iteration);
  worker_.host.save_interim(
      worker_.progress.point(), [this, &iteration] { return begin_save(iteration); },
      [this] { worker_.team.endpoint().progress(); });
}

/// Comes before any save inside a trip, since a snapshot has only the registry's layouts.
void Executor::move_spectra_back(const plan::Iteration& iteration) {
  for (const plan::ArrayId id : iteration.live)
    if (const SharedInstance& array = instances_.name(id);
        array && worker_.plan.arrays[id].stays_transposed) {
      catch_up();  // Trips that are put off would store where it used to lie.
      instances_.follow_registry(*array);
    }
}

void Executor::execute(const plan::Members& members) {
  worker_.seals.note_members();
  worker_.loops.run_step(members);
  if (worker_.frame.get<bool>(members.done)) make_due_changes();
}

void Executor::note_trip(const job::LastTrip& trip) {
  if (std::exchange(trip_, trip) != trip) worker_.host.note_trip(trip);
}

void Executor::note_end_of_trip(const plan::Iteration& iteration) {
  note_trip({trip_.saved_since, iteration.leaves_loop});
}

void Executor::note_save() {
  const Progress& progress = worker_.progress;
  if (progress.is_inside_a_trip() && !progress.point().is_shortcut())
    note_trip({progress.splits.trip_start});
}

/// Those that a checkpoint holds are reported again, since the first report may have been lost.
void Executor::make_due_changes() {
  Progress& progress = worker_.progress;
  if (progress.members_began != 0) return;  // All members see the same values.
  progress.splits.trip_start = progress.iterations;
  trip_start_ = {progress.iterations, progress.lines};
  note_trip({.has_left_loop = trip_.has_left_loop});
  for (const job::Change& change : worker_.host.changes().subspan(changes_made_)) {
    if (!change.is_due_at(*trip_start_)) return;
    job::Changes& made = worker_.changes;
    worker_.frame.tune(worker_.plan, change.values);
    const std::size_t number = changes_made_++;
    if (number == made.size()) made.emplace_back(change).applied = progress.iterations;
    worker_.host.applied(number, made[number].applied.value());
  }
}

/// The node sends the snapshot in the next few iterations. Most time must stay unexcused, so that
/// other programs are still noticed.
job::Snapshot Executor::begin_save(const plan::Iteration& iteration) {
  constexpr std::int64_t kMostExcused = 8;
  worker_.traps.settle_for_save();  // Or this checkpoint would replace the last good one.
  catch_up();
  note_save();
  const std::int64_t now = worker_.progress.iterations;
  excused_until_ = now + std::min(kMostExcused, (now - std::exchange(last_save_, now)) / 4);
  if (excused_until_ > now) worker_.team.endpoint().excuse_absences(std::chrono::milliseconds(250));
  job::Snapshot snapshot = take_snapshot(worker_, iteration);
  snapshot.trip_start = trip_start_;
  snapshot.changes_made = worker_.changes.size();
  worker_.seals.cover(snapshot, iteration);
  if (worker_.retained) worker_.retained->note_save(worker_);
  return snapshot;
}

void Executor::execute(const plan::Declare& declare) {
  const plan::Array& array = worker_.plan.arrays[declare.array];
  Bytes border_value;
  if (declare.border == Border::constant) {
    const std::byte* const value = worker_.frame.at(declare.border_value);
    border_value.assign(value, value + size_of(array.element));
  }
  SharedInstance& name = instances_.name(declare.array);
  name = instances_.declare(declare.array, worker_.frame.region(declare.region, array.rank),
                            declare.border, std::move(border_value));
  name->needs_zeros = !declare.overwritten;
}

void Executor::execute(const plan::Release& release) { instances_.name(release.array).reset(); }

void Executor::execute(const plan::Alias& alias) {
  instances_.name(alias.to) = instances_.name(alias.from);
}

void Executor::execute(const plan::Swap& swap) {
  dense::Array& first = instances_.for_writing(swap.first);
  dense::Array& second = instances_.for_writing(swap.second);
  if (first.can_swap_with(second)) return first.swap_values(second);
  if (worker_.plan.arrays[swap.first].stays_transposed) {
    std::swap(first, second);
    return std::swap(instances_[swap.first].layout, instances_[swap.second].layout);
  }
  // One name is a parameter, bound to an array that was declared with other ghosts.
  dense::Array spare(first.shared_layout(), {first.element_bytes()}, first.owned());
  dense::redistribute(worker_.team, first, spare);
  dense::redistribute(worker_.team, second, first);
  dense::redistribute(worker_.team, spare, second);
}

void Executor::execute(const plan::Settle& settle) {
  const dense::Region region = worker_.frame.region(settle.region, settle.rank);
  constexpr std::int64_t kMostOnOneTile = 1 << 26;
  if (settle.prefer_one_tile && dense::checked_size(region).value_or(INT64_MAX) <= kMostOnOneTile)
    instances_.registry().offer(
        dense::Layout::by_rule(region, worker_.team.tiles(), {dense::CutRule::Kind::undivided}));
  if (settle.is_coarse_level) instances_.registry().settle_coarse_level(region);
  if (settle.layer_rank > 0) instances_.registry().settle_in_layers(region, settle.layer_rank);
  if (settle.free_rank > 0) instances_.registry().settle_in_members(region, settle.free_rank);
  if (settle.whole_dimension)
    instances_.registry().settle_in_lines(region, *settle.whole_dimension);
  instances_.registry().settle(region, settle.prefer_order);
}

void Executor::execute(const plan::Prepare& prepare) {
  Instance& matrix = instances_[prepare.matrix];
  if (!prepare.may_lay_out_again) return worker_.products.prepare(matrix);
  if (lay_out_again(worker_, matrix))
    for (Kept& kept : kept_) kept = {};
  if (matrix.is_sparse()) worker_.products.prepare(matrix);
}

void Executor::execute(const plan::Sweep& sweep) {
  // An error should not wait for a long sweep, beside which a round costs nothing.
  constexpr std::int64_t kLong = std::int64_t{1} << 28;
  const auto visits = dense::checked_size(worker_.frame.region(sweep.region, sweep.rank));
  if (!visits || *visits / worker_.team.tiles() > kLong) worker_.traps.settle();
  if (sweep.band && runs_in_bands(*sweep.band)) return;
  if (const auto* lines = std::get_if<plan::Lines>(sweep.stages[0].actions.data())) {
    std::unique_ptr<LineSweeper>& kept = kept_[current_].line_sweeper;
    if (!kept) kept = std::make_unique<LineSweeper>(worker_, sweep, *lines);
    return kept->run();
  }
  std::unique_ptr<Sweeper>& sweeper = kept_[current_].sweeper;
  if (!sweeper) sweeper = std::make_unique<Sweeper>(worker_, sweep);
  if ((sweep.may_be_put_off || !sweep.replayed.empty()) &&
      std::ranges::count(lagging_, sweeper.get()) == 0)
    lagging_.push_back(sweeper.get());
  // The products that it has fed can then travel at the same time as the halo.
  sweeper->run([this] {
    const plan::StepId own = current_;
    for (;;) {
      const auto& next = worker_.plan.steps[worker_.progress.next].action;
      if (!std::holds_alternative<plan::Multiply>(next) &&
          !std::holds_alternative<plan::StartHalo>(next))
        break;
      take_step();
    }
    current_ = own;
  });
  if (sweep.listed && sweep.can_fail) check_listed_sweep(worker_, *sweep.listed);
}

bool Executor::runs_in_bands(const plan::Band& band) {
  if (last_in_bands_) {
    if (last_in_bands_ == current_) last_in_bands_.reset();
    return true;
  }
  if (band.steps_left == 0 || is_survey_) return false;
  std::unique_ptr<BandLoop>& loop = kept_[current_].band_loop;
  if (!loop) loop = std::make_unique<BandLoop>(worker_, current_);
  last_in_bands_ = loop->run();
  return last_in_bands_.has_value();
}

void Executor::execute(const plan::Traversal& traversal) {
  std::unique_ptr<Traverser>& traverser = kept_[current_].traverser;
  if (!traverser) traverser = std::make_unique<Traverser>(worker_, traversal);
  traverser->run();
  if (traversal.reduction && traversal.result.access)
    traversed_[*traversal.reduction] = current_;
  else if (!traversal.repeats)
    traverser.reset();
  if (traversal.reduction) after_combining({&*traversal.reduction, 1});
}

void Executor::execute(const plan::PrivateLoop& loop) {
  Kept& kept = kept_[current_];
  const auto run = [&]<class Step>(std::unique_ptr<Step>& step) {
    if (!step) step = std::make_unique<Step>(worker_, loop);
    worker_.frame.set(loop.done, step->run());
    // Its copies can be as large as its arrays, so they are kept only once the step runs again.
    if (!std::exchange(kept.has_run, true)) step.reset();
  };
  if (loop.recurrence)
    run(kept.recurrence);
  else
    run(kept.private_loop);
}

void Executor::execute(const plan::StartHalo& start) {
  // Others wait for a worker to join a round, so a short halo is better sent just after it has.
  const std::int64_t kMostElementsToDelay = threshold<std::int64_t>(1 << 17, 8);
  worker_.team.endpoint().send_together([&] {
    if (const SharedInstance& instance = instances_.name(start.array);
        instance && instance->dense) {
      const bool is_short = instance->region.size() / worker_.team.size() <= kMostElementsToDelay;
      if (start.before_round && is_short)
        delayed_halos_.push_back(instance);
      else
        instances_.start_halo(*instance);
    }
    const plan::StepId next = worker_.progress.next;
    if (next.value < worker_.plan.steps.size() &&
        std::holds_alternative<plan::StartHalo>(worker_.plan.steps[next].action))
      take_step();
  });
}

/// A reduction's steps run on whichever worker holds the states, so only that one sees them fail.
void Executor::after_combining(std::span<const plan::ReductionId> reductions) {
  worker_.note_trap();
  if (std::ranges::any_of(reductions,
                          [&](auto id) { return worker_.plan.reductions[id].can_fail; }))
    worker_.traps.suspect();
}

void Executor::execute(const plan::Round& round) {
  if (!delayed_halos_.empty()) worker_.team.start_round();
  worker_.team.endpoint().send_together([&] {
    for (const SharedInstance& instance : delayed_halos_) instances_.start_halo(*instance);
  });
  delayed_halos_.clear();
  bool suspicious = false;
  for (plan::ReductionId id : round.reductions) suspicious |= worker_.whole(id).finish();
  worker_.note_trap();
  if (suspicious) {
    worker_.team.count_round();
    worker_.traps.check_now();
  }
  worker_.traps.poll();
}

bool Executor::deliver_traversals(const plan::Deliver& deliver) {
  const std::size_t waiting = traversed_.size();
  for (plan::ReductionId id : deliver.reductions) {
    const auto found = traversed_.extract(id);
    if (!found) continue;
    std::unique_ptr<Traverser>& traverser = kept_[found.mapped()].traverser;
    traverser->deliver();
    if (!std::get<plan::Traversal>(worker_.plan.steps[found.mapped()].action).repeats)
      traverser.reset();
  }
  return traversed_.size() < waiting;
}

void Executor::execute(const plan::Deliver& deliver) {
  const std::int64_t rounds = worker_.team.rounds();
  std::vector<plan::ReductionId> ids = deliver.reductions;
  // A sweep along lines may have run where its results lie.
  std::erase_if(ids, [&](plan::ReductionId id) { return !worker_.groupings[id].target; });
  std::vector<reductions::KeyedReduction::Delivery> deliveries;
  for (plan::ReductionId id : ids)
    deliveries.push_back(
        {&worker_.keyed(id), &instances_.for_writing(*worker_.groupings[id].target)});
  reductions::KeyedReduction::deliver(worker_.team, deliveries);
  for (std::size_t i = 0; i < deliveries.size(); ++i) {
    deliveries[i].target->mark_written();
    if (!std::exchange(worker_.groupings[ids[i]], {}).replicated)
      dense::replicate(worker_.team, *deliveries[i].target);
  }
  // Their states have been travelling since they were made, so one wait serves them all.
  if (deliver_traversals(deliver) && worker_.team.rounds() == rounds) worker_.team.count_round();
  after_combining(deliver.reductions);
}

void Executor::execute(const plan::Sort& sort) { run_sort(worker_, sort); }

void Executor::execute(const plan::Fourier& transform) {
  std::unique_ptr<FourierStep>& step = kept_[current_].fourier;
  if (!step) step = std::make_unique<FourierStep>(worker_, transform);
  step->run();
}

void Executor::execute(const plan::Scatter& scatter) {
  if (scatter_sparse(worker_, scatter)) return;
  Kept& kept = kept_[current_];
  const auto [values, positions, target, adds, has_zero_terms] = scatter;
  if (!adds) return run_indirect(kept.scatter, values, positions, target);
  run_indirect(kept.scatter_add, values, positions, target,
               worker_.plan.arrays[target].element.kind);
}

template <class Indirect>
void Executor::run_indirect(std::unique_ptr<Indirect>& kept, plan::ArrayId from,
                            plan::ArrayId positions, plan::ArrayId to, auto... settings) {
  if (!kept) kept = std::make_unique<Indirect>(settings...);
  const dense::Array& source = instances_.for_reading(from);
  const dense::Array& places = instances_.for_reading(positions);
  kept->run(worker_.team, source, places, instances_.for_writing(to));
  // A scatter plan takes more memory than its arrays, so it is kept only once the step runs again.
  if (!std::exchange(kept_[current_].has_run, true)) kept.reset();
}

void Executor::execute(const plan::Multiply& multiply) {
  instances_.declared(worker_.plan.products[multiply.product].matrix).reads.add_all();
  worker_.products.multiply(multiply.product);
}

void Executor::execute(const plan::Print& print) {
  worker_.traps.settle();
  worker_.seals.await_checks();
  const std::int64_t number = worker_.progress.lines++;
  if (worker_.team.rank() == 0) worker_.host.print(number, worker_.frame.format(print.text));
  worker_.host.passed_line(number);
}

void Executor::execute(const plan::Fail& fail) {
  fail_here({.code = "run", .message = worker_.frame.format(fail.text)});
}

void Executor::execute(const plan::ListPattern& list) { kept_[current_].list.run(worker_, list); }

}  // namespace tessel::runtime
