// A piece is the elements of a box in row-major order, and then that box.
#include "runtime/saved_tiles.h"

#include <algorithm>
#include <cstring>

#include "base/errors.h"

namespace tessel::runtime {
namespace {

/// A copy of a replicated array is saved only by the tile that owns it.
bool is_saved(const dense::Array& array, TileId tile) { return !array.layout().box(tile).empty(); }

constexpr std::size_t kRunBytes = 2 << 10;  // Stays in the nearest cache.

std::uint64_t bytes_of(const dense::Patch& patch, const dense::Box& box) {
  return box.size() * patch.element_bytes + sizeof box;
}

dense::Box box_of(const job::SavedImage::Piece& piece) {
  dense::Box box;
  TESSEL_CHECK(piece.bytes.size() >= sizeof box, "a saved tile has no box");
  std::memcpy(&box, piece.bytes.last(sizeof box).data(), sizeof box);
  return box;
}

void unpack_piece(const job::SavedImage::Piece& piece, const dense::Tile& tile,
                  const dense::Box& box) {
  TESSEL_CHECK(tile.box.contains(box) && piece.bytes.size() == bytes_of(tile.patch, box),
               "a saved tile has the wrong size");
  unpack(piece.bytes.data(), tile.patch, box);
}

/// In the order of their keys.
std::vector<job::SavedImage::Piece> pieces_from(const job::SavedImage& image,
                                                std::uint64_t first_key) {
  std::vector<job::SavedImage::Piece> pieces;
  for (const job::SavedImage::Piece& piece : image.pieces)
    if (piece.key >= first_key && piece.key < first_key + kKeysOfAnArray) pieces.push_back(piece);
  std::ranges::sort(pieces, {}, &job::SavedImage::Piece::key);
  return pieces;
}

}  // namespace

void add_tiles(job::Snapshot& snapshot, std::uint64_t first_key, dense::Array& array) {
  for (job::Snapshot::Image& image : snapshot.images) {
    if (!is_saved(array, image.tile) || array.element_bytes() == 0) continue;
    const dense::Patch& patch = array.tile(image.tile).patch;
    for (std::uint64_t key = first_key;
         const dense::Changes::Extent& extent : array.seal_changes(image.tile)) {
      const auto write = [&patch, &box = extent.box](const ByteSink& sink) {
        pack(patch, box, kRunBytes, sink);
        sink(std::as_bytes(std::span(&box, 1)));
      };
      image.pieces.push_back({key++, extent.version, bytes_of(patch, extent.box), write});
    }
  }
}

void restore_tiles(std::span<const job::SavedImage> images, std::uint64_t first_key,
                   dense::Array& array) {
  array.mark_partly_written();
  for (const job::SavedImage& image : images) {
    for (const job::SavedImage::Piece& piece : pieces_from(image, first_key)) {
      const auto box = box_of(piece);
      unpack_piece(piece, array.tile(image.tile), box);
      array.mark_box_written(image.tile, box);
    }
  }
}

}  // namespace tessel::runtime
