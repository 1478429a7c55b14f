// Takes a factor that seldom changes out of a product's vector, and into a copy of its matrix.
//
// Weighted least squares is written `A[i, c] * w[i] * u[i]`. That rounds A * w first, so w and u
// must both travel, and each nonzero picks 16 bytes from a list twice as large. A matrix that holds
// A * w gives the same bits from u alone. See journal/weighted-copies.md.
#pragma once

#include <memory>

#include "base/derived_seal.h"
#include "compiler/plan/plan.h"
#include "data/sparse/products/product.h"

namespace tessel::runtime {

struct BoundProduct;
struct Worker;

class Weighting {
 public:
  /// The product to feed in place of `plain` this time, or null. Collective.
  std::shared_ptr<BoundProduct> product_for(Worker& worker, const plan::Product& planned,
                                            const sparse::Product& plain);
  /// As sparse::Product::settle.
  void settle();

 private:
  void make(Worker& worker, const plan::Product& planned, const sparse::Product& plain);

  std::uint64_t version_ = 0;  // Of the weights.
  std::int64_t feeds_ = 0, feeds_of_last_version_ = 0;
  std::shared_ptr<BoundProduct> weighted_;
  DerivedSeal seal_;
};

}  // namespace tessel::runtime
