// A piece is the elements of a box in row-major order, and then a label: the box, or for distances,
// which cover their tile, a DistanceLabel.
#include "runtime/saved_tiles.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <numbers>
#include <utility>

#include "base/errors.h"
#include "base/zigzag.h"

namespace tessel::runtime {
namespace {

using Word = std::uint64_t;

/// A copy of a replicated array is saved only by the tile that owns it.
bool is_saved(const dense::Array& array, TileId tile) { return !array.layout().box(tile).empty(); }

constexpr std::size_t kRunBytes = 2 << 10;  // Stays in the nearest cache.

struct DistanceLabel {
  /// Taken off every distance. It absorbs a factor that is a power of two, as solvers scale by.
  Word bias = 0;
  Word checksum = 0;  // Of the array's own values.
};

template <class Label>
std::uint64_t bytes_of(const dense::Patch& patch, const dense::Box& box) {
  return box.size() * patch.element_bytes + sizeof(Label);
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
  TESSEL_CHECK(tile.box.contains(box) && piece.bytes.size() == bytes_of<Label>(tile.patch, box),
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

/// What a sample of a tile says of its guess.
struct Fit {
  Word bias = 0;  // The usual difference between their exponents, in its place in a double.
  double bits_spared = 0;  // For each word.
};

Fit fit_of(const dense::Tile& values, const dense::Tile& guess) {
  constexpr int kSamples = 63, kMantissaBits = 52;
  // What checkpoint/packing.h takes for a double, less what it adds to a typical distance.
  constexpr double kBreakEvenBits = 57 - 3;
  std::vector<Word> differences;
  for (int i = 1; i <= kSamples; ++i) {
    // Multiples of the golden ratio spread the samples evenly, whatever the tile's extents.
    const double share = std::fmod(i * std::numbers::phi, 1);
    const dense::Point at = values.box.position_at(std::int64_t(share * values.box.size()));
    const Word value = *reinterpret_cast<const Word*>(values.patch.at(at));
    if (value != 0)  // Zeros take no room either way.
      differences.push_back(value - *reinterpret_cast<const Word*>(guess.patch.at(at)));
  }
  if (differences.empty()) return {};
  std::ranges::sort(differences, {}, [](Word word) { return std::int64_t(word); });
  const Word median = differences[differences.size() / 2];
  Fit fit{(median + (Word{1} << kMantissaBits) / 2) >> kMantissaBits << kMantissaBits};
  for (const Word difference : differences)
    fit.bits_spared += (kBreakEvenBits - std::bit_width(zigzag(difference - fit.bias))) / kSamples;
  return fit;
}

/// Returns the sum of the values.
Word subtract(const Word* values, const Word* guessed, Word bias, std::size_t count,
              Word* __restrict distances) {
  Word sum = 0;
  for (std::size_t i = 0; i < count; ++i) {
    sum += values[i];
    distances[i] = zigzag(values[i] - guessed[i] - bias);
  }
  return sum;
}

void write_distances(const dense::Tile& tile, const dense::Tile& guess, const ByteSink& sink) {
  DistanceLabel label{fit_of(tile, guess).bias};
  std::array<Word, kRunBytes / sizeof(Word)> run;
  std::size_t filled = 0;
  const auto flush = [&] { sink(std::as_bytes(std::span(run).first(std::exchange(filled, 0)))); };
  for_each_row_of_both(
      tile, guess, [&](const Word* values, const Word* guessed, std::size_t count) {
        label.checksum *= 3;
        for (std::size_t done = 0, length; done < count; done += length) {
          length = std::min(count - done, run.size() - filled);
          label.checksum +=
              subtract(values + done, guessed + done, label.bias, length, &run[filled]);
          if ((filled += length) == run.size()) flush();
        }
      });
  flush();
  sink(std::as_bytes(std::span(&label, 1)));
}

}  // namespace

void add_tiles(job::Snapshot& snapshot, std::uint64_t first_key, dense::Array& array) {
  for (job::Snapshot::Image& image : snapshot.images) {
    if (!is_saved(array, image.tile) || array.element_bytes() == 0) continue;
    const dense::Patch& patch = array.tile(image.tile).patch;
    for (Word key = first_key;
         const dense::Changes::Extent& extent : array.seal_changes(image.tile)) {
      const auto write = [&patch, &box = extent.box](const ByteSink& sink) {
        pack(patch, box, kRunBytes, sink);
        sink(std::as_bytes(std::span(&box, 1)));
      };
      image.pieces.push_back(
          {key++, extent.version, bytes_of<dense::Box>(patch, extent.box), write});
    }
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

double bytes_spared_by(const dense::Array& guess, const dense::Array& array) {
  double bytes = 0;
  for (const dense::Tile& tile : array.tiles()) {
    if (!is_saved(array, tile.number)) continue;
    const double words = tile.box.size() * array.element_bytes() / sizeof(Word);
    bytes += words * fit_of(tile, guess.tile(tile.number)).bits_spared / 8;
  }
  return bytes;
}

void add_distances(job::Snapshot& snapshot, std::uint64_t first_key, const dense::Array& array,
                   std::shared_ptr<const dense::Array> guess) {
  for (job::Snapshot::Image& image : snapshot.images) {
    if (!is_saved(array, image.tile)) continue;
    const dense::Tile& tile = array.tile(image.tile);
    image.pieces.push_back({first_key, guess->version(),
                            bytes_of<DistanceLabel>(tile.patch, tile.box),
                            [&tile, guess](const ByteSink& sink) {
                              write_distances(tile, guess->tile(tile.number), sink);
                            }});
  }
}

void restore_distances(std::span<const job::SavedImage> images, std::uint64_t first_key,
                       const dense::Array& guess, dense::Array& array) {
  array.mark_written();
  for (const job::SavedImage& image : images) {
    for (const job::SavedImage::Piece& piece : pieces_from(image, first_key)) {
      const dense::Tile& tile = array.tile(image.tile);
      const auto label = label_of<DistanceLabel>(piece);
      unpack_piece<DistanceLabel>(piece, tile, tile.box);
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
