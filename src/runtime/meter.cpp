#include "runtime/meter.h"

#include <ctime>
#include <filesystem>
#include <map>

#include "comm/collectives/setup.h"
#include "runtime/memory_limit.h"

namespace tessel::runtime {
namespace {

/// In the order of plan::Step::action.
constexpr const char* kKinds[] = {"scalars", "jump",     "call",    "return", "saving",  "declare",
                                  "release", "alias",    "swap",    "settle", "prepare", "sweep",
                                  "halo",    "round",    "deliver", "fft",    "sort",    "renumber",
                                  "scatter", "multiply", "print",   "fail",   "measure", "text",
                                  "read",    "write",    "test",    "test",   "list",    "assemble",
                                  "clear",   "traverse", "join",    "each",   "loop"};
static_assert(std::size(kKinds) == std::variant_size_v<decltype(plan::Step::action)>);

bool reads_a_file(const plan::Step& step) {
  return std::holds_alternative<plan::Read>(step.action) ||
         std::holds_alternative<plan::Measure>(step.action);
}
bool writes_a_file(const plan::Step& step) {
  return std::holds_alternative<plan::Write>(step.action);
}

double seconds(Meter::Clock::duration duration) {
  return std::chrono::duration<double>(duration).count();
}

double thread_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return double(time.tv_sec) + 1e-9 * double(time.tv_nsec);
}

/// The step's lines, under the first file that has any. The program's own comes first.
void locate(const Sources& sources, const plan::Step& step, job::StepProfile& profile) {
  std::map<std::tuple<bool, FileId, int>, std::string_view> lines;
  for (const Span& span : step.spans)
    lines[{sources[span.file].library, span.file, line_of(sources, span)}] =
        line_text(sources, span);
  for (const auto& [place, text] : lines) {
    const auto& [is_library, file, number] = place;
    const std::filesystem::path name = sources[file].name;
    if (profile.file.empty()) profile.file = name;
    if (profile.file == name) {
      profile.lines.push_back(number);
      profile.source.emplace_back(text);
    } else if (!is_library) {
      profile.elsewhere.push_back(name.filename().string() + ":" + std::to_string(number));
    }
  }
}

job::SourceSpot spot_of(const plan::Plan& plan, const plan::Step& step) {
  for (const Span& span : step.spans) {
    if (plan.sources[span.file].library) continue;
    const auto files = std::span(plan.sources.items).first(span.file.value + 1);
    return {std::uint32_t(std::ranges::count(files, false, &SourceFile::library)),
            std::uint32_t(span.begin)};
  }
  return {};
}

/// The steps of a plan and of all its bodies, with their costs.
struct Tally {
  Tally(const plan::Plan& plan, StepCosts& of_plan) { add(plan, of_plan); }

  /// Returns the plan's seconds. An `each`, and the saving step that follows it, keep only those in
  /// which no member was in a step of its own here.
  double add(const plan::Plan& plan, StepCosts& of_plan) {
    const std::vector<StepCost> own = [&] {
      const std::lock_guard lock(of_plan.mutex);
      return of_plan.steps;
    }();
    std::vector<double> inside_s;
    for (std::size_t i = 0; i < plan.bodies.size(); ++i)
      inside_s.push_back(add(plan.bodies[i], *of_plan.bodies[i]));
    double total_s = 0, *members_s = nullptr;
    for (std::size_t i = 0; i < own.size(); ++i) {
      const plan::Step& step = *steps.emplace_back(&plan.steps.items[i]);
      StepCost& cost = costs.emplace_back(own[i]);
      total_s += cost.seconds;
      const auto* const each = std::get_if<plan::Members>(&step.action);
      if (each) members_s = &inside_s[each->body];
      if (each || (members_s && std::holds_alternative<plan::Iteration>(step.action))) {
        const double told_s = std::min(cost.seconds, *members_s);
        *members_s -= told_s;
        cost.most_seconds = cost.seconds -= told_s;
        cost.waiting_s = std::max(0.0, cost.waiting_s - told_s);
      }
      if (std::holds_alternative<plan::Iteration>(step.action)) members_s = nullptr;
    }
    return total_s;
  }

  std::vector<job::StepProfile> profile(const Sources& sources, int workers) const {
    std::vector<job::StepProfile> rows;
    for (std::size_t i = 0; i < steps.size(); ++i)
      if (const StepCost& cost = costs[i]; cost.calls > 0)
        locate(sources, *steps[i],
               rows.emplace_back(job::StepProfile{.kind = kKinds[steps[i]->action.index()],
                                                  .calls = cost.calls,
                                                  .mean_s = cost.seconds / workers,
                                                  .max_s = cost.most_seconds,
                                                  .waiting_s = cost.waiting_s / workers,
                                                  .messages = cost.messages,
                                                  .sent_bytes = cost.sent_bytes}));
    return rows;
  }

  std::vector<const plan::Step*> steps;
  std::vector<StepCost> costs;
};

}  // namespace

std::vector<std::string> lines_of_steps(const plan::Plan& plan) {
  std::vector<std::string> lines;
  for (const plan::Step& step : plan.steps) {
    job::StepProfile place;
    locate(plan.sources, step, place);
    lines.push_back(place.lines.empty() ? ""
                                        : place.file + ":" + std::to_string(place.lines.front()));
  }
  return lines;
}

Meter::Meter(Worker& worker, Clock::time_point start)
    : worker_(worker),
      start_(start),
      first_step_(Clock::now()),
      earlier_thread_s_(thread_seconds()),
      earlier_waiting_s_(worker.team.endpoint().counters().waited_s) {
  for (const plan::Step& step : worker.plan.steps)
    is_timed_.push_back(worker.job.profile || reads_a_file(step) || writes_a_file(step));
  if (whereabouts_)
    for (const plan::Step& step : worker.plan.steps) spots_.add(spot_of(worker.plan, step));
}

void Meter::start_step() {
  at_step_start_ = worker_.team.endpoint().counters();
  step_start_ = Clock::now();
}

void Meter::end_step(plan::StepId step) {
  const Clock::time_point end = Clock::now();
  std::unique_lock lock(worker_.costs->mutex);
  StepCost& cost = worker_.costs->steps[step.value];
  cost.most_seconds = cost.seconds += seconds(end - step_start_);
  const transport::Counters& now = worker_.team.endpoint().counters();
  cost.calls += worker_.team.rank() == 0;  // The others of a team take the same steps.
  cost.messages += now.sent_messages - at_step_start_.sent_messages;
  cost.sent_bytes += now.sent_bytes - at_step_start_.sent_bytes;
  cost.waiting_s += now.waited_s - at_step_start_.waited_s;
  lock.unlock();
  if (end >= next_profile_) tell_own_profile(end);
}

void Meter::tell_own_profile(Clock::time_point now) {
  if (!worker_.job.profile || worker_.team.rank() != 0 || !whereabouts_ || worker_.member_files)
    return;
  constexpr int kShareOfRun = 20;  // So at most a twentieth is missing from it.
  next_profile_ = now + std::max<Clock::duration>(std::chrono::milliseconds(200),
                                                  (now - first_step_) / kShareOfRun);
  job::Summary summary{.iterations = worker_.progress.iterations,
                       .rounds = worker_.progress.earlier_rounds + worker_.team.rounds(),
                       .resumed_from = resumed_from_,
                       .setup_s = seconds(first_step_ - start_),
                       .solve_s = seconds(now - first_step_)};
  summary.steps = Tally(worker_.plan, *worker_.costs).profile(worker_.plan.sources, 1);
  worker_.host.profiled(summary);
}

void Meter::end_iteration() {
  if (worker_.team.rank() != 0) return;
  const Clock::time_point now = Clock::now();
  if (const auto before = std::exchange(last_iteration_, now))
    iterations_.add(seconds(now - *before));
  else
    tell_own_profile(now);
}

/// A worker that has a core to itself spins while it waits, so its processor time is too much, and
/// the time outside its waits is right. One that shares a core sleeps, and it is the other way
/// round.
double Meter::computing_seconds() const {
  const double waiting_s = worker_.team.endpoint().counters().waited_s - earlier_waiting_s_;
  return std::min(thread_seconds() - earlier_thread_s_,
                  seconds(Clock::now() - first_step_) - waiting_s);
}

job::Summary Meter::summary() {
  struct Figures {
    double setup_s, solve_s;
    std::int64_t sent_bytes, received_bytes, memory_bytes, network_bytes;
    double computing_s, most_computing_s, subnormal_share;
  };
  const transport::Counters& counters = worker_.team.endpoint().counters();
  const double computing_s = computing_seconds();
  Figures own{seconds(first_step_ - start_),
              seconds(Clock::now() - first_step_),
              counters.sent_bytes,
              counters.received_bytes,
              peak_memory_bytes(),
              counters.network_bytes,
              computing_s,
              computing_s,
              subnormals_.share()};
  for (plan::StepId id : worker_.plan.steps.ids()) {
    const plan::Step& step = worker_.plan.steps[id];
    if (reads_a_file(step)) own.setup_s += worker_.costs->steps[id.value].seconds;
    if (reads_a_file(step) || writes_a_file(step))
      own.solve_s -= worker_.costs->steps[id.value].seconds;
  }
  const Figures all = collectives::combine_all(worker_.team, own, [](Figures a, Figures b) {
    return Figures{std::max(a.setup_s, b.setup_s),
                   std::max(a.solve_s, b.solve_s),
                   a.sent_bytes + b.sent_bytes,
                   std::max(a.received_bytes, b.received_bytes),
                   std::max(a.memory_bytes, b.memory_bytes),
                   a.network_bytes + b.network_bytes,
                   a.computing_s + b.computing_s,
                   std::max(a.most_computing_s, b.most_computing_s),
                   std::max(a.subnormal_share, b.subnormal_share)};
  });

  job::Summary summary{
      .iterations = worker_.progress.iterations,
      .rounds = worker_.progress.earlier_rounds + worker_.team.rounds(),
      .resumed_from = resumed_from_,
      .setup_s = all.setup_s,
      .solve_s = all.solve_s,
      .sent_bytes = all.sent_bytes,
      .max_received_bytes = all.received_bytes,
      .peak_memory_bytes = all.memory_bytes,
      .network_bytes = all.network_bytes,
      .nonzero_imbalance = worker_.products.nonzero_imbalance(),
      .work_imbalance =
          all.computing_s > 0 ? all.most_computing_s * worker_.team.size() / all.computing_s : 1,
      .subnormal_share = all.subnormal_share,
      .median_iteration_s = iterations_.median(),
      .slowest_iterations_s = iterations_.mean_of_slowest(0.01)};
  worker_.written.summarise(summary);
  if (worker_.job.profile) add_profile(summary);
  return summary;
}

void Meter::add_profile(job::Summary& summary) {
  collectives::Team& team = worker_.team;
  Tally tally(worker_.plan, *worker_.costs);
  double busy_s = 0;
  for (const StepCost& cost : tally.costs) busy_s += cost.seconds - cost.waiting_s;
  summary.busy_s = collectives::gather(team, std::vector{busy_s});

  collectives::combine_each(team, std::span(tally.costs), [](StepCost a, const StepCost& b) {
    a.calls += b.calls;
    a.messages += b.messages;
    a.sent_bytes += b.sent_bytes;
    a.seconds += b.seconds;
    a.waiting_s += b.waiting_s;
    a.most_seconds = std::max(a.most_seconds, b.most_seconds);
    return a;
  });
  if (team.rank() == 0) summary.steps = tally.profile(worker_.plan.sources, team.size());
}

}  // namespace tessel::runtime
