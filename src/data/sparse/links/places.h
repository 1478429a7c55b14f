#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace tessel::sparse {

/// Some elements of a row in memory, by number, in the order in which they are packed.
class Places {
 public:
  struct Stretch {
    std::int64_t first, count;
  };

  Places() = default;
  /// Numbers that mostly follow one another are kept as stretches.
  explicit Places(std::vector<std::int64_t> numbers);

  std::int64_t count() const { return count_; }
  /// None, if the places are listed.
  std::span<const Stretch> stretches() const { return stretches_; }

  void pack(const char* row, char* packed, std::size_t bytes) const;
  void unpack(const char* packed, char* row, std::size_t bytes) const;

 private:
  std::int64_t count_ = 0;
  std::vector<Stretch> stretches_;
  std::vector<std::int64_t> listed_;
};

}  // namespace tessel::sparse
