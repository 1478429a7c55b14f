#include "front/interpret/samples.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "base/kernel/builtins.h"
#include "base/types/scalars.h"
#include "base/types/values.h"

namespace tessel::interpret {
namespace {

using Kind = Type::Kind;
using LeafVisitor = std::function<void(const Type&, std::size_t offset)>;

/// Visits each bool, integer, float, range and string inside a value.
void for_each_leaf(const Type& type, std::size_t offset, const LeafVisitor& visit) {
  const auto repeat = [&](const Type& part, std::int64_t count) {
    for (std::int64_t i = 0; i < count; ++i) for_each_leaf(part, offset + i * size_of(part), visit);
  };
  if (type.kind == Kind::tuple) {
    for (std::size_t i = 0; i < type.fields.size(); ++i)
      for_each_leaf(type.fields[i], offset + offset_of(type, i), visit);
  } else if (type.kind == Kind::small) {
    repeat(type.fields[0], type.length);
  } else if (type.kind == Kind::region && type.length > 1) {
    repeat(Type::region(1), type.length);
  } else if (type.is_complex()) {
    repeat({type.kind == Kind::c64 ? Kind::f32 : Kind::f64}, 2);
  } else {
    visit(type, offset);
  }
}

Bytes leaf_value(const Type& leaf, double number) {
  if (leaf.kind == Kind::boolean) return to_bytes(std::int64_t(number) % 2 != 0);
  if (leaf.kind == Kind::region) return to_bytes(kernel::range_make(0, std::int64_t(number)));
  if (!leaf.is_number()) return Bytes(size_of(leaf));
  return with_scalar(leaf, [&]<class T>(T) { return to_bytes(kernel::convert<T>(number)); });
}

Bytes make_value(const Type& type, const std::function<double()>& next_number) {
  Bytes value(size_of(type));
  for_each_leaf(type, 0, [&](const Type& leaf, std::size_t offset) {
    std::ranges::copy(leaf_value(leaf, next_number()), value.begin() + offset);
  });
  return value;
}

}  // namespace

std::int64_t Sampler::below(std::int64_t count) {
  return kernel::remainder(kernel::random_bits(0, drawn_++), count);
}

Bytes Sampler::value(const Type& type, int variety) {
  return make_value(type, [&] {
    if (variety == 0) return double(below(3));
    if (variety == 1) return double(below(13) - 4);
    return variety == 2 ? double(below(21)) / 20 : double(below(801) - 300) / 10;
  });
}

Bytes filled_with(const Type& type, std::int64_t number) {
  return make_value(type, [&] { return double(number); });
}

double tolerance_for(const Type& type) {
  double tolerance = type.kind == Kind::f32 || type.kind == Kind::c64 ? 1e-3 : 1e-9;
  for (const Type& field : type.fields) tolerance = std::max(tolerance, tolerance_for(field));
  return tolerance;
}

bool nearly_equal(const Type& type, const std::byte* x, const std::byte* y, double tolerance) {
  bool equal = true;
  for_each_leaf(type, 0, [&](const Type& leaf, std::size_t offset) {
    if (std::equal(x + offset, x + offset + size_of(leaf), y + offset)) return;
    if (!leaf.is_float()) {
      equal = false;
      return;
    }
    const auto read = [&](const std::byte* value) {
      return leaf.kind == Kind::f32 ? from_bytes<float>(value + offset)
                                    : from_bytes<double>(value + offset);
    };
    const double a = read(x), b = read(y), scale = std::max({std::abs(a), std::abs(b), 1.0});
    equal &= (std::isnan(a) && std::isnan(b)) ||
             (std::isfinite(scale) && std::abs(a - b) <= tolerance * scale);
  });
  return equal;
}

}  // namespace tessel::interpret
