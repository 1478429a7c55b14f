#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "comm/collectives/tiles.h"

namespace tessel::scatter {

/// The elements that one node of the fixed tree has for some roots of one block. It owns nothing.
///
/// A root that a piece lacks is left out when pieces combine, not taken as the identity. So as long
/// as a tile's pieces depend on that tile alone, placement cannot change a bit.
struct Piece {
  /// A block is this many consecutive roots of one tile: few enough to combine in the cache.
  static constexpr std::int64_t kRoots = 1 << 13;

  struct Label {
    std::int32_t reduction = 0;  // Among those that travel together.
    TileId owner;
    std::int32_t block = 0;
    TileId source;            // Any tile of the node.
    std::int32_t first = -1;  // The first of consecutive offsets, or -1 if they are listed.
    std::int32_t count = 0;
  };

  Label label;
  const std::uint16_t* offsets = nullptr;  // In any order. Distinct, if the elements combine.
  const char* elements = nullptr;

  bool is_dense() const { return label.first >= 0; }
};

/// Memory for pieces, all given back at once.
class Arena {
 public:
  template <class Value>
  Value* make(std::size_t count) {
    return reinterpret_cast<Value*>(take(count * sizeof(Value)));
  }

 private:
  char* take(std::size_t bytes);

  std::vector<Buffer> blocks_;
  char* next_ = nullptr;
  std::size_t left_ = 0;
};

/// Pieces in a message, for collectives::forward. Each is its label, its elements and its offsets,
/// each padded to whole words.
struct PieceFormat {
  Rank rank_of(const Piece& piece) const { return ownership.owner_of(piece.label.owner); }
  std::size_t bytes_of(const Piece& piece) const;
  void write(const Piece& piece, std::byte* to) const;
  /// Appends pieces that point into `message`. Throws a WorldError if they do not fit it.
  void read(std::span<const std::byte> message, std::vector<Piece>& pieces) const;

  collectives::Ownership ownership;
  std::vector<std::size_t> element_bytes;  // By reduction.
};

}  // namespace tessel::scatter
