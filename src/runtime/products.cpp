#include "runtime/products.h"

#include "base/errors.h"
#include "base/thresholds.h"
#include "comm/collectives/setup.h"
#include "data/sparse/convert.h"
#include "runtime/worker.h"

namespace tessel::runtime {
namespace {

void check_layout(const sparse::SidePlan& side, const dense::Layout& layout) {
  TESSEL_CHECK(side.layout.get() == &layout || *side.layout == layout,
               "a sweep must meet a product on the layout of the product's own region");
}

/// An element of a product is a state, or a result, for each of its lanes.
sparse::Arithmetic arithmetic_of(Worker& worker, const plan::Product& planned) {
  const reductions::Operation operation = worker.operation(planned.reduction);
  const std::int64_t lanes = planned.lanes;
  const std::size_t state_bytes = lanes * operation.state_bytes();
  sparse::Arithmetic arithmetic{
      operation.context,
      worker.kernels.product_kernel(planned.along),
      worker.kernels.product_kernel(planned.across),
      planned.vector_bytes,
      lanes * operation.plan->result_bytes,
      {state_bytes,
       [=](char* left, const char* right, std::int64_t count) {
         operation.combine(left, right, count * lanes);
       },
       [=](char* states, std::int64_t count) { operation.identity(states, count * lanes); }}};
  if (planned.across_in_place)
    arithmetic.across_in_place = worker.kernels.product_kernel(*planned.across_in_place);
  if (planned.sums_doubles) arithmetic.states = scatter::Combiner::sum(state_bytes, sizeof(double));
  if (!operation.plan->result_is_state)
    arithmetic.finalize = [=](const char* states, char* results, std::int64_t count) {
      operation.finalize(states, results, count * lanes);
    };
  return arithmetic;
}

}  // namespace

BoundProduct::BoundProduct(Worker& worker, const plan::Product& planned,
                           std::shared_ptr<const sparse::Operator> matrix)
    : product(std::move(matrix), planned.transposed, arithmetic_of(worker, planned)) {
  if (planned.inspected)
    non_finite.emplace(product, planned.transposed, *planned.inspected, planned.lanes,
                       planned.factors);
  if (planned.fusion) fused = worker.kernels.product_kernel(planned.fusion->kernel);
}

Products::Products(Worker& worker) : worker_(worker) {
  for_each_tile_ = [&worker](int count, const std::function<void(int)>& work) {
    if (count == 1) return work(0);
    worker.threads.run(count, [&](int, std::int64_t tile) { work(int(tile)); });
  };
  current_.items.resize(worker.plan.products.size());
}

bool Products::is_prepared(const Instance& matrix) const {
  const auto found = prepared_.find(matrix.serial);
  return found != prepared_.end() && found->second.version == matrix.version();
}

Products::Prepared& Products::prepared_for(Instance& matrix) {
  if (is_prepared(matrix)) return prepared_.at(matrix.serial);
  forget_stale(matrix.serial);
  return note_prepared(matrix, make_operator(matrix));
}

const sparse::Operator* Products::operator_of(const Instance& matrix) const {
  if (matrix.is_sparse()) return matrix.sparse->operator_form();
  return is_prepared(matrix) ? prepared_.at(matrix.serial).matrix.get() : nullptr;
}

Products::Prepared& Products::note_prepared(const Instance& matrix,
                                            std::shared_ptr<const sparse::Operator> made) {
  // Assembly needs several times the operator's memory, which one that changes will need again.
  if (!descriptions_.contains(matrix.declared_as)) release_free_memory();
  if (const std::int64_t nonzeros = made->counts().formats.nonzeros(); nonzeros >= most_nonzeros_) {
    most_nonzeros_ = nonzeros;
    imbalance_ = made->imbalance();
  }
  descriptions_[matrix.declared_as] = made->describe();
  return prepared_[matrix.serial] = {matrix.version(), std::move(made)};
}

std::shared_ptr<const sparse::Operator> Products::make_operator(Instance& matrix) {
  if (matrix.is_sparse())
    return matrix.sparse->as_operator(worker_.team, worker_.instances.registry());
  const plan::Array& array = worker_.plan.arrays[matrix.declared_as];
  const auto zeros = array.storage == Storage::sparse ? sparse::Zeros::drop : sparse::Zeros::keep;
  return std::make_shared<sparse::Operator>(
      worker_.team,
      sparse::entries_of(worker_.team, worker_.instances.dense(matrix), row_rank_of(array),
                         array.element, zeros),
      worker_.instances.registry());
}

void Products::forget_stale(std::uint64_t changed_serial) {
  std::erase_if(prepared_, [&](const auto& entry) {
    const auto& [serial, prepared] = entry;
    if (serial != changed_serial && worker_.instances.all().contains(serial)) return false;
    for (const auto& [id, bound] : prepared.products) {
      bound->product.settle();
      bound->weighting.settle();
    }
    return true;
  });
}

void Products::forget_all() {
  while (!prepared_.empty()) forget_stale(prepared_.begin()->first);
  for (Current& current : current_) current = {};
}

const Products::SharedProduct& Products::product_for(plan::ProductId id) {
  const plan::Product& planned = worker_.plan.products[id];
  Prepared& prepared = prepared_for(worker_.instances[planned.matrix]);
  SharedProduct& product = prepared.products[id];
  if (!product) product = std::make_shared<BoundProduct>(worker_, planned, prepared.matrix);
  return product;
}

BoundProduct& Products::begin_feed(plan::ProductId id, const dense::Layout& layout,
                                   sparse::Last last) {
  const SharedProduct& plain = product_for(id);
  const SharedProduct weighted =
      plain->weighting.product_for(worker_, worker_.plan.products[id], plain->product);
  BoundProduct& bound = *(current_[id].fed = weighted ? weighted : plain);
  check_layout(bound.product.fed_side(), layout);
  const std::optional<plan::ArrayId> scales = worker_.plan.products[id].scales;
  bound.product.begin_feed(last, scales ? &worker_.instances.for_reading(*scales) : nullptr);
  if (bound.non_finite) bound.non_finite->forget();
  return bound;
}

void Products::search_vectors_again() {
  for (const plan::Product& product : worker_.plan.products)
    if (product.inspected) worker_.frame.set(product.first_trip, std::int64_t{0});
}

/// Returns whether NaNs will be put into the result.
bool Products::check_vector(const plan::Product& planned, sparse::NonFinite& non_finite) {
  const double kSmallMatrix = threshold<double>(1 << 20, 8);
  Progress& progress = worker_.progress;
  non_finite.skip();
  Instance& matrix = worker_.instances[planned.matrix];
  if (!matrix.is_sparse() || worker_.plan.arrays[matrix.declared_as].storage == Storage::sparse)
    return false;
  Frame& frame = worker_.frame;
  if (frame.get<std::int64_t>(planned.first_trip) == 0)
    frame.set(planned.first_trip, progress.trips() + 1);
  const bool is_first_trip = progress.trips() < frame.get<std::int64_t>(planned.first_trip);
  if (planned.repeats && worker_.team.tiles() > 1 && matrix.sparse->shape().size() > kSmallMatrix &&
      !is_first_trip && !progress.products_met_nan) {
    if (non_finite.has_found_any(for_each_tile_))
      worker_.traps.note({.moment = progress.moment, .details = {.check = planned.meets_zeros}});
    worker_.traps.suspect();
    return false;
  }
  const bool spreads = non_finite.prepare(worker_.team, for_each_tile_);
  progress.products_met_nan |= spreads;
  return spreads;
}

void Products::multiply(plan::ProductId id) {
  const plan::Product& planned = worker_.plan.products[id];
  Current& current = current_[id];
  TESSEL_CHECK(current.fed, "a product is multiplied before it is fed");
  if (current.multiplied && current.multiplied != current.fed) current.multiplied->product.settle();
  BoundProduct& bound = *(current.multiplied = std::move(current.fed));
  const bool gets_nans = bound.non_finite && check_vector(planned, *bound.non_finite);
  sparse::Product::Fusion fusion;
  if (planned.fusion && !gets_nans && bound.product.can_fuse()) {
    sparse::Product& back = product_for(planned.fusion->back)->product;
    if (back.matrix() == bound.product.matrix()) fusion = {&back, bound.fused};
    for (plan::ArrayId operand : planned.fusion->operands)
      fusion.operands.push_back(&worker_.instances.for_reading(operand));
  }
  if (planned.fusion && worker_.job.survey)
    shared_readings_[planned.matrix] = fusion.back != nullptr;
  bound.product.multiply(for_each_tile_, fusion);
}

BoundProduct& Products::begin_emit(plan::ProductId id, const dense::Layout& layout) {
  TESSEL_CHECK(current_[id].multiplied, "a product is emitted before it is multiplied");
  BoundProduct& bound = *current_[id].multiplied;
  check_layout(bound.product.result_side(), layout);
  bound.product.begin_emit(for_each_tile_);
  return bound;
}

}  // namespace tessel::runtime
