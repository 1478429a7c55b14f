#include "data/dense/pick.h"

#include <cstring>

#include "base/kernel/subscripts.h"
#include "comm/collectives/setup.h"
#include "data/dense/indirect.h"

namespace tessel::dense {
namespace {

/// The row-major position of the element that gives `index` its value, or -1.
std::int64_t source_of(const Point& index, const Region& region, Border border) {
  std::int64_t position = 0;
  for (int d = 0; d < region.rank; ++d) {
    const kernel::Range range = region.ranges[d];
    const std::int64_t inside = border == Border::clamp     ? kernel::clamp_index(range, index[d])
                                : border == Border::wrap    ? kernel::wrap_index(range, index[d])
                                : border == Border::reflect ? kernel::reflect_index(range, index[d])
                                                            : index[d];
    if (!kernel::range_contains(range, inside)) return -1;
    position = position * range.count + kernel::range_position(range, inside);
  }
  return position;
}

}  // namespace

void pick(collectives::Team& team, const Array& array,
          const std::function<Point(const Point&)>& index_of, std::span<const Box> boxes,
          std::span<const Patch> targets) {
  std::int64_t longest = 1;
  for (const Box& box : boxes) longest = std::max(longest, box.size());
  longest = collectives::max_of_all(team, longest);
  const auto a_row_for_each_tile =
      std::make_shared<Layout>(Layout::in_order(Region::of({team.tiles(), longest}), team.tiles()));
  Array positions(a_row_for_each_tile, {sizeof(std::int64_t)}, array.owned());
  Array values(a_row_for_each_tile, {array.element_bytes()}, array.owned());
  const auto row_of = [](const Array& rows, std::size_t i) {
    return rows.tiles()[i].patch.at(rows.tiles()[i].box.low);
  };

  const Format& format = array.format();
  for (std::size_t i = 0; i < boxes.size(); ++i) {
    auto* const sources = reinterpret_cast<std::int64_t*>(row_of(positions, i));
    std::fill_n(sources, longest, -1);
    for (std::int64_t k = 0; k < boxes[i].size(); ++k)
      sources[k] = source_of(index_of(boxes[i].position_at(k)), array.region(), format.border);
  }
  Gather().run(team, array, positions, values);
  for (std::size_t i = 0; i < boxes.size(); ++i) {
    const auto* const sources = reinterpret_cast<const std::int64_t*>(row_of(positions, i));
    for (std::int64_t k = 0; format.border == Border::constant && k < boxes[i].size(); ++k)
      if (sources[k] < 0)
        std::memcpy(row_of(values, i) + k * format.element_bytes, format.border_value.data(),
                    format.element_bytes);
    unpack(row_of(values, i), targets[i], boxes[i]);
  }
}

}  // namespace tessel::dense
