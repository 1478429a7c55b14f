#include "front/interpret/samples.h"

#include <algorithm>
#include <cmath>

#include "base/kernel/builtins.h"
#include "base/types/scalars.h"
#include "base/types/values.h"

namespace tessel::interpret {
namespace {

using Kind = Type::Kind;

/// Returns the number of the field after it.
std::uint32_t add_leaves(const Type& type, std::size_t offset, std::uint32_t field,
                         std::vector<Leaf>& leaves) {
  const auto repeat = [&](const Type& part, std::int64_t count) {
    std::uint32_t next = field;
    const std::size_t bytes = size_of(part);
    for (std::int64_t i = 0; i < count; ++i)
      next = add_leaves(part, offset + i * bytes, field, leaves);
    return next;
  };
  if (type.kind == Kind::small) return repeat(type.fields[0], type.length);
  if (type.kind == Kind::region && type.length > 1) return repeat(Type::region(1), type.length);
  if (type.is_complex()) return repeat({type.kind == Kind::c64 ? Kind::f32 : Kind::f64}, 2);
  if (type.kind != Kind::tuple) {
    leaves.push_back({type.kind, std::uint32_t(offset), std::uint32_t(size_of(type)), field});
    return field + 1;
  }
  for (std::size_t i = 0; i < type.fields.size(); ++i)
    field = add_leaves(type.fields[i], offset + offset_of(type, i), field, leaves);
  return field;
}

void set(const Leaf& leaf, double number, Bytes& value) {
  const Type type{leaf.kind};
  Bytes bytes;
  if (leaf.kind == Kind::boolean) bytes = to_bytes(std::int64_t(number) % 2 != 0);
  if (leaf.kind == Kind::region) bytes = to_bytes(kernel::range_make(0, std::int64_t(number)));
  if (type.is_number())
    bytes = with_scalar(type, [&]<class T>(T) { return to_bytes(kernel::convert<T>(number)); });
  std::ranges::copy(bytes, value.begin() + leaf.offset);
}

/// The numbers of one family, one after another.
class Series {
 public:
  Series(Sampler& sampler, Family family, std::int64_t count)
      : sampler_(sampler), family_(family), unused_(count + 8) {
    for (std::size_t i = 0; i < unused_.size(); ++i) unused_[i] = double(i + 1);
  }

  double next() {
    switch (family_) {
      case Family::few:
        return below(3);
      case Family::counts:
        return 1 + below(6);
      case Family::whole:
        return below(13) - 4;
      case Family::fractions:
        return (1 + below(1 << 16)) / (1 << 17) + below(2) * (0.5 - 0x1p-16);
      case Family::positive:
        return fresh();
      case Family::negative:
        return -fresh();
      case Family::mixed:
        return sign() * fresh();
      case Family::rising:
        return latest_ += 1 + below(24) / 8;
      case Family::wide:
        return sign() * std::ldexp(1 + below(8) / 8, int(below(25)) - 10);
    }
    return 0;
  }

  double next_flag() { return below(10) < trues_; }

 private:
  double below(std::int64_t count) { return double(sampler_.below(count)); }
  double sign() { return 2 * below(2) - 1; }

  /// Its whole part is one that has not yet been taken.
  double fresh() {
    std::swap(unused_[sampler_.below(std::ssize(unused_))], unused_.back());
    const double whole = unused_.back();
    unused_.pop_back();
    return whole + below(64) / 64;
  }

  Sampler& sampler_;
  Family family_;
  std::vector<double> unused_;
  double latest_ = 0;
  double trues_ = 2 + 3 * below(3);  // In ten. Long runs of either value are wanted.
};

}  // namespace

std::int64_t Sampler::below(std::int64_t count) {
  return kernel::remainder(kernel::random_bits(0, drawn_++), count);
}

std::vector<Bytes> Sampler::values(const Type& type, Family family, std::int64_t count,
                                   std::span<const double> marks) {
  const std::vector<Leaf> leaves = leaves_of(type);
  Series series(*this, family, count * std::ssize(leaves));
  std::vector<Bytes> all(count, Bytes(size_of(type)));
  for (Bytes& value : all)
    for (const Leaf& leaf : leaves) {
      double number = leaf.kind == Kind::boolean ? series.next_flag() : series.next();
      if (family == Family::wide && !marks.empty() && below(4) == 0)
        number = marks[below(std::ssize(marks))];
      set(leaf, number, value);
    }
  return all;
}

Bytes filled_with(const Type& type, double number) {
  Bytes value(size_of(type));
  for (const Leaf& leaf : leaves_of(type)) set(leaf, number, value);
  return value;
}

double Leaf::number_in(const Bytes& value) const {
  const std::byte* at = value.data() + offset;
  if (kind == Kind::f64) return from_bytes<double>(at);
  if (kind == Kind::f32) return from_bytes<float>(at);
  if (kind == Kind::i64) return double(from_bytes<std::int64_t>(at));
  if (kind == Kind::i32) return from_bytes<std::int32_t>(at);
  return kind == Kind::boolean && from_bytes<bool>(at);
}

std::vector<Leaf> leaves_of(const Type& type) {
  std::vector<Leaf> leaves;
  add_leaves(type, 0, 0, leaves);
  return leaves;
}

}  // namespace tessel::interpret
