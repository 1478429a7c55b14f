#include "data/sparse/convert.h"

#include <cstring>
#include <numeric>

#include "data/dense/transfer.h"
#include "data/sparse/redistribute.h"

namespace tessel::sparse {
namespace {

using dense::Box;
using dense::Point;

/// Appends a box's elements. Along the last dimension either the column changes or the row does.
void append_box(const dense::Patch& patch, const Box& box, const Shape& shape, ZeroTest is_zero,
                EntryList& list) {
  const Coordinates coordinates(shape);
  const std::size_t bytes = list.element_bytes();
  const bool along_row = shape.row_rank < box.rank;
  std::vector<std::int64_t> columns(along_row && !is_zero ? box.extent(box.rank - 1) : 0);
  dense::for_each_row(box, [&](const Point& first) {
    Key key = coordinates.key_of(first);
    const auto* value = reinterpret_cast<const std::byte*>(patch.at(first));
    if (!columns.empty()) {
      std::iota(columns.begin(), columns.end(), key.column);
      return list.append(key.row, columns, value);
    }
    for (std::int64_t i = 0; i < box.extent(box.rank - 1); ++i, value += bytes) {
      if (!is_zero || !is_zero(value, bytes)) list.append(key, value);
      ++(along_row ? key.column : key.row);
    }
  });
}

/// The positions of `part`, counted in `whole`.
Box box_within(const dense::Region& part, const dense::Region& whole) {
  Box box = part.box();
  for (int d = 0; d < box.rank; ++d) {
    box.low[d] = (part.ranges[d].first - whole.ranges[d].first) / whole.ranges[d].stride;
    box.high[d] += box.low[d];
  }
  return box;
}

}  // namespace

Sorted entries_of(collectives::Team& team, const dense::Array& dense, int row_rank,
                  const Type& element, Zeros zeros) {
  const Shape shape{dense.region(), row_rank};
  EntryList list(dense.element_bytes());
  for (const dense::Tile& tile : dense.tiles())
    append_box(tile.patch, dense.layout().box(tile.number), shape, zero_test(element, zeros), list);
  return sort_entries(team, shape, element, std::move(list), adding(element), Zeros::keep);
}

void store_entries(collectives::Team& team, const Sorted& matrix, dense::Array& dense) {
  const Box window = box_within(dense.region(), matrix.shape.region);
  const Coordinates coordinates(matrix.shape);
  const auto within = [&](Point position) {
    for (int d = 0; d < window.rank; ++d) position[d] -= window.low[d];
    return position;
  };
  Point last = window.high;
  for (int d = 0; d < window.rank; ++d) --last[d];
  const Key from = coordinates.key_of(window.low), to = coordinates.key_of(last);

  EntryList inside(dense.element_bytes());
  Bins owners;
  for (const EntryList& list : matrix.tiles) {
    auto run = std::ranges::lower_bound(list.runs(), from.row, {}, &EntryList::Run::row);
    for (; !window.empty() && run != list.runs().end() && run->row <= to.row; ++run)
      for (std::size_t i = run->begin; i < run->end; ++i) {
        const Key key{run->row, list.columns()[i]};
        const Point position = coordinates.position_of(key);
        if (!window.contains(position)) continue;
        inside.append(key, list.value(i));
        owners.push_back(dense.layout().owner(within(position)));
      }
  }

  const auto lists = redistribute(team, std::move(inside), std::move(owners));
  for (std::size_t i = 0; const dense::Tile& tile : dense.tiles())
    lists[i++].for_each([&](Key key, const std::byte* value) {
      std::memcpy(tile.patch.at(within(coordinates.position_of(key))), value,
                  dense.element_bytes());
    });
  dense.mark_written();
  dense::replicate(team, dense);
}

}  // namespace tessel::sparse
