#include "runtime/members/member_job.h"

#include "base/files/fingerprint.h"
#include "base/kernel/ranges.h"
#include "base/thresholds.h"
#include "front/tree/members.h"
#include "runtime/executor.h"
#include "runtime/snapshot.h"

namespace tessel::runtime::members {
namespace {

using namespace std::chrono_literals;

/// A batch that the dealer has made too large ends after this much.
constexpr auto kLongestBatch = 50ms;
constexpr std::size_t kLargestBatchBytes = 8 << 20;

/// A member's state is copied for the checkpoint at most this often, and at most at this rate. That
/// is a tenth of what a slow disk takes.
constexpr auto kShortestPausePeriod = 20ms;
constexpr auto kPausePeriodPerByte = 100ns;

struct State {
  std::vector<Event> events;
  std::vector<std::string> rows;  // By outer array.
  std::map<std::uint64_t, std::string> pieces;
  TESSEL_FIELDS(events, rows, pieces)
};

job::SavedImage image_of(const State& state) {
  job::SavedImage image;
  for (const auto& [key, bytes] : state.pieces) {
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
      : worker(host.setting_.job, endpoint, host), files(worker, host.events_, host.handlers_.ask) {
    worker.member_files = &files;
  }

  transport::SharedMemory memory = transport::SharedMemory::create_private();
  transport::Endpoint endpoint{memory, transport::Placement::even(1), Rank(0)};
  Worker worker;
  MemberFiles files;
  Executor executor{worker};
  Meter meter{worker, Clock::now()};
};

MemberJob::Setting MemberJob::setting_for(const Worker& outer, std::uint32_t body) {
  job::Job job = outer.job;
  plan::Plan plan = outer.plan.bodies[body];
  plan.sources = outer.plan.sources;
  job.executable = {plan::encode(plan)};
  const std::string prefix = plan::prefix_of_body(body);
  for (const auto& [level, object] : outer.job.executable.kernels)
    if (level.starts_with(prefix)) job.executable.kernels[level.substr(prefix.size())] = object;
  job.parameters.clear();
  job.processes = job.tiles = 1;
  job.profile = job.survey = job.keeps_inputs = false;
  return {std::move(job),       outer.team.own_tiles().begin,
          outer.host.saves(),   outer.host.lists_inputs(),
          outer.host.machine(), may_read_files(plan) ? outer.host.lender() : nullptr};
}

MemberJob::MemberJob(Setting setting, Handlers handlers)
    : setting_(std::move(setting)), handlers_(std::move(handlers)) {}

MemberJob::~MemberJob() = default;

void MemberJob::run(const Task& task) {
  Batch& done = contribution_.report.batch;
  done = {task.batch.first, task.batch.first};
  if (task.is_second && has_given_back_) return hand_over(/*ends_task=*/true);
  prepare(task);
  began_ = Clock::now();
  try {
    for (bool resumes = bool(task.state);; resumes = false) {
      if (!resumes) begin_member(task);
      engine_->files.begin_member(done.end);
      last_pause_.reset();
      engine_->executor.run(engine_->meter);
      if (!end_member() || done.end == task.batch.end) break;
    }
  } catch (const files::Changed&) {
    throw;
  } catch (const UserError& error) {
    has_failed_ = true;
    events_.emplace_back(
        Failed{tree::in_member(error.what(), engine_->worker.plan.boundary.index_name,
                               kernel::range_index(task.terms->range, done.end++)),
               engine_->files.unread_input});
    std::ranges::move(std::exchange(events_, {}), std::back_inserter(contribution_.report.events));
  }
  has_given_back_ = done.end < task.batch.end;
  hand_over(/*ends_task=*/true);
}

void MemberJob::prepare(const Task& task) {
  const bool needs_engine = !engine_ || has_failed_ || task.state;
  if (!needs_engine && terms_ == task.terms) return;
  if (needs_engine) replace_engine(*task.terms);
  arrays_.clear();
  terms_ = task.terms;
  if (task.state) return resume(task);
  for (const Terms::Array& array : terms_->arrays)
    if (!array.is_copied() || *array.whole) engine_->worker.instances.name(array.id).reset();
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
  engine_ = std::make_unique<Engine>(*this);
  has_failed_ = false;
}

void MemberJob::bind_arrays() {
  for (std::size_t i = 0; i < terms_->arrays.size(); ++i)
    arrays_.emplace_back(engine_->worker, *terms_, i);
}

void MemberJob::resume(const Task& task) {
  State state = encoding::decode<State>(*task.state).value();
  events_ = std::move(state.events);
  const job::SavedImage image = image_of(state);
  runtime::restore(engine_->worker, {&image, 1});
  bind_arrays();
  for (std::size_t i = 0; i < arrays_.size(); ++i)
    arrays_[i].resume_member(task.batch.first, task.rows, state.rows[i]);
}

void MemberJob::begin_member(const Task& task) {
  Worker& worker = engine_->worker;
  const plan::Boundary& boundary = worker.plan.boundary;
  const std::int64_t member = contribution_.report.batch.end;
  worker.progress = {};
  worker.frame.set(boundary.index, kernel::range_index(terms_->range, member));
  for (std::size_t i = 0; const Bytes& value : terms_->values) {
    const plan::Boundary::Value& place = boundary.values[i++];
    if (member == task.batch.first || place.combine != Combine::none)
      std::copy(value.begin(), value.end(), worker.frame.at(place.slot));
  }
  for (OuterArray& array : arrays_) array.begin_member(member, task.rows);
}

bool MemberJob::end_member() {
  const Worker& worker = engine_->worker;
  Report& report = contribution_.report;
  for (const auto& [slot, type, combine] : worker.plan.boundary.values)
    if (combine != Combine::none)
      report.totals.append(worker.frame.data() + slot.value, size_of(type));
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
  return !may_be_refused_ && bytes < kLargestBatchBytes && Clock::now() - began_ < kLongestBatch;
}

void MemberJob::hand_over(bool ends_task) {
  for (Event& event : contribution_.report.events)
    if (auto* write = std::get_if<Wrote>(&event))
      contribution_.parcels[0].files.push_back(std::exchange(write->values.bytes, {}));
  const std::int64_t next = contribution_.report.batch.end;
  const std::chrono::duration<double> time = Clock::now() - began_;
  began_ = Clock::now();
  handlers_.on_finished({std::exchange(contribution_, {{{next, next}}}), ends_task, time.count(),
                         std::exchange(may_be_refused_, false)});
}

void MemberJob::end_iteration(std::int64_t iteration,
                              const std::function<job::Snapshot()>& snapshot,
                              const std::function<void()>& /*progress*/) {
  if (!setting_.saves) return;
  const Clock::time_point now = Clock::now();
  if (!last_pause_) {
    last_pause_ = now;
    pause_period_ = kShortestPausePeriod;
  }
  if (now - *last_pause_ < pause_period_ && !has_low_thresholds()) return;
  const job::Snapshot state = snapshot();
  pause_period_ = kShortestPausePeriod;
  for (const job::Snapshot::Piece& piece : state.images.front().pieces)
    pause_period_ += kPausePeriodPerByte * piece.bytes;
  for (const OuterArray& array : arrays_)
    pause_period_ += kPausePeriodPerByte * array.saved_bytes();
  for (const Event& event : events_)
    if (const auto* write = std::get_if<Wrote>(&event))
      pause_period_ += kPausePeriodPerByte * write->values.bytes.size();
  if (now - *last_pause_ < pause_period_ && !has_low_thresholds()) return;

  if (contribution_.report.batch.size() > 0) hand_over(/*ends_task=*/false);
  handlers_.on_paused({contribution_.report.batch.end, iteration,
                       std::make_shared<const std::string>(encode_state(state))});
  last_pause_ = Clock::now();
}

std::string MemberJob::encode_state(const job::Snapshot& snapshot) {
  State state{events_};
  for (const job::Snapshot::Piece& piece : snapshot.images.front().pieces) {
    std::string& bytes = state.pieces[piece.key];
    bytes.reserve(piece.bytes);
    piece.write_to([&](std::span<const std::byte> run) {
      bytes.append(reinterpret_cast<const char*>(run.data()), run.size());
    });
  }
  for (OuterArray& array : arrays_) state.rows.push_back(array.saved_row());
  return encoding::encode(state);
}

void MemberJob::read_input(const job::Input& input) {
  if (input.kind != job::Input::Kind::library) events_.emplace_back(input);
}

void MemberJob::print(std::int64_t /*number*/, const std::string& line) {
  events_.emplace_back(Printed{line});
}

}  // namespace tessel::runtime::members
