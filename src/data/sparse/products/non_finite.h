#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/types/type.h"
#include "data/sparse/products/product.h"

namespace tessel::sparse {

/// Gives a sum of products the NaNs of IEEE arithmetic, where its vector has a NaN or an infinity
/// and its matrix has a zero that is not stored. A result is NaN unless its entries meet all such
/// elements. How many they meet is a second product, which ignores the matrix's values.
class NonFinite {
 public:
  /// An element of the result is `lanes` numbers of this type. The vector has `factors` for each.
  NonFinite(const Product& product, bool transposed, const Type& number, int lanes, int factors);

  /// Starts on a new vector.
  void forget();
  /// Looks at a block of it. Different tiles may do so at once.
  void inspect(int tile, std::int64_t block, const char* column);
  /// Whether this worker has found any that would meet such a zero. Collective: the first call
  /// counts the entries that meet each element of the vector, by a transposed product.
  bool has_found_any(const ForEachTile& for_each_tile);

  /// Finds which results must be NaN, and returns whether the vector has any cause. Collective.
  bool prepare(collectives::Team& team, const ForEachTile& for_each_tile);
  void skip() { lanes_.clear(); }
  bool spreads() const { return !lanes_.empty(); }
  /// Changes a block of the result, as the last `prepare` or `skip` says.
  void spread(int tile, std::int64_t block, char* column) const;

 private:
  struct Tile {
    std::map<std::int64_t, std::vector<char>> flags;  // By block, for each number.
  };
  struct Lane {
    std::int64_t count = 0;
    std::unique_ptr<Product> met;
  };

  template <class Real>
  void inspect(Tile& own, std::int64_t block, std::span<const Real> reals) const;
  std::unique_ptr<Product> count_met(int lane, const ForEachTile& for_each_tile) const;

  void find_full(const ForEachTile& for_each_tile);

  const Product& product_;
  bool transposed_;
  int lane_count_;
  int parts_, fed_parts_;  // The reals of one lane of the result, and of the vector.
  std::size_t real_bytes_;
  std::vector<Tile> tiles_;
  std::vector<Lane> lanes_;
  /// The tile, block and place of each element that meets no such zero.
  std::optional<std::set<std::array<std::int64_t, 3>>> full_;
};

}  // namespace tessel::sparse
