#include "runtime/guesses.h"

#include <chrono>
#include <limits>

#include "base/errors.h"
#include "comm/collectives/setup.h"
#include "runtime/saved_tiles.h"

namespace tessel::runtime {
namespace {

/// A machine writes each byte twice, its own copy and its partner's, to a disk of 2 GB/s.
constexpr double kSecondsToSaveAByte = 1e-9;
/// If the workers go on meanwhile, they lose only about this share of that time.
constexpr double kShareFelt = 0.2;

struct Trial {
  double bytes_spared = 0, seconds = 0;
  bool is_hidden = false;
};

/// The worker that came last has waited for nobody, so its time is the true one.
Trial merge(Trial a, Trial b) {
  return {a.bytes_spared + b.bytes_spared, std::min(a.seconds, b.seconds),
          a.is_hidden && b.is_hidden};
}

}  // namespace

SharedInstance Guesses::compute(const plan::Guess& guess) {
  Progress& progress = worker_.progress;
  const Progress before = progress;
  const std::int64_t rounds_before = worker_.team.rounds();
  const auto clean_up = [&] {
    progress = before;
    progress.earlier_rounds -= worker_.team.rounds() - rounds_before;  // Not the program's.
    for (plan::ArrayId id : guess.own_arrays) worker_.instances.name(id).reset();
  };
  try {
    progress.next = guess.entry;
    const plan::Return* end;
    while (!(end = std::get_if<plan::Return>(&worker_.plan.steps[progress.next].action)))
      take_step_();
    worker_.traps.settle();
    SharedInstance result = worker_.instances.name(end->array.value());
    worker_.instances.for_writing(*result).mark_written();  // Its version names the distances.
    clean_up();
    return result;
  } catch (const UserError&) {
    clean_up();
    throw;
  }
}

SharedInstance Guesses::try_guess(const plan::Guess& guess) {
  Record& record = records_[guess.entry];
  const Instance& instance = worker_.instances[guess.array];
  if (record.saves_to_skip-- > 0 || !instance.dense || instance.sparse) return nullptr;

  worker_.traps.settle();  // The program's own errors must not be taken for the guess's.
  const auto began = std::chrono::steady_clock::now();
  SharedInstance storage;
  try {
    storage = compute(guess);
  } catch (const UserError&) {
    // It met a NaN, say, or lacks memory. The program itself asked for none of this.
    worker_.traps.forget();
    record.saves_to_skip = std::numeric_limits<std::int64_t>::max();
    return nullptr;
  }
  if (storage->dense->layout() != instance.dense->layout()) return nullptr;
  const double bytes_spared = bytes_spared_by(*storage->dense, *instance.dense);
  const std::chrono::duration<double> taken = std::chrono::steady_clock::now() - began;

  const Trial all = collectives::combine_all(
      worker_.team, Trial{bytes_spared, taken.count(), worker_.host.saves_quickly()}, merge);
  const int machines = worker_.team.endpoint().placement().machines();
  const double seconds_spared =
      all.bytes_spared / machines * kSecondsToSaveAByte * (all.is_hidden ? kShareFelt : 1);
  // The first gap is 0, since a first trial is slow: it plans its messages and gets its memory.
  if (seconds_spared > all.seconds)
    record = {};
  else
    record = {record.next_gap, 4 * record.next_gap + 1};
  return all.bytes_spared > 0 ? storage : nullptr;
}

}  // namespace tessel::runtime
