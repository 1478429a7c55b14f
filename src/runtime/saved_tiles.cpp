// A piece is the elements of a box in row-major order, and then that box.
#include "runtime/saved_tiles.h"

#include <algorithm>

#include "base/errors.h"

namespace tessel::runtime {
namespace {

/// A copy of a replicated array is saved only by the tile that owns it.
bool is_saved(const dense::Array& array, TileId tile) { return !array.layout().box(tile).empty(); }

constexpr std::size_t kRunBytes = 2 << 10;  // Stays in the nearest cache.

std::uint64_t bytes_of(const dense::Patch& patch, const dense::Box& box) {
  return box.size() * patch.element_bytes + sizeof box;
}

/// Only a piece that is smaller than its tile has to be read to find that out.
dense::Box box_of(const job::SavedImage::Piece& piece, const dense::Tile& tile) {
  if (piece.bytes == bytes_of(tile.patch, tile.box)) return tile.box;
  dense::Box box;
  TESSEL_CHECK(piece.bytes >= sizeof box, "a saved tile has no box");
  const ByteSource source = piece.open();
  std::byte skipped[kRunBytes];
  for (std::uint64_t at = sizeof box; at < piece.bytes; at += kRunBytes)
    source({skipped, std::min(kRunBytes, piece.bytes - at)});
  source(std::as_writable_bytes(std::span(&box, 1)));
  TESSEL_CHECK(tile.box.contains(box) && piece.bytes == bytes_of(tile.patch, box),
               "a saved tile has the wrong size");
  return box;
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
      const dense::Tile& tile = array.tile(image.tile);
      const dense::Box box = box_of(piece, tile);
      unpack(piece.open(), kRunBytes, tile.patch, box);
      array.mark_box_written(image.tile, box);
      array.seal_changes(
          image.tile);  // So it stays a piece of its own, which need not be rewritten.
    }
  }
}

}  // namespace tessel::runtime
