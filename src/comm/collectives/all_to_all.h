// An exchange in which nobody knows beforehand who will send to it.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <functional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "comm/collectives/team.h"

namespace tessel::collectives {

using Bytes = std::vector<std::byte>;

/// Bytes for a rank, or from one.
struct Parcel {
  Rank rank;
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

struct ParcelView {
  Rank rank;
  std::span<const std::byte> bytes;
};

/// The same with fewer copies, for parcels to other ranks. `receive` sees them in no order of
/// senders, aligned to 8 if all sizes are. `release(i)` may say early that parcel i is not needed.
void all_to_all(Team& team, std::span<const ParcelView> parcels,
                const std::function<void(const ParcelView&)>& receive,
                const std::function<void(std::size_t)>& release = {});

}  // namespace tessel::collectives
