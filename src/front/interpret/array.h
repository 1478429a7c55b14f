// The interpreter's regions and arrays.
#pragma once

#include <optional>
#include <vector>

#include "base/kernel/abi.h"
#include "base/types/type.h"

namespace tessel::interpret {

using Index = std::vector<std::int64_t>;
using Region = std::vector<kernel::Range>;

Region to_region(const Bytes& value);
Bytes from_region(const Region& region);
std::vector<std::int64_t> shape_of(const Region& region);

/// The row-major position of an index, if the region has it.
std::optional<std::int64_t> position_in(const Region& region, const Index& index);
Index index_at(const Region& region, std::int64_t position);

/// As a user would write them.
std::string to_string(const Index& index);
std::string to_string(const Region& region);

struct Array {
  Region region;
  std::size_t element_bytes = 0;
  Bytes elements;  // Packed, in row-major order.
  Storage storage = Storage::automatic;
  Border border = Border::none;
  Bytes border_value;

  /// The element at `index`, or what the border gives there, if anything.
  std::optional<Bytes> read(Index index) const;
  /// The position of the element that `read` gives, unless that is a constant border or nothing.
  std::optional<std::int64_t> position_read(Index index) const;
  std::byte* at(std::int64_t position) { return elements.data() + position * element_bytes; }
};

}  // namespace tessel::interpret
