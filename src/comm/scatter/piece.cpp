#include "comm/scatter/piece.h"

#include <algorithm>
#include <cstring>

#include "comm/transport/message_reader.h"

namespace tessel::scatter {
namespace {

constexpr std::size_t kBlockBytes = 256 << 10;

std::size_t in_words(std::size_t bytes) { return (bytes + 7) / 8 * 8; }

struct Sizes {
  Sizes(const Piece& piece, std::span<const std::size_t> element_bytes)
      : elements(piece.label.count * element_bytes[piece.label.reduction]),
        offsets(piece.is_dense() ? 0 : piece.label.count * sizeof(std::uint16_t)) {}

  std::size_t offsets_at() const { return sizeof(Piece::Label) + in_words(elements); }
  std::size_t total() const { return offsets_at() + in_words(offsets); }

  std::size_t elements, offsets;
};

}  // namespace

char* Arena::take(std::size_t bytes) {
  constexpr auto kAnything = Contents::anything;
  bytes = in_words(bytes);
  if (bytes > kBlockBytes / 4) return blocks_.emplace_back(bytes, kAnything).data();
  if (bytes > left_ || !next_) {
    next_ = blocks_.emplace_back(kBlockBytes, kAnything).data();
    left_ = kBlockBytes;
  }
  left_ -= bytes;
  return std::exchange(next_, next_ + bytes);
}

std::size_t PieceFormat::bytes_of(const Piece& piece) const {
  return Sizes(piece, element_bytes).total();
}

void PieceFormat::write(const Piece& piece, std::byte* to) const {
  const Sizes sizes(piece, element_bytes);
  std::memcpy(to, &piece.label, sizeof piece.label);
  std::memcpy(to + sizeof piece.label, piece.elements, sizes.elements);
  if (!piece.is_dense()) std::memcpy(to + sizes.offsets_at(), piece.offsets, sizes.offsets);
}

void PieceFormat::read(std::span<const std::byte> message, std::vector<Piece>& pieces) const {
  for (transport::MessageReader reader(message, "a piece of a reduction"); !reader.is_done();) {
    Piece piece{reader.take<Piece::Label>()};
    const std::size_t reduction = piece.label.reduction, count = piece.label.count;
    reader.expect(reduction < element_bytes.size() && piece.label.count >= 0 &&
                  piece.label.owner >= 0 && piece.label.owner < ownership.tiles());
    const auto elements = reader.take_padded(count, element_bytes[reduction]);
    const auto offsets = reader.take_padded(piece.is_dense() ? 0 : count, sizeof(std::uint16_t));
    piece.elements = reinterpret_cast<const char*>(elements.data());
    piece.offsets = reinterpret_cast<const std::uint16_t*>(offsets.data());
    pieces.push_back(piece);
  }
}

}  // namespace tessel::scatter
