#include "data/sparse/key_ranges.h"

#include <algorithm>

#include "comm/collectives/routes.h"
#include "comm/collectives/setup.h"
#include "comm/scatter/one_off.h"
#include "data/sparse/redistribute.h"

namespace tessel::sparse {
namespace {

using collectives::Parcel;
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
  std::vector<Parcel> requests{Parcel::of(Rank(group_at(team, own_group(team)).begin), values)};
  scatter::fetch_once(team, requests, [&](std::span<Parcel> received) {
    std::vector<Value> all;
    for (const Parcel& parcel : received)
      all.insert(all.end(), parcel.as<Value>().begin(), parcel.as<Value>().end());
    const std::vector<Value> made = make(std::move(all));
    for (Parcel& parcel : received) parcel = Parcel::of(parcel.rank, made);
  });
  const auto answer = requests[0].as<Value>();
  return {answer.begin(), answer.end()};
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

std::vector<KeyRange> find_holders(Team& team, std::span<const EntryList> tiles,
                                   const KeyRange& wanted) {
  KeyRange own{.rank = team.rank()};
  for (const EntryList& list : tiles)
    if (!list.empty()) own = {std::min(own.front, list.front()), list.back(), own.rank};
  const std::vector held(own.meets(own), own);
  if (group_count(team) == 1) return collectives::concatenate(team, held);

  const std::vector<KeyRange> members = pool_in_group(team, held, std::identity());
  std::vector<KeyRange> groups(group_count(team));
  groups[own_group(team)] = own;
  collectives::combine_each(team, std::span(groups), [](const KeyRange& a, const KeyRange& b) {
    return KeyRange{std::min(a.front, b.front), std::max(a.back, b.back)};
  });
  std::vector<Parcel> requests;
  for (int number = 0; number < group_count(team); ++number)
    if (const Group group = group_at(team, number); groups[number].meets(wanted))
      requests.push_back({Rank(group.begin + team.rank() % group.size())});
  scatter::fetch_once(team, requests, [&](std::span<Parcel> received) {
    for (Parcel& parcel : received) parcel = Parcel::of(parcel.rank, members);
  });
  std::vector<KeyRange> holders;
  for (const Parcel& answer : requests)
    holders.insert(holders.end(), answer.as<KeyRange>().begin(), answer.as<KeyRange>().end());
  return holders;
}

}  // namespace tessel::sparse
