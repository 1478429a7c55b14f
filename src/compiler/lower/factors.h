#pragma once

#include "compiler/lower/builder.h"

namespace tessel::lower {

/// A product taken apart, in whatever order it was written.
struct Factors {
  enum class Quotients { whole, apart };

  Factors() = default;
  /// Only quotients of sparse values are ever taken apart.
  Factors(const Builder& builder, const Expr& product, Quotients quotients);

  /// Takes out those that use any of the indices.
  Factors take_users(std::span<const VariableId> indices);
  bool empty() const { return factors.empty() && divisors.empty(); }
  bool use(std::span<const VariableId> indices) const;
  Expr product(const Builder& builder, const Type& type) const;

  std::vector<Expr> factors, divisors;
};

/// Whether it is a plain sum, over a region that is known without reading an array.
bool is_plain_sum(const Builder& builder, const Expr& reduce);

}  // namespace tessel::lower
