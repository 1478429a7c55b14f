#include "runtime/seals.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/derived_seal.h"
#include "base/flat.h"
#include "base/hash.h"
#include "comm/collectives/setup.h"
#include "runtime/worker.h"

namespace tessel::runtime {
namespace {

constexpr double kPeriodsOfWork = 100;  // From one check to the next, in lengths of a check.
constexpr std::int64_t kLeastLife = 4;  // In iterations. Any shorter, and the array just changes.

/// A loop ends with a jump back to its head.
std::vector<bool> steps_in_loops(const plan::Plan& plan) {
  std::vector<bool> is_in_loop(plan.steps.size());
  std::size_t head = plan.steps.size();
  for (std::size_t step = plan.steps.size(); step-- > 0;) {
    if (const auto* jump = std::get_if<plan::Jump>(&plan.steps.items[step].action))
      head = std::min<std::size_t>(head, jump->target.value);
    is_in_loop[step] = head <= step;
  }
  return is_in_loop;
}

/// About how long it takes to hash a worker's elements. An operator or entries have cost far more
/// to make than that.
double seconds_to_hash(const Instance& instance, int workers) {
  constexpr double kBytesPerSecond = 10e9;
  constexpr double kLeastSeconds = 0.2e-6;
  if (!instance.dense) return kLeastSeconds;
  const int shares = instance.dense->layout().is_replicated() ? 1 : workers;
  const double bytes = double(instance.region.size()) * double(instance.format.element_bytes);
  return kLeastSeconds + bytes / shares / kBytesPerSecond;
}

/// Stale ghosts are renewed before they are read.
bool has_lasting_ghosts(const Instance& instance) {
  return instance.dense && instance.dense->format().has_ghosts() &&
         instance.dense->ghosts_are_fresh();
}

std::uint64_t hash_ghosts(const dense::Array& array) {
  constexpr std::size_t kRunBytes = 16 << 10;
  const dense::Format& format = array.format();
  Hasher hasher;
  for (const dense::Tile& tile : array.tiles())
    if (!tile.box.empty())
      for_each_outside(grown(tile.box, format.below, format.above), tile.box,
                       [&](const dense::Box& side) {
                         pack(tile.patch, side, kRunBytes,
                              [&](std::span<const std::byte> run) { hasher.add(run); });
                       });
  return hasher.value();
}

/// A round that the clock has called for. It is not counted, so that a rerun reports the same
/// bytes.
std::int64_t confer(collectives::Team& team, std::int64_t own) {
  transport::Counters& counters = team.endpoint().counters();
  transport::Counters before = counters;
  const std::int64_t most = collectives::max_of_all(team, own);
  before.connections = counters.connections;
  before.waited_s = counters.waited_s;
  counters = before;
  return most;
}

}  // namespace

std::uint64_t hash_flat(Worker& worker, const std::function<void(int tile, Flat&)>& flatten) {
  std::atomic<std::uint64_t> sum = 0;
  worker.threads.run(worker.team.own_tiles().size(), [&](int /*thread*/, std::int64_t tile) {
    Flat flat;
    flatten(int(tile), flat);
    Hasher hasher;
    flat.write(0, flat.size(), [&](std::span<const std::byte> run) { hasher.add(run); });
    sum += hasher.value() * (2 * tile + 1);
  });
  return sum;
}

bool has_settled_entries(const Instance& instance) {
  return instance.is_sparse() && !instance.sparse->waiting() && instance.sparse->sorted_form();
}

Seals::Seals(Worker& worker)
    : worker_(worker),
      is_in_loop_(steps_in_loops(worker.plan)),
      histories_(worker.plan.arrays.size(), {.noticed_at = Clock::now()}) {
  worker.instances.unseal_by(std::bind_front(&Seals::unseal, this));
}

Seals::~Seals() {
  worker_.instances.unseal_by({});
  if (lent_ != nullptr) lent_->check(worker_.threads);
}

bool Seals::is_member() const { return worker_.member_files != nullptr; }

void Seals::end_iteration(const plan::Iteration& iteration) {
  ++ticks_in_loop_;
  look_at(iteration);
  tick();
}

/// It runs at every iteration, so an array is considered only when its age is a power of two.
void Seals::look_at(const plan::Iteration& iteration) {
  if (worker_.job.survey) return;
  derived::seal_new();
  for (const plan::ArrayId id : iteration.live) {
    Instance* const instance = worker_.instances.name(id).get();
    const std::uint64_t version = instance != nullptr ? instance->version() : 0;
    History& history = histories_[id.value];
    if (version == 0 || std::exchange(history.seen_at, ticks_) == ticks_) continue;
    if (const std::uint64_t last = std::exchange(history.version, version); last != version) {
      history.is_first = last == 0;
      history.last_life = std::exchange(history.age, 0);
    }
    if (!std::has_single_bit(std::uint64_t(++history.age))) continue;
    if (history.is_first || std::max(history.age, history.last_life) >= kLeastLife)
      consider(*instance, history, std::ranges::count(iteration.changing, id) > 0);
  }
}

void Seals::consider(Instance& instance, History& history, bool is_rebuilt) {
  const Clock::time_point now = Clock::now();
  const bool is_hashed_once = history.is_first && (!is_rebuilt || instance.is_as_read());
  // Any other first version may be that of an array which changes in every iteration.
  std::int64_t first_age = history.last_life >= kLeastLife ? 1 : kLeastLife;
  if (history.is_first) first_age = is_hashed_once ? 1 : 2;
  if (history.age < first_age) return;
  if (history.age == first_age) history.last_noticed_at = std::exchange(history.noticed_at, now);
  const Seconds hashing(2 * seconds_to_hash(instance, worker_.team.size()));
  Seal& seal = seal_for(instance);
  seal.is_made |= is_hashed_once || now - history.last_noticed_at >= kPeriodsOfWork * hashing;
  complete(seal);
}

void Seals::begin_member() {
  for (const plan::OuterArray& outer : worker_.plan.boundary.arrays) {
    Instance* const copy = worker_.instances.name(outer.array).get();
    if (copy != nullptr && copy->is_copy) seal_now(*copy);
  }
  derived::seal_new();
}

void Seals::seal_now(Instance& instance) {
  if (instance.is_sealed) return;
  Seal& seal = seal_for(instance);
  seal.is_made = true;
  complete(seal);
}

Seals::Seal& Seals::seal_for(Instance& instance) {
  Seal& seal = seals_[instance.serial];
  if (!instance.is_sealed || seal.version != instance.version()) {
    seal = {.instance = &instance, .version = instance.version()};
    instance.is_sealed = has_new_seals_ = true;
  }
  return seal;
}

/// Hashes the forms that the seal lacks. An array can gain one without a new version.
void Seals::complete(Seal& seal) {
  Instance& instance = *seal.instance;
  if (!seal.is_made || seal.version != instance.version()) return;
  const Clock::time_point began = Clock::now();
  const bool is_new = !seal.elements && !seal.entries && !seal.matrix;
  const auto& array = instance.dense;
  if (array && array->version() != seal.version_of_elements) {
    seal.elements.emplace(*array, worker_.threads);
    seal.version_of_elements = array->version();
  }
  if (has_lasting_ghosts(instance) && (!seal.ghosts || seal.ghosts->version != array->version()))
    seal.ghosts = FlatHash{array->version(), hash_ghosts(*array)};
  if (!has_settled_entries(instance))
    seal.entries.reset();
  else if (!seal.entries)
    seal.entries = FlatHash{.hash = hash_entries(instance)};
  const sparse::Operator* const matrix = worker_.products.operator_of(instance);
  if (matrix != nullptr && (!seal.matrix || seal.matrix->version != matrix->serial()))
    seal.matrix = FlatHash{matrix->serial(), hash_operator(*matrix)};
  seal.cost = std::max<Seconds>(seal.cost, Clock::now() - began);
  if (is_new) instance.reads.clear();
}

std::uint64_t Seals::hash_entries(const Instance& instance) const {
  const sparse::Sorted& entries = *instance.sparse->sorted_form();
  return hash_flat(worker_, [&](int tile, Flat& flat) { flat(entries.tiles[tile]); });
}

std::uint64_t Seals::hash_operator(const sparse::Operator& matrix) const {
  return hash_flat(worker_, std::bind_front(&sparse::Operator::flatten, &matrix));
}

/// Of what has been read. It does not throw, since a destructor may call it.
void Seals::verify(Seal& seal) {
  Instance& instance = *seal.instance;
  if (!seal.is_made || seal.version != instance.version() || instance.reads.empty()) return;
  const Clock::time_point began = Clock::now();
  bool is_intact = true;
  if (seal.elements && instance.dense && instance.dense->version() == seal.version_of_elements)
    is_intact &= seal.elements->match(*instance.dense, instance.reads, worker_.threads);
  if (seal.ghosts && has_lasting_ghosts(instance) &&
      instance.dense->version() == seal.ghosts->version)
    is_intact &= hash_ghosts(*instance.dense) == seal.ghosts->hash;
  if (seal.entries && has_settled_entries(instance))
    is_intact &= hash_entries(instance) == seal.entries->hash;
  const sparse::Operator* const matrix = worker_.products.operator_of(instance);
  if (seal.matrix && matrix != nullptr && matrix->serial() == seal.matrix->version)
    is_intact &= hash_operator(*matrix) == seal.matrix->hash;
  if (instance.reads.is_all()) seal.cost = std::min<Seconds>(seal.cost, Clock::now() - began);
  instance.reads.clear();
  if (!is_intact) broken_ = {quoted(worker_.plan.arrays[instance.declared_as])};
}

/// A member's thread leaves this to the one that saves, or that ends the loop.
void Seals::verify_derived() {
  using enum derived::Readers;
  if (is_member()) return;
  std::optional<std::string> damaged =
      derived::check(worker_.progress.members_began != 0 ? some_running : all_done);
  if (!damaged || broken_) return;
  broken_ = {std::move(*damaged)};
  // Workers do not know of one another's derived data, so no line has waited for this check.
  rank_0_may_have_printed_ =
      !may_be_checking_ && worker_.team.rank() != 0 &&
      std::ranges::any_of(worker_.plan.steps.items, [](const plan::Step& step) {
        return std::holds_alternative<plan::Print>(step.action);
      });
}

void Seals::unseal(Instance& instance) {
  instance.reads.add_all();
  if (instance.is_copy && lent_ != nullptr) lent_->check(worker_.threads);
  verify(seals_.extract(instance.serial).mapped());
  instance.reads.add_all();
  instance.is_sealed = false;
  may_be_checking_ = true;
}

std::optional<Seals::Seal> Seals::remove(Instance& instance) {
  if (!std::exchange(instance.is_sealed, false)) return std::nullopt;
  return std::move(seals_.extract(instance.serial).mapped());
}

/// A sparse array's forms come and go without notice, so those cannot be lent.
void Seals::check_or_lend(LentSeals& lent) {
  lent_ = &lent;
  for (auto& [serial, seal] : seals_) {
    Instance& copy = *seal.instance;
    if (!copy.is_copy || copy.sparse || !seal.elements || seal.matrix || copy.reads.empty())
      continue;
    lent.lend(*copy.dense, *seal.elements, copy.reads,
              quoted(worker_.plan.arrays[copy.declared_as]));
    copy.reads.clear();
  }
  check_reads();
}

void Seals::check_reads() {
  if (auto damaged = worker_.loops.check_lent_seals()) broken_ = {std::move(*damaged)};
  for (auto& [serial, seal] : seals_) {
    verify(seal);
    complete(seal);
  }
  verify_derived();
  throw_if_broken();
  if (!awaits_members_) unchecked_ = {worker_.progress.iterations, worker_.progress.lines};
}

void Seals::check_all() {
  for (auto& [serial, seal] : seals_) seal.instance->reads.add_all();
  check_reads();
  checked_at_ = Clock::now();
}

void Seals::cover(job::Snapshot& snapshot, const plan::Iteration& iteration) {
  if (is_member()) return;                      // A member is checked when anything leaves it.
  if (ticks_in_loop_ == 0) look_at(iteration);  // The first iteration may be very long.
  may_be_checking_ |= !seals_.empty();
  snapshot.confirm = [this] { check_reads(); };
}

/// Without snapshots, members check their copies at their own pace until the loop is left.
void Seals::note_members() { awaits_members_ = !worker_.host.takes_snapshots(); }

Seals::Seconds Seals::cost() const {
  Seconds sum = is_member() ? Seconds() : derived::cost_of_a_check();
  for (const auto& [serial, seal] : seals_) sum += seal.cost;
  return sum;
}

void Seals::tick() {
  if (++ticks_ < due_ || (worker_.host.saves() && !is_member())) return;
  may_be_checking_ |= !seals_.empty() && paced_checks_ > 0;
  check_reads();
  pace();
}

/// The workers confer only now and then, since that is a round.
void Seals::pace() {
  constexpr std::int64_t kChecksPerConference = 16;
  constexpr std::int64_t kLeastStride = 32;
  constexpr Seconds kShortestPeriod(0.1);
  ++paced_checks_;
  const bool has_new_seals = std::exchange(has_new_seals_, false);
  if (seals_.empty()) {
    stride_ = 0;
  } else if (has_new_seals || std::has_single_bit(std::uint64_t(paced_checks_)) ||
             paced_checks_ % kChecksPerConference == 0) {
    const Seconds period = std::max(kPeriodsOfWork * cost(), kShortestPeriod);
    const Clock::time_point now = Clock::now();
    const Seconds past = now - std::exchange(paced_at_, now) + std::chrono::nanoseconds(1);
    const auto ticks = double(ticks_ - std::exchange(ticks_when_paced_, ticks_));
    stride_ = confer(worker_.team, std::int64_t(period / past * ticks));
  }
  stride_ = std::max(stride_, kLeastStride);
  due_ = ticks_ + stride_;
}

void Seals::pass_outside_loops() {
  if (!worker_.stack.empty()) return;  // The call may be in a loop.
  const std::int64_t ticks = std::exchange(ticks_in_loop_, 0);
  if (is_member()) {
    if (ticks > 0 && ticks >= stride_) check_reads();  // There may be millions of short ones.
    return;
  }
  may_be_checking_ |= !seals_.empty() || awaits_members_;
  if (awaits_members_) worker_.loops.check_seals();
  if (std::exchange(awaits_members_, false) || ticks > 0 || derived::has_found_damage() ||
      Clock::now() - checked_at_ > kPeriodsOfWork * cost())
    check_all();
}

void Seals::await_checks() {
  throw_if_broken();
  if (std::exchange(may_be_checking_, false)) confer(worker_.team, 0);
}

void Seals::rule_out_damage() try {
  if (is_member() || awaits_members_ || (seals_.empty() && !may_be_checking_)) return;
  check_reads();
  collectives::max_of_all(worker_.team, 0);
} catch (const BrokenSeal& broken) {
  report(broken);
}

void Seals::note_write(const std::string& path) {
  constexpr std::size_t kMostNamed = 8;
  std::vector<std::string>& files = unchecked_.files;
  if (std::ranges::find(files, path) != files.end()) return;
  if (files.size() < kMostNamed)
    files.push_back(path);
  else
    unchecked_.has_more_files = true;
}

/// Members' lines wait for no check.
bool Seals::has_unchecked_lines() const {
  return worker_.progress.lines > unchecked_.first_line || awaits_members_ ||
         rank_0_may_have_printed_;
}

std::string Seals::describe_outputs() const {
  std::vector<std::string> outputs;
  if (has_unchecked_lines())
    outputs.push_back(fmt::format("what is printed from line {} on", unchecked_.first_line + 1));
  if (!worker_.host.saves()) {  // Otherwise a file waits for a save.
    outputs.insert(outputs.end(), unchecked_.files.begin(), unchecked_.files.end());
    if (unchecked_.has_more_files) outputs.emplace_back("all the files written after those");
  }
  return outputs.empty() ? "No output rests on that"
                         : fmt::format("These may be wrong: {}", fmt::join(outputs, ", "));
}

void Seals::report(const BrokenSeal& broken) const {
  if (is_member()) throw broken;
  throw damage_of(broken);
}

Damage Seals::damage_of(const BrokenSeal& broken) const {
  const bool saves = worker_.host.saves();
  return Damage(fmt::format(
      "{} was damaged in the memory of {}{}, and may have been used so after iteration {}. That "
      "memory may be faulty. {}",
      broken.array, saves ? "machine " : "", worker_.host.machine(), unchecked_.iteration,
      describe_outputs()));
}

}  // namespace tessel::runtime
