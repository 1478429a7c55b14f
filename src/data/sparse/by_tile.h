#pragma once

#include <array>
#include <unordered_map>

#include "base/ids.h"

namespace tessel::sparse {

/// A value for each tile that has been asked about. Set-up asks once for each nonzero, and mostly
/// about a few tiles, so recent ones are found as fast as in an array with a place for every tile.
template <class Value>
class ByTile {
 public:
  ByTile() = default;
  ByTile(const ByTile&) = delete;

  Value& operator[](TileId tile) {
    auto*& entry = recent_[unsigned(tile) % recent_.size()];
    if (!entry || entry->first != tile) [[unlikely]]
      entry = &*all_.try_emplace(tile).first;
    return entry->second;
  }
  /// In no useful order.
  std::unordered_map<int, Value>& all() { return all_; }

 private:
  std::unordered_map<int, Value> all_;
  std::array<std::pair<const int, Value>*, 256> recent_{};
};

}  // namespace tessel::sparse
