#include "base/types/totals.h"

#include <algorithm>
#include <cstring>
#include <limits>

#include "base/kernel/arithmetic.h"
#include "base/types/scalars.h"

namespace tessel {
namespace {

template <class Scalar>
Scalar identity(Combine combine) {
  if constexpr (std::is_arithmetic_v<Scalar>) {
    using Limits = std::numeric_limits<Scalar>;
    if (combine == Combine::min) return Limits::has_infinity ? Limits::infinity() : Limits::max();
    if (combine == Combine::max)
      return Limits::has_infinity ? Scalar(0 - Limits::infinity()) : Limits::lowest();
    return Scalar(combine == Combine::multiply);
  } else {
    return combine == Combine::multiply ? Scalar{1, 0} : Scalar{};
  }
}

template <class Scalar>
void apply_each(Scalar unchanging, std::byte* values, const std::byte* totals, std::int64_t count,
                auto operation) {
  for (std::size_t at = 0; at < count * sizeof(Scalar); at += sizeof(Scalar)) {
    Scalar value{}, total{};
    std::memcpy(&value, values + at, sizeof value);
    std::memcpy(&total, totals + at, sizeof total);
    if constexpr (std::is_arithmetic_v<Scalar>) {
      if (total != unchanging) value = operation(value, total);
    } else if (total.re != unchanging.re || total.im != 0) {
      value = operation(value, total);
    }
    std::memcpy(values + at, &value, sizeof value);
  }
}

template <class Scalar>
void apply_scalars(Combine combine, std::byte* values, const std::byte* totals,
                   std::int64_t count) {
  const auto apply = [&](auto operation) {
    apply_each(identity<Scalar>(combine), values, totals, count, operation);
  };
  if constexpr (std::is_same_v<Scalar, bool>) {
    apply([](bool, bool total) { return total; });
  } else {
    if (combine == Combine::add) apply([](Scalar x, Scalar y) { return kernel::add(x, y); });
    if (combine == Combine::multiply)
      apply([](Scalar x, Scalar y) { return kernel::multiply(x, y); });
    if constexpr (std::is_arithmetic_v<Scalar>) {
      if (combine == Combine::min) apply([](Scalar x, Scalar y) { return kernel::min(x, y); });
      if (combine == Combine::max) apply([](Scalar x, Scalar y) { return kernel::max(x, y); });
    }
  }
}

}  // namespace

Bytes identity_of(Combine combine, const Type& type) {
  Bytes bytes(size_of(type));
  if (type.kind == Type::Kind::small) {
    const Bytes element = identity_of(combine, type.fields[0]);
    for (std::size_t at = 0; at < bytes.size(); at += element.size())
      std::ranges::copy(element, &bytes[at]);
  } else if (type.kind == Type::Kind::tuple) {
    for (std::size_t i = 0; i < type.fields.size(); ++i)
      std::ranges::copy(identity_of(combine, type.fields[i]), bytes.data() + offset_of(type, i));
  } else {
    with_scalar(type, [&]<class Scalar>(Scalar) {
      const auto value = identity<Scalar>(combine);
      std::memcpy(bytes.data(), &value, sizeof value);
    });
  }
  return bytes;
}

void apply_totals(Combine combine, const Type& type, std::byte* values, const std::byte* totals,
                  std::int64_t count) {
  if (type.kind == Type::Kind::small)
    return apply_totals(combine, type.fields[0], values, totals, count * type.length);
  if (type.kind != Type::Kind::tuple)
    return with_scalar(
        type, [&]<class Scalar>(Scalar) { apply_scalars<Scalar>(combine, values, totals, count); });
  const std::size_t bytes = size_of(type);
  for (std::size_t i = 0; i < type.fields.size(); ++i)
    for (std::size_t at = offset_of(type, i); at < count * bytes; at += bytes)
      apply_totals(combine, type.fields[i], values + at, totals + at);
}

}  // namespace tessel
