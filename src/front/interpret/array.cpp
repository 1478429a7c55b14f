#include "front/interpret/array.h"

#include <fmt/format.h>

#include "base/kernel/subscripts.h"
#include "base/types/values.h"

namespace tessel::interpret {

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

std::optional<std::int64_t> Array::position_read(Index index) const {
  if (border != Border::none && border != Border::constant) {
    const auto bring_inside = border == Border::clamp  ? kernel::clamp_index
                              : border == Border::wrap ? kernel::wrap_index
                                                       : kernel::reflect_index;
    for (std::size_t d = 0; d < region.size(); ++d) index[d] = bring_inside(region[d], index[d]);
  }
  return position_in(region, index);
}

std::optional<Bytes> Array::read(Index index) const {
  if (const auto position = position_read(std::move(index))) {
    const std::byte* element = elements.data() + *position * element_bytes;
    return Bytes(element, element + element_bytes);
  }
  if (border == Border::constant) return border_value;
  return std::nullopt;
}

}  // namespace tessel::interpret
