#include "runtime/weighting.h"

#include "base/thresholds.h"
#include "comm/collectives/setup.h"
#include "runtime/memory_limit.h"
#include "runtime/worker.h"

namespace tessel::runtime {
namespace {

/// A copy costs about what it spares in so many products.
const std::int64_t kFeedsToRepay = threshold<std::int64_t>(24, 2);
/// Fewer pairs than this stay in the first-level cache.
const std::int64_t kLeastSlots = threshold<std::int64_t>(4096, 0);

/// Only a product whose nonzeros lie with its results picks the vector's elements one by one.
bool would_gain(const sparse::Product& plain, bool transposed, std::int64_t tiles) {
  const sparse::Operator& matrix = *plain.matrix();
  return matrix.home() == (transposed ? sparse::Side::columns : sparse::Side::rows) &&
         matrix.counts().slots >= kLeastSlots * tiles;
}

bool all_have_room(Worker& worker, const sparse::Operator& matrix) {
  std::int64_t bytes = 0;
  for (const sparse::Shard& shard : matrix.shards())
    bytes += shard.counts().nonzeros() * std::int64_t(sizeof(double));
  const transport::Placement& placement = worker.team.endpoint().placement();
  const int workers = placement.workers_on(placement.machine_of(worker.team.rank()));
  const bool has_room = has_low_thresholds() || has_memory_to_spare(bytes, workers);
  return collectives::max_of_all(worker.team, has_room ? 0 : 1) == 0;
}

}  // namespace

std::shared_ptr<BoundProduct> Weighting::product_for(Worker& worker, const plan::Product& planned,
                                                     const sparse::Product& plain) {
  // A member does not know how many others share its machine's memory.
  if (!planned.weights || worker.member_files != nullptr ||
      !would_gain(plain, planned.transposed, worker.team.tiles()))
    return nullptr;
  const Instance& weights = worker.instances[planned.weights->array];
  // Only then may the copy go: a dry trip (replay.h) needs it until the weights change.
  if (weights.version() != version_) {
    version_ = weights.version();
    feeds_of_last_version_ = std::exchange(feeds_, 0);
    seal_.open();
    weighted_.reset();
  }
  // The weighted product does not look for NaNs among the weights.
  if (!weights.dense || worker.progress.products_met_nan) return nullptr;
  const std::int64_t wait = feeds_of_last_version_ > 2 * kFeedsToRepay ? 1 : kFeedsToRepay;
  if (feeds_++ == wait && all_have_room(worker, *plain.matrix())) make(worker, planned, plain);
  if (weighted_)
    seal_.use("a weighted copy of a matrix", [&](Flat& flat) {
      for (const sparse::Shard& shard : weighted_->product.matrix()->shards()) flat(shard);
    });
  return weighted_;
}

void Weighting::make(Worker& worker, const plan::Product& planned, const sparse::Product& plain) {
  sparse::SideOperand slots;
  slots.update(plain.fed_side(), worker.instances.for_reading(planned.weights->array), true, false);
  std::vector<const double*> weights(worker.team.own_tiles().size());
  for (int tile = 0; tile < std::ssize(weights); ++tile)
    weights[tile] = reinterpret_cast<const double*>(slots.slots(tile));

  plan::Product of_one_factor = planned;
  of_one_factor.along = planned.weights->along;
  of_one_factor.across = planned.weights->across;
  of_one_factor.vector_bytes = sizeof(double);
  of_one_factor.factors = 1;
  weighted_ = std::make_shared<BoundProduct>(
      worker, of_one_factor, std::make_shared<sparse::Operator>(plain.matrix(), weights));
  weighted_->is_weighted = true;
}

void Weighting::settle() {
  if (weighted_) weighted_->product.settle();
}

}  // namespace tessel::runtime
