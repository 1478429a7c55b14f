#pragma once

#include <cstddef>
#include <cstring>
#include <span>
#include <vector>

#include "comm/collectives/field.h"
#include "comm/collectives/routes.h"
#include "comm/collectives/tree.h"

namespace tessel::collectives {

/// States start at multiples of this in every buffer.
constexpr std::size_t padded(std::size_t bytes) { return (bytes + 15) / 16 * 16; }

/// Runs `fold` on some parts of one field. `input(i)` and `target(r)` point at the first of them.
void fold_parts(const TreeFold& fold, const Field& field, std::size_t parts, auto input,
                auto target) {
  if (parts == 0) return;
  fold.run(
      input, target,
      [&](std::byte* to, const std::byte* from) {
        std::memcpy(to, from, parts * field.part_bytes);
      },
      [&](std::byte* left, const std::byte* right) { field.combine(left, right, parts); });
}

/// How a round's fields lie side by side for one node of the tree. A forest is packed node by node.
class Packing {
 public:
  void clear() {
    fields_.clear();
    offsets_.clear();
    bytes_ = 0;
  }
  void add(const Field& field) {
    fields_.push_back(&field);
    offsets_.push_back(bytes_);
    bytes_ += padded(field.bytes());
  }

  std::size_t count() const { return fields_.size(); }
  const Field& field(std::size_t i) const { return *fields_[i]; }
  std::size_t offset(std::size_t i) const { return offsets_[i]; }
  /// Of one node.
  std::size_t bytes() const { return bytes_; }

  /// Runs `fold` on the states of this worker's tiles.
  void fold_tiles(const TreeFold& fold, std::byte* registers) const;
  /// Runs `merge` on packed forests.
  void merge(const Merge& merge, const std::byte* const* forests, std::byte* registers) const;
  /// The same for some parts of one field.
  void merge(const Merge& merge, const std::byte* const* forests, std::byte* registers,
             std::size_t field, Share parts) const;

  /// Copies a packed node to the fields' results.
  void unpack_results(const std::byte* node) const;

 private:
  std::vector<const Field*> fields_;
  std::vector<std::size_t> offsets_;
  std::size_t bytes_ = 0;
};

}  // namespace tessel::collectives
