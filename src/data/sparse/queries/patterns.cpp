#include "data/sparse/queries/patterns.h"

#include <algorithm>
#include <cstring>

#include "comm/collectives/setup.h"
#include "data/dense/border.h"
#include "data/dense/transfer.h"
#include "data/sparse/redistribute.h"

namespace tessel::sparse {
namespace {

using collectives::Team;
using dense::Point;

/// The position that is mapped to `index`, if there is one.
std::optional<Point> preimage(const dense::Affine& map, const dense::Box& box, const Point& index) {
  Point position{};
  for (int a = 0; a < map.array_rank; ++a)
    for (int d = 0; d < map.sweep_rank; ++d)
      if (const std::int64_t slope = map.slope[a][d]; slope != 0)
        position[d] = slope == 1 ? index[a] - map.base[a] : (index[a] - map.base[a]) / slope;
  if (!box.contains(position) || map(position) != index) return std::nullopt;
  return position;
}

/// The positions of `region` at which the map could find an entry.
dense::Box box_reached(const dense::Region& region, const dense::Affine& indices,
                       const dense::Box& box) {
  const auto positions = to_positions(indices, region);
  return positions && !positions->is_cut_off(box)
             ? intersection(positions->image(box), region.box())
             : region.box();
}

/// Adds the positions that `indices` maps beyond the source's region, to copies of its entries.
void select_echoes(const Sorted& source, const dense::Affine& indices, Border border,
                   Relation& relation) {
  const dense::Region& region = source.shape.region;
  const auto positions = to_positions(indices, region);
  if (!positions || !dense::echoes(border)) return;
  const dense::Box box = relation.shape.region.box();
  const Coordinates from(source.shape), to(relation.shape);
  for_each_echo(positions->image(box), region.box(), border, [&](const dense::Echo& echo) {
    if (echo.box == echo.source) return;
    for (const EntryList& tile : source.tiles)
      tile.for_each([&](Key key, const std::byte* value) {
        dense::Box entry{region.rank, from.position_of(key), from.position_of(key)};
        if (!echo.source.contains(entry.low)) return;
        for (int d = 0; d < entry.rank; ++d) ++entry.high[d];
        const dense::Box copies = echo.from(entry).box;
        for (std::int64_t i = 0; i < copies.size(); ++i)
          if (const auto position = preimage(*positions, box, copies.position_at(i)))
            relation.entries.append(to.key_of(*position), value);
      });
  });
}

/// Writes out the dimensions that are not bound.
void complete(Relation& relation) {
  if (relation.is_complete()) return;
  const Coordinates coordinates(relation.shape);
  EntryList all(relation.entries.element_bytes());
  relation.entries.for_each([&](Key key, const std::byte* value) {
    dense::Box box = relation.shape.region.box();
    const Point known = coordinates.position_of(key);
    for (int d = 0; d < box.rank; ++d) {
      if (relation.bound[d]) {
        box.low[d] = known[d];
        box.high[d] = known[d] + 1;
      }
    }
    for (std::int64_t i = 0, size = box.size(); i < size; ++i)
      all.append(coordinates.key_of(box.position_at(i)), value);
  });
  relation.entries = std::move(all);
  for (int d = 0; d < relation.shape.region.rank; ++d) {
    if (!relation.bound[d]) {
      relation.count *= relation.shape.region.ranges[d].count;
      relation.bound.set(d);
    }
  }
}

Key shared_part(const Coordinates& coordinates, Key key, Dimensions shared) {
  Point position = coordinates.position_of(key);
  for (int d = 0; d < dense::kMaxRank; ++d) position[d] *= shared[d];
  return coordinates.key_of(position);
}

/// Brings entries that agree in the shared dimensions together: (that part, the whole key), sorted.
std::vector<std::pair<Key, Key>> meet(Team& team, Relation relation, Dimensions shared) {
  const Coordinates coordinates(relation.shape);
  Bins bins;
  relation.entries.for_each([&](Key key, const std::byte*) {
    constexpr std::uint64_t kScramble = 0x9e3779b97f4a7c15;
    const Key part = shared_part(coordinates, key, shared);
    bins.push_back((((part.row * kScramble + part.column) * kScramble) >> 32) % team.tiles());
  });
  std::vector<std::pair<Key, Key>> met;
  for (const EntryList& list : redistribute(team, std::move(relation.entries), std::move(bins)))
    list.for_each([&](Key key, const std::byte*) {
      met.emplace_back(shared_part(coordinates, key, shared), key);
    });
  std::ranges::sort(met);
  return met;
}

/// Entries without values still take a byte each, which means nothing.
constexpr std::byte kNoValue{};

}  // namespace

std::optional<Shape> shape_for(const dense::Region& region) {
  for (int rows = 1; rows <= region.rank; ++rows) {
    const Shape shape{region, rows};
    if (checked_size(shape.row_region()) && checked_size(shape.column_region())) return shape;
  }
  return std::nullopt;
}

Relation select(Team& team, const Shape& shape, const Sorted& source, const dense::Affine& indices,
                Border border, bool with_values) {
  Relation relation{shape, {}, EntryList(with_values ? size_of(source.element) : sizeof kNoValue)};
  for (int d = 0; d < shape.region.rank; ++d)
    relation.bound[d] =
        shape.region.ranges[d].count <= 1 ||
        std::ranges::any_of(indices.slope, [&](const Point& row) { return row[d] != 0; });
  const Coordinates from(source.shape), to(shape);
  const auto positions = shape == source.shape ? to_positions(indices, shape.region) : std::nullopt;
  const auto back = positions ? KeyShift::of(shape, *positions, -1) : std::nullopt;
  const auto key_for = [&, box = shape.region.box()](Key key) -> std::optional<Key> {
    if (back) return back->move(key) ? std::optional(key) : std::nullopt;
    const auto position =
        preimage(indices, box, source.shape.region.index_at(from.position_of(key)));
    return position ? std::optional(to.key_of(*position)) : std::nullopt;
  };
  source.for_each_around(box_reached(source.shape.region, indices, shape.region.box()),
                         [&](Key at, const std::byte* value) {
                           if (const auto key = key_for(at)) relation.entries.append(*key, value);
                         });
  select_echoes(source, indices, border, relation);
  relation.count = collectives::sum_of_all(team, relation.entries.size());
  return relation;
}

Relation join(Team& team, Relation left, Relation right) {
  const Dimensions shared = left.bound & right.bound;
  if (left.bound == right.bound) return std::move(left.count <= right.count ? left : right);
  if (shared == right.bound) return left;
  if (shared == left.bound) return right;

  Relation joined{left.shape, left.bound | right.bound, EntryList(sizeof kNoValue)};
  const auto lefts = meet(team, std::move(left), shared),
             rights = meet(team, std::move(right), shared);
  for (const auto& [part, key] : lefts)
    for (const auto& [same, other] :
         std::ranges::equal_range(rights, part, {}, &std::pair<Key, Key>::first))
      // Keys are linear in positions, and the two have only the shared part in common.
      joined.entries.append(
          {key.row + (other.row - part.row), key.column + (other.column - part.column)}, &kNoValue);
  joined.count = collectives::sum_of_all(team, joined.entries.size());
  return joined;
}

Relation unite(Relation left, Relation right) {
  if (left.count == 0) return right;
  if (left.bound != right.bound) {
    complete(left);
    complete(right);
  }
  left.entries.append(right.entries);
  left.count += right.count;
  return left;
}

Sorted enumerate(Team& team, Relation relation) {
  complete(relation);
  const Type bytes = Type::small(Type::boolean(), relation.entries.element_bytes());
  return sort_entries(
      team, relation.shape, bytes, std::move(relation.entries), [](std::byte*, const std::byte*) {},
      Zeros::keep);
}

void tabulate(Team& team, const Sorted& entries, std::span<dense::Array* const> indices,
              dense::Array* values) {
  const dense::Layout& layout = indices.front()->layout();
  Bins bins;
  for (const EntryList& tile : entries.tiles)
    for (std::size_t i = 0; i < tile.size(); ++i)
      bins.push_back(layout.owner({entries.before + std::int64_t(bins.size())}));
  const auto lists = redistribute(team, entries.tiles, std::move(bins));

  const Coordinates coordinates(entries.shape);
  for (std::size_t t = 0; t < lists.size(); ++t) {
    Point at = indices.front()->tiles()[t].box.low;
    lists[t].for_each([&](Key key, const std::byte* value) {
      const Point index = entries.shape.region.index_at(coordinates.position_of(key));
      for (std::size_t d = 0; d < indices.size(); ++d)
        std::memcpy(indices[d]->tiles()[t].patch.at(at), &index[d], sizeof index[d]);
      if (values) std::memcpy(values->tiles()[t].patch.at(at), value, values->element_bytes());
      ++at[0];
    });
  }
  for (dense::Array* array : indices) {
    array->mark_written();
    dense::replicate(team, *array);
  }
  if (values) {
    values->mark_written();
    dense::replicate(team, *values);
  }
}

}  // namespace tessel::sparse
