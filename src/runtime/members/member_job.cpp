#include "runtime/members/member_job.h"

#include "base/files/fingerprint.h"
#include "base/kernel/ranges.h"
#include "base/thresholds.h"
#include "comm/collectives/setup.h"
#include "front/tree/members.h"
#include "runtime/executor.h"
#include "runtime/members/changes.h"
#include "runtime/snapshot.h"

namespace tessel::runtime::members {
namespace {

using namespace std::chrono_literals;

/// A save is asked for when half of what may be lost is unsaved, so work can go on beside it.
constexpr std::int64_t kSaveInterval = job::kMostUnsavedIterations / 2;

/// A batch that the dealer has made too large ends after this much.
constexpr auto kLongestBatch = 50ms;
constexpr std::size_t kLargestBatchBytes = 8 << 20;

/// The pieces of a tile's state that no snapshot has. Runs of events, which only the first tile
/// holds, have this key plus the number of their first. The extents of outer arrays' rows follow.
constexpr std::uint64_t kEventsKey = std::uint64_t{2} << 62;

std::uint64_t first_key_of_row(std::size_t array) {
  return (std::uint64_t{3} << 62) + array * dense::Changes::kMostExtents;
}

auto pieces_between(const TileState& state, std::uint64_t first_key, std::uint64_t end_key) {
  return std::ranges::subrange(state.lower_bound(first_key), state.lower_bound(end_key));
}

/// Events are only ever added, so a run that is long enough stays as it is. A run's version is the
/// number after its last event's.
void add_events(TileState& state, const TileState& last, const std::vector<Event>& events) {
  const auto kLongRunBytes = threshold<std::size_t>(16 << 10, 64);
  std::size_t first = 0;
  for (const auto& [key, run] : pieces_between(last, kEventsKey, first_key_of_row(0))) {
    if (run.bytes->size() < kLongRunBytes && run.version < events.size()) break;
    state[key] = run;
    first = run.version;
  }
  if (first == events.size()) return;
  const std::vector<Event> run(events.begin() + std::ptrdiff_t(first), events.end());
  state[kEventsKey + first] = {std::make_shared<std::string>(encoding::encode(run)), events.size()};
}

job::SavedImage image_of(TileId tile, const TileState& state) {
  job::SavedImage image{tile};
  for (const auto& [key, piece] : state) {
    if (key >= kEventsKey) break;
    const std::string& bytes = *piece.bytes;
    const auto open = [all = bytes_of(bytes)] {
      return [rest = all](std::span<std::byte> into) mutable {
        std::copy_n(rest.begin(), into.size(), into.begin());
        rest = rest.subspan(into.size());
      };
    };
    image.pieces.push_back({.key = key, .bytes = bytes.size(), .open = open});
  }
  return image;
}

std::string bytes_in(const job::Snapshot::Piece& piece) {
  std::string bytes;
  bytes.reserve(piece.bytes);
  piece.write_to([&](std::span<const std::byte> run) {
    bytes.append(reinterpret_cast<const char*>(run.data()), run.size());
  });
  return bytes;
}

Dispatch dispatch_of(const Parcels& parcels) {
  if (parcels.empty()) return {};
  Dispatch dispatch{parcels.begin()->first, parcels.rbegin()->first + 1};
  for (const auto& [tile, parcel] : parcels)
    dispatch.most_bytes = std::max(dispatch.most_bytes, std::ssize(parcel.changes));
  return dispatch;
}

bool writes_files(const plan::Plan& plan) {
  return std::ranges::any_of(plan.steps,
                             [](const plan::Step& step) {
                               return std::holds_alternative<plan::Write>(step.action);
                             }) ||
         std::ranges::any_of(plan.bodies, writes_files);
}

}  // namespace

struct MemberJob::Engine {
  explicit Engine(MemberJob& host)
      : worker(host.setting_.job, host.endpoint_, host),
        files(worker, host.events_, host.handlers_.ask) {
    worker.member_files = &files;
    worker.costs = host.setting_.costs;
    // The next member gets this registry, and its bits may not show who came before.
    if (worker.team.tiles() == 1) worker.instances.registry().ignore_offers();
  }

  Worker worker;
  MemberFiles files;
  Executor executor{worker};
  Meter meter{worker, Clock::now()};
};

MemberJob::Setting MemberJob::setting_for(const Worker& outer, std::uint32_t body, Teams teams) {
  job::Job job = outer.job;
  plan::Plan plan = outer.plan.bodies[body];
  plan.sources = outer.plan.sources;
  job.executable = {plan::encode(plan)};
  const std::string prefix = plan::prefix_of_body(body);
  for (const auto& [level, object] : outer.job.executable.kernels)
    if (level.starts_with(prefix)) job.executable.kernels[level.substr(prefix.size())] = object;
  job.parameters.clear();
  job.processes = teams.size();
  job.tiles = teams.tiles();
  job.first_period_s = outer.progress.splits.first_period_s;
  job.survey = job.keeps_inputs = false;
  return {.job = std::move(job),
          .own_tile = outer.team.own_tiles().begin,
          .saves = outer.host.saves(),
          .takes_snapshots = outer.host.takes_snapshots(),
          .lists_inputs = outer.host.lists_inputs(),
          .machine = outer.host.machine(),
          .workers_on_machine = outer.team.endpoint().seats(),
          .lender = may_read_files(plan) ? outer.host.lender() : nullptr,
          .costs = outer.costs->bodies[body]};
}

MemberJob::MemberJob(Setting setting, transport::Tunnel::Mouth mouth, Handlers handlers)
    : setting_(std::move(setting)),
      handlers_(std::move(handlers)),
      memory_(std::move(mouth.memory)),
      endpoint_(memory_, std::move(mouth.placement), mouth.rank,
                giving_up_after_failure(std::move(mouth.options))),
      team_(endpoint_, endpoint_.size()) {}

/// A team's workers nearly always fail together. But one alone may find that its tile is too large,
/// and would wait for the others for ever. Its error then ends the job without waiting for its
/// turn.
transport::Options MemberJob::giving_up_after_failure(transport::Options options) {
  constexpr double kPatienceSeconds = 60;
  options.while_waiting = [this, report = options.while_waiting](double seconds, Rank rank) {
    if (failure_ && seconds > kPatienceSeconds) throw UserError(*failure_);
    report(seconds, rank);
  };
  return options;
}

MemberJob::~MemberJob() = default;

void MemberJob::run(const Task& task) {
  Batch& done = contribution_.report.batch;
  done = {task.batch.first, task.batch.first};
  if (task.is_second && has_given_back_) return hand_over(/*ends_task=*/true);
  digest_ = {};
  prepare(task);
  began_ = Clock::now();
  try {
    for (bool resumes = bool(task.state);; resumes = false) {
      if (!resumes) begin_member(task);
      whereabouts()->member.show(kernel::range_index(terms_->range, done.end),
                                 engine_->worker.progress.iterations);
      engine_->files.begin_member(done.end);
      engine_->worker.seals.begin_member();
      pauses_.begin_member();
      limit_ = 0;
      digest_ = {};
      last_copy_.reset();
      engine_->executor.run(engine_->meter);
      engine_->worker.seals.end_member();
      if (!end_member() || done.end == task.batch.end) break;
    }
  } catch (const files::Changed&) {
    throw;
  } catch (const UserError& error) {
    fail(error);
  }
  whereabouts()->spot = job::SourceSpot{};
  last_copy_.reset();
  has_given_back_ = done.end < task.batch.end;
  hand_over(/*ends_task=*/true);
}

void MemberJob::check_seals() {
  if (!engine_ || failure_) return;
  engine_->worker.loops.check_seals();
  engine_->worker.seals.check_all();
}

void MemberJob::leave_if_abandoned() const {
  if (setting_.is_abandoned != nullptr && *setting_.is_abandoned) throw transport::EpochOver();
}

void MemberJob::fail(const UserError& error) {
  Report& report = contribution_.report;
  failure_ = tree::in_member(error.what(), engine_->worker.plan.boundary.index_name,
                             kernel::range_index(terms_->range, report.batch.end++));
  const auto* shared = dynamic_cast<const dense::SharedMistake*>(&error);
  events_.emplace_back(
      Failed{*failure_, engine_->files.unread_input, shared ? int(shared->origin) : 0});
  std::ranges::move(std::exchange(events_, {}), std::back_inserter(report.events));
}

void MemberJob::prepare(const Task& task) {
  const bool needs_engine =
      !engine_ || failure_ || task.state || task.terms->teams.tiles() > 1 || forgets_all();
  if (!needs_engine && terms_ == task.terms) return;
  if (needs_engine) replace_engine(*task.terms);
  arrays_.clear();
  terms_ = task.terms;
  if (task.state) return resume(task);
  // A list's recipe does not say which outer member's files it has.
  engine_->worker.lists = files::Lists(folder_for_lists(engine_->worker));
  for (const Terms::Array& array : terms_->arrays)
    if (!array.whole || *array.whole) engine_->worker.instances.name(array.id).reset();
  bind_arrays();
  for (OuterArray& array : arrays_) array.start_total();
}

/// The old engine has the only copies, so they go back into the terms.
void MemberJob::replace_engine(const Terms& terms) {
  for (std::size_t i = 0; i < terms.arrays.size(); ++i)
    if (const Handover& whole = terms.arrays[i].whole; whole && !*whole)
      *whole = arrays_.at(i).whole();
  arrays_.clear();
  engine_.reset();
  failure_.reset();
  engine_ = std::make_unique<Engine>(*this);
}

void MemberJob::bind_arrays() {
  for (std::size_t i = 0; i < terms_->arrays.size(); ++i)
    arrays_.emplace_back(engine_->worker, *terms_, i);
}

/// With one tile, they came with the task.
std::vector<Rows> MemberJob::fetch_rows(std::int64_t member) {
  if (terms_->teams.tiles() == 1) return {};
  RowsNeeded needed{member};
  for (OuterArray& array : arrays_) array.list_needs(member, needed.rows);
  return needed.rows.empty() ? needed.rows : handlers_.fetch(std::move(needed));
}

void MemberJob::resume(const Task& task) {
  std::vector<job::SavedImage> images;
  for (const auto& [tile, state] : *task.state) {
    images.push_back(image_of(TileId(tile), state));
    for (const auto& [key, run] : pieces_between(state, kEventsKey, first_key_of_row(0)))
      std::ranges::move(encoding::decode<std::vector<Event>>(*run.bytes).value(),
                        std::back_inserter(events_));
  }
  const files::Relocation moved = runtime::restore(engine_->worker, images);
  relocate(events_, moved);
  bind_arrays();
  const std::vector<Rows> fetched = fetch_rows(task.batch.first);
  for (std::size_t i = 0; i < arrays_.size(); ++i) {
    std::multimap<int, std::string_view> rows;
    for (const auto& [tile, state] : *task.state)
      for (const auto& [key, extent] :
           pieces_between(state, first_key_of_row(i), first_key_of_row(i + 1)))
        rows.emplace(tile, *extent.bytes);
    arrays_[i].resume_member(task.batch.first, fetched.empty() ? task.rows : fetched, rows);
  }
}

void MemberJob::begin_member(const Task& task) {
  Worker& worker = engine_->worker;
  const plan::Boundary& boundary = worker.plan.boundary;
  const std::int64_t member = contribution_.report.batch.end;
  worker.progress = Progress(setting_.job);
  worker.products.search_vectors_again();
  worker.frame.set(boundary.index, kernel::range_index(terms_->range, member));
  for (std::size_t i = 0; const Bytes& value : terms_->values) {
    const plan::Boundary::Value& place = boundary.values[i++];
    if (member == task.batch.first || place.combine != Combine::none)
      std::copy(value.begin(), value.end(), worker.frame.at(place.slot));
  }
  const std::vector<Rows> fetched = fetch_rows(member);
  for (OuterArray& array : arrays_)
    array.begin_member(member, fetched.empty() ? task.rows : fetched);
}

bool MemberJob::end_member() {
  const Worker& worker = engine_->worker;
  Report& report = contribution_.report;
  for (std::size_t i = 0; i < terms_->values.size(); ++i)
    if (const auto& total = worker.plan.boundary.values[i];
        total.combine != Combine::none && !is_sliced(total))
      add_total(report.totals, engine_->worker.frame.at(total.slot), terms_->values[i]);
  for (std::size_t i = 0; i < terms_->slices.size() && team_.rank() == 0; ++i) {
    const Slice& slice = terms_->slices[i];
    add_slice(
        contribution_.parcels, *terms_, i,
        engine_->worker.frame.at(worker.plan.boundary.values[slice.value].slot) + slice.offset);
  }
  for (OuterArray& array : arrays_) array.end_member(contribution_, setting_.own_tile);
  const auto is_of_a_file = [](const Event& event) {
    return std::holds_alternative<Wrote>(event) || std::holds_alternative<Opened>(event);
  };
  may_be_refused_ = std::ranges::any_of(events_, is_of_a_file) && writes_files(worker.plan);
  std::ranges::move(std::exchange(events_, {}), std::back_inserter(report.events));
  report.iterations = std::max(report.iterations, worker.progress.iterations);
  ++report.batch.end;

  std::size_t bytes = report.totals.size();
  for (const auto& [tile, parcel] : contribution_.parcels) bytes += parcel.changes.size();
  return !forgets_all() && !may_be_refused_ && bytes < kLargestBatchBytes &&
         Clock::now() - began_ < kLongestBatch;
}

/// What leaves this thread may go into the next save.
void MemberJob::check_before_a_save() {
  if (setting_.takes_snapshots && engine_ && !failure_)
    engine_->worker.seals.check_or_lend(*setting_.lent_seals);
}

void MemberJob::hand_over(bool ends_task) {
  check_before_a_save();
  for (Event& event : contribution_.report.events)
    if (auto* write = std::get_if<Wrote>(&event))
      contribution_.parcels[0].files.push_back(std::exchange(write->values.bytes, {}));
  // After this no worker of the team is still at work on the member, so its memory may be reused.
  contribution_.report.dispatches =
      collectives::concatenate(team_, std::vector{dispatch_of(contribution_.parcels)});
  endpoint_.flush();
  const std::int64_t next = contribution_.report.batch.end;
  const std::chrono::duration<double> time = Clock::now() - began_;
  began_ = Clock::now();
  handlers_.on_finished({std::exchange(contribution_, {{{next, next}}}), ends_task, time.count(),
                         std::exchange(may_be_refused_, false)});
}

void MemberJob::end_iteration(std::int64_t iteration,
                              const std::function<job::Snapshot()>& snapshot,
                              const std::function<void()>& progress) {
  leave_if_abandoned();
  whereabouts()->member.iteration.store(iteration, std::memory_order_relaxed);
  if (setting_.saves && iteration % kSaveInterval == 0) {
    pause(iteration, snapshot(), Urgency::wants_save);
  } else if (setting_.takes_snapshots && pauses_.is_due(iteration)) {
    const job::Snapshot state = snapshot();
    pauses_.set_bytes(bytes_of_state(state));
    if (pauses_.is_due(iteration)) pause(iteration, state, Urgency::can_wait);
  }
  if (!setting_.saves || iteration < std::max(limit_, job::kMostUnsavedIterations)) return;
  const std::int64_t member = contribution_.report.batch.end;
  handlers_.await_save(member, iteration + 1 - job::kMostUnsavedIterations, progress);
  limit_ = handlers_.last_saved(member).iteration + job::kMostUnsavedIterations;
}

void MemberJob::save_interim(job::Point point, const std::function<job::Snapshot()>& snapshot,
                             const std::function<void()>& /*progress*/) {
  const job::Snapshot state = snapshot();
  if (setting_.saves && engine_->worker.loops.is_at_interim())
    return pause(point, state, Urgency::wants_save);
  pauses_.set_bytes(bytes_of_state(state));
  if (pauses_.has_room_for_a_copy()) pause(point, state, Urgency::can_wait);
}

bool MemberJob::is_save_overdue() const {
  leave_if_abandoned();
  return setting_.takes_snapshots && pauses_.is_overdue();
}

std::optional<job::Point> MemberJob::last_saved() const {
  if (!setting_.saves) return std::nullopt;
  return handlers_.last_saved(contribution_.report.batch.end);
}

void MemberJob::pause(job::Point point, const job::Snapshot& state, Urgency urgency) {
  pauses_.set_bytes(bytes_of_state(state));
  last_copy_ = std::make_shared<const TileStates>(copy_state(state));
  check_before_a_save();
  Paused paused{contribution_.report.batch.end, point, last_copy_, urgency == Urgency::wants_save};
  paused.inputs = std::exchange(digest_.since_last_copy, {});
  if (contribution_.report.batch.size() > 0) hand_over(/*ends_task=*/false);
  pauses_.note_pause(paused);
  handlers_.on_paused(std::move(paused));
}

void MemberJob::digest_events() {
  for (; digest_.events < events_.size(); ++digest_.events) {
    const Event& event = events_[digest_.events];
    if (const auto* write = std::get_if<Wrote>(&event))
      digest_.written_bytes += write->values.bytes.size();
    if (const auto* input = std::get_if<job::Input>(&event);
        input && digest_.inputs.emplace(input->name(), *input).second)
      digest_.since_last_copy.push_back(*input);
  }
}

std::size_t MemberJob::bytes_of_state(const job::Snapshot& snapshot) {
  std::size_t bytes = 0;
  for (const job::Snapshot::Image& image : snapshot.images) {
    for (const job::Snapshot::Piece& piece : image.pieces) bytes += piece.bytes;
    for (const OuterArray& array : arrays_) bytes += array.saved_bytes(image.tile);
  }
  digest_events();
  return bytes + digest_.written_bytes;
}

TileStates MemberJob::copy_state(const job::Snapshot& snapshot) const {
  TileStates states;
  for (const job::Snapshot::Image& image : snapshot.images) {
    TileState& state = states[image.tile];
    const TileState last = last_copy_ ? last_copy_->at(image.tile) : TileState();
    const auto add = [&](std::uint64_t key, std::uint64_t version, const auto& copy) {
      const auto known = last.find(key);
      state[key] = known != last.end() && known->second.version == version
                       ? known->second
                       : StatePiece{std::make_shared<std::string>(copy()), version};
    };
    for (const job::Snapshot::Piece& piece : image.pieces)
      add(piece.key, piece.version, [&] { return bytes_in(piece); });
    if (image.tile == 0) add_events(state, last, events_);
    for (std::size_t i = 0; i < arrays_.size(); ++i)
      for (std::uint64_t key = first_key_of_row(i);
           const OuterArray::Extent& extent : arrays_[i].extents_to_save(image.tile))
        add(key++, extent.version, [&] { return arrays_[i].copy_of(image.tile, extent.box); });
  }
  return states;
}

void MemberJob::read_input(const job::Input& input) {
  digest_events();
  const auto known = digest_.inputs.find(input.name());
  const bool is_known = known != digest_.inputs.end() && known->second == input;
  if (input.kind != job::Input::Kind::library && !is_known) events_.emplace_back(input);
}

void MemberJob::print(std::int64_t /*number*/, const std::string& line) {
  events_.emplace_back(Printed{line});
}

}  // namespace tessel::runtime::members
