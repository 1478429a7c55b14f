#include "comm/collectives/slices.h"

#include <algorithm>

namespace tessel::collectives {

bool is_worth_slicing(const Packing& packing) {
  if (packing.bytes() < kLeastBytesToSlice) return false;
  std::size_t divisible = 0;
  for (std::size_t f = 0; f < packing.count(); ++f)
    if (packing.field(f).parts > 1) divisible += packing.field(f).bytes();
  return 2 * divisible > packing.bytes();
}

void cut_into_slices(const Packing& packing, int seats, std::size_t least_bytes,
                     std::vector<Slice>& slices) {
  slices.clear();
  const std::size_t share = std::max(least_bytes, packing.bytes() / seats);
  int seat = 0;
  for (std::size_t f = 0, given = 0; f < packing.count(); ++f) {
    const Field& field = packing.field(f);
    for (std::size_t begin = 0, end; begin < field.parts; begin = end) {
      const std::size_t wanted =
          ((seat + 1) * share - given + field.part_bytes - 1) / field.part_bytes;
      end = seat == seats - 1 ? field.parts : std::min(field.parts, begin + wanted);
      slices.push_back({seat,
                        f,
                        {begin, end},
                        packing.offset(f) + begin * field.part_bytes,
                        (end - begin) * field.part_bytes});
      given += slices.back().bytes;
      if (seat < seats - 1 && given >= (seat + 1) * share) given = ++seat * share;
    }
  }
}

std::span<const Slice> slices_of(std::span<const Slice> slices, int seat) {
  return std::ranges::equal_range(slices, seat, {}, &Slice::seat);
}

}  // namespace tessel::collectives
