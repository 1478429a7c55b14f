#include "data/sparse/queries/sparsity_pattern.h"

#include <algorithm>
#include <atomic>
#include <limits>
#include <numeric>
#include <utility>

#include "base/errors.h"
#include "base/radix_sort.h"

namespace tessel::sparse {
namespace {

using Slots = SparsityPattern::Slots;

Dimensions first_dimensions(int count) { return (1ul << count) - 1; }

/// Calls `visit(entry, its row-major position along the dimensions)`.
void for_each_position(const EntryList& list, const Shape& shape, Dimensions dimensions,
                       auto visit) {
  auto each = [&](auto position_of) {
    std::size_t entry = 0;
    list.for_each([&](Key key, const std::byte*) { visit(entry++, position_of(key)); });
  };
  if (dimensions.none()) return each([](Key) { return 0; });
  if (dimensions == first_dimensions(shape.row_rank)) return each([](Key key) { return key.row; });
  if (dimensions == column_dimensions(shape)) return each([](Key key) { return key.column; });
  const Coordinates coordinates(shape);
  const dense::Box box = box_along(shape, dimensions);
  each([&](Key key) {
    dense::Point position = coordinates.position_of(key);
    for (int d = 0; d < box.rank; ++d) position[d] *= dimensions[d];
    return box.offset_of(position);
  });
}

Slots number_by_table(std::span<const std::int64_t> positions, std::int64_t low,
                      std::int64_t high) {
  Slots slots{{}, LargeVector<std::uint32_t>(positions.size())};
  LargeVector<std::uint32_t> table(high - low + 1, 0);
  for (const std::int64_t position : positions) table[position - low] = true;
  for (std::int64_t position = low; position <= high; ++position)
    if (std::exchange(table[position - low], slots.positions.size()))
      slots.positions.push_back(position);
  std::ranges::transform(positions, slots.numbers.begin(),
                         [&](std::int64_t at) { return table[at - low]; });
  return slots;
}

Slots number_by_sorting(std::span<const std::int64_t> positions) {
  Slots slots{{}, LargeVector<std::uint32_t>(positions.size())};
  LargeVector<std::int64_t> sorted(positions.begin(), positions.end());
  LargeVector<std::uint32_t> entries(positions.size());
  std::iota(entries.begin(), entries.end(), 0);
  radix_sort(sorted, entries.data(), sizeof entries[0]);
  for (std::size_t i = 0; i < sorted.size(); ++i) {
    if (i == 0 || sorted[i] != sorted[i - 1]) slots.positions.push_back(sorted[i]);
    slots.numbers[entries[i]] = slots.positions.size() - 1;
  }
  return slots;
}

Slots number(const EntryList& list, const Shape& shape, Dimensions dimensions) {
  if (dimensions == column_dimensions(shape)) return number_in_order(list.columns());
  LargeVector<std::int64_t> positions(list.size());
  for_each_position(list, shape, dimensions,
                    [&](std::size_t entry, std::int64_t position) { positions[entry] = position; });
  return number_in_order(positions);
}

Slots find_lines(const EntryList& list, const Shape& shape, Dimensions dimensions) {
  Slots lines;
  if (dimensions == first_dimensions(shape.row_rank)) {
    for (const EntryList::Run& run : list.runs()) {
      lines.positions.push_back(run.row);
      lines.numbers.push_back(run.end);
    }
    return lines;
  }
  for_each_position(list, shape, dimensions, [&](std::size_t entry, std::int64_t position) {
    if (!lines.positions.empty() && lines.positions.back() == position) return;
    if (entry > 0) lines.numbers.push_back(entry);
    lines.positions.push_back(position);
  });
  if (!list.empty()) lines.numbers.push_back(list.size());
  return lines;
}

const std::vector<Slots>& remember(SparsityPattern::SlotsOfTiles& known, const Sorted& entries,
                                   Dimensions dimensions, auto make) {
  for (const EntryList& list : std::span(entries.tiles).subspan(known.tiles.size())) {
    if (list.size() > std::numeric_limits<std::uint32_t>::max())
      throw UserError("a tile has over 4 billion nonzeros of one array; use more `--tiles`");
    known.tiles.push_back(make(list, entries.shape, dimensions));
  }
  known.seal.use("a list of a sparse array's positions", [&](Flat& flat) { flat(known.tiles); });
  return known.tiles;
}

}  // namespace

std::uint64_t SparsityPattern::next_serial() {
  static std::atomic<std::uint64_t> latest = 0;
  return ++latest;
}

const std::vector<Slots>& SparsityPattern::slots(const Sorted& entries, Dimensions dimensions) {
  return remember(slots_[dimensions.to_ulong()], entries, dimensions, number);
}

const std::vector<Slots>& SparsityPattern::lines(const Sorted& entries, Dimensions dimensions) {
  return remember(lines_[dimensions.to_ulong()], entries, dimensions, find_lines);
}

Slots number_in_order(std::span<const std::int64_t> positions) {
  constexpr std::int64_t kTablePerPosition = 4;
  if (positions.empty()) return {};
  const auto [low, high] = std::ranges::minmax(positions);
  return high - low < kTablePerPosition * std::ssize(positions)
             ? number_by_table(positions, low, high)
             : number_by_sorting(positions);
}

Dimensions column_dimensions(const Shape& shape) {
  return first_dimensions(shape.region.rank) ^ first_dimensions(shape.row_rank);
}

dense::Box box_along(const Shape& shape, Dimensions dimensions) {
  dense::Box box = shape.region.box();
  for (int d = 0; d < box.rank; ++d)
    if (!dimensions[d]) box.high[d] = 1;
  return box;
}

}  // namespace tessel::sparse
