#include "runtime/members/slices.h"

#include <algorithm>

#include "base/thresholds.h"

namespace tessel::runtime::members {
namespace {

std::size_t least_bytes_of_a_slice() { return threshold<std::size_t>(4096, 8); }

void cut(const Slice& whole, std::size_t most_bytes, std::vector<Slice>& slices) {
  const Type& type = whole.type;
  if (size_of(type) <= most_bytes || !type.is_composite()) return slices.push_back(whole);
  const auto cut_part = [&](std::size_t offset, const Type& part) {
    cut({whole.value, whole.offset + offset, part, whole.combine}, most_bytes, slices);
  };
  if (type.kind == Type::Kind::tuple) {
    for (std::size_t i = 0; i < type.fields.size(); ++i)
      cut_part(offset_of(type, i), type.fields[i]);
    return;
  }
  const Type& element = type.fields[0];
  const auto step = std::int64_t(std::max<std::size_t>(most_bytes / size_of(element), 1));
  for (std::int64_t at = 0; at < type.length; at += step)
    cut_part(at * size_of(element),
             step == 1 ? element : Type::small(element, std::min(step, type.length - at)));
}

}  // namespace

bool is_sliced(const plan::Boundary::Value& value) {
  return value.combine != Combine::none && size_of(value.type) > least_bytes_of_a_slice();
}

std::vector<Slice> slices_of(const plan::Boundary& boundary, int tiles) {
  std::vector<Slice> slices;
  for (std::size_t i = 0; i < boundary.values.size(); ++i)
    if (const plan::Boundary::Value& value = boundary.values[i]; is_sliced(value))
      cut({i, 0, value.type, value.combine},
          std::max(least_bytes_of_a_slice(), size_of(value.type) / tiles), slices);
  for (std::size_t i = 0; i < slices.size(); ++i)
    slices[i].tile = TileId(int(i * tiles / slices.size()));
  return slices;
}

}  // namespace tessel::runtime::members
