#include "data/reductions/piece.h"

#include <algorithm>
#include <cstring>

#include "comm/transport/message_reader.h"

namespace tessel::reductions {
namespace {

constexpr std::size_t kBlockBytes = 256 << 10;

std::size_t in_words(std::size_t bytes) { return (bytes + 7) / 8 * 8; }

/// A piece is encoded as its label, its states and its offsets, each padded to whole words.
struct Sizes {
  Sizes(const Piece& piece, std::span<const std::size_t> state_bytes)
      : states(piece.label.count * state_bytes[piece.label.reduction]),
        offsets(piece.is_dense() ? 0 : piece.label.count * sizeof(std::uint16_t)) {}

  std::size_t offsets_at() const { return sizeof(Piece::Label) + in_words(states); }
  std::size_t total() const { return offsets_at() + in_words(offsets); }

  std::size_t states, offsets;
};

}  // namespace

char* Arena::take(std::size_t bytes) {
  constexpr auto kAnything = Buffer::Start::anything;
  bytes = in_words(bytes);
  if (bytes > kBlockBytes / 4) return blocks_.emplace_back(bytes, kAnything).data();
  if (bytes > left_ || !next_) {
    next_ = blocks_.emplace_back(kBlockBytes, kAnything).data();
    left_ = kBlockBytes;
  }
  left_ -= bytes;
  return std::exchange(next_, next_ + bytes);
}

std::size_t encoded_size(std::span<const Piece> pieces, std::span<const std::size_t> state_bytes) {
  std::size_t bytes = 0;
  for (const Piece& piece : pieces) bytes += Sizes(piece, state_bytes).total();
  return bytes;
}

void encode(std::span<const Piece> pieces, std::span<const std::size_t> state_bytes,
            std::byte* to) {
  for (const Piece& piece : pieces) {
    const Sizes sizes(piece, state_bytes);
    std::memcpy(to, &piece.label, sizeof piece.label);
    std::memcpy(to + sizeof piece.label, piece.states, sizes.states);
    if (!piece.is_dense()) std::memcpy(to + sizes.offsets_at(), piece.offsets, sizes.offsets);
    to += sizes.total();
  }
}

void decode(std::span<const std::byte> message, std::span<const std::size_t> state_bytes,
            std::vector<Piece>& pieces) {
  for (transport::MessageReader reader(message, "a piece of a keyed reduction");
       !reader.is_done();) {
    Piece piece{reader.take<Piece::Label>()};
    const std::size_t reduction = piece.label.reduction, count = piece.label.count;
    reader.expect(reduction < state_bytes.size() && piece.label.count >= 0);
    const auto states = reader.take_padded(count, state_bytes[reduction]);
    const auto offsets = reader.take_padded(piece.is_dense() ? 0 : count, sizeof(std::uint16_t));
    piece.states = reinterpret_cast<const char*>(states.data());
    piece.offsets = reinterpret_cast<const std::uint16_t*>(offsets.data());
    pieces.push_back(piece);
  }
}

}  // namespace tessel::reductions
