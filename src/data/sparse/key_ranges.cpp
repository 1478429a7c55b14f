#include "data/sparse/key_ranges.h"

#include <algorithm>

#include "comm/collectives/routes.h"
#include "comm/collectives/setup.h"
#include "comm/scatter/one_off.h"
#include "data/sparse/redistribute.h"

namespace tessel::sparse {
namespace {

using collectives::Team;
using Group = collectives::Share;

int group_count(const Team& team) { return dense::divide_up(team.size(), 256); }
Group group_at(const Team& team, int number) {
  return collectives::share_of({0, group_count(team)}, number, team.size());
}
int own_group(const Team& team) {
  return collectives::holder_of({0, group_count(team)}, team.rank(), team.size());
}

/// Every member of a group gets what its first makes of all their `values`.
template <class Value>
std::vector<Value> pool_in_group(Team& team, const std::vector<Value>& values, auto make) {
  return scatter::pool(team, Rank(group_at(team, own_group(team)).begin), values, make);
}

/// This worker's part of a sample that is large enough to cut all `count` keys into `parts`.
std::vector<Key> sample_of(const Team& team, const EntryList& list, std::int64_t count, int parts) {
  constexpr std::int64_t kSamplesPerPart = 64;
  const std::size_t stride = count / (kSamplesPerPart * parts) + 1;
  std::vector<Key> sample;
  std::size_t next = team.rank() * std::size_t{2654435761} % stride;
  for (const EntryList::Run& run : list.runs())
    for (; next < run.end; next += stride) sample.push_back({run.row, list.columns()[next]});
  return sample;
}

/// The first keys of the second and later parts.
std::vector<Key> splitters_of(std::vector<Key> sample, std::size_t parts) {
  std::ranges::sort(sample);
  std::vector<Key> splitters(parts - 1);
  for (std::size_t i = 0; i < splitters.size() && !sample.empty(); ++i)
    splitters[i] = sample[(i + 1) * sample.size() / parts];
  return splitters;
}

Bins parts_of(const EntryList& list, const std::vector<Key>& splitters) {
  Bins parts;
  parts.reserve(list.size());
  list.for_each([&](Key key, const std::byte*) {
    parts.push_back(std::ranges::upper_bound(splitters, key) - splitters.begin());
  });
  return parts;
}

EntryList send(Team& team, EntryList list, Bins parts, auto rank_for) {
  for (std::uint32_t& part : parts) part = team.ownership().tiles_of(Rank(rank_for(part))).begin;
  return std::move(redistribute(team, std::move(list), std::move(parts)).front());
}

}  // namespace

EntryList split_by_key(Team& team, EntryList list, std::int64_t count) {
  if (team.size() == 1) return list;
  const int parts = group_count(team) == 1 ? team.size() : group_count(team);
  std::vector<Key> splitters =
      splitters_of(collectives::gather(team, sample_of(team, list, count, parts)), parts);
  collectives::broadcast_in_place(team, Rank(0), std::as_writable_bytes(std::span(splitters)));
  Bins bins = parts_of(list, splitters);
  if (group_count(team) == 1) return send(team, std::move(list), std::move(bins), std::identity());

  // A group's entries are dealt evenly to its members, in their holders' order.
  std::vector<std::int64_t> totals(parts);
  for (const std::uint32_t part : bins) ++totals[part];
  std::vector<std::int64_t> next = collectives::exclusive_sums(team, totals);
  collectives::combine_each(team, std::span(totals), std::plus());
  list = send(team, std::move(list), std::move(bins), [&](int part) {
    const Group group = group_at(team, part);
    return group.begin + next[part]++ * group.size() / totals[part];
  });

  const Group group = group_at(team, own_group(team));
  const auto sample = sample_of(team, list, totals[own_group(team)], group.size());
  bins = parts_of(list, pool_in_group(team, sample, [&](std::vector<Key> all) {
                    return splitters_of(std::move(all), group.size());
                  }));
  return send(team, std::move(list), std::move(bins), [&](int part) { return group.begin + part; });
}

std::vector<Holders> find_holders(Team& team, std::span<const EntryList> tiles) {
  KeyRange own{.rank = team.rank()};
  for (const EntryList& list : tiles)
    if (!list.empty()) own = {std::min(own.front, list.front()), list.back(), own.rank};
  const Holders held(own.empty() ? 0 : 1, own);
  if (group_count(team) == 1) return {collectives::concatenate(team, held)};

  Holders groups(group_count(team));
  groups[own_group(team)] = own;
  collectives::combine_each(team, std::span(groups), [](const KeyRange& a, const KeyRange& b) {
    return KeyRange{std::min(a.front, b.front), std::max(a.back, b.back)};
  });
  // Each member of a group is asked by one member of each other group, or by two.
  const std::size_t place = team.rank() - group_at(team, own_group(team)).begin;
  for (int number = 0; KeyRange & range : groups) {
    const Group group = group_at(team, number++);
    range.rank = group.begin + place % group.size();
  }
  std::erase_if(groups, std::mem_fn(&KeyRange::empty));
  return {groups, pool_in_group(team, held, std::identity())};
}

}  // namespace tessel::sparse
