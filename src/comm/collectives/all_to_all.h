// An exchange in which nobody knows beforehand who will send to it.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "base/ids.h"
#include "comm/collectives/team.h"

namespace tessel::collectives {

using Bytes = std::vector<std::byte>;

/// Bytes for a rank, or from one.
struct Parcel {
  Rank rank = 0;
  Bytes bytes;

  template <class Value>
  static Parcel of(Rank rank, const std::vector<Value>& values) {
    const auto bytes = std::as_bytes(std::span(values));
    return {rank, Bytes(bytes.begin(), bytes.end())};
  }
  template <class Value>
  std::span<const Value> as() const {
    return {reinterpret_cast<const Value*>(bytes.data()), bytes.size() / sizeof(Value)};
  }
};

/// Delivers each parcel to its rank, which need not expect it, and returns those sent here, in the
/// order of their senders' ranks. Parcels from one sender keep their order, and empty ones arrive.
///
/// Short parcels travel together through a few intermediate workers, so a worker sends O(log P)
/// messages, and one more for each long parcel.
std::vector<Parcel> all_to_all(Team& team, std::vector<Parcel> parcels);

/// The same for records of one size, each to the rank that `rank_of` gives.
template <class Record>
std::vector<Record> deliver_each(Team& team, const std::vector<Record>& records, auto rank_of) {
  std::map<int, std::vector<Record>> by_rank;
  for (const Record& record : records) by_rank[rank_of(record)].push_back(record);
  std::vector<Parcel> parcels;
  for (const auto& [rank, theirs] : by_rank) parcels.push_back(Parcel::of(rank, theirs));
  std::vector<Record> received;
  for (const Parcel& parcel : all_to_all(team, std::move(parcels)))
    std::ranges::copy(parcel.as<Record>(), std::back_inserter(received));
  return received;
}

struct ParcelView {
  Rank rank = 0;
  std::span<const std::byte> bytes;
};

/// The same with fewer copies, for parcels to other ranks. `receive` sees them in no order of
/// senders, aligned to 8 if all sizes are. `release(i)` may say early that parcel i is not needed.
void all_to_all(Team& team, std::span<const ParcelView> parcels,
                const std::function<void(const ParcelView&)>& receive,
                const std::function<void(std::size_t)>& release = {});

}  // namespace tessel::collectives
