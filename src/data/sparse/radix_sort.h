#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace tessel::sparse {

/// Sorts the keys, which are not negative, and moves a value of so many `bytes` with each. Equal
/// keys keep their order. Keys that are in order already cost one reading.
void radix_sort(std::span<std::int64_t> keys, void* values, std::size_t bytes);

}  // namespace tessel::sparse
