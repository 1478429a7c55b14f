#include "data/reductions/exact.h"

#include <algorithm>
#include <cstdint>

#include "base/copying.h"

namespace tessel::reductions {
namespace {

std::uint16_t offset_in(const Piece& piece, std::int32_t i) {
  return piece.is_dense() ? piece.label.first + i : piece.offsets[i];
}

/// Whether the piece has only keys from 0 up to `keys`.
bool lies_below(const Piece& piece, std::int32_t keys) {
  if (piece.is_dense()) return piece.label.first + piece.label.count <= keys;
  return keys == Bins::kKeys || std::all_of(piece.offsets, piece.offsets + piece.label.count,
                                            [&](std::uint16_t offset) { return offset < keys; });
}

/// Numbers the keys as they are met. A key's first element becomes its state, and later ones are
/// set aside until the end of their piece.
Piece merge_by_lists(const Operation& operation, std::span<const Piece> pieces, Arena& arena) {
  std::size_t listed = 0, longest = 0;
  for (const Piece& piece : pieces) {
    listed += piece.label.count;
    longest = std::max<std::size_t>(longest, piece.label.count);
  }
  const std::size_t most = std::min<std::size_t>(listed, Bins::kKeys);
  auto* const offsets = arena.make<std::uint16_t>(most + 1);
  char* const states = arena.make<char>(most * operation.state_bytes());
  Buffer later(longest * operation.state_bytes(), Contents::anything);
  std::uint16_t numbers[Bins::kKeys] = {};  // From 1.
  std::uint16_t places[Bins::kKeys];        // Of the later elements' states.
  unsigned used = 0;
  with_size(operation.state_bytes(), [&](auto bytes) {
    for (const Piece& piece : pieces) {
      unsigned repeats = 0;
      for (std::int32_t i = 0; i < piece.label.count; ++i) {
        const std::uint16_t offset = offsets[used] = offset_in(piece, i);
        const unsigned known = numbers[offset], is_new = known == 0;
        char* const homes[] = {later.data() + repeats * bytes, states + used * bytes};
        std::memcpy(homes[is_new], piece.elements + i * bytes, bytes);
        places[repeats] = known - 1;
        used += is_new;
        repeats += 1 - is_new;
        numbers[offset] = known | (used & -is_new);
      }
      operation.reducer->combine_at(operation.context, states, places, later.data(), repeats);
    }
  });
  Piece all{pieces.front().label, offsets, states};
  all.label.first = -1;
  all.label.count = used;
  return all;
}

}  // namespace

void combine_exact(const Operation& operation, std::span<const Piece> pieces, char* states) {
  for (const auto& [label, offsets, elements] : pieces) {
    if (label.first >= 0)
      operation.combine(states + label.first * operation.state_bytes(), elements, label.count);
    else
      operation.reducer->combine_at(operation.context, states, offsets, elements, label.count);
  }
}

Piece merge_exact(const Operation& operation, std::span<const Piece> pieces, Arena& arena) {
  if (pieces.size() == 1) return pieces.front();
  const auto widest = std::ranges::max_element(pieces, {}, [](const Piece& piece) {
    return piece.label.first == 0 ? piece.label.count : 0;
  });
  const std::int32_t keys = widest->label.first == 0 ? widest->label.count : 0;
  if (!std::ranges::all_of(pieces, [&](const Piece& piece) { return lies_below(piece, keys); }))
    return merge_by_lists(operation, pieces, arena);

  char* const states = arena.make<char>(keys * operation.state_bytes());
  std::copy_n(widest->elements, keys * operation.state_bytes(), states);
  combine_exact(operation, {pieces.begin(), widest}, states);
  combine_exact(operation, {widest + 1, pieces.end()}, states);
  Piece all{pieces.front().label, nullptr, states};
  all.label.first = 0;
  all.label.count = keys;
  return all;
}

}  // namespace tessel::reductions
