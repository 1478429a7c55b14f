#include "runtime/picked_rows.h"

#include <cstring>
#include <unordered_map>

#include "base/errors.h"
#include "comm/collectives/setup.h"
#include "runtime/access.h"
#include "runtime/table_reach.h"

namespace tessel::runtime {
namespace {

using dense::Box;
using dense::Point;

/// The positions of `share` that differ along the dimensions in which the picker moves.
Box distinct_in(Box share, const Picker& picker) {
  for (int d = 0; d < share.rank; ++d)
    if (std::ranges::all_of(picker.indices.slope, [&](const Point& s) { return s[d] == 0; }))
      share.high[d] = std::min(share.high[d], share.low[d] + 1);
  return share;
}

/// Where this worker has what the tile owns.
const dense::Tile& home_of(const dense::Array& table, std::size_t tile) {
  return table.tiles()[table.layout().is_replicated() ? 0 : tile];
}

/// The same part of the row that is `at`.
Box moved_to(Box row, const Point& at, int picked_rank) {
  for (int a = 0; a < picked_rank; ++a) {
    row.low[a] = at[a];
    row.high[a] = at[a] + 1;
  }
  return row;
}

/// How many elements there are from the first of the box to past its last.
std::int64_t span_of(const Box& box, const dense::Patch& patch) {
  std::int64_t span = 1;
  for (int a = 0; a < box.rank; ++a) span += (box.extent(a) - 1) * patch.step[a];
  return span;
}

}  // namespace

PickedRows::PickedRows(const plan::Operand& operand, const dense::Affine& indices,
                       const dense::Region& table, const dense::Region& swept,
                       std::span<const Box> shares)
    : picked_rank_(int(operand.anywhere.size())),
      name_(operand.name),
      cells_(indices),
      whole_(swept.box()),
      readers_(shares.size()) {
  for (int a = 0; a < table.rank; ++a) {
    const kernel::Range& range = table.ranges[a];
    cells_.base[a] = a < picked_rank_ ? 0 : (indices.base[a] - range.first) / range.stride;
    for (std::int64_t& slope : cells_.slope[a]) slope /= range.stride;
  }
  for (std::size_t i = 0; i < shares.size(); ++i) readers_[i].share = shares[i];
}

Box PickedRows::rows_of(const dense::Array& table) const {
  Box rows = table.region().box();
  rows.rank = picked_rank_;
  return rows;
}

/// A solver that is called again stores the same positions again, so they are compared.
bool PickedRows::have_moved(collectives::Team& team, std::span<const Picker> pickers) {
  bool have_moved = seen_.empty(), are_new = false;
  seen_.resize(pickers.size());
  for (std::size_t p = 0; p < pickers.size(); ++p) {
    const Picker& picker = pickers[p];
    const std::pair now(picker.version, picker.indices);
    if (std::exchange(seen_[p], now) == now && picker.version != 0) continue;
    are_new = true;
    seal_of_picks_.open();
    for (std::size_t i = 0; i < readers_.size(); ++i) {
      readers_[i].picks.resize(pickers.size());
      Picks& picks = readers_[i].picks[p];
      picks.box = distinct_in(readers_[i].share, picker);
      picks.positions.resize(picks.box.size());
      std::int64_t* kept = picks.positions.data();
      const int last = picks.box.rank - 1;
      const std::int64_t length = picks.box.extent(last), step = picker.views[i].step[last];
      for_each_row(picks.box, [&](const Point& first) {
        const auto* const row = reinterpret_cast<const std::int64_t*>(picker.views[i].at(first));
        std::int64_t differences = 0;
        for (std::int64_t k = 0; k < length; ++k)
          differences |= std::exchange(kept[k], row[k * step]) ^ row[k * step];
        have_moved |= differences != 0;
        kept += length;
      });
    }
  }
  return are_new && collectives::max_of_all(team, have_moved);
}

/// Sets the distances as if the buffer were at the origin, and returns the rows that go in it.
std::vector<std::int64_t> PickedRows::number_rows(Reader& reader, const dense::Tile& home,
                                                  const dense::Array& table) const {
  const Box rows = rows_of(table);
  const std::int64_t count = rows.size();
  Box own = home.box;
  own.rank = picked_rank_;
  const auto own_distance = [&](std::int64_t position) -> std::int64_t {
    if (position < 0 || position >= count) return -1;
    if (picked_rank_ == 1)
      return own.low[0] <= position && position < own.high[0]
                 ? (position - own.low[0]) * home.patch.step[0]
                 : -1;
    const Point at = rows.position_at(position);
    if (!own.contains(at)) return -1;
    std::int64_t distance = 0;
    for (int a = 0; a < picked_rank_; ++a) distance += (at[a] - own.low[a]) * home.patch.step[a];
    return distance;
  };

  // Whenever the table's storage moves, each read of the buffer must be told.
  std::int64_t own_lead = 0;
  for (Picks& picks : reader.picks) {
    picks.distances.resize(picks.positions.size());
    std::ranges::transform(picks.positions, picks.distances.begin(), own_distance);
    for (const std::int64_t distance : picks.distances) own_lead += distance < 0 ? -1 : 1;
  }
  const bool are_few = std::ranges::all_of(
      reader.picks, [](const Picks& picks) { return picks.positions.size() <= UINT32_MAX; });
  const dense::Patch packed = dense::Patch::packed(nullptr, reader.row, table.element_bytes());
  reader.is_in_place = own_lead > 0 && are_few &&
                       home.box.contains(moved_to(reader.row, own.low, picked_rank_)) &&
                       span_of(reader.row, home.patch) <= 2 * reader.row.size();
  reader.steps = reader.is_in_place ? home.patch : packed;
  reader.steps.origin = 0;
  reader.steps.origin = -std::uintptr_t(reader.steps.at(reader.row.low));
  reader.row_step = span_of(reader.row, reader.steps);
  reader.to_buffer = 0;
  reader.other_to_buffers.clear();

  // The plan fetches a single element only once anyway, and the kernel then reads them in order.
  std::unordered_map<std::int64_t, std::int64_t> numbers;
  std::vector<std::int64_t> fetched;
  const auto number_of = [&](std::int64_t position) -> std::int64_t {
    if (position < 0 || position >= count) return 0;
    if (!fetched.empty() && fetched.back() == position) return std::ssize(fetched);
    if (reader.row.size() > 1)
      if (const auto [known, is_new] = numbers.try_emplace(position, fetched.size() + 1); !is_new)
        return known->second;
    fetched.push_back(position);
    return std::ssize(fetched);
  };
  for (Picks& picks : reader.picks) {
    picks.in_buffer.clear();
    picks.other_distances.clear();
    for (std::size_t k = 0; k < picks.positions.size(); ++k) {
      if (reader.is_in_place && picks.distances[k] >= 0) continue;
      picks.distances[k] = number_of(picks.positions[k]) * reader.row_step;
      if (reader.is_in_place) picks.in_buffer.push_back(std::uint32_t(k));
    }
  }
  return fetched;
}

/// It is if the table lasts while the picks move, or if it is local and many of the picks are not.
bool PickedRows::is_copy_better(collectives::Team& team, const dense::Array& table) const {
  const double bytes = double(table.region().size()) * double(table.element_bytes());
  if (whole_.empty() || bytes == 0 || table.layout().is_replicated() || team.tiles() == 1 ||
      !is_lasting_copy_cheap(team, bytes))
    return false;
  if (table.version() != 0 && table.version() == fetched_version_) return true;
  if (!are_copies_local(team)) return false;

  constexpr std::size_t kSamples = 256;
  const Box rows = rows_of(table);
  std::array<double, 2> counts{};
  auto& [foreign, all] = counts;
  for (std::size_t i = 0; i < readers_.size(); ++i) {
    Box own = home_of(table, i).box;
    own.rank = picked_rank_;
    for (const Picks& picks : readers_[i].picks) {
      const std::size_t step = picks.positions.size() / kSamples | 1U;
      for (std::size_t k = 0; k < picks.positions.size(); k += step)
        if (picks.positions[k] >= 0 && !own.contains(rows.position_at(picks.positions[k])))
          foreign += double(step);
      all += double(picks.positions.size());
    }
  }
  collectives::combine_each(team, std::span<double>(counts), std::plus());
  // To plan and fetch a row costs about as much as to copy it, and this much more.
  constexpr double kBytesLikeOnePick = 64;
  return 4 * foreign > all &&
         bytes <= foreign * (kBytesLikeOnePick + 2 * bytes / double(rows.size()));
}

/// The row before the first has the border's value, and stands in for one that a check has refused.
void PickedRows::lead_into_copy(collectives::Team& team, const dense::Array& table) {
  seal_of_rows_.open();
  fetch_.reset();
  Box box = cells_.image(whole_);
  for (int a = 0; a < picked_rank_; ++a) box.high[a] = table.region().ranges[a].count;
  const std::int64_t count = rows_of(table).size(), row = box.size() / count;
  if (!copy_) copy_.emplace(team, table, box, name_, row);
  for (Reader& reader : readers_)
    for (Picks& picks : reader.picks) {
      picks.in_buffer.clear();
      picks.other_distances.clear();
      picks.distances.resize(picks.positions.size());
      std::ranges::transform(picks.positions, picks.distances.begin(), [&](std::int64_t position) {
        return std::uint64_t(position) < std::uint64_t(count) ? position * row : -row;
      });
    }
}

void PickedRows::inspect(collectives::Team& team, const dense::Array& table) {
  const dense::Layout& layout = table.layout();
  const Box rows = rows_of(table), whole_row = moved_to(table.region().box(), {}, picked_rank_);
  seal_of_rows_.open();
  copy_.reset();
  travel_whole_ = true;
  for (int a = picked_rank_; a < whole_row.rank; ++a)
    travel_whole_ &=
        !layout.cuts(a) && table.format().below[a] == 0 && table.format().above[a] == 0;
  const std::int64_t leaf_length = travel_whole_ ? std::max<std::int64_t>(whole_row.size(), 1) : 1;

  dense::RootFinder root_at(layout, table.format(), table.owned().begin);
  std::vector<scatter::Leaves> leaves(readers_.size());
  for (std::size_t i = 0; i < readers_.size(); ++i) {
    Reader& reader = readers_[i];
    if (reader.share.empty()) continue;
    reader.row = moved_to(cells_.image(reader.share), {}, picked_rank_);
    TESSEL_CHECK(whole_row.contains(reader.row), "a sweep reads beyond the rows that it picks");
    const std::vector<std::int64_t> fetched = number_rows(reader, home_of(table, i), table);
    reader.row_count = std::ssize(fetched);
    // One element more lets the rows start a whole number of elements from any origin.
    reader.buffer.reserve(((reader.row_count + 1) * reader.row_step + 1) * table.element_bytes());
    reader.first_row = nullptr;

    std::vector<scatter::Root> roots;
    roots.reserve(fetched.size() * (travel_whole_ ? 1 : reader.row.size()));
    for (const std::int64_t position : fetched) {
      const Point at = rows.position_at(position);
      if (travel_whole_) {
        roots.push_back(root_at(at));
        if (leaf_length > 1) roots.back().index /= leaf_length;
        continue;
      }
      const int last = whole_row.rank - 1;
      for_each_row(moved_to(reader.row, at, picked_rank_), [&](Point element) {
        for (; element[last] < reader.row.high[last]; ++element[last])
          roots.push_back(root_at(element));
      });
    }
    leaves[i] = scatter::Leaves(roots);
  }
  const std::size_t leaf_bytes = leaf_length * table.element_bytes();
  fetch_.emplace(std::make_shared<scatter::Plan>(team, std::move(leaves), leaf_bytes), leaf_bytes);
  fetched_version_ = 0;
}

void PickedRows::plan(collectives::Team& team, const dense::Array& table,
                      std::span<const Picker> pickers) {
  if (have_moved(team, pickers)) {
    if (is_copy_better(team, table))
      lead_into_copy(team, table);
    else
      inspect(team, table);
  }
  if (copy_) dense::SharedCopy::refresh(team, std::array{dense::SharedCopy::Use{*copy_, table}});
}

void PickedRows::start(const dense::Array& table) {
  is_fetching_ =
      std::exchange(fetched_version_, table.version()) != table.version() || table.version() == 0;
  if (!is_fetching_ || copy_) return;
  seal_of_rows_.open();
  start_fetch(fetch_.value(), table);
}

/// The table may have swapped its storage with another array's.
void PickedRows::aim(Reader& reader, const dense::Tile& home) {
  const std::int64_t bytes = reader.steps.element_bytes;
  char* const old_rows = std::exchange(reader.first_row, reader.buffer.data());
  reader.origin = reader.first_row;
  if (!reader.is_in_place) return;
  reader.origin = home.patch.at(moved_to(reader.row, home.box.low, picked_rank_).low);
  const std::int64_t gap = std::intptr_t(reader.first_row) - std::intptr_t(reader.origin);
  const std::int64_t to_buffer = dense::divide_up(gap, bytes);
  reader.first_row += to_buffer * bytes - gap;
  if (old_rows && old_rows != reader.first_row) {
    seal_of_rows_.open();
    std::memmove(reader.first_row, old_rows, (reader.row_count + 1) * reader.row_step * bytes);
  }
  shift_distances(reader, to_buffer, old_rows != nullptr);
}

/// A table goes round the same few buffers, as a wave's three levels do. Each has its own list, so
/// that none changes and all can be sealed.
void PickedRows::shift_distances(Reader& reader, std::int64_t to_buffer, bool were_used) {
  constexpr std::size_t kMostOthers = 3;
  const std::int64_t before = std::exchange(reader.to_buffer, to_buffer);
  const auto is_local = [](const Picks& picks) { return picks.in_buffer.empty(); };
  if (to_buffer == before || std::ranges::all_of(reader.picks, is_local)) return;
  std::vector<std::int64_t>& others = reader.other_to_buffers;
  if (const auto known = std::ranges::find(others, to_buffer); known != others.end()) {
    *known = before;
    for (Picks& picks : reader.picks)
      picks.distances.swap(picks.other_distances[known - others.begin()]);
    return;
  }
  seal_of_picks_.open();
  const bool keeps_these = were_used && others.size() < kMostOthers;
  if (keeps_these) others.push_back(before);
  for (Picks& picks : reader.picks) {
    if (keeps_these) picks.other_distances.push_back(picks.distances);
    for (const std::uint32_t k : picks.in_buffer) picks.distances[k] += to_buffer - before;
  }
}

void PickedRows::finish(const dense::Array& table) {
  if (copy_) return note_uses();
  if (is_fetching_) fetch_.value().finish();
  const auto bytes = std::int64_t(table.element_bytes());
  const Bytes border =
      table.format().border == Border::constant ? table.format().border_value : Bytes(bytes);
  for (std::size_t i = 0; i < readers_.size(); ++i) {
    Reader& reader = readers_[i];
    if (reader.share.empty()) continue;
    aim(reader, home_of(table, i));
    dense::Patch to = reader.steps;
    to.origin += std::uintptr_t(reader.first_row);
    fill(to, reader.row, border.data());
    if (!is_fetching_ || reader.row_count == 0) continue;

    const Box sent = travel_whole_ ? moved_to(table.region().box(), {}, picked_rank_) : reader.row;
    const char* const leaves = fetch_.value().take(int(i));
    if (sent == reader.row && sent.size() == reader.row_step) {
      std::memcpy(reader.first_row + reader.row_step * bytes, leaves,
                  reader.row_count * reader.row_step * bytes);
      continue;
    }
    dense::Patch from = dense::Patch::packed(leaves, sent, bytes);
    for (std::int64_t n = 0; n < reader.row_count; ++n, from.origin += sent.size() * bytes) {
      to.origin += reader.row_step * bytes;
      copy(from, to, reader.row);
    }
  }
  note_uses();
}

/// The border's row is left out, since each sweep writes it again.
void PickedRows::note_uses() {
  seal_of_picks_.use("a list of the rows that a statement looks up", [this](Flat& flat) {
    for (const Reader& reader : readers_) flat(reader.picks);
  });
  if (copy_) return;
  seal_of_rows_.use("a copy of some rows of an array", [this](Flat& flat) {
    for (const Reader& reader : readers_) {
      if (reader.share.empty()) continue;
      const std::int64_t row_bytes = reader.row_step * reader.steps.element_bytes;
      flat.borrow(
          std::as_bytes(std::span(reader.first_row + row_bytes, reader.row_count * row_bytes)));
    }
  });
}

kernel::View PickedRows::view_of_table(std::size_t i) const {
  if (copy_) return view_of(copy_->patch(), cells_);
  const Reader& reader = readers_[i];
  dense::Patch row = reader.steps;
  row.origin += std::uintptr_t(reader.origin);
  kernel::View view{row.at(cells_.base)};
  for (int a = picked_rank_; a < cells_.array_rank; ++a)
    for (int d = 0; d < cells_.sweep_rank; ++d) view.step[d] += cells_.slope[a][d] * row.step[a];
  return view;
}

kernel::View PickedRows::view_of_distances(std::size_t i, std::size_t picker) const {
  const Picks& picks = readers_[i].picks[picker];
  dense::Patch patch = dense::Patch::packed(nullptr, picks.box, sizeof(std::int64_t));
  const auto& slopes = seen_[picker].second.slope;
  for (int d = 0; d < picks.box.rank; ++d)
    if (std::ranges::all_of(slopes, [&](const Point& s) { return s[d] == 0; })) patch.step[d] = 0;
  patch.origin = 0;
  patch.origin = std::uintptr_t(picks.distances.data()) - std::uintptr_t(patch.at(picks.box.low));
  kernel::View view{patch.at({})};
  std::ranges::copy(patch.step, view.step);
  return view;
}

std::size_t PickedRows::copied_bytes() const {
  std::size_t bytes = copy_ ? copy_->bytes() : 0;
  for (const Reader& reader : readers_) bytes += reader.buffer.size();
  return bytes;
}

}  // namespace tessel::runtime
