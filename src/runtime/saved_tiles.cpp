// A piece is the elements of a box in row-major order, and then a label: the box, or for distances,
// which cover their tile, a Distances::Label.
#include "runtime/saved_tiles.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/errors.h"

namespace tessel::runtime {
namespace {

using Word = std::uint64_t;

/// A copy of a replicated array is saved only by the tile that owns it.
bool is_saved(const dense::Array& array, TileId tile) { return !array.layout().box(tile).empty(); }

template <class Label>
job::Snapshot::Piece piece_of(std::uint64_t key, std::uint64_t version, const dense::Patch& patch,
                              const dense::Box& box, const Label& label) {
  return {key, version, box.size() * patch.element_bytes + sizeof label, [&](const ByteSink& sink) {
            constexpr std::size_t kRunBytes = 2 << 10;  // Stays in the nearest cache.
            pack(patch, box, kRunBytes, sink);
            sink(std::as_bytes(std::span(&label, 1)));
          }};
}

template <class Label>
Label label_of(const job::SavedImage::Piece& piece) {
  Label label;
  TESSEL_CHECK(piece.bytes.size() >= sizeof label, "a saved tile has no label");
  std::memcpy(&label, piece.bytes.last(sizeof label).data(), sizeof label);
  return label;
}

template <class Label>
void unpack_piece(const job::SavedImage::Piece& piece, const dense::Tile& tile,
                  const dense::Box& box) {
  TESSEL_CHECK(tile.box.contains(box) &&
                   piece.bytes.size() == box.size() * tile.patch.element_bytes + sizeof(Label),
               "a saved tile has the wrong size");
  unpack(piece.bytes.data(), tile.patch, box);
}

/// In the order of their keys.
std::vector<job::SavedImage::Piece> pieces_from(const job::SavedImage& image, Word first_key) {
  std::vector<job::SavedImage::Piece> pieces;
  for (const job::SavedImage::Piece& piece : image.pieces)
    if (piece.key >= first_key && piece.key < first_key + kKeysOfAnArray) pieces.push_back(piece);
  std::ranges::sort(pieces, {}, &job::SavedImage::Piece::key);
  return pieces;
}

/// Calls `visit(words of one, words of other, count)` for each row of two tiles with one box.
template <class Visit>
void for_each_row_of_both(const dense::Tile& one, const dense::Tile& other, Visit visit) {
  const std::int64_t words = one.box.extent(one.box.rank - 1) * one.patch.element_bytes / 8;
  for_each_row(one.box, [&](const dense::Point& row) {
    visit(reinterpret_cast<Word*>(one.patch.at(row)), reinterpret_cast<Word*>(other.patch.at(row)),
          words);
  });
}

/// The usual difference between the exponents of two tiles' elements, in its place in a double.
Word bias_between(const dense::Tile& values, const dense::Tile& guess) {
  constexpr int kSamples = 15, kMantissaBits = 52;
  std::int64_t differences[kSamples];
  for (int i = 0; i < kSamples; ++i) {
    const dense::Point at = values.box.position_at(values.box.size() * (2 * i + 1) / kSamples / 2);
    const Word difference = *reinterpret_cast<const Word*>(values.patch.at(at)) -
                            *reinterpret_cast<const Word*>(guess.patch.at(at));
    differences[i] = std::int64_t(difference + (Word{1} << kMantissaBits) / 2) >> kMantissaBits;
  }
  std::ranges::sort(differences);
  return Word(differences[kSamples / 2]) << kMantissaBits;
}

// 0, -1, 1, -2 ... become 0, 1, 2, 3 ..., so that a small distance has few bits whatever its sign.
Word zigzag(Word word) { return word << 1 ^ -(word >> 63); }
Word unzigzag(Word word) { return word >> 1 ^ -(word & 1); }

}  // namespace

void add_tiles(job::Snapshot& snapshot, std::uint64_t first_key, dense::Array& array) {
  for (job::Snapshot::Image& image : snapshot.images) {
    if (!is_saved(array, image.tile) || array.element_bytes() == 0) continue;
    const dense::Patch& patch = array.tile(image.tile).patch;
    for (Word key = first_key; const auto& [box, version] : array.seal_changes(image.tile))
      image.pieces.push_back(piece_of(key++, version, patch, box, box));
  }
}

void restore_tiles(std::span<const job::SavedImage> images, std::uint64_t first_key,
                   dense::Array& array) {
  array.mark_partly_written();
  for (const job::SavedImage& image : images) {
    for (const job::SavedImage::Piece& piece : pieces_from(image, first_key)) {
      const auto box = label_of<dense::Box>(piece);
      unpack_piece<dense::Box>(piece, array.tile(image.tile), box);
      array.mark_box_written(image.tile, box);
    }
  }
}

Distances::Distances(const dense::Array& array, dense::Array& guess) : distances_(guess) {
  // What checkpoint/packing.h takes for a double, less what it adds to a typical distance.
  constexpr double kBreakEvenBits = 57 - 3;
  guess.mark_written();
  for (const dense::Tile& tile : array.tiles()) {
    Label& label = labels_.emplace_back();
    if (!is_saved(array, tile.number)) continue;
    const Word bias = label.bias = bias_between(tile, guess.tile(tile.number));
    for_each_row_of_both(tile, guess.tile(tile.number), [&](Word* values, Word* other, auto count) {
      Word sum = 0;
      for (std::int64_t i = 0; i < count; ++i) {
        sum += values[i];
        other[i] = zigzag(values[i] - other[i] - bias);
      }
      label.checksum = 3 * label.checksum + sum;
      if (values[count / 2] != 0)  // Zeros take no room either way.
        bytes_spared_ += count * (kBreakEvenBits - std::bit_width(other[count / 2])) / 8;
    });
  }
}

void Distances::add_to(job::Snapshot& snapshot, std::uint64_t first_key) const {
  for (const Label* label = labels_.data(); job::Snapshot::Image & image : snapshot.images) {
    const dense::Tile& tile = distances_.tile(image.tile);
    if (is_saved(distances_, image.tile))
      image.pieces.push_back(
          piece_of(first_key, distances_.version(), tile.patch, tile.box, *label));
    ++label;
  }
}

void Distances::restore(std::span<const job::SavedImage> images, std::uint64_t first_key,
                        const dense::Array& guess, dense::Array& array) {
  array.mark_written();
  for (const job::SavedImage& image : images) {
    for (const job::SavedImage::Piece& piece : pieces_from(image, first_key)) {
      const dense::Tile& tile = array.tile(image.tile);
      const auto label = label_of<Label>(piece);
      unpack_piece<Label>(piece, tile, tile.box);
      Word checksum = 0;
      for_each_row_of_both(tile, guess.tile(image.tile),
                           [&](Word* values, Word* other, auto count) {
                             checksum *= 3;
                             for (std::int64_t i = 0; i < count; ++i)
                               checksum += values[i] = other[i] + label.bias + unzigzag(values[i]);
                           });
      TESSEL_CHECK(checksum == label.checksum, "a guess has other bits than when it was saved");
    }
  }
}

}  // namespace tessel::runtime
