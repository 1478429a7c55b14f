// Where the elements of a link's messages lie, and where they belong in a local vector.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

namespace tessel::sparse {

/// An element's place in the message for one of a leg's peers.
struct Place {
  std::uint32_t leg = 0, peer = 0;
  std::size_t at = 0;
};

/// `count` elements that lie from a place on. Their indices in a local vector are `first`,
/// `first` + 1, ... or, if they are `listed`, are in a list from `first` on.
struct Stretch {
  Place place;
  std::uint32_t count = 0, first = 0;
  bool listed = false;
  /// In a Junction: which of its sums these are added to, and whether they come from the next sum
  /// rather than from a message.
  std::uint8_t sum = 0;
  bool folds = false;
};

/// Adds stretches for the elements from `place` on, whose local indices are `indices`. A long row
/// of consecutive indices needs no list, and is copied whole.
template <class Index>
void add_stretches(Place place, std::span<const Index> indices, std::vector<Stretch>& stretches,
                   std::vector<Index>& list) {
  constexpr std::size_t kLongRow = 64;
  const auto add = [&](std::size_t begin, std::size_t end, bool listed) {
    if (begin == end) return;
    stretches.push_back({{place.leg, place.peer, place.at + begin},
                         std::uint32_t(end - begin),
                         listed ? std::uint32_t(list.size()) : indices[begin],
                         listed});
    if (listed) list.insert(list.end(), indices.begin() + begin, indices.begin() + end);
  };
  std::size_t done = 0;
  for (std::size_t i = 1, begin = 0; i <= indices.size(); ++i) {
    const bool continues = i < indices.size() && indices[i] == indices[i - 1] + 1;
    if (i - begin >= std::min(kLongRow, indices.size()) && !continues) {
      add(done, begin, true);
      add(begin, done = i, false);
    }
    begin = continues ? begin : i;
  }
  add(done, indices.size(), true);
}

}  // namespace tessel::sparse
