#pragma once

#include <span>
#include <vector>

#include "comm/collectives/packing.h"

namespace tessel::collectives {

/// Some parts of a field, which one seat of a machine looks after for all.
struct Slice {
  int seat;
  std::size_t field;
  Share parts;
  std::size_t offset, bytes;  // In a packed node.
};

constexpr std::size_t kLeastBytesToSlice = 4096;

/// Whether there is enough, in fields that can be cut, to repay sharing the work on it.
bool is_worth_slicing(const Packing& packing);

/// Replaces `slices` with all of `packing`, in order, in even shares for the first few seats. A
/// share is about `least_bytes` at least.
void cut_into_slices(const Packing& packing, int seats, std::size_t least_bytes,
                     std::vector<Slice>& slices);

std::span<const Slice> slices_of(std::span<const Slice> slices, int seat);

}  // namespace tessel::collectives
