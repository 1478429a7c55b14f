#include "runtime/products.h"

#include "base/errors.h"
#include "comm/collectives/setup.h"
#include "data/sparse/convert.h"
#include "runtime/worker.h"

namespace tessel::runtime {
namespace {

void check_layout(const sparse::Product& product, bool of_rows, const dense::Layout& layout) {
  const dense::Layout& own =
      *product.matrix()->link(of_rows ? sparse::Side::rows : sparse::Side::columns).layout;
  TESSEL_CHECK(&own == &layout || own == layout,
               "a sweep must meet a product on the layout of the product's own region");
}

}  // namespace

Products::Products(collectives::Team& team, const plan::Plan& plan, Instances& instances,
                   Threads& threads, Traps& traps, Progress& progress)
    : team_(team), plan_(plan), instances_(instances), traps_(traps), progress_(progress) {
  for_each_tile_ = [&threads](int count, const std::function<void(int)>& work) {
    if (count == 1) return work(0);
    threads.run(count, [&](int, std::int64_t tile) { work(int(tile)); });
  };
  current_.items.resize(plan.products.size());
}

Products::Prepared& Products::prepared_for(Instance& matrix) {
  if (const auto found = prepared_.find(matrix.serial);
      found != prepared_.end() && found->second.version == matrix.version())
    return found->second;
  forget_stale(matrix.serial);
  std::shared_ptr<const sparse::Operator> made = make_operator(matrix);
  if (const std::int64_t nonzeros = made->counts().formats.nonzeros(); nonzeros > most_nonzeros_) {
    most_nonzeros_ = nonzeros;
    imbalance_ = made->imbalance();
  }
  descriptions_[matrix.declared_as] = made->describe();
  return prepared_[matrix.serial] = {matrix.version(), std::move(made)};
}

std::shared_ptr<const sparse::Operator> Products::make_operator(Instance& matrix) {
  if (matrix.is_sparse()) return matrix.sparse->as_operator(team_, instances_.registry());
  const plan::Array& array = plan_.arrays[matrix.declared_as];
  const auto zeros = array.storage == Storage::sparse ? sparse::Zeros::drop : sparse::Zeros::keep;
  return std::make_shared<sparse::Operator>(
      team_,
      sparse::entries_of(team_, instances_.dense(matrix), row_rank_of(array), array.element, zeros),
      instances_.registry());
}

void Products::forget_stale(std::uint64_t changed_serial) {
  std::erase_if(prepared_, [&](const auto& entry) {
    const auto& [serial, prepared] = entry;
    if (serial != changed_serial && instances_.all().contains(serial)) return false;
    for (const auto& [id, product] : prepared.products) product->settle();
    return true;
  });
}

const Products::SharedProduct& Products::product_for(plan::ProductId id) {
  const plan::Product& planned = plan_.products[id];
  Prepared& prepared = prepared_for(instances_[planned.matrix]);
  SharedProduct& product = prepared.products[id];
  if (!product)
    product = std::make_shared<sparse::Product>(team_, prepared.matrix, planned.transposed);
  return product;
}

sparse::Product& Products::begin_feed(plan::ProductId id, const dense::Layout& layout,
                                      sparse::Last last) {
  sparse::Product& product = *(current_[id].fed = product_for(id));
  check_layout(product, plan_.products[id].transposed, layout);
  product.begin_feed(last);
  return product;
}

std::shared_ptr<const sparse::Operator> Products::pattern_of(Instance& matrix) {
  auto& pattern = prepared_for(matrix).pattern;
  if (pattern) return pattern;
  sparse::Sorted ones = matrix.sparse->sorted(team_);
  ones.element = Type::real();
  for (sparse::EntryList& list : ones.tiles) {
    sparse::LargeVector<std::byte> values(list.size() * sizeof(double));
    std::fill_n(reinterpret_cast<double*>(values.data()), list.size(), 1.0);
    list.swap_values(values, sizeof(double));
  }
  return pattern =
             std::make_shared<sparse::Operator>(team_, std::move(ones), instances_.registry());
}

/// Returns whether NaNs will be put into the result.
bool Products::check_vector(const plan::Product& planned, sparse::Product& product) {
  constexpr double kSmallMatrix = 1 << 20;
  sparse::NonFinite& found = product.non_finite();
  const auto stop_if = [&](bool fails, int check) {
    if (fails) traps_.note({.moment = progress_.moment, .details = {.check = check}});
    traps_.suspect();
  };
  found.stop_spreading();
  if (planned.is_regrouped)
    stop_if(found.has_infinity() || product.may_have_underflowed(), planned.leaves_range);
  Instance& matrix = instances_[planned.matrix];
  if (!matrix.is_sparse() || plan_.arrays[matrix.declared_as].storage == Storage::sparse)
    return false;
  if (planned.repeats && team_.tiles() > 1 && matrix.sparse->shape().size() > kSmallMatrix &&
      progress_.iterations > 0 && !progress_.products_met_nan) {
    stop_if(found.count() > 0, planned.meets_zeros);
    return false;
  }
  const bool is_copy = product.fed_side().plan->is_replicated() && team_.rank() != 0;
  const std::int64_t total = collectives::sum_of_all(team_, is_copy ? 0 : found.count());
  if (total == 0) return false;
  progress_.products_met_nan = true;
  found.count_met(std::make_shared<sparse::Product>(team_, pattern_of(matrix), planned.transposed),
                  total, for_each_tile_);
  return true;
}

void Products::multiply(plan::ProductId id) {
  Current& current = current_[id];
  TESSEL_CHECK(current.fed, "a product is multiplied before it is fed");
  if (current.multiplied && current.multiplied != current.fed) current.multiplied->settle();
  current.multiplied = std::move(current.fed);
  sparse::Product& product = *current.multiplied;

  const bool gets_nans = check_vector(plan_.products[id], product);
  sparse::Product::RoundTrip round_trip;
  if (const auto& planned = plan_.products[id].round_trip;
      planned && !gets_nans && product.can_round_trip()) {
    const SharedProduct& back = product_for(planned->back);
    if (back->matrix() == product.matrix())
      round_trip = {back.get(),
                    planned->weights ? &instances_.for_reading(*planned->weights) : nullptr};
  }
  product.multiply(for_each_tile_, round_trip);
}

sparse::Product& Products::begin_emit(plan::ProductId id, const dense::Layout& layout) {
  TESSEL_CHECK(current_[id].multiplied, "a product is emitted before it is multiplied");
  sparse::Product& product = *current_[id].multiplied;
  check_layout(product, !plan_.products[id].transposed, layout);
  product.begin_emit(for_each_tile_);
  return product;
}

}  // namespace tessel::runtime
