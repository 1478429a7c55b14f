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
  const Coordinates coordinates(matrix.shape);
  Bins owners;
  for (const EntryList& list : matrix.tiles)
    list.for_each([&](Key key, const std::byte*) {
      owners.push_back(dense.layout().owner(coordinates.position_of(key)));
    });
  const auto lists = redistribute(team, matrix.tiles, std::move(owners));
  for (std::size_t i = 0; const dense::Tile& tile : dense.tiles())
    lists[i++].for_each([&](Key key, const std::byte* value) {
      std::memcpy(tile.patch.at(coordinates.position_of(key)), value, dense.element_bytes());
    });
  dense.mark_written();
  dense::replicate(team, dense);
}

Box box_around_own(const Sorted& matrix) {
  const Coordinates coordinates(matrix.shape);
  Box around{matrix.shape.region.rank};
  for (const EntryList& list : matrix.tiles) {
    if (list.empty()) continue;
    Box box = matrix.shape.region.box();
    box.low[0] = coordinates.position_of(list.front())[0];
    box.high[0] = coordinates.position_of(list.back())[0] + 1;
    around = hull(around, box);
  }
  return around;
}

std::vector<EntryList> send_boxes(collectives::Team& team, const Sorted& matrix,
                                  std::span<const std::pair<TileId, Box>> boxes) {
  const Coordinates coordinates(matrix.shape);
  EntryList inside(size_of(matrix.element));
  Bins tiles;
  for (const auto& wanted : boxes)
    matrix.for_each_around(wanted.second, [&](Key key, const std::byte* value) {
      if (!wanted.second.contains(coordinates.position_of(key))) return;
      inside.append(key, value);
      tiles.push_back(wanted.first);
    });
  return redistribute(team, std::move(inside), std::move(tiles));
}

}  // namespace tessel::sparse
