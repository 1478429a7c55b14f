#include "sparse/shard.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "sparse/clusters.h"
#include "sparse/locator.h"
#include "sparse/numbering.h"
#include "sparse/repeats.h"

namespace tessel::sparse {
namespace {

using Run = EntryList::Run;
constexpr std::uint32_t kBlock = arrays::Blocks::kMostElements;

double value_of(const EntryList& list, std::size_t i) {
  const std::byte* value = list.value(i);
  return list.element_bytes() == sizeof(float) ? *reinterpret_cast<const float*>(value)
                                               : *reinterpret_cast<const double*>(value);
}

/// Nonzeros on their way into panels.
struct Draft {
  LargeVector<Nonzero> nonzeros;
  std::vector<std::size_t> starts{0};
};

/// Orders one block's nonzeros by major, and otherwise leaves their order.
void sort_block(std::span<Nonzero> nonzeros, LargeVector<Nonzero>& spare) {
  if (std::ranges::is_sorted(nonzeros, {}, &Nonzero::major)) return;
  std::array<std::size_t, kBlock> next{};
  for (const Nonzero& nonzero : nonzeros) ++next[nonzero.major];
  std::exclusive_scan(next.begin(), next.end(), next.begin(), std::size_t{0});
  spare.assign(nonzeros.begin(), nonzeros.end());
  for (const Nonzero& nonzero : spare) nonzeros[next[nonzero.major]++] = nonzero;
}

Draft draft_home(EntryList list, Side side, const arrays::Layout& layout, int tile,
                 Numbering& minors) {
  Locator locator(layout);
  const arrays::Blocks blocks = addressable_blocks(layout.box(tile));
  const auto address = [&](std::int64_t at) { return Address(locator.place(at)); };
  LargeVector<Address> addresses;
  addresses.reserve(list.size());
  if (side == Side::rows)
    for (const Run& run : list.runs())
      addresses.insert(addresses.end(), run.size(), address(run.row));
  else
    for (std::int64_t column : list.columns()) addresses.push_back(address(column));

  Draft draft{LargeVector<Nonzero>(list.size()), std::vector<std::size_t>(blocks.count() + 1)};
  for (Address at : addresses) ++draft.starts[at / kBlock + 1];
  std::partial_sum(draft.starts.begin(), draft.starts.end(), draft.starts.begin());
  std::vector<std::size_t> next = draft.starts;
  for (const Run& run : list.runs()) {
    const std::uint32_t row = side == Side::columns ? minors(run.row) : 0;
    for (std::size_t i = run.begin; i < run.end; ++i)
      draft.nonzeros[next[addresses[i] / kBlock]++] = {
          addresses[i] % kBlock, side == Side::columns ? row : minors(list.columns()[i]),
          value_of(list, i)};
  }
  LargeVector<Nonzero> spare;
  for (std::int64_t block = 0; block < blocks.count(); ++block)
    sort_block({draft.nonzeros.data() + draft.starts[block], draft.nonzeros.data() + next[block]},
               spare);
  return draft;
}

Draft draft_guests(const EntryList& list, const std::vector<Run>& runs, Numbering& rows,
                   Numbering& columns) {
  Draft draft;
  std::size_t count = 0;
  for (const Run& run : runs) count += run.size();
  draft.nonzeros.reserve(count);
  for (const Run& run : runs) {
    const std::uint32_t row = rows(run.row);
    for (std::size_t i = run.begin; i < run.end; ++i)
      draft.nonzeros.push_back({row, columns(list.columns()[i]), value_of(list, i)});
  }
  return draft;
}

/// Once the majors are final.
void cut_into_panels(Draft& draft) {
  constexpr std::uint32_t kPanelRows = 1024;
  for (std::size_t i = 1; i < draft.nonzeros.size(); ++i)
    if (draft.nonzeros[i].major / kPanelRows != draft.nonzeros[i - 1].major / kPanelRows)
      draft.starts.push_back(i);
  draft.starts.push_back(draft.nonzeros.size());
}

/// One index of a draft's nonzeros.
struct Indices {
  Draft* draft;
  std::uint32_t Nonzero::*index;
};

enum class SlotOrder {
  first_use,  // Keeps the slots that a line touches in few cache lines.
  travel,     // Keeps what order the positions have, and lets messages be copied whole.
};

/// Turns one side's provisional numbers into slots, and returns their positions.
std::vector<std::int64_t> assign_slots(const Numbering& numbering, const arrays::Layout& layout,
                                       SlotOrder order, const std::vector<Indices>& users) {
  constexpr std::uint32_t kNone = UINT32_MAX;
  const std::vector<std::int64_t>& numbered = numbering.positions();
  std::vector<std::uint32_t> slots(numbered.size(), kNone);
  std::vector<std::int64_t> positions;
  if (layout.is_replicated()) {
    Locator locator(layout);
    std::ranges::transform(numbered, slots.begin(), [&](auto at) { return locator.place(at); });
  } else if (order == SlotOrder::travel) {
    std::vector<std::pair<std::uint64_t, std::uint32_t>> sorted;
    for (Locator locator(layout); std::int64_t position : numbered)
      sorted.emplace_back(locator.place(position), sorted.size());
    std::ranges::sort(sorted);
    for (const auto& [key, number] : sorted) {
      slots[number] = std::uint32_t(positions.size());
      positions.push_back(numbered[number]);
    }
  }
  for (const auto& [draft, index] : users)
    for (Nonzero& nonzero : draft->nonzeros) {
      std::uint32_t& slot = slots[nonzero.*index];
      if (slot == kNone) {
        slot = std::uint32_t(positions.size());
        positions.push_back(numbered[nonzero.*index]);
      }
      nonzero.*index = slot;
    }
  return positions;
}

}  // namespace

Shard build_shard(const Placement& placement, int tile, EntryList home_list, EntryList guests,
                  const std::vector<std::int64_t>& cut, SlotPositions& slots) {
  const std::size_t element_bytes = guests.element_bytes();
  const std::optional<Side> side = home_of(placement.policy);
  Numbering rows, columns;
  Draft home;
  if (!home_list.empty())
    home = side == Side::rows
               ? draft_home(std::move(home_list), *side, *placement.rows, tile, columns)
               : draft_home(std::move(home_list), *side, *placement.columns, tile, rows);

  Draft factors{
      factor_out_values(home.nonzeros, (side == Side::rows ? columns : rows).positions().size())};

  std::vector<Run> whole_runs, cut_runs;
  if (side) {
    cut_runs.assign(guests.runs().begin(), guests.runs().end());
  } else {
    for (const Run& run : in_local_order(guests, placement.columns->region()))
      (std::ranges::binary_search(cut, run.row) ? cut_runs : whole_runs).push_back(run);
  }
  Draft whole_rows = draft_guests(guests, whole_runs, rows, columns);
  Draft cut_rows = draft_guests(guests, cut_runs, rows, columns);
  guests = EntryList();

  std::vector<Indices> row_users{{&whole_rows, &Nonzero::major}, {&cut_rows, &Nonzero::major}};
  std::vector<Indices> column_users{{&whole_rows, &Nonzero::minor}, {&cut_rows, &Nonzero::minor}};
  (side == Side::rows ? column_users : row_users)
      .push_back({factors.nonzeros.empty() ? &home : &factors, &Nonzero::minor});
  const bool square = placement.rows->region() == placement.columns->region();
  const SlotOrder order =
      square || !factors.nonzeros.empty() ? SlotOrder::travel : SlotOrder::first_use;
  slots.rows = assign_slots(rows, *placement.rows, side ? order : SlotOrder::first_use, row_users);
  slots.columns = assign_slots(columns, *placement.columns, order, column_users);

  cut_into_panels(factors);
  cut_into_panels(whole_rows);
  cut_into_panels(cut_rows);
  const auto file = [&](Draft draft, Panels::Order lines) {
    return Panels(draft.nonzeros, draft.starts, element_bytes, lines);
  };
  return {file(std::move(home), Panels::Order::by_length),
          file(std::move(factors), Panels::Order::as_given),
          file(std::move(whole_rows), Panels::Order::as_given),
          file(std::move(cut_rows), Panels::Order::as_given)};
}

}  // namespace tessel::sparse
