#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/ids.h"

namespace tessel::reductions {

/// The states that one node of the fixed tree has for some keys of one bin. It owns nothing.
///
/// A key that a piece lacks is left out when pieces combine, not taken as the identity. Which keys
/// a tile's pieces have depends on that tile alone, so placement cannot change a bit.
struct Piece {
  struct Label {
    std::int64_t bin = 0;
    std::int32_t reduction = 0;  // Among those delivered together.
    TileId source = 0;           // Any tile of the node.
    std::int32_t first = -1;     // The first of consecutive offsets, or -1 if they are listed.
    std::int32_t count = 0;
  };

  Label label;
  const std::uint16_t* offsets = nullptr;  // In any order. Distinct, unless the states are records.
  const char* states = nullptr;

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

/// Pieces as the bytes of a message. `state_bytes` has an entry for each reduction.
std::size_t encoded_size(std::span<const Piece> pieces, std::span<const std::size_t> state_bytes);
void encode(std::span<const Piece> pieces, std::span<const std::size_t> state_bytes, std::byte* to);
/// Appends pieces that point into `message`. Throws a WorldError if they do not fit it.
void decode(std::span<const std::byte> message, std::span<const std::size_t> state_bytes,
            std::vector<Piece>& pieces);

}  // namespace tessel::reductions
