#include "runtime/replay.h"

#include <cstring>

#include "base/errors.h"
#include "base/overloaded.h"
#include "base/thresholds.h"

namespace tessel::runtime {
namespace {

/// A few arrays with smaller tiles stay in cache anyway.
const std::int64_t kLeastElements = threshold<std::int64_t>(1 << 17, 1);
/// The windows must stay in cache, and be small beside their arrays.
const std::int64_t kMostWindowBytes = threshold<std::int64_t>(4 << 20, 1 << 30);
const std::int64_t kLeastWindowsInTile = threshold<std::int64_t>(3, 0);

/// TESSEL_REPLAY=1, 2 or 3 fixes the depth, for tests and timings. Otherwise the clock chooses,
/// which loses least on any machine. See journal/replay.md.
std::optional<int> fixed_depth() {
  static const char* const kSetting = std::getenv("TESSEL_REPLAY");
  if (kSetting == nullptr) return std::nullopt;
  return std::clamp(*kSetting - '0', 1, ReplayDepth::kDeepest);
}

void for_each_replayed_emit(const plan::Sweep& sweep, const auto& visit) {
  for (const plan::Stage& stage : sweep.stages)
    for (const plan::Action& action : stage.stores)
      if (const auto* emit = std::get_if<plan::Emit>(&action)) visit(emit->product);
}

}  // namespace

/// Sets the slide's windows and cores, if it can.
bool Replay::can_window(std::span<const plan::ArrayId> names, int replays) {
  const Binding& binding = *binding_;
  dense::Point ghosts{};
  std::int64_t element_bytes = 0;
  bool echoes = false;
  for (const plan::ArrayId name : names) {
    const Instance* const array = worker_.instances.name(name).get();
    if (!array->dense) return false;
    for (std::uint32_t i = 0; i < sweep_.operands.size(); ++i)
      if (arrays_[i] == array &&
          (sweep_.operands[i].access.array != name || binding.operand(i).fetches()))
        return false;
    const dense::Format& format = array->dense->format();
    for (int d = 0; d < sweep_.rank; ++d)
      ghosts[d] = std::max({ghosts[d], format.below[d], format.above[d]});
    echoes |= dense::echoes(format.border);
    element_bytes += std::int64_t(format.element_bytes);
    slide_.windowed[name] = &*array->dense;
  }
  slide_.anchor = slide_.windowed.begin()->second;
  slide_.cores = &cores_.emplace(sweep_, names, ghosts, echoes);
  const std::int64_t reach = cores_->reach().below[0] + cores_->reach().above[0];
  return std::ranges::all_of(binding.shares(), [&](const Binding::Share& share) {
    const Strip strip(share.blocks, 0);
    const std::int64_t planes = (1 + replays) * std::max(reach, strip.thickness) + strip.thickness;
    return planes * kLeastWindowsInTile <= strip.box.extent(0) &&
           planes * strip.box.size() / strip.box.extent(0) * element_bytes <= kMostWindowBytes;
  });
}

bool Replay::can_log() const {
  bool can = !binding_->fetches() && std::ranges::none_of(arrays_, [](const Instance* array) {
    return array->sparse != nullptr;
  });
  for_each_replayed_emit(sweep_, [&](plan::ProductId id) {
    const BoundProduct& bound = worker_.products.multiplied(id);
    can &= bound.product.can_record() && !(bound.non_finite && bound.non_finite->spreads());
  });
  return can;
}

/// It is 0 if this trip is to store.
int Replay::nesting_now() {
  // A deferred update moves as many bytes as a dry trip spares, so the two go together.
  const bool update_is_due = std::ranges::any_of(sweep_.stages, [&](const plan::Stage& stage) {
    return stage.when && worker_.frame.get<bool>(*stage.when);
  });
  const bool defers = std::ranges::any_of(
      sweep_.stages, [](const plan::Stage& stage) { return stage.when.has_value(); });
  const bool begins_cycle = dry_trips_ == 0 && (update_is_due || !defers);
  const int chosen = depth_.for_trip(ReplayDepth::Clock::now(), begins_cycle);
  if (dry_trips_ > 0) return trips_[dry_trips_ - 1].nesting - 1;
  const int depth =
      fixed_depth().value_or(has_low_thresholds() ? 2 + int(worker_.progress.moment % 2) : chosen);
  return depth == 2 && !begins_cycle ? 0 : depth - 1;
}

void Replay::lag(const Binding& binding, std::span<Instance* const> arrays) {
  binding_ = &binding;
  arrays_ = arrays;
  may_lag_ = sweep_.may_be_put_off || !sweep_.replayed.empty();
  replayed_.clear();
  inputs_.clear();
  for (std::uint32_t i = 0; i < sweep_.operands.size(); ++i)
    if (const plan::Operand& operand = sweep_.operands[i];
        sweep_.may_be_put_off || !sweep_.stages[operand.stage].stores.empty())
      (operand.writes ? replayed_ : inputs_).push_back(arrays[i]);
  for_each_replayed_emit(sweep_, [&](plan::ProductId id) {
    const plan::Product& product = worker_.plan.products[id];
    inputs_.push_back(worker_.instances.name(product.matrix).get());
    if (product.weights) inputs_.push_back(worker_.instances.name(product.weights->array).get());
  });
}

const Slide* Replay::begin(const Binding& binding, std::span<Instance* const> arrays,
                           bool can_slide) {
  if (sweep_.replayed.empty() && sweep_.fleeting.empty()) return nullptr;
  TESSEL_CHECK(dry_trips_ == 0 || binding_ == &binding, "a dry trip has lost its binding");
  if (binding.region().size() / worker_.team.tiles() < kLeastElements ||
      binding.layout().is_replicated())
    return nullptr;
  lag(binding, arrays);
  if (!can_slide) return nullptr;

  slide_ = {.replays = std::span(trips_).first(dry_trips_),
            .nesting = may_lag_ ? nesting_now() : 0};
  const int replays = int(dry_trips_) + std::max(slide_.nesting - 1, 0);
  if (slide_.nesting > 0 && can_log() && can_window(sweep_.replayed, replays)) return &slide_;
  slide_.windowed.clear();
  slide_.nesting = 0;
  if (dry_trips_ > 0) {
    slide_.cores = &*cores_;
    slide_.anchor = &*replayed_.front()->dense;
    return &slide_;
  }
  return !sweep_.fleeting.empty() && can_window(sweep_.fleeting, 0) ? &slide_ : nullptr;
}

void Replay::end() {
  if (slide_.nesting == 0) {
    dry_trips_ = 0;
    return;
  }
  DryTrip& trip = trips_[dry_trips_++];
  trip.nesting = std::exchange(slide_.nesting, 0);
  const std::span<std::byte> frame = worker_.frame.bytes();
  trip.frame.reserve(frame.size());
  std::memcpy(trip.frame.data(), frame.data(), frame.size());
  for_each_replayed_emit(sweep_, [&](plan::ProductId id) {
    DryTrip::Result& result = trip.results[id];
    result.product = &worker_.products.multiplied(id).product;
    result.records.resize(worker_.team.own_tiles().size());
    for (int tile = 0; tile < std::ssize(result.records); ++tile)
      result.product->record(tile, result.records[tile]);
  });
}

void Replay::catch_up(const std::function<void(const Binding&, const Slide&)>& replay) {
  if (!std::exchange(may_lag_, false)) return;
  for (Instance* array : replayed_) worker_.instances.before_change(*array);
  if (dry_trips_ == 0) return;
  for (Instance* input : inputs_)
    if (input != nullptr) input->reads.add_all();  // Its seal may have been checked since.
  replay(*binding_, {&*cores_, &*replayed_.front()->dense,
                     std::span(trips_).first(std::exchange(dry_trips_, 0))});
}

bool Replay::may_read(plan::ArrayId name) const {
  return std::ranges::count(replayed_, worker_.instances.name(name).get()) == 0;
}

bool Replay::may_change(plan::ArrayId name) const {
  return may_read(name) && std::ranges::count(inputs_, worker_.instances.name(name).get()) == 0;
}

bool Replay::can_lag_past(const plan::Sweep& other) const {
  if (other.band) return false;  // It may run later steps too.
  if (&other == &sweep_)
    return worker_.frame.region(sweep_.region, sweep_.rank) == binding_->region();
  const auto is_harmless = [&](const plan::Action& action) {
    return match(
        action, [](const plan::Compute&) { return true; },
        [](const plan::Accumulate&) { return true; }, [](const plan::Emit&) { return true; },
        [&](const plan::Group& group) { return may_change(group.target); },
        [&](const plan::Feed& feed) {
          const plan::Product& product = worker_.plan.products[feed.product];
          return may_read(product.matrix) && (!product.scales || may_read(*product.scales));
        },
        [](const auto&) { return false; });
  };
  return !other.listed && std::ranges::all_of(other.operands, [&](const plan::Operand& operand) {
    return operand.writes ? may_change(operand.access.array) : may_read(operand.access.array);
  }) && std::ranges::all_of(other.stages, [&](const plan::Stage& stage) {
    return std::ranges::all_of(stage.actions, is_harmless);
  });
}

/// A halo comes from the shells, and whoever saves at an Iteration catches up first.
bool Replay::can_lag_past(const plan::Step& step) const {
  return may_lag_ &&
         match(
             step.action, [](const plan::Scalars&) { return true; },
             [](const plan::Jump&) { return true; }, [](const plan::Round&) { return true; },
             [](const plan::Print&) { return true; }, [](const plan::StartHalo&) { return true; },
             [](const plan::Iteration&) { return true; }, [](const plan::Settle&) { return true; },
             [&](const plan::Sweep& sweep) { return can_lag_past(sweep); },
             [&](const plan::Prepare& prepare) {
               return !prepare.may_lay_out_again && may_read(prepare.matrix) &&
                      worker_.products.is_prepared(worker_.instances.declared(prepare.matrix));
             },
             [&](const plan::Declare& declare) { return may_change(declare.array); },
             [&](const plan::Release& release) { return may_change(release.array); },
             [&](const plan::Swap& swap) {
               return may_change(swap.first) && may_change(swap.second);
             },
             [&](const plan::Deliver& deliver) {
               return std::ranges::all_of(deliver.reductions, [&](plan::ReductionId id) {
                 const SharedInstance& target = worker_.groupings[id].target;
                 return target && std::ranges::count(replayed_, target.get()) +
                                          std::ranges::count(inputs_, target.get()) ==
                                      0;
               });
             },
             [&](const plan::Multiply& multiply) {
               const auto& fusion = worker_.plan.products[multiply.product].fusion;
               return !fusion || std::ranges::all_of(fusion->operands,
                                                     std::bind_front(&Replay::may_read, this));
             },
             [](const auto&) { return false; });
}

}  // namespace tessel::runtime
