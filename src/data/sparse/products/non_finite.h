#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <vector>

namespace tessel::sparse {

class Product;

/// Calls `work(i)` for each 0 <= i < count, perhaps on several threads.
using ForEachTile = std::function<void(int count, const std::function<void(int)>& work)>;

/// Gives a product the NaNs of IEEE arithmetic, where its vector has a NaN or an infinity and its
/// matrix has a zero that is not stored. A result is NaN unless its entries meet all such elements.
/// How many they meet is a second product, by the pattern of the matrix.
class NonFinite {
 public:
  explicit NonFinite(int tiles) : flags_(tiles) {}

  /// Notes which elements of a block of the vector are not finite. Tiles may be noted at once.
  void note(int tile, std::int64_t block, const char* column, std::size_t count,
            std::size_t element_bytes);
  /// How many have been noted since `forget`, and whether one of those was an infinity.
  std::int64_t count() const;
  bool has_infinity() const;
  void forget();

  /// `pattern` multiplies by ones at the matrix's entries. `total` is the count of all workers.
  /// Collective.
  void count_met(std::shared_ptr<Product> pattern, std::int64_t total,
                 const ForEachTile& for_each_tile);
  /// Changes a block of the result, if `count_met` has come since the vector was last multiplied.
  void spread(int tile, std::int64_t block, char* column, std::size_t count,
              std::size_t element_bytes) const;
  void stop_spreading() { pattern_.reset(); }

 private:
  struct Flags {
    std::map<std::int64_t, std::vector<double>> by_block;  // Ones and zeros.
    std::int64_t count = 0;
    bool has_infinity = false;
  };
  std::vector<Flags> flags_;  // By tile.
  std::shared_ptr<Product> pattern_;
  std::int64_t total_ = 0;
};

}  // namespace tessel::sparse
