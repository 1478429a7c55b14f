#include "runtime/expansion.h"

#include <numeric>

#include "base/kernel/subscripts.h"
#include "data/dense/border.h"
#include "data/sparse/convert.h"

namespace tessel::runtime {

using dense::Box;
using dense::Point;

Expansion::Expansion(const plan::Operand& operand, const dense::Affine& indices,
                     const Instance& array)
    : cells_(operand, indices, array.region),
      indices_(indices),
      region_(array.region),
      format_(array.format),
      on_strides_(to_positions(indices, region_).has_value()) {
  before_[region_.rank - 1] = operand.before;
  after_[region_.rank - 1] = operand.after;
  // Keys count fastest along the sweep's rows, so that a row's entries are neighbours.
  std::int64_t weight = 1;
  for (const bool along_rows : {true, false})
    for (int a = region_.rank - 1; a >= 0; --a)
      if ((indices.slope[a][indices.sweep_rank - 1] != 0) == along_rows)
        weights_[a] = std::exchange(weight, weight * region_.ranges[a].count);
}

/// A box of the array's positions that holds all that the share reads.
Box Expansion::sources_for(const Box& share) const {
  if (is_far_) return region_.box();
  Box box = indices_.image(share);
  for (int a = 0; a < region_.rank; ++a) {
    const kernel::Range& range = region_.ranges[a];
    box.low[a] = dense::divide_down(box.low[a] - range.first, range.stride);
    box.high[a] = dense::divide_down(box.high[a] - 1 - range.first, range.stride) + 1;
  }
  return source_hull(grown(box, before_, after_), region_.box(), format_.border);
}

void Expansion::fetch(collectives::Team& team, const dense::Partition& partition,
                      const Instance& array) {
  format_.border_value = array.format.border_value;
  if (std::exchange(version_, array.version()) != array.version())
    fetch_entries(team, partition, array);
  seal_.use("a copy of a sparse array", [this](Flat& flat) { flat(lists_, entries_); });
}

void Expansion::fetch_entries(collectives::Team& team, const dense::Partition& partition,
                              const Instance& array) {
  seal_.open();
  is_far_ = indices_.is_cut_off(partition.whole()) ||
            dense::Affine::indices_of(region_).is_cut_off(region_.box());
  const sparse::Sorted& matrix = array.sparse->sorted(team);
  const Box held = sparse::box_around_own(matrix);
  std::vector<std::pair<TileId, Box>> wanted;
  if (!partition.layout().is_replicated()) {
    partition.search(
        [&](const Box& share) { return overlap(held, sources_for(share)); },
        [&](TileId tile, const Box& share) { wanted.emplace_back(tile, sources_for(share)); });
  } else if (!partition.whole().empty()) {
    for (Rank rank; rank < team.size(); ++rank)
      wanted.emplace_back(team.ownership().tiles_of(rank).begin, sources_for(partition.whole()));
  }
  lists_ = sparse::send_boxes(team, matrix, wanted);

  const sparse::Coordinates coordinates(matrix.shape);
  entries_.clear();
  for (const sparse::EntryList& list : lists_) {
    std::vector<Entry>& entries = entries_.emplace_back();
    entries.reserve(list.size());
    list.for_each([&](sparse::Key key, const std::byte* value) {
      const Point at = coordinates.position_of(key);
      entries.push_back({std::inner_product(at.begin(), at.end(), weights_.begin(), 0L), value});
    });
    if (!std::ranges::is_sorted(entries, {}, &Entry::key))
      std::ranges::sort(entries, {}, &Entry::key);
  }
}

/// Of the element that gives `index` its value.
std::int64_t Expansion::key_of_source(const Point& index) const {
  const Border border = format_.border;
  std::int64_t key = 0;
  for (int a = 0; a < region_.rank; ++a) {
    const kernel::Range range = region_.ranges[a];
    const std::int64_t inside = kernel::range_contains(range, index[a]) ? index[a]
                                : border == Border::clamp   ? kernel::clamp_index(range, index[a])
                                : border == Border::wrap    ? kernel::wrap_index(range, index[a])
                                : border == Border::reflect ? kernel::reflect_index(range, index[a])
                                                            : index[a];
    if (!kernel::range_contains(range, inside)) return kOutside;
    key += weights_[a] * kernel::range_position(range, inside);
  }
  return key;
}

/// How many times the array's length away the index lies. Within a lap, keys change evenly.
Point Expansion::lap_of(const Point& index) const {
  Point lap{};
  for (int a = 0; a < region_.rank; ++a) {
    const kernel::Range range = region_.ranges[a];
    if (!kernel::range_contains(range, index[a]))
      lap[a] = dense::divide_down(kernel::range_position(range, index[a]), range.count);
  }
  return lap;
}

void Expansion::fill(std::span<const Entry> entries, Line line) const {
  const auto cell = [&](std::int64_t k) {
    Point at = line.first;
    at[line.dimension] += k * line.step;
    return at;
  };
  const Point first = cells_.index_of(line.first), last = cells_.index_of(cell(line.count - 1));
  if (line.count > 1 && (is_far_ || !on_strides_ || lap_of(first) != lap_of(last))) {
    const std::int64_t half = line.count / 2;
    const Line rest{cell(half),
                    line.dimension,
                    line.step,
                    line.count - half,
                    line.memory + half * line.step_bytes,
                    line.step_bytes};
    line.count = half;
    fill(entries, line);
    return fill(entries, rest);
  }

  const auto put = [&](std::int64_t k, const std::byte* value) {
    with_size(format_.element_bytes,
              [&](auto bytes) { std::memcpy(line.memory + k * line.step_bytes, value, bytes); });
  };
  const auto put_all = [&](const std::byte* value) {
    for (std::int64_t k = 0; k < line.count; ++k) put(k, value);
  };
  const std::int64_t from = key_of_source(first), to = key_of_source(last);
  if (from == kOutside) {
    if (format_.border == Border::constant) put_all(format_.border_value.data());
    return;
  }
  // The entries and the line's keys leapfrog, so the shorter of the two sets the cost.
  const std::int64_t low = std::min(from, to), high = std::max(from, to);
  const std::int64_t gap = from == to ? 0 : (high - low) / (line.count - 1);
  auto entry = std::ranges::lower_bound(entries, low, {}, &Entry::key);
  while (entry != entries.end() && entry->key <= high) {
    if (gap == 0) return put_all(entry->value);
    const std::int64_t k = gap == 1 ? entry->key - low : dense::divide_up(entry->key - low, gap);
    if (entry->key == low + k * gap)
      put(from < to ? k : line.count - 1 - k, entry++->value);
    else
      entry = std::ranges::lower_bound(entry, entries.end(), low + k * gap, {}, &Entry::key);
  }
}

kernel::View Expansion::expand(std::size_t i, const Box& block, Buffer& scratch) const {
  const Box cells = cells_.cells_for(block);
  const std::size_t bytes = format_.element_bytes;
  scratch.reserve(cells.size() * bytes);
  std::memset(scratch.data(), 0, cells.size() * bytes);
  const dense::Patch patch = dense::Patch::packed(scratch.data(), cells, bytes);

  // Lines go along the longest dimension, since each costs a search.
  const int last = cells.rank - 1;
  int along = last;
  for (int d = 0; d < last; ++d)
    if (cells.extent(d) > cells.extent(along)) along = d;
  const std::int64_t step = along == last ? cells_.period() : 1;
  Box starts = cells;
  starts.high[along] = starts.low[along] + step;
  for (std::int64_t k = 0; k < starts.size(); ++k) {
    const Point first = starts.position_at(k);
    fill(entries_[i], {first, along, step, cells.extent(along) / step, patch.at(first),
                       step * patch.step[along] * patch.element_bytes});
  }

  kernel::View view{reinterpret_cast<char*>(patch.origin)};
  for (int d = 0; d < last; ++d) view.step[d] = cells_.moves_along(d) ? patch.step[d] : 0;
  view.step[last] = cells_.step();
  return view;
}

}  // namespace tessel::runtime
