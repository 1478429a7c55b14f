#include "front/interpret/array.h"

#include <fmt/format.h>

#include "base/kernel/ranges.h"
#include "base/types/values.h"

namespace tessel::interpret {
namespace {

/// The position that stands in for `position` along a dimension of `count`.
std::int64_t bring_inside(std::int64_t position, std::int64_t count, Border border) {
  if (border == Border::clamp) return kernel::clamp(position, std::int64_t{0}, count - 1);
  if (border == Border::wrap) return kernel::remainder(position, count);
  const std::int64_t phase = kernel::remainder(position, 2 * count);  // c b a | a b c | c b a
  return phase < count ? phase : 2 * count - 1 - phase;
}

}  // namespace

Region to_region(const Bytes& value) {
  Region region;
  for (std::size_t offset = 0; offset < value.size(); offset += sizeof(kernel::Range))
    region.push_back(from_bytes<kernel::Range>(value.data() + offset));
  return region;
}

Bytes from_region(const Region& region) {
  const auto* bytes = reinterpret_cast<const std::byte*>(region.data());
  return Bytes(bytes, bytes + region.size() * sizeof(kernel::Range));
}

std::vector<std::int64_t> shape_of(const Region& region) {
  std::vector<std::int64_t> shape;
  for (const kernel::Range& range : region) shape.push_back(range.count);
  return shape;
}

std::optional<std::int64_t> position_in(const Region& region, const Index& index) {
  std::int64_t position = 0;
  for (std::size_t d = 0; d < region.size(); ++d) {
    if (!kernel::range_contains(region[d], index[d])) return std::nullopt;
    position = position * region[d].count + kernel::range_position(region[d], index[d]);
  }
  return position;
}

Index index_at(const Region& region, std::int64_t position) {
  Index index(region.size());
  for (std::size_t d = region.size(); d-- > 0; position /= region[d].count)
    index[d] = kernel::range_index(region[d], position % region[d].count);
  return index;
}

std::string to_string(const Index& index) {
  if (index.size() == 1) return std::to_string(index[0]);
  return fmt::format("({})", fmt::join(index, ", "));
}

std::string to_string(const Region& region) {
  return format_value(Type::region(region.size()), from_region(region).data());
}

std::optional<Bytes> Array::read(Index index) const {
  if (border != Border::none && border != Border::constant) {
    for (std::size_t d = 0; d < region.size() && !elements.empty(); ++d) {
      const std::int64_t position = kernel::range_position(region[d], index[d]);
      index[d] = kernel::range_index(region[d], bring_inside(position, region[d].count, border));
    }
  }
  if (const auto position = position_in(region, index)) {
    const std::byte* element = elements.data() + *position * element_bytes;
    return Bytes(element, element + element_bytes);
  }
  if (border == Border::constant) return border_value;
  return std::nullopt;
}

}  // namespace tessel::interpret
