#include "data/sparse/assembly/neighbours.h"

#include <cstring>

#include "base/copying.h"
#include "base/errors.h"
#include "base/radix_sort.h"

namespace tessel::sparse {

Bricks::Bricks(std::span<const std::int64_t> positions, const dense::Box& region)
    : brick_of_(positions.size()) {
  constexpr int kBits = 3;
  struct Member {
    std::int64_t corner;
    std::uint32_t step, number;  // The step is along a Gray code through the brick.
  };
  std::vector<Member> all;
  for (const std::int64_t position : positions) {
    dense::Point corner = region.position_at(position);
    std::uint32_t step = 0;
    for (int bit = kBits; bit-- > 0;) {
      std::int64_t& coordinate = corner[region.rank - 1 - bit % region.rank];
      const std::int64_t mask = std::int64_t{1} << bit / region.rank;
      step = 2 * step + (step % 2 != ((coordinate & mask) != 0) ? 1 : 0);
      coordinate &= ~mask;
    }
    all.push_back({region.offset_of(corner), step, std::uint32_t(all.size())});
  }
  radix_sort(all, [](const Member& member) { return member.step; });
  radix_sort(all, [](const Member& member) { return member.corner; });
  for (std::size_t i = 0; i < all.size(); ++i) {
    if (i == 0 || all[i].corner != all[i - 1].corner) starts_.push_back(i);
    members_.push_back(all[i].number);
    brick_of_[all[i].number] = starts_.size() - 1;
  }
  starts_.push_back(all.size());
}

void put_pairs_first(PanelDraft& draft, Nonzeros& nonzeros, std::size_t slots) {
  constexpr std::uint32_t kAbsent = UINT32_MAX;
  std::vector<std::uint32_t> room(slots + 2, kAbsent), order, singles, old_minors;
  std::uint32_t* const place_of = &room[1];  // In the line, by minor.
  std::vector<std::byte> old_values;
  for (const Line& line : draft.lines) {
    const std::span minors(&nonzeros.minors[line.begin], line.size);
    for (std::uint32_t i = 0; i < line.size; ++i) place_of[minors[i]] = i;
    order.clear();
    singles.clear();
    for (const std::uint32_t minor : minors) {
      const std::uint32_t* run = place_of + minor;
      if (run[-1] != kAbsent) continue;
      for (; run[0] != kAbsent && run[1] != kAbsent; run += 2)
        order.insert(order.end(), {run[0], run[1]});
      if (run[0] != kAbsent) singles.push_back(run[0]);
    }
    order.insert(order.end(), singles.begin(), singles.end());
    TESSEL_CHECK(order.size() == line.size, "a line has a minor twice");
    for (const std::uint32_t minor : minors) place_of[minor] = kAbsent;

    std::byte* const values = nonzeros.values.data() + line.begin * nonzeros.element_bytes;
    old_minors.assign(minors.begin(), minors.end());
    old_values.assign(values, values + line.size * nonzeros.element_bytes);
    with_size(nonzeros.element_bytes, [&](auto bytes) {
      for (std::uint32_t i = 0; i < line.size; ++i) {
        minors[i] = old_minors[order[i]];
        std::memcpy(values + i * bytes, old_values.data() + order[i] * bytes, bytes);
      }
    });
  }
  draft.has_pairs = true;
}

}  // namespace tessel::sparse
