#include "runtime/seals.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/flat.h"
#include "base/hash.h"
#include "comm/collectives/setup.h"
#include "runtime/damage.h"
#include "runtime/worker.h"

namespace tessel::runtime {
namespace {

constexpr double kPeriodsOfWork = 100;  // From one check to the next, in lengths of a check.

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

std::set<const Instance*> instances_named(Instances& instances,
                                          std::span<const plan::ArrayId> names) {
  std::set<const Instance*> named;
  for (const plan::ArrayId id : names) named.insert(instances.name(id).get());
  return named;
}

using WriteTile = std::function<void(int tile, const ByteSink&)>;

WriteTile writing_flat(std::function<void(int tile, Flat&)> flatten) {
  return [flatten = std::move(flatten)](int tile, const ByteSink& sink) {
    Flat flat;
    flatten(tile, flat);
    flat.write(0, flat.size(), sink);
  };
}

/// Ghosts are left out, since a halo renews them without a new version.
WriteTile writing_elements(const dense::Array& array) {
  return [&array](int number, const ByteSink& sink) {
    constexpr std::size_t kRunBytes = 2 << 10;
    const dense::Tile& tile = array.tiles()[number];
    if (!tile.box.empty() && array.element_bytes() > 0) pack(tile.patch, tile.box, kRunBytes, sink);
  };
}

}  // namespace

/// One form of an array.
struct Seals::Data {
  Key key;
  const Instance* instance = nullptr;
  WriteTile write_tile;  // This worker's tiles count from 0.
};

Seals::Seals(Worker& worker) : worker_(worker), is_in_loop_(steps_in_loops(worker.plan)) {}

bool Seals::is_member() const { return worker_.member_files != nullptr; }

std::vector<Seals::Data> Seals::all_data() const {
  std::vector<Data> all;
  for (const auto& [serial, instance] : worker_.instances.all()) {
    if (const auto& array = instance->dense; array && array->version() != 0)
      all.push_back({{kElements, array->version()}, instance, writing_elements(*array)});
    if (const sparse::Operator* matrix = worker_.products.operator_of(*instance))
      all.push_back({{kOperator, matrix->serial()},
                     instance,
                     writing_flat(std::bind_front(&sparse::Operator::flatten, matrix))});
    // Stores that wait are sorted in without a new version.
    if (!instance->is_sparse() || instance->sparse->waiting()) continue;
    if (const auto& entries = instance->sparse->sorted_form())
      all.push_back(
          {{kEntries, instance->version()},
           instance,
           writing_flat([&entries](int tile, Flat& flat) { flat(entries->tiles[tile]); })});
  }
  return all;
}

Seals::Seal Seals::hash(const Data& data) const {
  const Clock::time_point began = Clock::now();
  std::atomic<std::uint64_t> sum = 0;
  std::atomic<std::uint64_t> all_bytes = 0;
  worker_.threads.run(worker_.team.own_tiles().size(), [&](int /*thread*/, std::int64_t tile) {
    Hasher hasher;
    std::uint64_t bytes = 0;
    data.write_tile(int(tile), [&](std::span<const std::byte> run) {
      hasher.add(run);
      bytes += run.size();
    });
    sum += hasher.value() * (2 * tile + 1);
    all_bytes += bytes;
  });
  return {sum, all_bytes, Clock::now() - began};
}

void Seals::verify(const Data& data, Seal& seal) const {
  const Seal now = hash(data);
  if (now.hash != seal.hash)
    throw BrokenSeal{quoted(worker_.plan.arrays[data.instance->declared_as])};
  seal.cost = std::min(seal.cost, now.cost);
}

void Seals::check() {
  for (const Data& data : all_data())
    if (const auto seal = seals_.find(data.key); seal != seals_.end()) verify(data, seal->second);
  vouch();
}

void Seals::vouch() {
  checked_at_ = Clock::now();
  if (!awaits_members_) unchecked_ = {worker_.progress.iterations, worker_.progress.lines};
}

void Seals::renew(const plan::Iteration* iteration) {
  std::set<const Instance*> live;
  std::set<const Instance*> changing;
  if (iteration != nullptr) {
    live = instances_named(worker_.instances, iteration->live);
    changing = instances_named(worker_.instances, iteration->changing);
  }
  std::map<Key, Seal> kept;
  std::set<Key> seen;
  bool has_new_seals = false;
  for (const Data& data : all_data()) {
    const Instance& instance = *data.instance;
    auto seal = seals_.extract(data.key);
    if (!live.contains(&instance) && !instance.is_copy) {
      if (seal) verify(data, seal.mapped());
      continue;
    }
    seen.insert(data.key);
    // An operator or an input has cost far more to make than to hash, so it need not prove to last.
    const bool is_lasting = seen_.contains(data.key) || !changing.contains(&instance) ||
                            data.key.first == kOperator ||
                            instance.version() == instance.version_read;
    if (seal) {
      kept.insert(std::move(seal));
    } else if (is_lasting) {
      kept[data.key] = hash(data);
      has_new_seals = true;
    }
  }
  seals_ = std::move(kept);
  seen_ = std::move(seen);
  pace(has_new_seals);
}

Seals::Seconds Seals::cost() const {
  Seconds sum{};
  for (const auto& [key, seal] : seals_) sum += seal.cost;
  return sum;
}

/// The workers confer only now and then, since that is a round.
void Seals::pace(bool has_new_seals) {
  constexpr std::int64_t kRenewalsPerConference = 16;
  constexpr std::int64_t kLeastUnsavedStride = 32;
  constexpr std::uint64_t kNegligibleBytes = 512 << 10;  // Beside a save.
  constexpr Seconds kShortestUnsavedPeriod(0.1);
  const bool checks_at_saves = worker_.host.saves() && !is_member();
  ++renewals_;
  if (seals_.empty()) {
    stride_ = 0;
  } else if (has_new_seals || std::has_single_bit(std::uint64_t(renewals_)) ||
             renewals_ % kRenewalsPerConference == 0) {
    std::uint64_t bytes = 0;
    for (const auto& [key, seal] : seals_) bytes += seal.bytes;
    Seconds period = kPeriodsOfWork * cost();
    if (!checks_at_saves) period = std::max(period, kShortestUnsavedPeriod);
    if (checks_at_saves && bytes <= kNegligibleBytes) period = {};
    const Clock::time_point now = Clock::now();
    const Seconds past = now - std::exchange(paced_at_, now) + std::chrono::nanoseconds(1);
    const auto ticks = double(ticks_ - std::exchange(ticks_when_paced_, ticks_));
    stride_ = collectives::max_of_all(worker_.team, std::int64_t(period / past * ticks));
  }
  if (!checks_at_saves) stride_ = std::max(stride_, kLeastUnsavedStride);
  due_ = ticks_ + stride_;
}

/// A job that saves only makes its first seals here. Its checks are worth more at its saves.
void Seals::check_if_unsaved(const plan::Iteration* iteration) {
  if (worker_.job.survey || (renewals_ > 0 && worker_.host.saves() && !is_member())) return;
  may_be_checking_ = !seals_.empty();
  check();
  renew(iteration);
}

void Seals::cover(job::Snapshot& snapshot, const plan::Iteration& iteration) {
  if (is_member()) return;  // Its snapshots are copies, which the job may save later.
  const bool is_due = ++ticks_ >= due_ || worker_.host.must_check_save();
  unchecked_.has_save |= !is_due || awaits_members_;
  if (!is_due) return;
  renew(&iteration);
  may_be_checking_ = !seals_.empty();
  snapshot.confirm = [this] { check(); };
}

void Seals::pass_outside_loops() {
  if (!worker_.stack.empty()) return;  // The call may be in a loop.
  const std::int64_t ticks = std::exchange(ticks_in_loop_, 0);
  if (is_member()) {
    if (ticks > 0 && ticks >= stride_) check();  // There may be millions of short ones.
    return;
  }
  may_be_checking_ |= !seals_.empty() || awaits_members_;
  if (awaits_members_) worker_.loops.check_seals();
  if (std::exchange(awaits_members_, false) || ticks > 0 ||
      Clock::now() - checked_at_ > kPeriodsOfWork * cost())
    check();
}

void Seals::await_checks() {
  if (std::exchange(may_be_checking_, false)) collectives::max_of_all(worker_.team, 0);
}

void Seals::rule_out_damage() try {
  if (seals_.empty() || is_member() || awaits_members_) return;
  check();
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
  return worker_.progress.lines > unchecked_.first_line || awaits_members_;
}

std::string Seals::describe_outputs() const {
  std::vector<std::string> outputs;
  if (has_unchecked_lines())
    outputs.push_back(fmt::format("what is printed from line {} on", unchecked_.first_line + 1));
  // A file waits for a save.
  if (unchecked_.has_save || !worker_.host.saves()) {
    outputs.insert(outputs.end(), unchecked_.files.begin(), unchecked_.files.end());
    if (unchecked_.has_more_files) outputs.emplace_back("all the files written after those");
  }
  return outputs.empty() ? "No output rests on that"
                         : fmt::format("These may be wrong: {}", fmt::join(outputs, ", "));
}

void Seals::report(const BrokenSeal& broken) const {
  using enum Damage::Reach;
  if (is_member()) throw broken;
  const bool saves = worker_.host.saves();
  Damage::Reach reach = saves && has_unchecked_lines() ? log : memory;
  if (unchecked_.has_save) reach = save;
  std::string message = fmt::format(
      "{} was damaged in the memory of {}{}, at some time after iteration {}. That memory may be "
      "faulty. {}",
      broken.array, saves ? "machine " : "", worker_.host.machine(), unchecked_.iteration,
      describe_outputs());
  if (reach == log) message += ". The checkpoint is sound, and the same command resumes from it";
  if (reach == save)
    message +=
        ". The saved state may be wrong too, so the job cannot go on. Start afresh with another "
        "--job, and without that machine";
  throw Damage(message, reach);
}

}  // namespace tessel::runtime
