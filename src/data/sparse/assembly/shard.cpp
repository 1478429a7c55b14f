// Positions get provisional numbers as they are met. Once the lines are in their final order, those
// become slots.
#include "data/sparse/assembly/shard.h"

#include <algorithm>
#include <cstring>

#include "base/radix_sort.h"
#include "base/thresholds.h"
#include "data/sparse/assembly/neighbours.h"
#include "data/sparse/assembly/numbering.h"
#include "data/sparse/assembly/strips.h"
#include "data/sparse/assembly/transpose.h"
#include "data/sparse/placing/clusters.h"

namespace tessel::sparse {
namespace {

using Run = EntryList::Run;
constexpr std::uint32_t kBlock = dense::Blocks::kMostElements;

/// For the positions that these lists have on one side.
Numbering numbering_for(Side side, std::initializer_list<const EntryList*> lists) {
  std::int64_t low = INT64_MAX, high = 0;
  std::size_t uses = 0;
  for (const EntryList* list : lists) {
    if (!list) continue;
    uses += side == Side::rows ? list->runs().size() : list->size();
    for (const Run& run : list->runs()) {
      low = std::min(low, side == Side::rows ? run.row : list->columns()[run.begin]);
      high = std::max(high, side == Side::rows ? run.row : list->columns()[run.end - 1]);
    }
  }
  return {std::min(low, high), high, uses};
}

/// The minors are the numbers of the entries' positions on `side`.
Nonzeros nonzeros_of(EntryList& list, Side side, Numbering& numbering) {
  Nonzeros nonzeros{list.element_bytes(), LargeVector<std::uint32_t>(list.size()),
                    list.take_values()};
  if (side == Side::columns)
    numbering.number(list.columns(), nonzeros.minors.data());
  else
    for (const Run& run : list.runs())
      std::fill_n(&nonzeros.minors[run.begin], run.size(), numbering(run.row));
  return nonzeros;
}

/// A panel for each of a tile's blocks, whose lines are rows.
PanelDraft rows_by_block(std::span<const Run> runs, Locator& locator, std::int64_t blocks) {
  PanelDraft draft;
  draft.lines.reserve(runs.size());
  for (const Run& run : runs)
    draft.lines.push_back({Address(locator.place(run.row)), std::uint32_t(run.size()), run.begin});
  radix_sort(draft.lines, [](const Line& line) { return line.major; });
  std::size_t end = 0;
  for (std::int64_t block = 0; block < blocks; ++block) {
    for (; end < draft.lines.size() && draft.lines[end].major / kBlock == block; ++end)
      draft.lines[end].major %= kBlock;
    draft.starts.push_back(end);
  }
  return draft;
}

/// `rows` has the list's runs, in the order that each column's line is to have them.
PanelDraft draft_home(EntryList list, std::span<const Run> rows, Nonzeros& nonzeros, Side side,
                      const dense::Layout& layout, TileId tile) {
  Locator locator(layout);
  const std::int64_t blocks = addressable_blocks(layout, tile).count();
  if (side == Side::rows) return rows_by_block(list.runs(), locator, blocks);
  LargeVector<Address> addresses(list.size());
  std::ranges::transform(list.columns(), addresses.begin(),
                         [&](std::int64_t column) { return Address(locator.place(column)); });
  list = EntryList();
  return transpose(nonzeros, rows, std::move(addresses), blocks);
}

/// Once the majors are final. A panel is small enough to be read again from cache.
void cut_into_panels(PanelDraft& draft) {
  constexpr std::uint32_t kMostRows = 1024;
  constexpr std::uint32_t kEnoughNonzeros = 2048;
  std::size_t nonzeros = 0;
  for (std::size_t i = 1; i < draft.lines.size(); ++i) {
    nonzeros += draft.lines[i - 1].size;
    const bool is_full =
        nonzeros >= kEnoughNonzeros &&
        (i % kernel::kLanes == 0 || draft.lines[i].size >= kEnoughNonzeros / kernel::kLanes);
    if (!is_full && draft.lines[i].major / kMostRows == draft.lines[i - 1].major / kMostRows)
      continue;
    draft.starts.push_back(i);
    nonzeros = 0;
  }
  draft.end_panel();
}

/// Whether nearly all entries follow their neighbours in a row without a gap.
bool is_made_of_runs(const EntryList& list) {
  constexpr std::size_t kSample = 1 << 16;
  const auto columns = list.columns().first(std::min(list.size(), kSample));
  std::size_t gaps = 0;
  for (std::size_t i = 1; i < columns.size(); ++i) gaps += columns[i] != columns[i - 1] + 1;
  return gaps < columns.size() / 16;
}

/// Gives final numbers to provisional ones. Those that are not fixed follow the order of first use.
class Renumbering {
 public:
  explicit Renumbering(std::size_t count) : final_(count, kNone) {}

  void fix(std::uint32_t number, std::uint32_t final) { final_[number] = final; }
  /// A number's first use then counts for all of its brick.
  void keep_together(const Bricks& bricks) { bricks_ = &bricks; }
  void apply(std::uint32_t& number) {
    std::uint32_t& final = final_[number];
    if (final == kNone && bricks_ != nullptr)
      for (const std::uint32_t neighbour : bricks_->around(number)) final_[neighbour] = next_++;
    if (final == kNone) final = next_++;
    number = final;
  }
  void apply_to_minors(const PanelDraft& draft, Nonzeros& nonzeros) {
    for (const Line& line : draft.lines)
      for (std::uint32_t& minor : std::span(&nonzeros.minors[line.begin], line.size)) apply(minor);
  }

 private:
  static constexpr std::uint32_t kNone = UINT32_MAX;
  LargeVector<std::uint32_t> final_;
  const Bricks* bricks_ = nullptr;
  std::uint32_t next_ = 0;
};

/// Rows that pass through the same columns get near slots, and the columns' lines list them in that
/// order. Finding it would take too long for rows that have only an entry or two here.
std::vector<Run> rows_by_likeness(const EntryList& list, const dense::Region& columns) {
  constexpr std::size_t kLeastMeanRow = 3, kMostCachedSlots = 4096;
  if (list.size() < kLeastMeanRow * list.runs().size() ||
      list.runs().size() <= threshold<std::size_t>(kMostCachedSlots, 2))
    return {};
  return in_local_order(list, columns);
}

enum class SlotOrder {
  first_use,  // Keeps the slots that a line touches in few cache lines.
  travel,     // Keeps what order the positions have, and lets messages be copied whole.
};

/// Turns one side's provisional numbers into slots. `renumber` must apply a Renumbering to them
/// all.
scatter::Leaves assign_slots(Numbering numbering, const dense::Layout& layout, SlotOrder order,
                             auto renumber) {
  scatter::Leaves travel = leaves_at(layout, numbering.positions());
  if (!layout.is_replicated() && order == SlotOrder::travel &&
      std::ranges::is_sorted(travel.numbers))
    return travel;
  Renumbering slots(travel.numbers.size());
  for (std::uint32_t i = 0; i < travel.numbers.size(); ++i)
    if (layout.is_replicated() || order == SlotOrder::travel)
      slots.fix(travel.numbers[i], layout.is_replicated() ? travel.roots[i] : i);
  renumber(slots);
  if (layout.is_replicated()) return {};
  for (std::uint32_t& number : travel.numbers) slots.apply(number);
  return travel;
}

/// The last few blocks that have nonzeros, and no slot of another tile's position.
std::vector<std::int64_t> interior_blocks(const PanelDraft& home, const Nonzeros& nonzeros,
                                          const scatter::Leaves& slots, TileId tile) {
  // They are copied, so there should be no more than take as long as a message on a network does.
  constexpr std::size_t kMostBlocks = 4, kEnoughNonzeros = 40'000;
  const auto own = std::ranges::find(slots.owners, tile, &scatter::Leaves::Owner::tile);
  if (own == slots.owners.end() || slots.owners.size() == 1) return {};
  std::vector<char> is_own(slots.numbers.size());
  for (std::size_t i = own->begin; i < own->end; ++i) is_own[slots.numbers[i]] = true;
  const auto is_interior = [&](const Line& line) {
    return std::ranges::all_of(std::span(&nonzeros.minors[line.begin], line.size),
                               [&](std::uint32_t minor) { return is_own[minor]; });
  };
  std::vector<std::int64_t> blocks;
  std::size_t count = 0;
  for (std::size_t block = home.panels();
       block-- > 0 && blocks.size() < kMostBlocks && count < kEnoughNonzeros;) {
    if (home[block].empty() || !std::ranges::all_of(home[block], is_interior)) continue;
    blocks.insert(blocks.begin(), block);
    for (const Line& line : home[block]) count += line.size;
  }
  return blocks;
}

}  // namespace

Shard build_shard(const NonzeroPlacement& placement, TileId tile, EntryList home,
                  EntryList displaced, Slots& slots) {
  const std::optional<Side> side = home_of(placement.policy);
  // Without a home side, the whole rows need slots on both sides too.
  const std::size_t in_whole_rows = side ? 0 : home.size();
  if (!side) {
    home.append(displaced);
    displaced = std::exchange(home, EntryList());
  }
  const bool by_rows = side == Side::rows;
  Numbering rows = numbering_for(Side::rows, {&displaced, by_rows ? nullptr : &home});
  Numbering columns = numbering_for(Side::columns, {&displaced, by_rows ? &home : nullptr});

  const bool square = placement.rows->region() == placement.columns->region();
  const SlotOrder order = square || is_made_of_runs(by_rows ? home : displaced)
                              ? SlotOrder::travel
                              : SlotOrder::first_use;

  Nonzeros at_home;
  PanelDraft home_lines, whole_rows, cut_rows;
  std::vector<std::uint32_t> alike;
  if (!home.empty()) {
    std::vector<Run> of_lines;
    if (!by_rows && order == SlotOrder::first_use)
      of_lines = rows_by_likeness(home, placement.columns->region());
    for (const Run& run : of_lines) alike.push_back(rows(run.row));
    if (!by_rows && of_lines.empty()) of_lines.assign(home.runs().begin(), home.runs().end());
    at_home = nonzeros_of(home, by_rows ? Side::columns : Side::rows, by_rows ? columns : rows);
    home_lines = draft_home(std::move(home), of_lines, at_home, *side,
                            by_rows ? *placement.rows : *placement.columns, tile);
  }
  const std::vector<Run> runs = side ? std::vector(displaced.runs().begin(), displaced.runs().end())
                                     : in_local_order(displaced, placement.columns->region());
  for (const Run& run : runs)
    (run.begin < in_whole_rows ? whole_rows : cut_rows)
        .lines.push_back({rows(run.row), std::uint32_t(run.size()), run.begin});
  Nonzeros of_displaced = nonzeros_of(displaced, Side::columns, columns);
  displaced = EntryList();

  slots.rows = assign_slots(std::move(rows), *placement.rows, side ? order : SlotOrder::first_use,
                            [&](Renumbering& numbers) {
                              for (PanelDraft* draft : {&whole_rows, &cut_rows})
                                for (Line& line : draft->lines) numbers.apply(line.major);
                              for (std::uint32_t& number : alike) numbers.apply(number);
                              if (!by_rows) numbers.apply_to_minors(home_lines, at_home);
                            });
  std::optional<Bricks> bricks;
  if (!side && order == SlotOrder::first_use && !placement.columns->is_replicated())
    bricks.emplace(columns.positions(), placement.columns->region().box());
  slots.columns =
      assign_slots(std::move(columns), *placement.columns, order, [&](Renumbering& numbers) {
        if (bricks) numbers.keep_together(*bricks);
        for (const PanelDraft* draft : {&whole_rows, &cut_rows})
          numbers.apply_to_minors(*draft, of_displaced);
        if (by_rows) numbers.apply_to_minors(home_lines, at_home);
      });

  if (bricks) put_pairs_first(whole_rows, of_displaced, slots.columns.count);

  std::vector<std::int64_t> interior =
      interior_blocks(home_lines, at_home, by_rows ? slots.columns : slots.rows, tile);
  cut_into_strips(home_lines, at_home);
  cut_into_panels(whole_rows);
  cut_into_panels(cut_rows);
  return {{at_home, home_lines},
          {of_displaced, whole_rows},
          {of_displaced, cut_rows},
          std::move(interior)};
}

}  // namespace tessel::sparse
