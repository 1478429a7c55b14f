#include "runtime/put_off_trips.h"

#include <algorithm>
#include <chrono>
#include <cstring>

#include "base/errors.h"
#include "base/thresholds.h"

namespace tessel::runtime {
namespace {

/// By then the traffic is small beside even a few operations on each element.
constexpr std::size_t kMostTrips = 16;
/// A save, or a stop, waits for the trips that are put off. No bit depends on the clock.
constexpr std::chrono::duration<double> kLongestRun = std::chrono::milliseconds(250);

}  // namespace

PutOffTrips::PutOffTrips(Worker& worker, const plan::Sweep& sweep, Stages& stages)
    : worker_(worker), sweep_(sweep), stages_(stages) {
  if (!sweep.may_be_put_off || sweep.can_fail) return;
  for (const plan::Stage& stage : sweep.stages)
    for (const plan::Action& action : stage.actions) {
      const auto* compute = std::get_if<plan::Compute>(&action);
      TESSEL_CHECK(compute != nullptr, "a sweep that may be put off does more than store");
      kernels_.push_back({worker.kernels.block_kernel(compute->kernel), stage.when});
    }
}

bool PutOffTrips::suit(const Binding& binding, std::span<Instance* const> arrays) const {
  if (kernels_.empty() || binding.fetches() || binding.expands() || !binding.tables().empty() ||
      binding.layout().is_replicated())
    return false;
  std::size_t element_bytes = 0;
  for (std::size_t i = 0; i < sweep_.operands.size(); ++i) {
    const Instance& array = *arrays[i];
    if (array.sparse || !array.dense || array.dense->format().has_ghosts()) return false;
    if (std::ranges::count(arrays.first(i), &array) == 0)
      element_bytes += array.dense->element_bytes();
  }
  // Smaller tiles stay in the second-level cache anyway.
  const double tile_bytes =
      double(binding.region().size()) / worker_.team.tiles() * double(element_bytes);
  const auto frames_bytes = double(kMostTrips * worker_.frame.bytes().size());
  return tile_bytes >= threshold<double>(std::max<double>(512 << 10, frames_bytes), 1);
}

void PutOffTrips::add(const Binding& binding) {
  TESSEL_CHECK(waiting_ == 0 || binding_ == &binding,
               "a trip that is put off has lost its binding");
  binding_ = &binding;
  if (waiting_ == frames_.size()) frames_.emplace_back();
  const std::span<std::byte> frame = worker_.frame.bytes();
  Buffer& copy = frames_[waiting_++];
  copy.reserve(frame.size());
  std::memcpy(copy.data(), frame.data(), frame.size());
  // A step that needs the arrays at regular trips finds them ready, so a profile does not blame it.
  ++undisturbed_;
  if (waiting_ >= enough_ || undisturbed_ == period_) run();
}

void PutOffTrips::catch_up() {
  period_ = std::exchange(undisturbed_, 0);
  run();
}

void PutOffTrips::run() {
  const std::size_t trips = std::exchange(waiting_, 0);
  if (trips == 0) return;
  const auto start = std::chrono::steady_clock::now();
  while (memos_.size() < worker_.workspaces.size() * kMostTrips) memos_.emplace_back();
  for (Memo& memo : memos_) memo.forget();
  stages_.for_each_block(*binding_, [&](int thread, kernel::Block& block) {
    kernel::Context context = worker_.workspaces[thread].context;
    block.is_cached = false;
    for (std::size_t trip = 0; trip < trips; ++trip) {
      context.frame = frames_[trip].data();
      context.memo = &memos_[thread * kMostTrips + trip];
      for (const auto& [run, when] : kernels_) {
        if (when && context.frame[when->value] == 0) continue;
        run(&context, &block);
        block.is_cached = true;
      }
    }
  });
  const double fitting = kLongestRun / (std::chrono::steady_clock::now() - start) * double(trips);
  enough_ = std::size_t(std::clamp<double>(fitting, 1, kMostTrips));
}

}  // namespace tessel::runtime
